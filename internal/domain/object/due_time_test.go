package object

import (
	"testing"
	"time"

	"ringstore/internal/domain/object/lifecycle"
)

// expireWithDueTime checks that dueAt is the latest due time that the coordinator accepts for the version s.
func (f *machineFixture) expireWithDueTime(s selector, dueAt time.Time) {
	f.t.Helper()
	removal := f.makeRemoval(ExpireVersion, s)
	removal.Remove.DueAt = dueAt.UnixMilli() + 1
	f.applyCommand(removal, CodePreconditionFailed)
	removal.Remove.DueAt--
	f.applyCommand(removal, "")
}

func TestVersionIsDueWhenItBecomesRemovable(t *testing.T) {
	t.Run("delete marker", func(t *testing.T) {
		f := newMachineFixture(t, setLock(LockConfiguration{}), setRule(lifecycle.Rule{NoncurrentDays: 10, ExpiredObjectDeleteMarker: true}))
		version := f.putVersion(1)
		f.applyCommand(command{Delete: &deleteCommand{}}, "")
		f.advanceTime(11 * day)
		f.applyCommand(f.makeRemoval(ExpireVersion, version), "")
		f.advanceTime(day)
		f.expireWithDueTime(f.decodeValue().Versions[0].makeSelector(), f.input.ClusterTime.Add(-day))
	})
	t.Run("newer noncurrent versions", func(t *testing.T) {
		f := newMachineFixture(t, setLock(LockConfiguration{}), setRule(lifecycle.Rule{NoncurrentDays: 1, NewerNoncurrentVersions: 1}))
		version := f.putVersion(1)
		for id := range byte(3) {
			f.putVersion(2 + id)
			f.advanceTime(10 * day)
		}
		f.expireWithDueTime(version, f.input.ClusterTime.Add(-20*day))
	})
	t.Run("retention", func(t *testing.T) {
		f := newMachineFixture(t, setLock(LockConfiguration{DefaultMode: Compliance, DefaultDays: 30}), setRule(lifecycle.Rule{NoncurrentDays: 1}))
		version := f.putVersion(1)
		f.putVersion(2)
		f.advanceTime(31 * day)
		f.expireWithDueTime(version, f.input.ClusterTime.Add(-day))
	})
}
