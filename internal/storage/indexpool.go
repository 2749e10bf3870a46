package storage

import (
	"sync"
	"sync/atomic"
	"syscall"
)

// IndexPool adds up the indexes of the open devices on each filesystem, so that each device leaves the headroom of all of them.
// The zero value is an empty pool.
type IndexPool struct {
	// totals maps the ID of a filesystem to its *indexTotals.
	totals sync.Map
}

// indexTotals has the size of the tables and write buffers, and that of the headroom files.
type indexTotals struct{ indexBytes, fileBytes atomic.Int64 }

// indexShare is the part of one device in an IndexPool. spaceAccount.mutex guards it.
type indexShare struct {
	// totalBytes is nil unless the device is in a pool.
	totalBytes *atomic.Int64
	ownBytes   int64
}

// updateBytes returns the total of the filesystem, given the part of this device.
func (s *indexShare) updateBytes(ownBytes int64) int64 {
	if s.totalBytes == nil {
		return ownBytes
	}
	growth := ownBytes - s.ownBytes
	s.ownBytes = ownBytes
	return s.totalBytes.Add(growth)
}

func (s *spaceAccount) readFilesystemID(path string) (uint64, error) {
	info, err := s.fs.Stat(path)
	if err != nil {
		return 0, err
	}
	return uint64(info.Sys().(*syscall.Stat_t).Dev), nil //nolint:unconvert // The type depends on the platform.
}

func (s *spaceAccount) joinIndexPool() error {
	if s.options.IndexPool == nil {
		return nil
	}
	filesystemID, err := s.readFilesystemID(s.paths.getIndexPath())
	if err != nil {
		return err
	}
	stored, _ := s.options.IndexPool.totals.LoadOrStore(filesystemID, new(indexTotals))
	totals := stored.(*indexTotals)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.share.totalBytes, s.fileShare.totalBytes = &totals.indexBytes, &totals.fileBytes
	return nil
}

func (s *spaceAccount) leaveIndexPool() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.share.updateBytes(0)
	s.fileShare.updateBytes(0)
	s.share.totalBytes, s.fileShare.totalBytes = nil, nil
}
