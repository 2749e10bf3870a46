//go:build !linux

package rawio

import "syscall"

// Read makes one read system call on a non-blocking descriptor. Its error is a syscall.Errno.
func Read(descriptor uintptr, destination []byte) (int, error) {
	count, err := syscall.Read(int(descriptor), destination)
	return max(count, 0), err
}

// Write makes one write system call on a non-blocking descriptor. Its error is a syscall.Errno.
func Write(descriptor uintptr, data []byte) (int, error) {
	count, err := syscall.Write(int(descriptor), data)
	return max(count, 0), err
}

// EnableTimestamps has no effect.
func EnableTimestamps(uintptr) error { return nil }

// ReadWithTimestamp is Read. Its receivedAt is 0, which means unknown.
func ReadWithTimestamp(descriptor uintptr, destination []byte) (byteCount int, receivedAt int64, err error) {
	byteCount, err = Read(descriptor, destination)
	return byteCount, 0, err
}
