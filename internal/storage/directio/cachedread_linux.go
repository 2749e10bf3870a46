package directio

import (
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

var pageBytes = int64(os.Getpagesize())

// EnableCachedReads returns the descriptor for ReadCached, or vfs.InvalidFd. It sets O_NOATIME, because
// updating the access time can wait for the filesystem's journal.
func EnableCachedReads(file vfs.File) uintptr {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return descriptor
	}
	if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_NOATIME); err != nil {
		return vfs.InvalidFd
	}
	return descriptor
}

// ReadCached fills data if the page cache holds it. Since Linux 6.12, RWF_NOWAIT starts the read of a missing
// page, which can wait for the disk, so cachestat (Linux 6.5) checks the pages first. A page can still be evicted
// in between, so preadv2 is not a raw system call, which on a hung disk would stop the garbage collector.
func ReadCached(descriptor uintptr, data []byte, offset int64) CacheState {
	span := unix.CachestatRange{Off: uint64(offset), Len: uint64(len(data))}
	pageCount := (offset+int64(len(data))-1)/pageBytes - offset/pageBytes + 1
	var status unix.Cachestat_t
	_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, descriptor,
		uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&status)), 0, 0, 0)
	switch {
	case errno == 0 && int64(status.Cache) < pageCount:
		return CacheMiss
	case errno != 0 && errno != syscall.ENOSYS:
		return CacheUnusable
	}
	vector := syscall.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	// A 64-bit kernel ignores the high half of the offset.
	count, _, errno := syscall.Syscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	switch {
	case errno == 0 && int(count) == len(data):
		return CacheHit
	case errno == 0 || errno == syscall.EAGAIN:
		return CachePending
	}
	return CacheUnusable
}
