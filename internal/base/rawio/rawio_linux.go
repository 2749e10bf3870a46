package rawio

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read makes one system call on a non-blocking socket. Unlike read, recvfrom skips the checks of the file layer.
// Its error is a syscall.Errno.
func Read(descriptor uintptr, destination []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, destination)
}

// Write makes one system call on a non-blocking socket. Its error is a syscall.Errno.
func Write(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data)
}

func transferBytes(trap, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// ReadTCPInfo is unix.GetsockoptTCPInfo without an allocation. Its error is a syscall.Errno.
func ReadTCPInfo(descriptor uintptr, info *unix.TCPInfo) error {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := syscall.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
