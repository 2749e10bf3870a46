// Package atomicfile replaces a file so that a crash leaves either its old or its new contents.
package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// SyncFunc is (*os.File).Sync, except in tests of the order of syncs.
type SyncFunc func(*os.File) error

// Write durably replaces the file at path with one that has mode 0600. Concurrent callers use distinct temporary files.
func Write(path string, sync SyncFunc, write func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	if err := commitFile(file, path, sync, write); err != nil {
		return err
	}
	return errors.Join(file.Close(), SyncDirectory(filepath.Dir(path), sync))
}

// Replace is Write for the only writer of path, who keeps the new file open. After a failure the old file is
// unchanged. The replacement is durable only after SyncDirectory, which the caller runs once it has switched files.
func Replace(path string, sync SyncFunc, write func(*os.File) error) (*os.File, error) {
	file, err := os.OpenFile(path+".tmp", os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if err := commitFile(file, path, sync, write); err != nil {
		return nil, err
	}
	return file, nil
}

func commitFile(file *os.File, path string, sync SyncFunc, write func(*os.File) error) error {
	return Commit(systemFilesystem{}, file, file.Name(), path, sync, write)
}

// Filesystem has the operations of Commit on names.
type Filesystem interface {
	Rename(oldPath, newPath string) error
	Remove(path string) error
}

type systemFilesystem struct{}

func (systemFilesystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }
func (systemFilesystem) Remove(path string) error             { return os.Remove(path) }

// Commit is Replace on any filesystem, for a file that the caller has created at temporaryPath. It closes and removes file if it fails.
func Commit[File io.Closer](filesystem Filesystem, file File, temporaryPath, path string, sync, write func(File) error) error {
	err := write(file)
	if err == nil {
		err = sync(file)
	}
	if err == nil {
		err = filesystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), filesystem.Remove(temporaryPath))
	}
	return nil
}

// SyncDirectory makes the renames in the directory at path durable.
func SyncDirectory(path string, sync SyncFunc) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return sync(directory)
}
