package register

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// RemovalReason states why records may be removed.
type RemovalReason string

// The reasons for the removal of records.
const (
	// ReasonTombstone is for the tombstones of a primary that a checkpoint covers.
	ReasonTombstone RemovalReason = "reclaimed-tombstone"
	// ReasonSurplus is for the records at or below the floor of a replica that is not a primary.
	ReasonSurplus RemovalReason = "surplus-record"
	// ReasonFinishedBucket is for the records of buckets that the catalog lists as deleted or purged.
	ReasonFinishedBucket RemovalReason = "finished-bucket"
)

// RecordRemoval is a plan to remove at most MaxBatchSize records of one replica, with its evidence.
type RecordRemoval struct {
	Reason    RemovalReason
	Device    ring.DeviceID
	Placement ring.Placement
	// Checkpoint is at or above the version of every record of the plan.
	Checkpoint version.Version
	// AppendLog, if set, adds to the batch that removes the records of keys. It must not block.
	AppendLog func(batch *storage.Batch, keys []catalog.Key)

	replica *replica
	records []change
	// latestTombstoneTime is the highest Record.WrittenAt among the tombstones of the plan.
	latestTombstoneTime int64
}

// Incarnation returns that of the device on which the plan executes.
func (p *RecordRemoval) Incarnation() catalog.Incarnation { return p.replica.device.Incarnation }

// Keys returns the keys of the plan.
func (p *RecordRemoval) Keys() []catalog.Key { return listKeys(p.records) }

// pressureTombstoneRetention limits the retention under disk pressure. Only the checkpoint makes a
// reclaim safe. The retention protects uploads in progress, which a newer reclaimed tombstone fences.
const pressureTombstoneRetention = 15 * time.Minute

func (d *device) makeReclaimCutoff(m *catalog.Map, clusterTime time.Time) int64 {
	retention := m.Settings.TombstoneRetention
	if d.Store.Status().IsUnderDiskPressure {
		retention = min(retention, pressureTombstoneRetention)
	}
	return m.TimeGaps.Subtract(clusterTime, retention).UnixMilli()
}

// FindReclaimed returns the highest tombstone that a primary of placement has reclaimed. Only a node
// may call it.
func (c *Client) FindReclaimed(placement ring.Placement) (reclaimedThrough version.Version, err error) {
	statuses, err := c.fetchPrimaryStatuses(placement)
	for _, status := range statuses {
		reclaimedThrough = version.Max(reclaimedThrough, status.Reply.Markers.ReclaimedThrough)
	}
	return reclaimedThrough, err
}

// ListRemovalCandidates returns the partitions for which PlanRecordRemoval may find records. It
// reads no disk, and a partition leaves the list once a plan for it is empty.
func (s *Server) ListRemovalCandidates(device ring.DeviceID) ([]ring.PartitionID, error) {
	d, err := s.findDevice(device)
	if err != nil {
		return nil, err
	}
	m := s.environment.Maps.Current()
	cutoff := d.makeReclaimCutoff(m, s.environment.Maps.ClusterTime())
	return listPartitions(d.listReplicas(func(r *replica) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		held := &r.state.Markers
		if r.isRecovering.Load() || !r.sweptThrough.Less(held.Floor) {
			return false
		}
		placement, _ := m.FindPlacement(r.partition)
		if placement.IsJoint() {
			return false
		}
		if slices.Contains(placement.Primaries(), device) {
			return r.mayHoldTombstones && r.oldestTombstoneTime <= cutoff
		}
		return held.CompleteThrough.Less(held.Floor)
	})), nil
}

// ListHeldPartitions returns the partitions of which device may hold records. It reads no disk.
func (s *Server) ListHeldPartitions(device ring.DeviceID) ([]ring.PartitionID, error) {
	d, err := s.findDevice(device)
	if err != nil {
		return nil, err
	}
	return listPartitions(d.listReplicas(func(r *replica) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return !r.highest.IsZero() || !r.state.Markers.Floor.IsZero()
	})), nil
}

func listPartitions(replicas []*replica) []ring.PartitionID {
	partitions := make([]ring.PartitionID, len(replicas))
	for index, r := range replicas {
		partitions[index] = r.partition
	}
	return partitions
}

func (s *Server) beginRemovalPlan(device ring.DeviceID, partition ring.PartitionID) (*RecordRemoval, *catalog.Map, error) {
	d, err := s.findDevice(device)
	if err != nil {
		return nil, nil, err
	}
	m, placement, err := s.client.findPlacement(partition)
	if err != nil {
		return nil, nil, err
	}
	r := d.getReplica(partition)
	if placement.IsJoint() || r.isRecovering.Load() {
		return nil, nil, rpc.Errorf(rpc.CodeConflict, "partition=%v is moving or recovering on device=%d", partition, device)
	}
	return &RecordRemoval{Device: device, Placement: placement, replica: r}, m, nil
}

