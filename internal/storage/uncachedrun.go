package storage

import "ringstore/internal/base/buffer"

// uncachedRun holds adjacent records of one container that a single read has taken from the disk.
type uncachedRun struct {
	name   fileName
	start  int64
	memory *buffer.Buffer
}

// findBytes returns nil unless r holds all bytes of the blob at address.
func (r *uncachedRun) findBytes(address location) []byte {
	offset := int64(address.offset) - r.start
	if r.memory == nil || r.name != address.fileName || offset < 0 || offset+int64(address.size) > int64(len(r.memory.Data)) {
		return nil
	}
	return r.memory.Data[offset:][:address.size]
}

func (r *uncachedRun) release() {
	r.memory.Release()
	r.memory = nil
}

// readWithRun returns the blob at address, and keeps the following records of its run for later calls. It returns nil
// if the blob needs a read of its own. Only PriorityClient reads a run, because no client waits behind such a verification.
func (v *uncachedView) readWithRun(address location) []byte {
	if data := v.run.findBytes(address); data != nil || v.priority != PriorityClient {
		return data
	}
	v.run.release()
	start := int64(address.offset)
	size := min(v.findRun(address).end-start, maxCoalescedBytes)
	if size < int64(address.size) {
		return nil
	}
	v.runReadMutex.Lock()
	defer v.runReadMutex.Unlock()
	file, err := v.openUncached(v.paths.getFilePath(address.fileName), v.priority)
	if err != nil {
		return nil
	}
	defer file.Close()
	v.run = uncachedRun{name: address.fileName, start: start, memory: buffer.Get(int(size))}
	if _, err := file.ReadAt(v.run.memory.Data, start); err != nil {
		// The error may concern another record.
		v.run.release()
	}
	return v.run.findBytes(address)
}
