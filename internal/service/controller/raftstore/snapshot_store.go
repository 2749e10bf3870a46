package raftstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"

	"github.com/hashicorp/raft"

	"ringstore/internal/transport/pki"
)

const (
	snapshotDirectoryName = "snapshots"
	// membershipFileName repeats the Raft membership of a snapshot's metadata. Earlier releases do not write it.
	membershipFileName = "membership"
	// RetainedSnapshotCount is the number of snapshots that a data directory keeps.
	RetainedSnapshotCount = 2
)

// snapshotStore adds a check of the metadata to the library's store, whose checksum covers only the state.
type snapshotStore struct {
	*raft.FileSnapshotStore
	directory        string
	recordCorruption func(error)
	checkDirectory   func() error
}

// snapshotName is the name of a snapshot's directory, which repeats its position.
type snapshotName struct {
	Term, Index uint64
	createdAt   int64
}

func (n snapshotName) String() string { return fmt.Sprintf("%d-%d-%d", n.Term, n.Index, n.createdAt) }

// findNewest returns the zero value if there is no snapshot. Unlike List, it includes those without readable metadata.
func (s *snapshotStore) findNewest() (newest snapshotName, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		var name snapshotName
		_, parseErr := fmt.Sscanf(entry.Name(), "%d-%d-%d", &name.Term, &name.Index, &name.createdAt)
		isComplete := parseErr == nil && !strings.HasSuffix(entry.Name(), ".tmp")
		order := cmp.Or(cmp.Compare(name.Term, newest.Term), cmp.Compare(name.Index, newest.Index), cmp.Compare(name.createdAt, newest.createdAt))
		if isComplete && order > 0 {
			newest = name
		}
	}
	return newest, err
}

// verifyNewest returns the index of the snapshot that Raft will load, or 0 if there is none.
func (s *snapshotStore) verifyNewest() (uint64, error) {
	name, err := s.findNewest()
	if err != nil || name.Index == 0 {
		return 0, err
	}
	listed, err := s.List()
	if err != nil {
		return 0, err
	}
	_, reader, err := s.openVerified(name.String())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%w: %w", ErrLostDisk, err)
	}
	if err != nil {
		return 0, err
	}
	if len(listed) == 0 || listed[0].ID != name.String() {
		err = fmt.Errorf("%w: the metadata of an older snapshot in directory=%q is corrupt", ErrLostDisk, s.directory)
	}
	return name.Index, errors.Join(err, reader.Close())
}

// Create implements raft.SnapshotStore. If the directory is replaced later, the rename that completes the snapshot fails.
func (s *snapshotStore) Create(
	version raft.SnapshotVersion, index, term uint64, configuration raft.Configuration, configurationIndex uint64, transport raft.Transport,
) (raft.SnapshotSink, error) {
	if err := s.checkDirectory(); err != nil {
		return nil, err
	}
	sink, err := s.FileSnapshotStore.Create(version, index, term, configuration, configurationIndex, transport)
	if err != nil {
		return nil, err
	}
	err = s.checkDirectory()
	if err == nil {
		// The sink renames this directory when it is complete.
		err = pki.WriteSecretFile(filepath.Join(s.directory, sink.ID()+".tmp", membershipFileName),
			[]byte(formatMembership(configuration, configurationIndex)))
	}
	if err != nil {
		return nil, errors.Join(err, sink.Cancel())
	}
	return sink, nil
}

func formatMembership(configuration raft.Configuration, index uint64) string {
	text := fmt.Sprintf("index=%d\n", index)
	for _, server := range configuration.Servers {
		text += fmt.Sprintf("id=%q address=%q suffrage=%d\n", server.ID, server.Address, server.Suffrage)
	}
	return text
}

// Open implements raft.SnapshotStore.
func (s *snapshotStore) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, reader, err := s.openVerified(id)
	s.recordCorruption(err)
	return meta, reader, err
}

func (s *snapshotStore) openVerified(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	info, err := os.Stat(filepath.Join(s.directory, id, "state.bin"))
	if err != nil {
		return nil, nil, err
	}
	membership, err := os.ReadFile(filepath.Join(s.directory, id, membershipFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	meta, reader, err := s.FileSnapshotStore.Open(id)
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return nil, nil, err
	}
	if err == nil && (!isMetadataConsistent(meta, id, info.Size()) || !isMembershipConsistent(meta, membership)) {
		err = errors.Join(errors.New("the metadata is inconsistent"), reader.Close())
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: snapshot=%q in directory=%q: %w", ErrLostDisk, id, s.directory, err)
	}
	return meta, reader, nil
}

// isMetadataConsistent and isMembershipConsistent check every field that Raft uses against a second source.
func isMetadataConsistent(meta *raft.SnapshotMeta, id string, size int64) bool {
	return meta.Version == raft.SnapshotVersionMax && meta.ID == id && strings.HasPrefix(id, fmt.Sprintf("%d-%d-", meta.Term, meta.Index)) &&
		meta.Size == size
}

// isMembershipConsistent takes nil for the snapshot of an earlier release, whose membership is the initial one.
func isMembershipConsistent(meta *raft.SnapshotMeta, membership []byte) bool {
	if membership != nil {
		return string(membership) == formatMembership(meta.Configuration, meta.ConfigurationIndex)
	}
	serverCount := len(meta.Configuration.Servers)
	return meta.ConfigurationIndex == BootstrapIndex && serverCount%2 == 1 &&
		reflect.DeepEqual(meta.Configuration, MakeConfiguration(serverCount))
}
