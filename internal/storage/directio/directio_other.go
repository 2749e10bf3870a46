//go:build !linux

package directio

import "github.com/cockroachdb/pebble/v2/vfs"

// Enable does nothing, because only Linux has O_DIRECT with the expected alignment.
func Enable(vfs.File) bool { return false }

func EvictCachedPages(vfs.File) {}

func (*stagingBuffer) mapHugePages() bool { return false }

// AsyncWriter exists only on Linux. Elsewhere a commit blocks its thread.
type AsyncWriter struct{}

func NewAsyncWriter() *AsyncWriter { return nil }

func (*AsyncWriter) WriteDurably(vfs.File, []byte, int64) error { return ErrNotWritten }

func (*AsyncWriter) SyncData(vfs.File) error { return ErrNotWritten }

func (*AsyncWriter) Close() {}

func EnableCachedReads(vfs.File) uintptr { return vfs.InvalidFd }

func ReadCached(uintptr, []byte, int64) bool { return false }

func ReadBlocking(file vfs.File, data []byte, offset int64) (int, error) {
	return file.ReadAt(data, offset)
}

// deallocateRange does nothing, so the space of a file returns only with its removal.
func deallocateRange(uintptr, int64, int64) error { return nil }

func adviseWillNeed(uintptr, int64, int64) error { return nil }
