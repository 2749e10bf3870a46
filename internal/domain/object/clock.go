package object

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
)

// clock decides whether a lock or an age has ended. The intervals that cluster time has skipped do not count, so
// neither a wrong wall clock nor its correction ends one early.
type clock struct {
	clusterTime time.Time
	// Map was read after ClusterTime, and so has every gap below it.
	m *catalog.Map
}

func (s *Service) readClock() clock {
	clusterTime := s.maps.ClusterTime()
	return clock{clusterTime: clusterTime, m: s.maps.Current()}
}

func (u *update) getClock() clock { return clock{clusterTime: u.input.ClusterTime, m: u.input.Map} }

// recordClusterTimeAge applies to the ages that u starts. A gap that the coordinator has missed may precede their timestamp
// in cluster time, and must not count towards them.
func (u *update) recordClusterTimeAge() {
	issued, age := u.result.Timestamp, uint32(max(u.projectedTime.Sub(u.input.ClusterTime), 0)/time.Second)
	if issued == 0 {
		return
	}
	for index := range u.value.Versions {
		if version := &u.value.Versions[index]; version.Timestamp == issued || version.NoncurrentSince == issued {
			version.ClusterTimeAge = max(version.ClusterTimeAge, age)
		}
	}
	if last := len(u.value.Uploads) - 1; last >= 0 && u.value.Uploads[last].Timestamp == issued {
		u.value.Uploads[last].ClusterTimeAge = age
	}
}

// getPermitTime returns the time against which permit is checked. Controllers' clocks that go back after its grant must not prolong it.
func (u *update) getPermitTime(permit Permit) int64 {
	now := u.input.ReferenceTime.UnixMilli()
	// Otherwise the clocks were behind cluster time at the grant.
	if permit.ExpiresAt > permit.ClusterTime {
		now = max(now, u.projectedTime.UnixMilli())
	}
	return now
}

// getTimeSince returns cluster time without its gaps since start. It never decreases.
func (c clock) getTimeSince(start time.Time) time.Time {
	return c.clusterTime.Add(-c.m.TimeGaps.SumSince(start))
}

// getLockTime returns the time against which the retention of version is checked. A client's retain-until date does
// not move with a Timestamp from clocks that are ahead, so the gaps count from the cluster time of the commit.
func (c clock) getLockTime(version *descriptor) time.Time {
	return c.getTimeSince(convertTimestamp(version.Timestamp).Add(-time.Duration(version.ClusterTimeLag) * time.Second))
}

func (c clock) checkLock(version *descriptor, bypassGovernance bool) error {
	return version.Attributes.Lock.checkRemoval(c.getLockTime(version), bypassGovernance)
}

// dueCheck is the result of the lifecycle rules for a version or an upload.
type dueCheck struct {
	lifecycle.Expiration
	applies, isDue bool
}

// finishCheck delays DueAt by the gaps since start, so that the breakers do not take that delay for a backlog.
func (c clock) finishCheck(check dueCheck, start time.Time) dueCheck {
	check.DueAt = check.DueAt.Add(c.clusterTime.Sub(c.getTimeSince(start)))
	check.isDue = check.applies && !c.clusterTime.Before(check.DueAt)
	return check
}

func (c clock) checkVersionAge(rules *lifecycle.Configuration, version lifecycle.ObjectVersion) (check dueCheck) {
	start := version.NoncurrentSince
	if start.IsZero() {
		start = version.ModifiedAt
	}
	check.Expiration, check.applies = rules.FindExpiration(version, c.m.Settings.LifecycleDay)
	return c.finishCheck(check, start.Add(-version.ClusterTimeAge))
}

func (c clock) checkUploadAge(rules *lifecycle.Configuration, name string, upload *openUpload) (check dueCheck) {
	start := convertTimestamp(upload.Timestamp)
	check.Expiration, check.applies = rules.FindAbort(name, start, c.m.Settings.LifecycleDay)
	return c.finishCheck(check, start.Add(-time.Duration(upload.ClusterTimeAge)*time.Second))
}

// getTrashCutoff returns the newest TrashedAt in bucket whose retention has passed.
func (c clock) getTrashCutoff(bucket catalog.BucketID) int64 {
	return c.m.GetTrashCutoff(c.m.FindBucket(bucket), c.clusterTime).UnixMilli()
}
