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

// EnableTimestamps makes ReadWithTimestamp report times for a socket, and for those that it accepts.
func EnableTimestamps(descriptor uintptr) error {
	return unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// ReadWithTimestamp is Read that also returns when the kernel received the last packet that it has read from, in Unix nanoseconds,
// or 0 if that is unknown. A packet that the kernel has merged with later ones has the time of the last.
func ReadWithTimestamp(descriptor uintptr, destination []byte) (byteCount int, receivedAt int64, _ error) {
	var control struct {
		header    unix.Cmsghdr
		timestamp unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(destination)}
	vector.SetLen(len(destination))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := syscall.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, 0, errno
	}
	return int(count), control.timestamp.Nano(), nil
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
