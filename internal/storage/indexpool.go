package storage

import (
	"sync"
	"sync/atomic"
	"syscall"
)

// IndexPool adds up the indexes of the open devices on each filesystem, so that each device leaves the headroom of all of them.
// The zero value is an empty pool.
type IndexPool struct {
	// totals maps the ID of a filesystem to the *atomic.Int64 with the tables and write buffers of its indexes.
	totals sync.Map
}

// indexShare is the part of one device in an IndexPool. spaceAccount.mutex guards it.
type indexShare struct {
	// totalBytes is nil unless the device is in a pool.
	totalBytes *atomic.Int64
	ownBytes   int64
}

// updateBytes returns the size of all indexes on the filesystem, given that of this one.
func (s *indexShare) updateBytes(ownBytes int64) int64 {
	if s.totalBytes == nil {
		return ownBytes
	}
	growth := ownBytes - s.ownBytes
	s.ownBytes = ownBytes
	return s.totalBytes.Add(growth)
}

func (s *spaceAccount) joinIndexPool() error {
	if s.options.IndexPool == nil {
		return nil
	}
	info, err := s.fs.Stat(s.paths.getIndexPath())
	if err != nil {
		return err
	}
	totalBytes, _ := s.options.IndexPool.totals.LoadOrStore(info.Sys().(*syscall.Stat_t).Dev, new(atomic.Int64))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.share.totalBytes = totalBytes.(*atomic.Int64)
	return nil
}

func (s *spaceAccount) leaveIndexPool() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.share.updateBytes(0)
	s.share.totalBytes = nil
}
