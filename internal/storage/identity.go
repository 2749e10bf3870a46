package storage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// formatVersion needs Options.PermitsFormat5. Until then, a device has formatVersion4.
	formatVersion  = 5
	formatVersion4 = 4
	// formatVersionWithoutWAL is the oldest format that Open upgrades.
	formatVersionWithoutWAL = 3

	maxIdentityBytes = 4096
)

type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	DeviceID      uint32 `json:"device_id"`
	DeviceNonce   uint64 `json:"device_nonce,string,omitempty"`
	Salt          uint64 `json:"salt,string"`
	// MinIndexSegmentID is the first segment of the latest RecoverIndex. An index from before it is refused.
	MinIndexSegmentID uint64 `json:"min_index_segment_id,omitempty"`
}

// encode pads the result to a sector, which covers any previous contents of the file.
func (i identity) encode() []byte {
	encoded, _ := json.Marshal(i) // Strings and numbers always encode.
	return fmt.Appendf(nil, "%-511s\n", encoded)
}

func (e *environment) buildIdentity(version int) identity {
	return identity{
		FormatVersion: version, ClusterID: e.options.ClusterID, DeviceID: e.options.DeviceID, DeviceNonce: e.options.DeviceNonce, Salt: e.salt,
	}
}

// directoryLock owns the directory of a device while it is open.
type directoryLock struct {
	*environment
	lock io.Closer
}

func (l *directoryLock) unlock() error {
	if l.lock == nil {
		return nil
	}
	return l.lock.Close()
}

// loadIdentity locks the directory, formats it if that is needed and allowed, and checks its identity.
func (l *directoryLock) loadIdentity() (identity, error) {
	if l.options.Directory == "" {
		return identity{}, errors.New("no directory is configured")
	}
	isFormatted, err := l.paths.hasPath(l.paths.getPath(identityName))
	if err != nil {
		return identity{}, err
	}
	if !isFormatted && (!l.options.AllowEmpty || l.options.ReadOnly) {
		if err := l.checkUnformatted(); err != nil {
			return identity{}, err
		}
		return identity{}, ErrEmptyDirectory
	}
	if !l.options.ReadOnly {
		if err := l.lockAndFormat(); err != nil {
			return identity{}, err
		}
	}
	stored, err := l.readIdentity()
	if err != nil {
		return identity{}, err
	}
	acceptsAny := l.options.ReadOnly && l.options.ClusterID == ""
	if !acceptsAny && (stored.ClusterID != l.options.ClusterID || stored.DeviceID != l.options.DeviceID) {
		return identity{}, fmt.Errorf("%w: found cluster_id=%q device_id=%d, expected cluster_id=%q device_id=%d",
			ErrWrongIdentity, stored.ClusterID, stored.DeviceID, l.options.ClusterID, l.options.DeviceID)
	}
	if !acceptsAny && stored.DeviceNonce != l.options.DeviceNonce {
		return identity{}, fmt.Errorf("%w: found device_nonce=%d, expected %d: a restore of the controllers has issued device_id=%d again",
			ErrWrongIdentity, stored.DeviceNonce, l.options.DeviceNonce, stored.DeviceID)
	}
	l.salt = stored.Salt
	l.isFormat5.Store(stored.FormatVersion == formatVersion)
	return stored, nil
}

func (l *directoryLock) lockDirectory() (isFormatted bool, _ error) {
	if err := l.paths.createDirectory(l.options.Directory); err != nil {
		return false, err
	}
	lock, err := l.fs.Lock(l.paths.getPath(lockName))
	if err != nil {
		return false, fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	l.lock = lock
	return l.paths.hasPath(l.paths.getPath(identityName))
}

func (l *directoryLock) lockAndFormat() error {
	isFormatted, err := l.lockDirectory()
	if err == nil && !isFormatted {
		err = l.formatDirectory(nil)
	}
	if err != nil {
		return err
	}
	// The rename that completed formatting may come from a process that was killed before this sync.
	return l.paths.syncDirectory(l.options.Directory)
}

func (l *directoryLock) readIdentity() (identity, error) {
	file, err := l.fs.Open(l.paths.getPath(identityName))
	if err != nil {
		return identity{}, err
	}
	defer file.Close()
	return decodeIdentity(file)
}

func decodeIdentity(file io.Reader) (identity, error) {
	var stored identity
	if err := json.NewDecoder(io.LimitReader(file, maxIdentityBytes)).Decode(&stored); err != nil {
		return stored, fmt.Errorf("%w: read %s: %w", ErrCorrupt, identityName, err)
	}
	if stored.FormatVersion < formatVersionWithoutWAL || stored.FormatVersion > formatVersion {
		return stored, fmt.Errorf("unsupported format_version=%d, expected %d to %d",
			stored.FormatVersion, formatVersionWithoutWAL, formatVersion)
	}
	return stored, nil
}

func (l *directoryLock) getDataPaths() []string {
	return []string{l.paths.getPath(logDirectoryName), l.paths.getPath(blobDirectoryName), l.paths.getIndexPath()}
}

// checkUnformatted returns ErrCorrupt if a directory without an identity file may hold data.
func (l *directoryLock) checkUnformatted() error {
	if wasInterrupted, err := l.paths.hasPath(l.paths.getPath(pendingIdentityName)); err != nil || wasInterrupted {
		return err
	}
	for _, path := range append(l.getDataPaths(), l.paths.getPath(walName), l.paths.getPath(containerDirectoryName)) {
		if exists, err := l.paths.hasPath(path); err != nil {
			return err
		} else if exists {
			return fmt.Errorf("%w: %q exists but %s does not", ErrCorrupt, path, identityName)
		}
	}
	return nil
}

// formatDirectory makes the log and the index durable before the identity file appears. A nil load leaves them empty.
func (l *directoryLock) formatDirectory(load func(*Loader) error) error {
	l.salt = rand.Uint64()
	l.isFormat5.Store(l.options.PermitsFormat5())
	if err := l.writePendingIdentity(); err != nil {
		return err
	}
	for _, path := range l.getDataPaths() {
		if err := l.fs.RemoveAll(path); err != nil {
			return err
		}
		if err := l.paths.createDirectory(path); err != nil {
			return err
		}
	}
	if err := newDevice(l.environment).writeInitialState(load); err != nil {
		return err
	}
	return l.fs.Rename(l.paths.getPath(pendingIdentityName), l.paths.getPath(identityName))
}

func (l *directoryLock) writePendingIdentity() error {
	if err := l.checkUnformatted(); err != nil {
		return err
	}
	// The file is overwritten instead of replaced, so that it never disappears.
	file, err := l.fs.OpenReadWrite(l.paths.getPath(pendingIdentityName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	pending := l.buildIdentity(formatVersion4)
	if l.hasFormat5() {
		pending.FormatVersion = formatVersion
	}
	if _, err := file.WriteAt(pending.encode(), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return l.paths.syncDirectory(l.options.Directory)
}
