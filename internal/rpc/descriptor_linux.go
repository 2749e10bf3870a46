package rpc

import (
	"syscall"
	"unsafe"
)

func readDescriptor(descriptor uintptr, destination []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, destination)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

// transferBytes requires a non-blocking descriptor. It does not notify the scheduler, which would wake
// its monitor thread and, under load, hand the processor to another thread in the middle of the call.
func transferBytes(trap, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
