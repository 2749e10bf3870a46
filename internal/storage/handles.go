package storage

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/storage/directio"
)

const (
	maxCachedHandleCount = 512
	// maxCachedReadBytes bounds the pages that readCached checks.
	maxCachedReadBytes = 2 << 20
	// With maxBlockedReadCount reads in progress the disk's queue may be full, and even a cached page can start a read-ahead.
	maxBlockedReadCount = 16
)

// fileHandle is an open file that stays readable after its removal, until the last release.
type fileHandle struct {
	file vfs.File
	// descriptor is vfs.InvalidFd if readCached cannot be used.
	descriptor     uintptr
	cache          *handleCache
	referenceCount atomic.Int32
}

func (h *fileHandle) release() {
	if h.referenceCount.Add(-1) == 0 {
		_ = h.file.Close() // The file was only read.
	}
}

func (h *fileHandle) readAt(data []byte, offset int64, priority Priority) error {
	return h.readForRequest(data, offset, Request{Priority: priority})
}

// readForRequest serves cached bytes without involving another goroutine, the readQueue or the ioScheduler.
func (h *fileHandle) readForRequest(data []byte, offset int64, request Request) error {
	if len(data) == 0 {
		return nil
	}
	blockedCount := &h.cache.blockedReadCount
	mayBeCached := h.descriptor != vfs.InvalidFd && len(data) <= maxCachedReadBytes && blockedCount.Load() < maxBlockedReadCount
	if mayBeCached && h.tryCachedRead(data, offset) {
		return nil
	}
	defer h.cache.disk.endOperation(h.cache.disk.beginOperation(request.Priority, len(data)))
	blockedCount.Add(1)
	defer blockedCount.Add(-1)
	if request.Priority == PriorityClient {
		if err := h.cache.reads.beginRead(h.cache.watchdog, request); err != nil {
			return err
		}
		defer h.cache.reads.endRead()
	}
	if request.run.getSize() > 0 {
		_ = directio.PrefetchRange(h.file, request.run.start, request.run.getSize()) // The read does not depend on it.
	}
	_, err := h.file.ReadAt(data, offset)
	return err
}

func (h *fileHandle) tryCachedRead(data []byte, offset int64) bool {
	return h.cache.watchdog.tryCachedRead(h.cache.options.Directory, h.descriptor, data, offset)
}

// handleCache keeps segments and blob files open. It holds one reference to each handle.
type handleCache struct {
	*environment
	blockedReadCount atomic.Int32
	reads            readQueue

	mutex   sync.RWMutex
	handles map[fileName]*fileHandle
	// removalCount keeps a file that was removed while it was being opened out of the cache, where
	// it would pin its disk space.
	removalCount uint64
}

func (c *handleCache) acquire(name fileName) (*fileHandle, error) {
	c.mutex.RLock()
	handle, removalCount := c.handles[name], c.removalCount
	if handle != nil {
		handle.referenceCount.Add(1)
	}
	c.mutex.RUnlock()
	if handle != nil {
		return handle, nil
	}
	var options []vfs.OpenOption
	if name.isContainer {
		// The kernel would read ahead into the records of other objects.
		options = append(options, vfs.RandomReadsOption)
	}
	file, err := c.fs.Open(c.paths.getFilePath(name), options...)
	if err != nil {
		return nil, err
	}
	handle = &fileHandle{file: file, descriptor: directio.EnableCachedReads(file), cache: c}
	handle.referenceCount.Store(1)
	if evicted := c.insertHandle(name, handle, removalCount); evicted != nil {
		evicted.release()
	}
	return handle, nil
}

// insertHandle evicts an arbitrary handle from a full cache, and returns it.
func (c *handleCache) insertHandle(name fileName, handle *fileHandle, removalCount uint64) (evicted *fileHandle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.removalCount != removalCount || c.handles[name] != nil {
		return nil
	}
	if c.handles == nil {
		c.handles = map[fileName]*fileHandle{}
	}
	if len(c.handles) >= maxCachedHandleCount {
		for evictedName := range c.handles {
			evicted = c.handles[evictedName]
			delete(c.handles, evictedName)
			break
		}
	}
	handle.referenceCount.Add(1)
	c.handles[name] = handle
	return evicted
}

// removeFile unlinks a file that the index no longer names. Only this function removes blob bytes.
func (c *handleCache) removeFile(name fileName) error {
	err := ignoreMissing(c.fs.Remove(c.paths.getFilePath(name)))
	c.mutex.Lock()
	handle := c.handles[name]
	delete(c.handles, name)
	c.removalCount++
	c.mutex.Unlock()
	if handle != nil {
		handle.release()
	}
	return err
}

func (c *handleCache) closeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, handle := range c.handles {
		handle.release()
	}
	c.handles = nil
}
