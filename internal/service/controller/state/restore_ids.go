package state

import (
	"cmp"
	"math"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// MaxIDStep is the largest difference between the IDs of two consecutive tenants or buckets.
const MaxIDStep = 1 << 24

const (
	// idsPerMillisecond covers the random ID steps of about 30 new tenants or buckets per second.
	idsPerMillisecond = MaxIDStep / 64
	// minEntityIDGap equals about a second of idsPerMillisecond, which is less than the duration of a restore.
	minEntityIDGap = MaxIDStep << 4
	// maxBackupAge keeps a wrong clock from exhausting the ring epochs.
	maxBackupAge = 5 * 365 * 24 * time.Hour
	// minEpochInterval is the shortest time between two epochs of the scheduler.
	minEpochInterval = 500 * time.Millisecond
	// revisionsPerEpoch exceeds the revisions that controllers commit in minEpochInterval.
	revisionsPerEpoch = 1000
	// revisionJitterRange makes two jitters differ by less than catalog.ChainLength once in about 8,000 cases.
	revisionJitterRange = 1 << 27
	// epochOriginTime, in Unix seconds, precedes the first release.
	epochOriginTime = 1_700_000_000
	// These gaps are small because the IDs index slices.
	deviceIDGap = 1 << 12
	nodeIDGap   = 1 << 10
)

// SkipIssuedIDs precedes AdoptClusterTime and PrepareRestore. It skips the revisions, ring epochs, tenant IDs and bucket IDs that
// controllers may have issued between the backup s and now, also after an earlier restore of s that no catalog shows.
func (s *State) SkipIssuedIDs(now time.Time) {
	age := min(max(now.Sub(time.UnixMilli(s.persistent.ClusterTime)), 0), maxBackupAge)
	s.persistent.LastTenant += catalog.TenantID(age.Milliseconds() * idsPerMillisecond)
	s.persistent.LastBucket += catalog.BucketID(age.Milliseconds() * idsPerMillisecond)
	clockEpoch := max(time.UnixMilli(s.persistent.ClusterTime).Add(age).Sub(time.Unix(epochOriginTime, 0)), 0) / minEpochInterval
	s.skippedEpoch, s.clockEpoch = s.current.Epoch+ring.Epoch(age/minEpochInterval), ring.Epoch(min(clockEpoch, math.MaxInt32))
	s.clockRevision = catalog.Revision(s.clockEpoch) * revisionsPerEpoch
	s.revisionJitter = catalog.Revision(uint64(now.UnixNano()) % revisionJitterRange)
	if age != now.Sub(time.UnixMilli(s.persistent.ClusterTime)) {
		// All restores of s clamp age to the same value. A subtraction lets a later one with a correct clock pass this one.
		s.clockRevision -= min(s.revisionJitter, s.clockRevision)
	}
}

// raiseEntityIDs sets the tenant and bucket counters of the backup s above the IDs that it or snapshot may lack.
//
// Confirmed restores add entityIDGap only once to a history, and then raise the counters no faster than idsPerMillisecond.
// So a later restore of an older backup, which cannot count them, still passes their IDs.
func (s *State) raiseEntityIDs(snapshot *catalog.Delta) {
	backupGap, catalogGap := uint64(entityIDGap), uint64(entityIDGap)
	if !s.isUnconfirmed {
		catalogGap = minEntityIDGap
		// After another restore, snapshot does not show the IDs that a forced restore of s may have issued.
		isSameLineage := *cmp.Or(snapshot.Lineage, &catalog.Lineage{}) == s.current.Lineage
		if hasSkippedByAge := s.skippedEpoch > s.current.Epoch; hasSkippedByAge && isSameLineage && s.current.LastDroppedBucket != 0 {
			backupGap = 0
		}
	}
	lastTenant := uint64(s.persistent.LastTenant) + backupGap
	for _, tenant := range snapshot.Tenants {
		lastTenant = max(lastTenant, uint64(tenant.ID)+catalogGap)
	}
	lastBucket := max(uint64(s.persistent.LastBucket)+backupGap, snapshot.LastDroppedBucket+minEntityIDGap)
	for _, bucket := range snapshot.Buckets {
		lastBucket = max(lastBucket, uint64(bucket.ID)+catalogGap)
	}
	s.persistent.LastTenant, s.persistent.LastBucket = catalog.TenantID(lastTenant), catalog.BucketID(lastBucket)
}

// SkipHeldRevision precedes PrepareRestore. A running process holds revision, and would take a lower one for outdated.
func (s *State) SkipHeldRevision(revision catalog.Revision) {
	// No lease token could follow from a higher one, and so no controller has issued it.
	if revision < math.MaxInt64>>leaseTokenShift {
		s.heldRevision = max(s.heldRevision, revision)
	}
}

// selectRestoreRevision is like selectRestoreEpoch. Voters order requests and revocations by their revisions, and so do
// import runs, so no restore may stay below one that has followed an earlier restore.
func (s *State) selectRestoreRevision(catalogRevision catalog.Revision) catalog.Revision {
	held := max(catalogRevision, s.heldRevision)
	if revision := s.clockRevision + revisionGap; s.clockRevision > 0 && revision > held {
		return revision
	}
	if s.isUnconfirmed {
		// An earlier restore of s may have had the same held, and catalog.Map.CheckKey recognizes its revisions only by their distance.
		held += s.revisionJitter
	}
	return held + revisionGap
}

// SkipDeviceIDs precedes the PrepareRestore of a catalog that may lack nodes and devices. Stored ballots and receipts may name their IDs.
// Another restore of s skips to the same IDs, so only the nonces distinguish the certificates and disks of their holders.
func (s *State) SkipDeviceIDs(selected *catalog.Map) {
	s.persistent.DeviceIDFloor = max(s.persistent.DeviceIDFloor, ring.DeviceID(len(selected.Devices))) + deviceIDGap
	s.nodeIDFloor = max(s.current.GetNextNodeID(), selected.GetNextNodeID()) + nodeIDGap
}
