// Package hostmemory keeps small records on a tmpfs. A record outlives its process, and vanishes when the host restarts.
// No disk image contains it, so a record that exists has the last value that was stored.
package hostmemory

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// ValueBytes is the size of a Value. A record's file holds its Value, followed by the path of its owner.
const ValueBytes = 64

// Value is the contents of a record. That of a new record is zero.
type Value [ValueBytes]byte

// Directory holds the records of one owner.
type Directory struct{ path, ownerPath string }

// OpenDirectory creates the directory at path, or one in /dev/shm if path is empty. ownerPath identifies the owner, as the path of
// its credentials does. OpenDirectory removes no record: another owner may have crashed, and its path may be in another mount namespace.
func OpenDirectory(path, ownerPath string) (*Directory, error) {
	path = resolvePath(path)
	ownerPath, err := filepath.Abs(ownerPath)
	if err == nil {
		err = os.MkdirAll(path, 0o700)
	}
	if err == nil {
		err = errors.Join(checkExclusiveAccess(path), checkVolatile(path))
	}
	if err != nil {
		return nil, fmt.Errorf("open memory_directory=%q: %w", path, err)
	}
	return &Directory{path: path, ownerPath: ownerPath}, nil
}

func resolvePath(path string) string {
	return cmp.Or(path, fmt.Sprintf("/dev/shm/ringstore-%d", os.Geteuid()))
}

// checkExclusiveAccess is needed because any user can create a directory in /dev/shm.
func checkExclusiveAccess(path string) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	if userID := int(info.Sys().(*syscall.Stat_t).Uid); !info.IsDir() || userID != os.Geteuid() || info.Mode()&0o022 != 0 {
		return fmt.Errorf("it has mode=%v and uid=%d, expected a directory that only uid=%d can write", info.Mode(), userID, os.Geteuid())
	}
	return nil
}

// RemoveRecords removes the owner's records that no process has open, as a restart of the host does. It takes
// the path of OpenDirectory, and an absolute ownerPath.
func RemoveRecords(path, ownerPath string) error {
	mayHoldRecords := checkExclusiveAccess(resolvePath(path)) == nil
	if !mayHoldRecords {
		return nil
	}
	directory := resolvePath(path)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if filepath.Ext(path) != recordExtension {
			continue
		}
		// Another process may be creating, using or removing the file.
		contents, _ := os.ReadFile(path)
		if len(contents) <= ValueBytes || string(contents[ValueBytes:]) != ownerPath {
			continue
		}
		if file, lockErr := openLockedFile(path, 0); lockErr == nil {
			err = errors.Join(err, os.RemoveAll(path), file.Close())
		}
	}
	return err
}

func openLockedFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock path=%q: %w", path, err), file.Close())
	}
	return file, nil
}

const recordExtension = ".record"

// Record is one Value, which a single process has open. It is not safe for concurrent use.
type Record struct {
	file  *os.File
	value Value
}

// OpenRecord creates the record if it is missing. It fails while another process has it open, which may still change it.
func (d *Directory) OpenRecord(name string) (*Record, error) {
	hash := sha256.Sum256([]byte(d.ownerPath + "\x00" + name))
	file, err := openLockedFile(filepath.Join(d.path, fmt.Sprintf("%x%s", hash[:16], recordExtension)), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	r := &Record{file: file}
	// This allocates the page of the Value, so Store needs no free space.
	_, err = file.WriteAt([]byte(d.ownerPath), ValueBytes)
	if err == nil {
		_, err = io.ReadFull(file, r.value[:])
	}
	if err != nil {
		return nil, errors.Join(err, r.Remove())
	}
	return r, nil
}

// Load returns the last Value that any process has stored.
func (r *Record) Load() Value { return r.value }

// Store replaces the Value with one write within a page, which the end of the process cannot tear.
func (r *Record) Store(value Value) error {
	r.value = value
	_, err := r.file.WriteAt(r.value[:], 0)
	return err
}

// Close leaves the record for the next process.
func (r *Record) Close() error { return r.file.Close() }

// Remove deletes and closes the record.
func (r *Record) Remove() error { return errors.Join(os.RemoveAll(r.file.Name()), r.Close()) }
