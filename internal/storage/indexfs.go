package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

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

func (d *Device) runIndexWrite(write func() error) {
	if d.options.ReadOnly || d.getFailure() != nil {
		return
	}
	if err := d.retryWhileExhausted(write); err != nil {
		_ = d.fail(fmt.Errorf("write index: %w", err))
	}
}

func (f indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	result := &indexFile{File: vfs.NewMemFile(nil), device: f.device, name: name}
	f.device.runIndexWrite(func() error {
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
	f.device.runIndexWrite(func() error { return ignoreMissing(f.FS.Remove(name)) })
	return nil
}

func (f indexFS) Rename(oldName, newName string) error {
	f.device.runIndexWrite(func() error { return f.FS.Rename(oldName, newName) })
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
	remaining := data
	f.device.runIndexWrite(func() error {
		writtenBytes, err := f.File.Write(remaining)
		remaining = remaining[writtenBytes:]
		return err
	})
	return len(data), nil
}

func (f *indexFile) runSync(sync func() error) error {
	f.device.runIndexWrite(func() error { return wrapSyncError(sync(), f.name) })
	return nil
}

func (f *indexFile) Sync() error     { return f.runSync(f.File.Sync) }
func (f *indexFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f *indexFile) SyncTo(length int64) (isFullSync bool, _ error) {
	err := f.runSync(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

// Preallocate does nothing. Pebble would reserve a memtable's size for its unused log.
func (*indexFile) Preallocate(int64, int64) error { return nil }

func (f *indexFile) Close() error {
	if err := f.File.Close(); err != nil {
		_ = f.device.fail(fmt.Errorf("close %q: %w", f.name, err))
	}
	return nil
}
