package storage

import (
	"syscall"
	"unsafe"
)

//go:linkname enterBlock runtime.entersyscallblock
func enterBlock()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

//go:nosplit
func writeAndSync(fd uintptr, frame []byte, offset int64) (n uintptr, e syscall.Errno) {
	enterBlock()
	n, _, e = syscall.RawSyscall6(syscall.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(frame))), uintptr(len(frame)), uintptr(offset), 0, 0)
	if e == 0 {
		_, _, e = syscall.RawSyscall(syscall.SYS_FDATASYNC, fd, 0, 0)
	}
	exitSyscall()
	return
}
