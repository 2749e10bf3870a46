package storage

import (
	"ringstore/internal/cpuload"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const maxCachedHandleCount = 512

// fileHandle is an open file that stays readable after its removal, until the last release.
type fileHandle struct {
	file           vfs.File
	referenceCount atomic.Int32
}

func (h *fileHandle) release() {
	if h.referenceCount.Add(-1) == 0 {
		_ = h.file.Close() // The file was only read.
	}
}

func (h *fileHandle) readAt(data []byte, offset int64) error {
	if len(data) == 0 {
		return nil
	}
	if cpuload.X.Load().Raw == 1 && len(data) <= 128<<10 {
		vector := syscall.Iovec{Base: &data[0], Len: uint64(len(data))}
		if count, _, _ := syscall.RawSyscall6(327, h.file.Fd(), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, 8); int(count) == len(data) {
			return nil
		}
	}
	_, err := h.file.ReadAt(data, offset)
	return err
}

// handleCache keeps segments and blob files open. It holds one reference to each handle.
type handleCache struct {
	mutex   sync.RWMutex
	handles map[fileName]*fileHandle
	// removalCount keeps a file that was removed while it was being opened out of the cache, where
	// it would pin its disk space.
	removalCount uint64
}

func (d *Device) acquireHandle(name fileName) (*fileHandle, error) {
	c := &d.handles
	c.mutex.RLock()
	handle, removalCount := c.handles[name], c.removalCount
	if handle != nil {
		handle.referenceCount.Add(1)
	}
	c.mutex.RUnlock()
	if handle != nil {
		return handle, nil
	}
	file, err := d.fs.Open(d.getFilePath(name))
	if err != nil {
		return nil, err
	}
	handle = &fileHandle{file: file}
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
func (d *Device) removeFile(name fileName) error {
	err := ignoreMissing(d.fs.Remove(d.getFilePath(name)))
	c := &d.handles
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
