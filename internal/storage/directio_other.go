//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectIO does nothing, because only Linux has O_DIRECT with the expected alignment.
func enableDirectIO(vfs.File) bool { return false }

func evictCachedPages(vfs.File) {}

func (*stagingBuffer) mapHugePages() bool { return false }

// asyncWriter exists only on Linux. Elsewhere a commit blocks its thread.
type asyncWriter struct{}

func newAsyncWriter() *asyncWriter { return nil }

func (*asyncWriter) writeDurably(vfs.File, []byte, int64) error { return errNotWritten }

func (*asyncWriter) syncData(vfs.File) error { return errNotWritten }

func (*asyncWriter) close() {}

func enableCachedReads(vfs.File) uintptr { return vfs.InvalidFd }

func readCached(uintptr, []byte, int64) bool { return false }
