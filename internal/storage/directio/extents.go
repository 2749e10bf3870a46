package directio

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// prefetchStepBytes is the default read-ahead window. Linux may shorten a longer request to it.
const prefetchStepBytes = 128 << 10

// ExtentFile is a file that wraps or replaces the system calls of the functions with the same names.
type ExtentFile interface {
	PunchHole(offset, length int64) error
	FindHole(offset int64) (int64, error)
	PrefetchRange(offset, length int64) error
}

// PunchHole frees whole blocks of file, which then read as zeros. The size of the file stays.
func PunchHole(file vfs.File, offset, length int64) error {
	if wrapper, isWrapper := file.(ExtentFile); isWrapper {
		return wrapper.PunchHole(offset, length)
	}
	return deallocateRange(file.Fd(), offset, length)
}

// FindHole returns the lowest offset from offset on that is in a hole, or else the size of file.
func FindHole(file vfs.File, offset int64) (int64, error) {
	if wrapper, isWrapper := file.(ExtentFile); isWrapper {
		return wrapper.FindHole(offset)
	}
	return unix.Seek(int(file.Fd()), offset, unix.SEEK_HOLE)
}

// PrefetchRange queues the reads of the pages of a range that are not cached, and does not wait for them.
func PrefetchRange(file vfs.File, offset, length int64) (err error) {
	if wrapper, isWrapper := file.(ExtentFile); isWrapper {
		return wrapper.PrefetchRange(offset, length)
	}
	for end := offset + length; offset < end && err == nil; offset += prefetchStepBytes {
		err = adviseWillNeed(file.Fd(), offset, min(prefetchStepBytes, end-offset))
	}
	return err
}
