package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// indexFS is the filesystem that Pebble sees. Pebble answers a write error with an endless retry
// or a panic, so it never gets one. A write that lacks space waits. Any other error takes the
// device offline, and from then on writes are discarded: the disk keeps the state of a crash at
// the failed call, from which Pebble can recover.
type indexFS struct {
	vfs.FS
	device *Device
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
func (d *Device) completeDeferredWrites() {
	w := &d.index.deferred
	d.recordIndexWriteError(d.retryWhileExhausted(func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for ; len(w.writes) > 0 && d.getFailure() == nil; w.writes = w.writes[1:] {
			err := w.writes[0]()
			if isResourceExhausted(err) {
				return err
			}
			d.recordIndexWriteError(err)
		}
		return nil
	}))
}

func (d *Device) recordIndexWriteError(err error) {
	if err != nil {
		_ = d.fail(fmt.Errorf("write index: %w", err))
	}
}

func isTableName(name string) bool { return strings.HasSuffix(name, ".sst") }

// runIndexWrite may return before write has run, unless isTableWrite is set.
func (d *Device) runIndexWrite(isTableWrite bool, write func() error) {
	if isTableWrite {
		d.completeDeferredWrites()
	}
	if d.options.ReadOnly || d.getFailure() != nil {
		return
	}
	var isHandled bool
	var err error
	if !isTableWrite {
		isHandled, err = d.index.deferred.deferWrite(write)
	}
	if !isHandled {
		err = d.retryWhileExhausted(write)
	}
	d.recordIndexWriteError(err)
}

func (f indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	result := &indexFile{File: vfs.NewMemFile(nil), device: f.device, name: name}
	f.device.runIndexWrite(isTableName(name), func() error {
		// Pebble creates a manifest and the marker that names it with no directory sync in between.
		if strings.HasPrefix(f.PathBase(name), "marker.") {
			if err := f.device.syncDirectory(f.PathDir(name)); err != nil {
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
	return &indexFile{File: directory, device: f.device, name: name}, nil
}

func (f indexFS) Remove(name string) error {
	f.device.runIndexWrite(false, func() error { return ignoreMissing(f.FS.Remove(name)) })
	return nil
}

func (f indexFS) Rename(oldName, newName string) error {
	f.device.runIndexWrite(false, func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

// MkdirAll does nothing: formatting creates the directory, and a missing one must stay missing.
func (indexFS) MkdirAll(string, fs.FileMode) error { return nil }

func (f indexFS) Lock(name string) (io.Closer, error) {
	if f.device.options.ReadOnly {
		return io.NopCloser(nil), nil
	}
	return f.FS.Lock(name)
}

func (f indexFS) Unwrap() vfs.FS { return f.FS }

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

type indexFile struct {
	vfs.File
	device *Device
	name   string
}

func (f *indexFile) Write(data []byte) (int, error) {
	remaining, isTable := data, isTableName(f.name)
	if !isTable {
		remaining = bytes.Clone(data)
	}
	f.device.runIndexWrite(isTable, func() error {
		writtenBytes, err := f.File.Write(remaining)
		remaining = remaining[writtenBytes:]
		return err
	})
	return len(data), nil
}

func (f *indexFile) runSync(syncFile func(vfs.File) error) error {
	f.device.runIndexWrite(isTableName(f.name), func() error { return wrapSyncError(syncFile(f.File), f.name) })
	return nil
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

// Close follows the deferred writes of the file. If they never run, garbage collection closes it.
func (f *indexFile) Close() error {
	closeFile := func() error {
		if err := f.File.Close(); err != nil {
			_ = f.device.fail(fmt.Errorf("close %q: %w", f.name, err))
		}
		return nil
	}
	if isHandled, _ := f.device.index.deferred.deferWrite(closeFile); isHandled {
		return nil
	}
	return closeFile()
}
