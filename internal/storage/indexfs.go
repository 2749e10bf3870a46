package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const tableWriteBytes = 128 << 10

// indexFS is the filesystem that Pebble sees. Pebble answers a write error with an endless retry
// or a panic, so it never gets one. A write that lacks space waits, or cancels its compaction. Any other error takes the
// device offline, and from then on writes are discarded: the disk keeps the state of a crash at
// the failed call, from which Pebble can recover.
type indexFS struct {
	vfs.FS
	index *index
}

// deferredWrites lets Pebble open on a full filesystem, although it writes a manifest and its options,
// which it does not read back. From the first write that lacks space, writes are queued in order, so
// the disk keeps the state of a crash at that call. A write to a table waits for the queue, and so does
// every flush and compaction, which bounds the queue.
type deferredWrites struct {
	// isAllowed is set while Pebble opens an existing index.
	isAllowed atomic.Bool
	mutex     sync.Mutex
	writes    []func() error
	// closingFiles holds the files whose Close is among writes.
	closingFiles []*indexFile
}

// discard drops the queued writes after Pebble has closed, and closes their files.
func (w *deferredWrites) discard() {
	for _, file := range w.closingFiles {
		_ = file.File.Close() // The next Open recovers as from a crash.
	}
	w.writes, w.closingFiles = nil, nil
}

// deferWrite returns false if the caller must run write. Otherwise write is queued or has returned err.
func (w *deferredWrites) deferWrite(write func() error) (isHandled bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.writes) == 0 {
		if !w.isAllowed.Load() {
			return false, nil
		}
		if err := write(); !isResourceExhausted(err) {
			return true, err
		}
	}
	w.writes = append(w.writes, write)
	return true, nil
}

// completeDeferredWrites returns once the queue is empty or the device has failed.
func (i *index) completeDeferredWrites() {
	w := &i.deferred
	i.recordWriteError(i.space.retryWithReserve(func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for ; len(w.writes) > 0 && i.life.getFailure() == nil; w.writes = w.writes[1:] {
			err := w.writes[0]()
			if isResourceExhausted(err) {
				return err
			}
			i.recordWriteError(err)
		}
		return nil
	}))
}

func (i *index) recordWriteError(err error) {
	if err != nil {
		_ = i.life.fail(fmt.Errorf("write index: %w", err))
	}
}

// indexWriteKind decides what a write does on a full filesystem.
type indexWriteKind uint8

const (
	// metadataWrite may be deferred, and draws on the reserve file.
	metadataWrite indexWriteKind = iota
	// flushWrite draws on the reserve file, because no segment can be removed without it.
	flushWrite
	// compactionWrite cancels its compaction, which would otherwise keep its partial output while it waits.
	compactionWrite
)

func classifyIndexFile(name string, category vfs.DiskWriteCategory) indexWriteKind {
	switch {
	case !strings.HasSuffix(name, ".sst"):
		return metadataWrite
	case category == "pebble-memtable-flush":
		return flushWrite
	}
	return compactionWrite
}

// runWrite may return before a metadataWrite has run. Only a compactionWrite can be cancelled.
func (i *index) runWrite(kind indexWriteKind, write func() error) (isCancelled bool) {
	if kind != metadataWrite {
		i.completeDeferredWrites()
	}
	if i.options.ReadOnly || i.life.getFailure() != nil {
		return false
	}
	var isHandled bool
	var err error
	if kind == metadataWrite {
		isHandled, err = i.deferred.deferWrite(write)
	}
	if kind == compactionWrite {
		err = i.runCompactionWrite(write)
	} else if !isHandled {
		err = i.space.retryWithReserve(func() error { return i.space.retryWithHeadroom(write) })
	}
	if errors.Is(err, errCompactionLacksSpace) {
		return true
	}
	i.recordWriteError(err)
	return false
}

// Stat reports progress, because Pebble calls it for each table while it opens.
func (f indexFS) Stat(name string) (vfs.FileInfo, error) {
	defer f.index.options.ObserveProgress()
	return f.FS.Stat(name)
}

func (f indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	result := &indexFile{File: vfs.NewMemFile(nil), index: f.index, name: name, kind: classifyIndexFile(name, category)}
	if result.kind == metadataWrite {
		result.hasher = xxh3.New()
	}
	result.runWrite(func() error {
		// Pebble creates a manifest and the marker that names it with no directory sync in between.
		if strings.HasPrefix(f.PathBase(name), "marker.") {
			if err := f.index.paths.syncDirectory(f.PathDir(name)); err != nil {
				return err
			}
		}
		file, err := f.FS.Create(name, category)
		if err == nil {
			result.File = file
		}
		return err
	})
	return result, nil
}

func (f indexFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &indexFile{File: directory, index: f.index, name: name}, nil
}

