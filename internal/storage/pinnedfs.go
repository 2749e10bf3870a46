package storage

import (
	"cmp"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/atomicfile"
)

// pinnedFS takes the device offline once the path of a directory that it has locked leads elsewhere, as after a lazy unmount,
// a mount over it or a rename. Open files keep working then, so no call would fail, and new files would be outside the device.
//
// The check follows each call by path, so that its result is not used. It also precedes a change, so that no foreign file changes.
type pinnedFS struct {
	vfs.FS
	life *lifecycle
	// directories maps the paths of the device's directory and of its index to their fs.FileInfo at the first Lock.
	directories sync.Map
}

// checkDirectories returns nil or ErrOffline.
func (f *pinnedFS) checkDirectories() error {
	for path, pinned := range f.directories.Range {
		if err := atomicfile.CheckSameDirectory(path.(string), pinned.(fs.FileInfo)); err != nil {
			return f.life.fail(err)
		}
	}
	return nil
}

// runPinnedCall closes the result of call if it discards it.
func runPinnedCall[Result any](f *pinnedFS, class callClass, call func() (Result, error)) (empty Result, _ error) {
	if class == writeCall {
		if err := f.checkDirectories(); err != nil {
			return empty, err
		}
	}
	result, err := call()
	checkErr := f.checkDirectories()
	if checkErr == nil {
		return result, err
	}
	if closer, isCloser := any(result).(io.Closer); isCloser && err == nil {
		_ = closer.Close() // Nothing was written to it.
	}
	return empty, checkErr
}

func (f *pinnedFS) runChange(change func() error) error {
	_, err := runPinnedCall(f, writeCall, func() (struct{}, error) { return struct{}{}, change() })
	return err
}

func (f *pinnedFS) Lock(name string) (io.Closer, error) {
	info, err := os.Stat(f.PathDir(name))
	if err != nil {
		return nil, err
	}
	f.directories.LoadOrStore(f.PathDir(name), info)
	return runPinnedCall(f, writeCall, func() (io.Closer, error) { return f.FS.Lock(name) })
}

func (f *pinnedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return runPinnedCall(f, writeCall, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *pinnedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return runPinnedCall(f, writeCall, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f *pinnedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return runPinnedCall(f, readCall, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f *pinnedFS) OpenDir(name string) (vfs.File, error) {
	return runPinnedCall(f, readCall, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *pinnedFS) List(name string) ([]string, error) {
	return runPinnedCall(f, readCall, func() ([]string, error) { return f.FS.List(name) })
}

// Stat checks only a failure, which Open would take for a lost file. Open calls it for every blob file.
func (f *pinnedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	if err == nil {
		return info, nil
	}
	return nil, cmp.Or(f.checkDirectories(), err)
}

// GetDiskUsage also runs on an idle device, for its Status.
func (f *pinnedFS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	return runPinnedCall(f, readCall, func() (vfs.DiskUsage, error) { return f.FS.GetDiskUsage(name) })
}

func (f *pinnedFS) MkdirAll(name string, mode fs.FileMode) error {
	return f.runChange(func() error { return f.FS.MkdirAll(name, mode) })
}

func (f *pinnedFS) Rename(oldName, newName string) error {
	return f.runChange(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *pinnedFS) Remove(name string) error {
	return f.runChange(func() error { return f.FS.Remove(name) })
}

func (f *pinnedFS) RemoveAll(name string) error {
	return f.runChange(func() error { return f.FS.RemoveAll(name) })
}

func (f *pinnedFS) Unwrap() vfs.FS { return f.FS }
