// Package raftstore keeps a controller's data directory: the Raft log and snapshots, with a checksum over every byte.
package raftstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"ringstore/internal/base/atomicfile"
	"ringstore/internal/transport/pki"
)

const (
	logFileName             = "raft.log"
	identityFileName        = "identity"
	quarantineDirectoryName = "quarantine"
	storeFormatVersion      = 2
)

// Options configures a Store.
type Options struct {
	// Credentials names the cluster and the controller that own DataDirectory.
	Credentials     *pki.Credentials
	ControllerCount int
	DataDirectory   string
	// AllowEmpty permits a DataDirectory without a Raft log, which is otherwise a missing mount.
	AllowEmpty bool
	// StartWrite, if set, is called before each write to the log, and its result afterwards.
	StartWrite func() (finishWrite func())
	// SyncFile, if set, replaces os.File.Sync for the log.
	SyncFile func(*os.File) error
}

// Store is a controller's data directory: the Raft log and snapshots, and the evidence from which
// an old disk is detected.
type Store struct {
	*logFile
	snapshots *snapshotStore
	// directory holds the lock.
	directory *os.File
	logger    *slog.Logger
}

// Open verifies all state. If it is corrupt, the result is empty and has lost data.
func Open(options Options, logger *slog.Logger) (*Store, error) {
	path := options.DataDirectory
	_, err := os.Stat(filepath.Join(path, logFileName))
	if err != nil && !isPresent(filepath.Join(path, format1LogName)) && !options.AllowEmpty {
		return nil, fmt.Errorf("data_directory=%q holds no controller state, and an empty one is not allowed; check that it is mounted: %w",
			path, err)
	}
	// Snapshots hold secret keys, and Raft would create their directory with mode 0755.
	snapshotPath := filepath.Join(path, snapshotDirectoryName)
	if err := os.MkdirAll(snapshotPath, 0o700); err != nil {
		return nil, err
	}
	s := &Store{logFile: newLogFile(filepath.Join(path, logFileName)), logger: logger}
	if options.SyncFile != nil {
		s.syncFile = options.SyncFile
	}
	if options.StartWrite != nil {
		s.startWrite = options.StartWrite
	}
	s.snapshots = &snapshotStore{directory: snapshotPath, recordCorruption: s.recordCorruption, checkDirectory: s.CheckDirectory}
	s.directory, err = lockDirectory(path)
	if err != nil {
		return nil, err
	}
	s.snapshots.FileSnapshotStore, err = raft.NewFileSnapshotStoreWithLogger(path, RetainedSnapshotCount, NewLogger(logger))
	if err == nil {
		s.pinnedDirectory, err = s.directory.Stat()
	}
	if err == nil {
		err = s.claimDirectory(options)
	}
	if err == nil {
		err = s.loadAndVerify()
	}
	if errors.Is(err, ErrLostDisk) {
		err = s.Quarantine(err)
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func lockDirectory(path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("data_directory=%q is in use by another process", path)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// Snapshots returns the store of the snapshots.
func (s *Store) Snapshots() raft.SnapshotStore { return s.snapshots }

// Close releases the directory.
func (s *Store) Close() error {
	s.close()
	return s.directory.Close()
}

func (s *Store) getPath(names ...string) string {
	return filepath.Join(s.directory.Name(), filepath.Join(names...))
}

func formatIdentity(version int, credentials *pki.Credentials) string {
	return fmt.Sprintf("format_version=%d cluster_id=%s controller_id=%d\n", version, credentials.ClusterID(), credentials.Peer().ID)
}

// claimDirectory checks the identity file, and migrates a directory of format 1. The new identity commits the
// migration, and makes the earlier release refuse the directory.
func (s *Store) claimDirectory(options Options) error {
	path, expected := s.getPath(identityFileName), formatIdentity(storeFormatVersion, options.Credentials)
	stored, err := os.ReadFile(path)
	switch isFormat1 := string(stored) == formatIdentity(1, options.Credentials); {
	case string(stored) == expected:
		return os.RemoveAll(s.getPath(format1LogName))
	case err == nil && !isFormat1:
		return fmt.Errorf("data_directory=%q has identity %q, expected %q", options.DataDirectory, stored, expected)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case isPresent(s.getPath(format1LogName)) && (isFormat1 || !isPresent(s.path)):
		if err := copyFormat1Log(s.getPath(format1LogName), s.logFile, options.ControllerCount); err != nil {
			return fmt.Errorf("migrate data_directory=%q from format_version=1: %w", options.DataDirectory, err)
		}
		s.logger.Info("migrated the Raft log", "format_version", storeFormatVersion, "last_index", s.lastIndex)
	}
	if err := pki.WriteSecretFile(path, []byte(expected)); err != nil {
		return err
	}
	return os.RemoveAll(s.getPath(format1LogName))
}

// loadAndVerify checks that the newest snapshot and the entries after it are intact and complete.
func (s *Store) loadAndVerify() error {
	snapshotIndex, err := s.snapshots.verifyNewest()
	switch {
	case err != nil:
		return err
	case !isPresent(s.path) && snapshotIndex > 0:
		return fmt.Errorf("%w: path=%q is missing", ErrLostDisk, s.path)
	case !isPresent(s.path):
		return s.replaceContents(nil, noEntries)
	}
	s.close()
	if err := s.load(); err != nil {
		return err
	}
	for index := snapshotIndex + 1; index <= s.lastIndex; index++ {
		if _, found := s.offsets[index]; !found {
			return fmt.Errorf("%w: log_index=%d is neither in path=%q nor in a snapshot", ErrLostDisk, index, s.path)
		}
	}
	return nil
}

// Quarantine moves the state to a subdirectory, in place of any earlier one, and leaves an empty log that has lost
// data. Raft is not running. The log never disappears, so a crash meanwhile is not taken for a missing mount.
func (s *Store) Quarantine(reason error) error {
	if err := s.CheckDirectory(); err != nil {
		return err
	}
	target := s.getPath(quarantineDirectoryName)
	s.logger.Error("treating the data directory as a lost disk; catching up from the other controllers",
		"reason", reason, "moved_to", target)
	if err := errors.Join(os.RemoveAll(target), os.Mkdir(target, 0o700)); err != nil {
		return err
	}
	if err := os.Link(s.path, filepath.Join(target, logFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(s.snapshots.directory, filepath.Join(target, snapshotDirectoryName)); err != nil {
		return err
	}
	// An empty log must not become durable beside the old snapshots.
	if err := errors.Join(os.Mkdir(s.snapshots.directory, 0o700), atomicfile.SyncDirectory(filepath.Dir(s.path), s.syncFile)); err != nil {
		return err
	}
	return s.replaceContents(map[string][]byte{dataLossKey: encodeCounter(1)}, noEntries)
}

// NewLogger forwards Raft's warnings at a bounded rate, because Raft repeats them for as long as
// a controller is down.
func NewLogger(logger *slog.Logger) hclog.Logger {
	limiter := rate.NewLimiter(rate.Every(30*time.Second), 10)
	return hclog.New(&hclog.LoggerOptions{
		Name: "raft", Level: hclog.Warn, DisableTime: true,
		Output:  slog.NewLogLogger(logger.Handler(), slog.LevelWarn).Writer(),
		Exclude: func(hclog.Level, string, ...any) bool { return !limiter.Allow() },
	})
}
