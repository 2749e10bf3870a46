package storage

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// systemFS is the operating system's filesystem.
var systemFS vfs.FS = descriptionLockFS{vfs.Default}

// descriptionLockFS replaces Pebble's Lock, which holds one mutex of the whole process while it waits for a disk.
type descriptionLockFS struct{ vfs.FS }

// Lock takes an open file description lock. That excludes other descriptors of this process, and the record lock of Pebble's Lock.
func (descriptionLockFS) Lock(name string) (io.Closer, error) {
	file, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	setLock := func(lockType int16) error {
		return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType})
	}
	if err := setLock(unix.F_WRLCK); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// Close alone would leave the lock to a child process between its fork and its exec.
	return closerFunc(func() error { return errors.Join(setLock(unix.F_UNLCK), file.Close()) }), nil
}
