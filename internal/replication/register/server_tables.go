package register

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

// This file builds the version tables of a device that has started with records, or has discarded a table for lack of memory.

const (
	// After a pass that leaves a table incomplete, the next waits for a delay that doubles from minTableRetryDelay.
	minTableRetryDelay = 2 * time.Second
	maxTableRetryDelay = time.Hour
	// A pass needs 1/tableHeadroomDivisor of the memory limit to be free.
	tableHeadroomDivisor = 16
)

// tableBuild is the state of the passes over one device.
type tableBuild struct {
	// isRunning guards the other fields.
	isRunning  atomic.Bool
	retryAt    time.Time
	retryDelay time.Duration
}

// startTableBuilds starts a pass over each device that needs one. It does not block.
func (s *Server) startTableBuilds() {
	runtime := s.environment.Runtime
	for _, d := range s.devices.ListValues() {
		build := &d.tableBuild
		isComplete := d.hasAllReplicas.Load() && d.tables.IncompleteCount() == 0
		if isComplete || d.tables.FreeBytes() < d.tables.Options().MaxBytes/tableHeadroomDivisor || build.isRunning.Swap(true) {
			continue
		}
		if runtime.Now().Before(build.retryAt) {
			build.isRunning.Store(false)
			continue
		}
		runtime.Go(func() {
			defer build.isRunning.Store(false)
			s.tableBuildCount.Add(1)
			defer s.tableBuildCount.Add(-1)
			// A replica without its table reads the Store, and so reports its errors.
			if s.buildTables(d) != nil {
				build.retryDelay = min(max(2*build.retryDelay, minTableRetryDelay), maxTableRetryDelay)
				build.retryAt = runtime.Now().Add(build.retryDelay)
			}
		})
	}
}

// buildTables continues after a replica with an unreadable record.
func (s *Server) buildTables(d *device) (lastErr error) {
	if err := d.loadAllReplicas(); err != nil {
		return err
	}
	for _, r := range d.listReplicas(func(r *replica) bool { return !r.table.IsComplete() }) {
		err := s.buildTable(r)
		if errors.Is(err, versiontable.ErrMemoryLimit) || errors.Is(err, storage.ErrOffline) {
			return err
		}
		if err != nil {
			lastErr = err
		}
	}
	return lastErr
}

// findPartitionWithRecords returns the lowest partition from first of which the device stores a record.
func (d *device) findPartitionWithRecords(first ring.PartitionID) (partition ring.PartitionID, isFound bool, _ error) {
	err := iterateStore(d.Store, makeRecordKey(first, ""), []byte{storage.PrefixRecord + 1}, func(key, _ []byte) (bool, error) {
		partition, isFound = parsePartition(key), true
		return false, nil
	})
	return partition, isFound, err
}

// loadAllReplicas establishes device.hasAllReplicas.
func (d *device) loadAllReplicas() error {
	for first := ring.PartitionID(0); !d.hasAllReplicas.Load(); {
		partition, isFound, err := d.findPartitionWithRecords(first)
		if err != nil {
			return err
		}
		if isFound {
			d.getReplica(partition)
		}
		d.hasAllReplicas.Store(!isFound)
		first = partition + 1
	}
	return nil
}

// buildTable pauses after each page, so that the scans of all devices together take less than one processor, and at most
// half of the time of each disk.
func (s *Server) buildTable(r *replica) error {
	d, builder := r.device, r.table.NewBuilder()
	defer builder.Close()
	options := d.tables.Options()
	for lower, hasMore := catalog.Key(""), true; hasMore; {
		if s.isResigned.Load() || d.isRemoved.Load() {
			return storage.ErrOffline
		}
		startedAt, recordCount := d.runtime.Now(), 0
		hasMore = false
		err := r.scanVersions(lower, func(key []byte, v version.Version) (bool, error) {
			if recordCount == options.ScanPageSize {
				lower, hasMore = catalog.Key(key), true
				return false, nil
			}
			recordCount++
			return true, builder.AddRecord(d.tables.ComputeFingerprint(string(key)), v)
		})
		if err != nil {
			return err
		}
		d.runtime.Sleep(max(d.runtime.Now().Sub(startedAt)*time.Duration(s.tableBuildCount.Load()), options.MinScanPause))
	}
	return builder.Finish()
}

// scanVersions visits the stored records from lower, until visit returns false or an error.
func (r *replica) scanVersions(lower catalog.Key, visit func(key []byte, v version.Version) (bool, error)) error {
	lowerKey, upperKey := makeRecordBounds(r.partition, lower, "")
	return iterateStore(r.device.Store, lowerKey, upperKey, func(storageKey, value []byte) (bool, error) {
		held, _, err := inspectRecord(value, false)
		if err != nil {
			return false, err
		}
		return visit(storageKey[partitionPrefixSize:], held.Version)
	})
}

// MeasureVersionTables returns the memory of the version tables, and the number of replicas without one.
func (s *Server) MeasureVersionTables() (usedBytes int64, missingCount int) {
	for _, d := range s.devices.ListValues() {
		usedBytes, missingCount = usedBytes+d.tables.UsedBytes(), missingCount+d.tables.IncompleteCount()
	}
	return usedBytes, missingCount
}

// VerifyVersionTables compares each complete table of an online device with its Store, and returns their number. It is for
// simulations, in which no commit finishes during the call.
func (s *Server) VerifyVersionTables() (tableCount int, _ error) {
	for _, r := range s.listReplicas(func(r *replica) bool { return r.table.IsComplete() && r.device.Store.IsOnline() }) {
		stored := map[versiontable.Fingerprint][]version.Version{}
		err := r.scanVersions("", func(key []byte, v version.Version) (bool, error) {
			fingerprint := r.device.tables.ComputeFingerprint(string(key))
			stored[fingerprint] = append(stored[fingerprint], v)
			return true, nil
		})
		if err := errors.Join(err, r.table.Verify(stored)); err != nil {
			return tableCount, fmt.Errorf("verify version table: device=%d partition=%v: %w", r.device.ID, r.partition, err)
		}
		tableCount++
	}
	return tableCount, nil
}
