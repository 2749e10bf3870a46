package directio

import (
	"io"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
	"ringstore/internal/base/cpuload"
)

// The runtime keeps both functions available to other modules (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// ReadBlocking is file.ReadAt for bytes that must come from the disk. It gives its processor to another thread at once.
// An ordinary system call keeps that idle for about a millisecond, while the holders of locks wait for one
// (journal/performance/reads-that-hold-a-processor.md).
func ReadBlocking(file vfs.File, data []byte, offset int64) (readBytes int, _ error) {
	descriptor := file.Fd()
	// A 32-bit kernel takes the offset in two registers.
	if cpuload.GetValue('f') == 0 || descriptor == vfs.InvalidFd || unsafe.Sizeof(descriptor) < unsafe.Sizeof(offset) {
		return file.ReadAt(data, offset)
	}
	defer runtime.KeepAlive(file)
	for readBytes < len(data) {
		count, errno := readWithoutProcessor(descriptor, &data[readBytes], len(data)-readBytes, offset+int64(readBytes))
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return readBytes, errno
		case count == 0:
			return readBytes, io.EOF
		default:
			readBytes += int(count)
		}
	}
	return readBytes, nil
}

// readWithoutProcessor must neither grow its stack nor call the race detector while it has no processor.
//
//go:nosplit
//go:norace
//go:noinline
func readWithoutProcessor(descriptor uintptr, data *byte, length int, offset int64) (uintptr, syscall.Errno) {
	enterBlockingSyscall()
	count, _, errno := syscall.RawSyscall6(unix.SYS_PREAD64, descriptor, uintptr(unsafe.Pointer(data)), uintptr(length), uintptr(offset), 0, 0)
	exitSyscall()
	runtime.KeepAlive(data)
	return count, errno
}
