package directio

import (
	"reflect"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// Enable reports whether it has set O_DIRECT. A filesystem that refuses it takes the same writes through its cache.
func Enable(file vfs.File) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// EvictCachedPages covers the whole file, because the kernel keeps a large folio that a range covers only in part.
func EvictCachedPages(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It fails only for a pipe or an invalid argument.
	}
}

// mapHugePages reports whether it has set b.data. A kernel without transparent huge pages supplies ordinary ones.
func (b *stagingBuffer) mapHugePages() bool {
	mapping, err := unix.Mmap(-1, 0, StagingBytes+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return false
	}
	// Munmap fails only for an unknown mapping.
	runtime.AddCleanup(b, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	b.data = mapping[-reflect.ValueOf(mapping).Pointer()%hugePageBytes:][:StagingBytes]
	_ = unix.Madvise(b.data, unix.MADV_HUGEPAGE)
	return true
}

func deallocateRange(descriptor uintptr, offset, length int64) error {
	return unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// adviseWillNeed replaces vfs.File.Prefetch, which returns a non-nil error for a success.
func adviseWillNeed(descriptor uintptr, offset, length int64) error {
	return unix.Fadvise(int(descriptor), offset, length, unix.FADV_WILLNEED)
}