func (f indexFS) Remove(name string) error {
	f.index.runWrite(metadataWrite, func() error {
		f.index.metadata.takeFile(name)
		return ignoreMissing(f.FS.Remove(name))
	})
	return nil
}

func (f indexFS) Rename(oldName, newName string) error {
	f.index.runWrite(metadataWrite, func() error {
		synced, isKnown := f.index.metadata.takeFile(oldName)
		err := f.FS.Rename(oldName, newName)
		if err == nil && isKnown {
			f.index.metadata.recordSync(newName, synced)
		}
		return err
	})
	return nil
}

// MkdirAll does nothing: formatting creates the directory, and a missing one must stay missing.
func (indexFS) MkdirAll(string, fs.FileMode) error { return nil }

func (f indexFS) Lock(name string) (io.Closer, error) {
	if f.index.options.ReadOnly {
		return io.NopCloser(nil), nil
	}
	return f.FS.Lock(name)
}

func (f indexFS) Unwrap() vfs.FS { return f.FS }

type indexFile struct {
	vfs.File
	index *index
	name  string
	kind  indexWriteKind
	// hasher is nil unless the file was created for a metadataWrite. It has taken hashedBytes.
	hasher      *xxh3.Hasher
	hashedBytes int64
	// unwritten is the end of a table. Pebble syncs a table before it reads or names it.
	unwritten []byte
	slicer    timeSlicer
	// cancelErr is set once a write of a compaction was skipped. Every later Write and Sync returns it, so Pebble discards the table.
	cancelErr error
}

func (f *indexFile) runWrite(write func() error) {
	if f.cancelErr != nil {
		return
	}
	if isCancelled := f.index.runWrite(f.kind, write); isCancelled {
		f.cancelErr = errCompactionLacksSpace
	}
}

// Write collects the blocks of a table, which Pebble writes one at a time, and divides its flush or compaction into time slices.
func (f *indexFile) Write(data []byte) (int, error) {
	if f.kind == metadataWrite {
		f.writeBytes(bytes.Clone(data))
		f.hashedBytes += int64(len(data))
		return f.hasher.Write(data)
	}
	f.unwritten = append(f.unwritten, data...)
	if len(f.unwritten) >= tableWriteBytes {
		f.writeUnwritten()
	}
	f.slicer.yieldIfDue()
	return len(data), f.cancelErr
}

func (f *indexFile) writeUnwritten() {
	if len(f.unwritten) > 0 {
		f.writeBytes(f.unwritten)
		f.unwritten = f.unwritten[:0]
	}
}

func (f *indexFile) writeBytes(remaining []byte) {
	f.runWrite(func() error {
		writtenBytes, err := f.File.Write(remaining)
		remaining = remaining[writtenBytes:]
		return err
	})
}

// runSync is where the bytes of a table reach the disk, so the ioScheduler paces a compaction here.
func (f *indexFile) runSync(syncFile func(vfs.File) error) error {
	f.writeUnwritten()
	synced := syncedPrefix{size: f.hashedBytes}
	if f.hasher != nil {
		synced.checksum = f.hasher.Sum64()
	}
	f.runWrite(func() error {
		if f.kind == compactionWrite {
			defer f.index.disk.endOperation(f.index.disk.beginOperation(f.index.getCompactionPriority(), 0))
		}
		err := syncFile(f.File)
		if err == nil && f.hasher != nil {
			f.index.metadata.recordSync(f.name, synced)
		}
		return wrapSyncError(err, f.name)
	})
	return f.cancelErr
}

func (f *indexFile) Sync() error     { return f.runSync(vfs.File.Sync) }
func (f *indexFile) SyncData() error { return f.runSync(vfs.File.SyncData) }

func (f *indexFile) SyncTo(length int64) (isFullSync bool, _ error) {
	return false, f.runSync(func(file vfs.File) error {
		_, err := file.SyncTo(length)
		return err
	})
}

// Preallocate does nothing. Pebble would reserve a memtable's size for its unused log.
func (*indexFile) Preallocate(int64, int64) error { return nil }

// Close follows the deferred writes of the file.
func (f *indexFile) Close() error {
	w := &f.index.deferred
	w.mutex.Lock()
	defer w.mutex.Unlock()
	closeFile := func() error {
		w.closingFiles = slices.DeleteFunc(w.closingFiles, func(other *indexFile) bool { return other == f })
		if err := f.File.Close(); err != nil {
			_ = f.index.life.fail(fmt.Errorf("close %q: %w", f.name, err))
		}
		return nil
	}
	if isQueueEmpty := len(w.writes) == 0; isQueueEmpty {
		return closeFile()
	}
	w.writes, w.closingFiles = append(w.writes, closeFile), append(w.closingFiles, f)
	return nil
}
