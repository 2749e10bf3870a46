package machine

import (
	"math"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
)

// Clock decides whether a lock or an age has ended. The intervals that cluster time has skipped do not count, so
// neither a wrong wall clock nor its correction ends one early.
type Clock struct {
	ClusterTime time.Time
	// ReferenceTime must have reached a date too. Cluster time stays ahead of it after a step to wrong clocks and their correction.
	ReferenceTime time.Time
	// Map was read after ClusterTime, and so has every gap below it.
	Map *catalog.Map
}

func (u *update) getClock() Clock {
	return Clock{ClusterTime: u.input.ClusterTime, ReferenceTime: u.input.ReferenceTime, Map: u.input.Map}
}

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
		// The clock of an import's source may be ahead.
		if version := &u.value.Versions[index]; version.Timestamp == issued {
			version.startLockBy(u.input.ClusterTime)
		}
	}
	if last := len(u.value.Uploads) - 1; last >= 0 && u.value.Uploads[last].Timestamp == issued {
		upload := &u.value.Uploads[last]
		upload.ClusterTimeAge = age
		if upload.Attributes.Lock.Retention.Mode != NoRetention {
			upload.ClusterTimeAge = max(age, measureLag(issued, u.input.ClusterTime))
		}
	}
}

// measureLag returns the number of whole seconds by which clusterTime is behind timestamp.
func measureLag(timestamp int64, clusterTime time.Time) uint32 {
	return uint32(min(max(ConvertTimestamp(timestamp).Sub(clusterTime)/time.Second, 0), math.MaxUint32))
}

// startLockBy excludes the gaps since clusterTime from the retention of d.
func (d *Descriptor) startLockBy(clusterTime time.Time) {
	d.ClusterTimeLag = max(d.ClusterTimeLag, measureLag(d.Timestamp, clusterTime))
}

// findLockStart returns the time from which the gaps do not count towards the retention of d. A client's retain-until date does
// not move with a Timestamp from clocks that are ahead, so this is the cluster time at which the date was accepted.
func (d *Descriptor) findLockStart() time.Time {
	return ConvertTimestamp(d.Timestamp).Add(-time.Duration(d.ClusterTimeLag) * time.Second)
}

