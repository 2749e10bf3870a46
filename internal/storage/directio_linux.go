package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO is a hint. A filesystem that refuses it takes the same writes through its cache.
func enableDirectIO(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}
