package rawio

import (
	"syscall"
	"unsafe"
)

// Read makes one read system call on a non-blocking descriptor. Its error is a syscall.Errno.
func Read(descriptor uintptr, destination []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, destination)
}

// Write makes one write system call on a non-blocking descriptor. Its error is a syscall.Errno.
func Write(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(trap, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
