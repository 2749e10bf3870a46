package controlapi

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ringstore/internal/base/atomicfile"
)

const (
	// spareFileName is an empty file with allocated blocks, which takes a snapshot on a full filesystem.
	spareFileName = "catalog.spare"
	// outOfSpaceRetryDelay lies between the attempts of a starting node to save the catalog.
	outOfSpaceRetryDelay = 2 * time.Second
)

// replaceFunc has the contract of atomicfile.Replace.
type replaceFunc func(path string, sync atomicfile.SyncFunc, write func(*os.File) error) (*os.File, error)

// getSpareSize allows for a catalog that has doubled while the node was stopped.
func getSpareSize(fileSize int) int { return 2*fileSize + headroomSize }

// preallocateFile ignores errors, because they matter only on a full filesystem.
func (f *catalogFile) preallocateFile(name string, size int) {
	if file, err := os.OpenFile(filepath.Join(f.directory, name), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		// The catalog holds secrets, and OpenReadWrite would create a file that others can read.
		if preallocated, err := vfs.Default.OpenReadWrite(file.Name(), vfs.WriteCategoryUnspecified); err == nil {
			_ = errors.Join(preallocated.Preallocate(0, int64(size)), preallocated.Close())
		}
		_ = file.Close()
	}
}

// replaceWithSpare is a replaceFunc that allocates no block while the contents fit the spare file. A failure keeps that file.
func replaceWithSpare(path string, sync atomicfile.SyncFunc, write func(*os.File) error) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(filepath.Dir(path), spareFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	renameFile := func(file *os.File) error { return os.Rename(file.Name(), path) }
	for _, step := range []func(*os.File) error{zeroFile, write, sync, renameFile} {
		if err := step(file); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, nil
}

// zeroFile erases what a failed attempt has written. A truncation would release the blocks.
func zeroFile(file *os.File) error {
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(make([]byte, info.Size()), 0)
	}
	return err
}