// PlanRecordRemoval selects tombstones to reclaim on a primary, and surplus records on any other
// device. It changes no durable state, and returns nil if there are none.
func (s *Server) PlanRecordRemoval(device ring.DeviceID, partition ring.PartitionID) (*RecordRemoval, error) {
	plan, m, err := s.beginRemovalPlan(device, partition)
	if err != nil {
		return nil, err
	}
	r, held := plan.replica, plan.replica.visible.Load().markers
	var youngTombstoneTime int64
	switch {
	case slices.Contains(plan.Placement.Primaries(), device):
		plan.Reason, plan.Checkpoint = ReasonTombstone, held.CompleteThrough
		cutoff := r.device.makeReclaimCutoff(m, s.environment.Maps.ClusterTime())
		err = r.iterateChanges(version.Version{}, plan.Checkpoint, func(entry change, tombstoneTime int64) bool {
			if tombstoneTime > cutoff {
				youngTombstoneTime = tombstoneTime
			} else if tombstoneTime != 0 {
				plan.records, plan.latestTombstoneTime = append(plan.records, entry), max(plan.latestTombstoneTime, tombstoneTime)
			}
			return youngTombstoneTime == 0 && len(plan.records) < MaxBatchSize
		})
	case held.CompleteThrough.Less(held.Floor):
		plan.Reason, plan.Checkpoint = ReasonSurplus, held.Floor
		err = plan.selectSurplusRecords()
	}
	if err != nil || len(plan.records) > 0 {
		return plan, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.oldestTombstoneTime = youngTombstoneTime
	if youngTombstoneTime == 0 {
		r.sweptThrough = plan.Checkpoint
	}
	return nil, nil
}

// PlanBucketRemoval selects records of deleted and purged buckets, or returns nil if there are none.
// Its cost grows with the number of buckets in the partition.
func (s *Server) PlanBucketRemoval(device ring.DeviceID, partition ring.PartitionID) (*RecordRemoval, error) {
	plan, m, err := s.beginRemovalPlan(device, partition)
	if err != nil {
		return nil, err
	}
	plan.Reason, plan.Checkpoint = ReasonFinishedBucket, plan.replica.visible.Load().markers.Floor
	err = plan.selectRecords("", func(id catalog.BucketID) bool {
		bucket := m.FindBucket(id)
		return bucket != nil && bucket.IsFinished()
	})
	if err != nil || len(plan.records) == 0 {
		return nil, err
	}
	return plan, nil
}

// selectSurplusRecords continues at the previous plan, because an iterator passes every removed record until a compaction.
// It selects less than a full batch only after a scan of the whole partition.
func (p *RecordRemoval) selectSurplusRecords() error {
	r, isSelected := p.replica, func(catalog.BucketID) bool { return true }
	r.mutex.Lock()
	cursor := r.surplusCursor
	r.surplusCursor = ""
	r.mutex.Unlock()
	err := p.selectRecords(cursor, isSelected)
	if err == nil && len(p.records) < MaxBatchSize && cursor != "" {
		p.records = nil
		err = p.selectRecords("", isSelected)
	}
	if len(p.records) == MaxBatchSize {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.surplusCursor = p.records[0].Key
	}
	return err
}

// selectRecords adds the records from the key first on, at or below p.Checkpoint, of the buckets for which isSelected holds.
func (p *RecordRemoval) selectRecords(first catalog.Key, isSelected func(catalog.BucketID) bool) error {
	partition := p.Placement.Partition
	lower, upper := makeRecordBounds(partition, first, "")
	return seekStore(p.replica.device.Store, lower, upper, func(storageKey, value []byte) ([]byte, bool, error) {
		key := catalog.Key(storageKey[partitionPrefixSize:])
		if !isSelected(key.Bucket()) {
			return makeRecordKey(partition, key.BucketEnd()), true, nil
		}
		record, err := decodeRecord(value, false)
		if err == nil && !p.Checkpoint.Less(record.Version) {
			p.records = append(p.records, change{key, record.Version})
		}
		return nil, len(p.records) < MaxBatchSize, err
	})
}

// ExecuteRecordRemoval removes those records of plan that are unchanged, and returns their number.
// After a success, plan holds only those records.
// checkPermit runs atomically with the commit and must not block. Only package removal calls it.
func (s *Server) ExecuteRecordRemoval(plan *RecordRemoval, checkPermit func() error) (removedCount int, err error) {
	r := plan.replica
	var removed []change
	err = r.update(func(batch *replicaBatch) error {
		m := s.environment.Maps.Current()
		if err := quorum.CheckPlacement(m, plan.Placement); err != nil {
			return err
		}
		// A drain and a purge wait for their removals, and must end even if no compaction can run.
		batch.FreesOnlyIndexSpace = plan.Reason != ReasonFinishedBucket && slices.Contains(plan.Placement.Voters(), plan.Device)
		next := &r.editStateLocked(batch).Markers
		next.ReclaimedWrittenAt = max(next.ReclaimedWrittenAt, plan.latestTombstoneTime)
		if plan.Reason == ReasonSurplus {
			next.CompleteThrough, batch.isSwitch = version.Version{}, !next.CompleteThrough.IsZero()
		}
		for _, planned := range plan.records {
			held, err := r.confirmVersionLocked(planned.Key, planned.Version)
			if err != nil {
				return err
			}
			if held == planned.Version {
				r.removeRecordLocked(batch, planned.Key, held)
				removed = append(removed, planned)
				if plan.Reason == ReasonTombstone {
					next.ReclaimedThrough = version.Max(next.ReclaimedThrough, held)
				}
			}
		}
		err := checkPermit()
		if err == nil && plan.AppendLog != nil {
			plan.AppendLog(&batch.Batch, listKeys(removed))
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	plan.records = removed
	return len(removed), nil
}