// findStart returns the time from which the gaps count towards neither the age nor the retention of o.
func (o *OpenUpload) findStart() time.Time {
	return ConvertTimestamp(o.Timestamp).Add(-time.Duration(o.ClusterTimeAge) * time.Second)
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
func (c Clock) getTimeSince(start time.Time) time.Time {
	return c.ClusterTime.Add(-c.Map.TimeGaps.SumSince(start))
}

// getPassedTime returns the latest date that has passed for a period that began at start.
func (c Clock) getPassedTime(start time.Time) time.Time {
	return slices.MinFunc([]time.Time{c.getTimeSince(start), c.ReferenceTime}, time.Time.Compare)
}

// GetLockTime returns the time against which the retention of version is checked.
func (c Clock) GetLockTime(version *Descriptor) time.Time {
	c.ClusterTime = c.ClusterTime.Add(-time.Duration(version.Attributes.Lock.ClockOffset) * time.Second)
	return c.getPassedTime(version.findLockStart())
}

func (c Clock) CheckLock(version *Descriptor, bypassGovernance bool) error {
	return version.Attributes.Lock.checkRemoval(c.GetLockTime(version), bypassGovernance)
}

// dueCheck is the result of the lifecycle rules for a version or an upload.
type dueCheck struct {
	lifecycle.Expiration
	applies, IsDue bool
}

// finishCheck delays DueAt by the gaps since start, so that the breakers do not take that delay for a backlog.
func (c Clock) finishCheck(check dueCheck, start time.Time) dueCheck {
	check.IsDue = check.applies && !c.getPassedTime(start).Before(check.DueAt)
	check.DueAt = check.DueAt.Add(c.Map.TimeGaps.SumSince(start))
	return check
}

func (c Clock) CheckVersionAge(rules *lifecycle.Configuration, version lifecycle.ObjectVersion) (check dueCheck) {
	check.Expiration, check.applies = rules.FindExpiration(version, c.Map.Settings.LifecycleDay)
	start := findAgeStart(version)
	// A date does not move with the version, so the wait for it began with the rule.
	if check.IsRuleDate && rules.StoredAt != 0 && rules.StoredAt < start.UnixMilli() {
		start = time.UnixMilli(rules.StoredAt)
	}
	return c.finishCheck(check, start)
}

// findAgeStart returns the time from which the gaps of cluster time do not count towards the age of version.
func findAgeStart(version lifecycle.ObjectVersion) time.Time {
	start := version.NoncurrentSince
	if start.IsZero() {
		start = version.ModifiedAt
	}
	return start.Add(-version.ClusterTimeAge)
}

func (c Clock) CheckUploadAge(rules *lifecycle.Configuration, name string, upload *OpenUpload) (check dueCheck) {
	check.Expiration, check.applies = rules.FindAbort(name, ConvertTimestamp(upload.Timestamp), c.Map.Settings.LifecycleDay)
	return c.finishCheck(check, upload.findStart())
}

// GetTrashCutoff returns the newest TrashedAt in bucket whose retention has passed.
func (c Clock) GetTrashCutoff(bucket catalog.BucketID) int64 {
	return c.Map.GetTrashCutoff(c.Map.FindBucket(bucket), c.ClusterTime).UnixMilli()
}

// CheckExpiry applies rules to version, which has newerCount newer versions in value. DueAt is
// no earlier than the end of whatever else has kept the version, so that the breakers do not take that wait for a backlog.
func (c Clock) CheckExpiry(rules *lifecycle.Configuration, name string, value *Value, version *Descriptor, newerCount int) dueCheck {
	check := c.CheckVersionAge(rules, value.NoncurrentBound.ApplyTo(version.MakeLifecycleVersion(name, newerCount, value.hasOneVersion()), version))
	if !check.IsDue {
		return check
	}
	dueAt := check.DueAt.UnixMilli()
	if newerCount == 0 && version.IsDeleteMarker {
		dueAt = max(dueAt, value.findLatestTrashTime())
	}
	if lock := version.Attributes.Lock; newerCount > 0 && lock.Retention.RetainUntil != 0 {
		retainUntil := max(lock.Retention.RetainUntil, lock.GovernanceUntil) + int64(lock.ClockOffset)*1000
		dueAt = max(dueAt, retainUntil+c.Map.TimeGaps.SumSince(version.findLockStart()).Milliseconds())
	}
	// The version at index took this one beyond the number that the rule keeps.
	if index := newerCount - 1 - check.NewerNoncurrentVersions; check.NewerNoncurrentVersions > 0 && index >= 0 && index < len(value.Versions) {
		dueAt = max(dueAt, ConvertTimestamp(value.Versions[index].Timestamp).UnixMilli())
	}
	check.DueAt = time.UnixMilli(dueAt)
	return check
}

// ApplyTo returns subject, which describes version, with a noncurrent age that starts no earlier than b permits. It accepts a nil b.
func (b *NoncurrentBound) ApplyTo(subject lifecycle.ObjectVersion, version *Descriptor) lifecycle.ObjectVersion {
	if b != nil && !subject.NoncurrentSince.IsZero() && version.Timestamp < b.Below {
		subject.NoncurrentSince = slices.MaxFunc([]time.Time{subject.NoncurrentSince, ConvertTimestamp(b.Since)}, time.Time.Compare)
	}
	return subject
}

// findLatestTrashTime returns the highest TrashedAt, or 0 without a trash.
func (v *Value) findLatestTrashTime() (latest int64) {
	for index := range v.Trash {
		latest = max(latest, v.Trash[index].TrashedAt)
	}
	for _, ref := range v.TrashPages {
		latest = max(latest, ref.Newest)
	}
	return latest
}

// FindExpiryStage returns the stage of the expiry of version, which has newerCount newer versions in value.
func (c Clock) FindExpiryStage(configuration *Configuration, value *Value, version *Descriptor, newerCount int) ExpiryStage {
	current, versioning := value.FindCurrent(), value.InferVersioning(configuration)
	switch {
	case newerCount == 0 && !version.IsDeleteMarker && (versioning == VersioningEnabled || versioning != Unversioned && !version.IsNull):
		return StageAddMarker
	case newerCount == 0 && (current.MarkerOrigin == markerOriginExpiry || current.MarkerOrigin == markerOriginNullExpiry):
		return StageRemoveMarker
	case current.MarkerOrigin == markerOriginExpiry && version.NoncurrentSince == current.Timestamp:
		return StageRemoveHiddenVersion
	}
	return 0
}
