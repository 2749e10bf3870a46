package node

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"ringstore/internal/base/hostmemory"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/continuity"
	"ringstore/internal/replication/register"
)

const missingMemoryWarning = "no log position outlives this process, so its crash counts as a power loss"

// evidenceSet holds the continuity.Evidence of each device that the process has opened.
type evidenceSet struct {
	// directory is nil on a host without a usable tmpfs.
	directory *hostmemory.Directory

	mutex    sync.Mutex
	evidence map[ring.DeviceID]*continuity.Evidence
	records  map[ring.DeviceID]*hostmemory.Record
}

func newEvidenceSet(directory *hostmemory.Directory) *evidenceSet {
	return &evidenceSet{
		directory: directory, evidence: map[ring.DeviceID]*continuity.Evidence{}, records: map[ring.DeviceID]*hostmemory.Record{},
	}
}

// openEvidenceSet fails only for a memory_directory that is configured.
func openEvidenceSet(settings config.Node) (*evidenceSet, error) {
	directory, err := hostmemory.OpenDirectory(settings.MemoryDirectory, settings.CredentialsPath)
	if err != nil && settings.MemoryDirectory != "" {
		return nil, err
	} else if err != nil {
		slog.Warn(missingMemoryWarning, "error", err)
	}
	return newEvidenceSet(directory), nil
}

func (s *evidenceSet) getEvidence(clusterID string, id ring.DeviceID) *continuity.Evidence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.evidence[id] == nil {
		s.evidence[id] = continuity.NewEvidence(s.openMemoryLocked(clusterID, id))
	}
	return s.evidence[id]
}

func (s *evidenceSet) openMemoryLocked(clusterID string, id ring.DeviceID) continuity.Memory {
	if s.directory == nil {
		return nil
	}
	record, err := s.directory.OpenRecord(fmt.Sprintf("%s/device/%d", clusterID, id))
	if err != nil {
		slog.Warn(missingMemoryWarning, "device", id, "error", err)
		return nil
	}
	s.records[id] = record
	return record
}

// closeRecords follows the closing of all devices. It removes the records of stopped, a result of DiskSet.MarkStopped.
func (s *evidenceSet) closeRecords(stopped []register.Disk) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, record := range s.records {
		if slices.ContainsFunc(stopped, func(disk register.Disk) bool { return disk.ID == id }) {
			err = errors.Join(err, record.Remove())
		} else {
			err = errors.Join(err, record.Close())
		}
	}
	return err
}
