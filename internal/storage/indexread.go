package storage

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/cpuload"
	"ringstore/internal/storage/directio"
)

const (
	readPollInterval = 150 * time.Microsecond
	// After maxReadPollDuration a read blocks, so that the watchdog sees a slow or hung disk.
	maxReadPollDuration = 20 * time.Millisecond
)

// tableFile is a table of the index that reads through the page cache on the goroutine of the lookup
// (journal/performance/index-reads-without-a-thread.md).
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
	if len(data) > 0 && len(data) <= maxCachedReadBytes {
		readCached := func() directio.CacheState { return f.watchdog.tryCachedRead(f.path, f.descriptor, data, offset) }
		state := readCached()
		isUncached := state == directio.CacheMiss || state == directio.CachePending
		if isUncached {
			cpuload.RecordUncachedRead()
		}
		// A blocking read would stop every request on the one processor of the governor. Without that, a short sleep takes 1 ms.
		if isUncached && cpuload.IsBatching() {
			_ = f.Prefetch(offset, int64(len(data))) // The blocking read reports an error.
			state = pollPendingRead(readCached)
		}
		if state == directio.CacheHit {
			return len(data), nil
		}
	}
	return f.File.ReadAt(data, offset)
}

// pollPendingRead repeats readCached while it returns directio.CachePending, for at most maxReadPollDuration.
func pollPendingRead(readCached func() directio.CacheState) directio.CacheState {
	state := directio.CachePending
	for deadline := time.Now().Add(maxReadPollDuration); state == directio.CachePending && time.Now().Before(deadline); {
		time.Sleep(readPollInterval)
		state = readCached()
	}
	return state
}
