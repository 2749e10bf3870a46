package storage

import (
	"os"
	"syscall"
	_ "unsafe"
)

var xBlock = os.Getenv("X_BLOCK") != ""

//go:linkname enterBlock runtime.entersyscallblock
func enterBlock()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

//go:nosplit
func syncBlocking(fd uintptr) (e syscall.Errno) {
	enterBlock()
	_, _, e = syscall.RawSyscall(syscall.SYS_FDATASYNC, fd, 0, 0)
	exitSyscall()
	return
}
