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

// WriteVector is Write for a prefix of the concatenation of vector, whose first element must not be empty.
func WriteVector(descriptor uintptr, vector [][]byte) (int, error) {
	return Write(descriptor, vector[0])
}
