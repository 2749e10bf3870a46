package storage

import (
	"golang.org/x/sys/unix"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/storage/directio"
)

// tableFile is a table of the index that serves the blocks in the page cache on the goroutine of the lookup.
type tableFile struct {
	vfs.File
	watchdog   *watchdog
	path       string
	descriptor uintptr
}

// Open returns a tableFile only for random reads, because the kernel's read-ahead can wait for the disk.
func (f indexFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !slices.Contains(options, vfs.RandomReadsOption) {
		return file, err
	}
	if descriptor := directio.EnableCachedReads(file); descriptor != vfs.InvalidFd {
		return &tableFile{File: file, watchdog: f.index.watchdog, path: name, descriptor: descriptor}, nil
	}
	return file, nil
}

func (f *tableFile) ReadAt(data []byte, offset int64) (int, error) {
	if cpuload.GetValue('i') > 0 && len(data) > 0 && len(data) <= maxCachedReadBytes && f.watchdog.tryCachedRead(f.path, f.descriptor, data, offset) {
		return len(data), nil
	}
	if interval := cpuload.GetValue('p'); interval > 0 && len(data) > 0 && len(data) <= maxCachedReadBytes {
		if cpuload.GetValue('n') > 0 {
			_ = unix.Fadvise(int(f.descriptor), offset, int64(len(data)), unix.FADV_WILLNEED)
		} else {
			_ = f.File.Prefetch(offset, int64(len(data)))
		}
		for range 32 {
			time.Sleep(time.Duration(interval) * time.Microsecond)
			if f.watchdog.tryCachedRead(f.path, f.descriptor, data, offset) {
				return len(data), nil
			}
		}
	}
	return f.File.ReadAt(data, offset)
}
