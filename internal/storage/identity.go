package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatVersion = 3

	identityName = "identity.json"
	// pendingIdentityName exists from the start of formatting until it is renamed to identityName.
	// It proves that the other entries of the directory hold no data.
	pendingIdentityName = "identity.pending"
	lockName            = "lock"
	logDirectoryName    = "log"
	blobDirectoryName   = "blobs"
	indexDirectoryName  = "index"

	maxIdentityBytes = 4096
)

type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	DeviceID      uint32 `json:"device_id"`
	Salt          uint64 `json:"salt,string"`
}

func (d *Device) getPath(name string) string { return d.fs.PathJoin(d.options.Directory, name) }

func (d *Device) getIndexPath() string {
	return d.fs.PathJoin(d.options.IndexDirectory, indexDirectoryName)
}

// loadIdentity locks the directory, formats it if that is needed and allowed, and checks its identity.
func (d *Device) loadIdentity() error {
	if d.options.Directory == "" {
		return errors.New("no directory is configured")
	}
	isFormatted, err := d.hasPath(d.getPath(identityName))
	if err != nil {
		return err
	}
	if !isFormatted && (!d.options.AllowEmpty || d.options.ReadOnly) {
		if err := d.checkUnformatted(); err != nil {
			return err
		}
		return ErrEmptyDirectory
	}
	if !d.options.ReadOnly {
		if err := d.lockAndFormat(); err != nil {
			return err
		}
	}
	stored, err := d.readIdentity()
	if err != nil {
		return err
	}
	acceptsAny := d.options.ReadOnly && d.options.ClusterID == ""
	if !acceptsAny && (stored.ClusterID != d.options.ClusterID || stored.DeviceID != d.options.DeviceID) {
		return fmt.Errorf("%w: found cluster_id=%q device_id=%d, expected cluster_id=%q device_id=%d",
			ErrWrongIdentity, stored.ClusterID, stored.DeviceID, d.options.ClusterID, d.options.DeviceID)
	}
	d.salt = stored.Salt
	return nil
}

func (d *Device) lockAndFormat() error {
	if err := d.createDirectory(d.options.Directory); err != nil {
		return err
	}
	lock, err := d.fs.Lock(d.getPath(lockName))
	if err != nil {
		return fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	d.lock = lock
	isFormatted, err := d.hasPath(d.getPath(identityName))
	if err == nil && !isFormatted {
		err = d.formatDirectory()
	}
	if err != nil {
		return err
	}
	// The rename that completed formatting may come from a process that was killed before this sync.
	return d.syncDirectory(d.options.Directory)
}

func (d *Device) readIdentity() (identity, error) {
	var stored identity
	file, err := d.fs.Open(d.getPath(identityName))
	if err != nil {
		return stored, err
	}
	defer file.Close()
	if err := json.NewDecoder(io.LimitReader(file, maxIdentityBytes)).Decode(&stored); err != nil {
		return stored, fmt.Errorf("%w: read %s: %w", ErrCorrupt, identityName, err)
	}
	if stored.FormatVersion != formatVersion {
		return stored, fmt.Errorf("unsupported format_version=%d, expected %d", stored.FormatVersion, formatVersion)
	}
	return stored, nil
}

func (d *Device) getDataPaths() []string {
	return []string{d.getPath(logDirectoryName), d.getPath(blobDirectoryName), d.getIndexPath()}
}

// checkUnformatted returns ErrCorrupt if a directory without an identity file may hold data.
func (d *Device) checkUnformatted() error {
	if wasInterrupted, err := d.hasPath(d.getPath(pendingIdentityName)); err != nil || wasInterrupted {
		return err
	}
	for _, path := range d.getDataPaths() {
		if exists, err := d.hasPath(path); err != nil {
			return err
		} else if exists {
			return fmt.Errorf("%w: %q exists but %s does not", ErrCorrupt, path, identityName)
		}
	}
	return nil
}

// formatDirectory makes an empty log and index durable before the identity file appears.
func (d *Device) formatDirectory() error {
	d.salt = rand.Uint64()
	if err := d.writePendingIdentity(); err != nil {
		return err
	}
	for _, path := range d.getDataPaths() {
		if err := d.fs.RemoveAll(path); err != nil {
			return err
		}
		if err := d.createDirectory(path); err != nil {
			return err
		}
	}
	if err := d.openIndex(true); err != nil {
		return err
	}
	file, err := d.createSegment(firstSegmentID)
	if err != nil {
		return err
	}
	d.log.startSegment(file, logPosition{segmentID: firstSegmentID}, 0)
	if err := d.appendEmptyFrame(frameKindGroup); err != nil {
		return err
	}
	if err := d.index.database.Flush(); err != nil {
		return err
	}
	if err := errors.Join(d.log.closeSegment(), d.index.close(), d.getFailure()); err != nil {
		return err
	}
	return d.fs.Rename(d.getPath(pendingIdentityName), d.getPath(identityName))
}

func (d *Device) writePendingIdentity() error {
	if err := d.checkUnformatted(); err != nil {
		return err
	}
	encoded, err := json.Marshal(identity{formatVersion, d.options.ClusterID, d.options.DeviceID, d.salt})
	if err != nil {
		return err
	}
	// The file is overwritten instead of replaced, so that it never disappears. The padding covers
	// any previous contents.
	file, err := d.fs.OpenReadWrite(d.getPath(pendingIdentityName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(fmt.Appendf(nil, "%-511s\n", encoded), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return d.syncDirectory(d.options.Directory)
}

func (d *Device) hasPath(path string) (bool, error) {
	_, err := d.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// createDirectory durably creates path and its missing ancestors.
func (d *Device) createDirectory(path string) error {
	parent := d.fs.PathDir(path)
	exists, err := d.hasPath(path)
	if err != nil || parent == path {
		return err
	}
	if exists {
		// A killed process may have created path without the sync below, and then left it empty.
		if names, _ := d.fs.List(path); len(names) == 0 {
			_ = d.syncDirectory(parent) // The parent of a mount point need not be readable or writable.
		}
		return nil
	}
	if err := d.createDirectory(parent); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return d.syncDirectory(parent)
}

func (d *Device) syncDirectory(path string) error {
	directory, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return wrapSyncError(directory.Sync(), path)
}

// wrapSyncError hides the type of err. The kernel may drop the dirty pages after any failed sync,
// so not even ENOSPC from a sync may be retried.
func wrapSyncError(err error, path string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("sync %q: %s", path, err.Error())
}
