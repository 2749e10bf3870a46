package storage

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/buffer"
	"ringstore/internal/storage/directio"
)

// watchedFS passes every call that can wait for the disk to a watchdog.
type watchedFS struct {
	vfs.FS
	watchdog *watchdog
}

// runOpen is runCall for a result that must be closed, also if it arrives after the stall.
func runOpen[Result io.Closer](w *watchdog, class callClass, path string, open func() (Result, error)) (Result, error) {
	closeResult := func() error { return nil }
	result, err := runCall(w, class, path, func() (Result, error) {
		result, err := open()
		if err == nil {
			closeResult = result.Close
		}
		return result, err
	})
	if errors.Is(err, ErrOffline) {
		w.deferClose(func() error { return closeResult() })
	}
	return result, err
}

func (f watchedFS) openFile(class callClass, path string, open func() (vfs.File, error)) (vfs.File, error) {
	file, err := runOpen(f.watchdog, class, path, open)
	if err != nil {
		return nil, err
	}
	return &watchedFile{file: file, watchdog: f.watchdog, path: path, openClass: class}, nil
}

func (f watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(writeCall, name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(readCall, name, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

func (f watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(writeCall, name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f watchedFS) OpenDir(name string) (vfs.File, error) {
	return f.openFile(writeCall, name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f watchedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(writeCall, newName, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f watchedFS) Lock(name string) (io.Closer, error) {
	lock, err := runOpen(f.watchdog, writeCall, name, func() (io.Closer, error) { return f.FS.Lock(name) })
	if err != nil {
		return nil, err
	}
	return closerFunc(func() error { return f.watchdog.runClose(writeCall, name, lock.Close) }), nil
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

func (f watchedFS) Link(oldName, newName string) error {
	return f.watchdog.runWrite(newName, func() error { return f.FS.Link(oldName, newName) })
}

func (f watchedFS) Remove(name string) error {
	return f.watchdog.runWrite(name, func() error { return f.FS.Remove(name) })
}

func (f watchedFS) RemoveAll(name string) error {
	return f.watchdog.runWrite(name, func() error { return f.FS.RemoveAll(name) })
}

func (f watchedFS) Rename(oldName, newName string) error {
	return f.watchdog.runWrite(newName, func() error { return f.FS.Rename(oldName, newName) })
}

func (f watchedFS) MkdirAll(name string, mode fs.FileMode) error {
	return f.watchdog.runWrite(name, func() error { return f.FS.MkdirAll(name, mode) })
}

func (f watchedFS) List(name string) ([]string, error) {
	return runCall(f.watchdog, readCall, name, func() ([]string, error) { return f.FS.List(name) })
}

func (f watchedFS) Stat(name string) (vfs.FileInfo, error) {
	return runCall(f.watchdog, readCall, name, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

func (f watchedFS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	return runCall(f.watchdog, readCall, name, func() (vfs.DiskUsage, error) { return f.FS.GetDiskUsage(name) })
}

func (f watchedFS) Unwrap() vfs.FS { return f.FS }

type watchedFile struct {
	file      vfs.File
	watchdog  *watchdog
	path      string
	openClass callClass
}

// readThroughBuffer gives read its own memory, because an abandoned read may fill it after data has been reused.
func (f *watchedFile) readThroughBuffer(data []byte, read func([]byte) (int, error)) (int, error) {
	memory := buffer.Get(len(data) + directio.BlockBytes)
	aligned := directio.AlignToBlock(memory.Data)[:len(data)]
	readBytes, err := runCall(f.watchdog, readCall, f.path, func() (int, error) { return read(aligned) })
	if !errors.Is(err, ErrOffline) {
		copy(data, aligned[:readBytes])
		memory.Release()
	}
	return readBytes, err
}

func (f *watchedFile) Read(data []byte) (int, error) { return f.readThroughBuffer(data, f.file.Read) }

func (f *watchedFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.readThroughBuffer(data, func(aligned []byte) (int, error) { return directio.ReadBlocking(f.file, aligned, offset) })
}

// Write does not copy data. If it is abandoned and data is reused, the result is a torn write, which was never acknowledged.
func (f *watchedFile) Write(data []byte) (int, error) {
	return runCall(f.watchdog, writeCall, f.path, func() (int, error) { return f.file.Write(data) })
}

// WriteAt treats data as Write does.
func (f *watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	return runCall(f.watchdog, writeCall, f.path, func() (int, error) { return f.file.WriteAt(data, offset) })
}

func (f *watchedFile) Preallocate(offset, length int64) error {
	return f.watchdog.runWrite(f.path, func() error { return f.file.Preallocate(offset, length) })
}

func (f *watchedFile) Truncate(size int64) error {
	return f.watchdog.runWrite(f.path, func() error { return truncateFile(f.file, size) })
}

func (f *watchedFile) Sync() error     { return f.watchdog.runWrite(f.path, f.file.Sync) }
func (f *watchedFile) SyncData() error { return f.watchdog.runWrite(f.path, f.file.SyncData) }

func (f *watchedFile) SyncTo(length int64) (isFullSync bool, _ error) {
	return runCall(f.watchdog, writeCall, f.path, func() (bool, error) { return f.file.SyncTo(length) })
}

func (f *watchedFile) Stat() (vfs.FileInfo, error) {
	return runCall(f.watchdog, readCall, f.path, f.file.Stat)
}

func (f *watchedFile) Prefetch(offset, length int64) error {
	_, err := runCall(f.watchdog, readCall, f.path, func() (struct{}, error) { return struct{}{}, f.file.Prefetch(offset, length) })
	return err
}

func (f *watchedFile) Fd() uintptr  { return f.file.Fd() }
func (f *watchedFile) Close() error { return f.watchdog.runClose(f.openClass, f.path, f.file.Close) }

// tryCachedRead counts as a call, because a page can be evicted during it, and a read-ahead can wait for the queue of the disk.
func (w *watchdog) tryCachedRead(path string, descriptor uintptr, data []byte, offset int64) bool {
	index, err := w.beginCall(readCall, path)
	if err != nil {
		return false
	}
	defer w.endCall(readCall, index)
	return directio.ReadCached(descriptor, data, offset)
}

// closeWriter keeps writer open while an abandoned request may use it.
func (w *watchdog) closeWriter(writer *directio.AsyncWriter) {
	if !w.isStalled() {
		writer.Close()
		return
	}
	w.deferClose(func() error {
		writer.Close()
		return nil
	})
}
