// Package storageerr holds the errors of a storage.Store, so that a package can classify them without
// importing the storage engine.
package storageerr

import (
	"errors"
	"fmt"
	"syscall"
)

// Errors of a Store.
var (
	// ErrNoSpace refuses a batch because the disk is full. Reads continue.
	ErrNoSpace = errors.New("device is full")
	// ErrCompacting is the ErrNoSpace of a batch that uses the reserve, and fits once a running compaction of the index has ended.
	ErrCompacting = fmt.Errorf("%w until its index is compacted", ErrNoSpace)
	// ErrOverloaded refuses a batch because the commit queue is full.
	ErrOverloaded = errors.New("device commit queue is full")
	// ErrOffline refuses every call after a failed write or sync, index corruption, or Close.
	ErrOffline = errors.New("device is offline")
	// ErrBlobNotFound means that the blob space has no such key.
	ErrBlobNotFound = errors.New("blob not found")
	// ErrBlobUnreadable means that the index names bytes that are missing or cannot be read.
	ErrBlobUnreadable = errors.New("blob is unreadable")
	// ErrBlobExpired refuses a batch whose prepared blob has expired or is already committed.
	ErrBlobExpired = errors.New("prepared blob has expired or is already committed")
	// ErrInvalid refuses a malformed or oversized batch or blob.
	ErrInvalid = errors.New("invalid write")
	// ErrReadOnly refuses a write to a device that is open read-only.
	ErrReadOnly = errors.New("device is open read-only")
)

// IsOutOfSpace reports whether err is that of a system call on a full filesystem or above a quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
