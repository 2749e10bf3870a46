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

// maxVectorLength bounds the time of one raw system call: with blocks of 64 KiB, it copies at most 1 MiB.
const maxVectorLength = 16

// WriteVector is Write for a prefix of the concatenation of vector, whose first element must not be empty.
func WriteVector(descriptor uintptr, vector [][]byte) (int, error) {
	var elements [maxVectorLength]unix.Iovec
	vector = vector[:min(len(vector), maxVectorLength)]
	for index, data := range vector {
		elements[index].Base = unsafe.SliceData(data)
		elements[index].SetLen(len(data))
	}
	message := unix.Msghdr{Iov: &elements[0]}
	message.SetIovlen(len(vector))
	count, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func transferBytes(trap, descriptor uintptr, data []byte) (int, error) {
	count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
