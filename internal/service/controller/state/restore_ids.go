package state

import (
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
	// maxBackupAge keeps a wrong clock from exhausting the ring epochs.
	maxBackupAge = 5 * 365 * 24 * time.Hour
	// minEpochInterval is the shortest time between two epochs of the scheduler.
	minEpochInterval = 500 * time.Millisecond
	// epochOriginTime, in Unix seconds, precedes the first release.
	epochOriginTime = 1_700_000_000
	// These gaps are small because the IDs index slices.
	deviceIDGap = 1 << 12
	nodeIDGap   = 1 << 10
	// A restore skips one more of each for every memberIDInterval of the backup's age, modulo 1/memberIDRangeDivisor of the unused IDs.
	memberIDInterval     = 250 * time.Millisecond
	memberIDRangeDivisor = 32
)

// SkipIssuedIDs precedes RaiseClusterTime and PrepareRestore. It skips the ring epochs, tenant IDs and bucket IDs that
// controllers may have issued between the backup s and now, also after an earlier restore of s that no catalog shows.
func (s *State) SkipIssuedIDs(now time.Time) {
	age := min(max(now.Sub(time.UnixMilli(s.persistent.ClusterTime)), 0), maxBackupAge)
	s.persistent.LastTenant += catalog.TenantID(age.Milliseconds() * idsPerMillisecond)
	s.persistent.LastBucket += catalog.BucketID(age.Milliseconds() * idsPerMillisecond)
	clockEpoch := max(time.UnixMilli(s.persistent.ClusterTime).Add(age).Sub(time.Unix(epochOriginTime, 0)), 0) / minEpochInterval
	s.skippedEpoch, s.clockEpoch = s.current.Epoch+ring.Epoch(age/minEpochInterval), ring.Epoch(min(clockEpoch, math.MaxInt32))
	s.backupAge = now.Sub(time.UnixMilli(s.persistent.ClusterTime)).Abs()
}

// SkipDeviceIDs precedes the PrepareRestore of a catalog that may lack devices, so that no new device accepts one of their disks.
// It also skips node IDs, for which the certificates of dropped nodes are valid.
func (s *State) SkipDeviceIDs(selected *catalog.Map) {
	deviceIDFloor := max(s.persistent.DeviceIDFloor, ring.DeviceID(len(selected.Devices))) + deviceIDGap
	s.persistent.DeviceIDFloor = addAgeOffset(deviceIDFloor, s.backupAge)
	s.nodeIDFloor = addAgeOffset(max(s.current.GetNextNodeID(), selected.GetNextNodeID())+nodeIDGap, s.backupAge)
}

// addAgeOffset separates the IDs of two restores of one backup. The offset wraps around, because catalog.MaxMemberID bounds them.
func addAgeOffset[ID ring.NodeID | ring.DeviceID](floor ID, backupAge time.Duration) ID {
	rangeSize := max(1, (catalog.MaxMemberID-int64(floor))/memberIDRangeDivisor)
	return floor + ID(int64(backupAge/memberIDInterval)%rangeSize)
}
