package controller

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/time/rate"

	"ringstore/internal/pki"
)

const (
	logFileName           = "raft.db"
	identityFileName      = "identity"
	storeFormatVersion    = 1
	retainedSnapshotCount = 2
	lockTimeout           = 2 * time.Second

	dataLossKey = "ringstore/has_lost_data"
)

// raftStore is a controller's data directory: the Raft log and snapshots, and the evidence from which
// an old disk is detected.
type raftStore struct {
	*raftboltdb.BoltStore
	snapshots *raft.FileSnapshotStore
}

func openRaftStore(options Options, logger *slog.Logger) (*raftStore, error) {
	directory := options.DataDirectory
	path := filepath.Join(directory, logFileName)
	if _, err := os.Stat(path); err != nil && !options.AllowEmpty {
		return nil, fmt.Errorf("data_directory=%q holds no controller state, and an empty one is not allowed; check that it is mounted: %w", directory, err)
	}
	// Snapshots hold secret keys, and Raft would create their directory with mode 0755.
	if err := os.MkdirAll(filepath.Join(directory, "snapshots"), 0o700); err != nil {
		return nil, err
	}
	log, err := raftboltdb.New(raftboltdb.Options{Path: path, BoltOptions: &bbolt.Options{Timeout: lockTimeout}})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("data_directory=%q is in use by another process", directory)
	}
	if err != nil {
		return nil, fmt.Errorf("open path=%q: %w", path, err)
	}
	store := &raftStore{BoltStore: log}
	if err = claimDirectory(directory, options.Credentials); err == nil {
		store.snapshots, err = raft.NewFileSnapshotStoreWithLogger(directory, retainedSnapshotCount, newRaftLogger(logger))
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return store, nil
}

// claimDirectory checks or writes the identity file. Writing it also syncs the directory entry of the log.
func claimDirectory(directory string, credentials *pki.Credentials) error {
	path := filepath.Join(directory, identityFileName)
	expected := fmt.Sprintf("format_version=%d cluster_id=%s controller_id=%d\n", storeFormatVersion, credentials.ClusterID(), credentials.Peer().ID)
	stored, err := os.ReadFile(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return pki.WriteSecretFile(path, []byte(expected))
	case err == nil && string(stored) != expected:
		return fmt.Errorf("data_directory=%q has identity %q, expected %q", directory, stored, expected)
	}
	return err
}

// getCounter returns 0 for a key that was never set.
func (s *raftStore) getCounter(key string) (uint64, error) {
	value, err := s.GetUint64([]byte(key))
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return 0, nil
	}
	return value, err
}

// raiseCounter durably sets key to value, unless it is already as high.
func (s *raftStore) raiseCounter(key string, value uint64) error {
	stored, err := s.getCounter(key)
	if err != nil || stored >= value {
		return err
	}
	return s.SetUint64([]byte(key), value)
}

// makeAppliedIndexKey names the highest log index that another controller has reported as applied.
func makeAppliedIndexKey(controllerID uint32) string {
	return fmt.Sprintf("ringstore/applied_index/%d", controllerID)
}

// newRaftLogger forwards Raft's warnings at a bounded rate, because Raft repeats them for as long as
// a controller is down.
func newRaftLogger(logger *slog.Logger) hclog.Logger {
	limiter := rate.NewLimiter(rate.Every(30*time.Second), 10)
	return hclog.New(&hclog.LoggerOptions{
		Name: "raft", Level: hclog.Warn, DisableTime: true,
		Output:  slog.NewLogLogger(logger.Handler(), slog.LevelWarn).Writer(),
		Exclude: func(hclog.Level, string, ...any) bool { return !limiter.Allow() },
	})
}
