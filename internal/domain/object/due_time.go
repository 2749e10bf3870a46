package object

import (
	"time"

	"ringstore/internal/domain/object/lifecycle"
)

// checkExpiry applies rules to version, which has newerCount newer versions in value. DueAt is
// no earlier than the end of whatever else has kept the version, so that the breakers do not take that wait for a backlog.
func (c clock) checkExpiry(rules *lifecycle.Configuration, name string, value *objectValue, version *descriptor, newerCount int) dueCheck {
	check := c.checkVersionAge(rules, version.makeLifecycleVersion(name, newerCount, value.hasOneVersion()))
	if !check.isDue {
		return check
	}
	dueAt := check.DueAt.UnixMilli()
	if newerCount == 0 && version.IsDeleteMarker {
		dueAt = max(dueAt, value.findLatestTrashTime())
	}
	if retainUntil := version.Attributes.Lock.Retention.RetainUntil; newerCount > 0 && retainUntil != 0 {
		dueAt = max(dueAt, retainUntil+c.clusterTime.Sub(c.getLockTime(version)).Milliseconds())
	}
	// The version at index took this one beyond the number that the rule keeps.
	if index := newerCount - 1 - check.NewerNoncurrentVersions; check.NewerNoncurrentVersions > 0 && index >= 0 && index < len(value.Versions) {
		dueAt = max(dueAt, convertTimestamp(value.Versions[index].Timestamp).UnixMilli())
	}
	check.DueAt = time.UnixMilli(dueAt)
	return check
}

// findLatestTrashTime returns the highest TrashedAt, or 0 without a trash.
func (v *objectValue) findLatestTrashTime() (latest int64) {
	for index := range v.Trash {
		latest = max(latest, v.Trash[index].TrashedAt)
	}
	for _, ref := range v.TrashPages {
		latest = max(latest, ref.Newest)
	}
	return latest
}
