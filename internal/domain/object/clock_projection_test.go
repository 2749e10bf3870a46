package object

import (
	"testing"
	"time"

	"ringstore/internal/domain/object/lifecycle"
)

func TestCoordinatorWithoutControllersShortensNoLockOrAge(t *testing.T) {
	const partitionDuration = 10 * day
	for _, step := range []time.Duration{0, 5 * day, 40 * day} {
		t.Run("step="+step.String(), func(t *testing.T) {
			rule := lifecycle.Rule{ExpirationDays: 30, NoncurrentDays: 30, AbortUploadDays: 30}
			f := newMachineFixture(t, setLock(LockConfiguration{DefaultMode: Compliance, DefaultDays: 30}), setRule(rule))
			f.applyCommand(command{Delete: &deleteCommand{}}, "")
			marker := f.decodeValue().Versions[0].makeSelector()

			// The coordinator writes at the end of the partition, with the time of clocks that were behind.
			f.input.ReferenceTime = f.input.ReferenceTime.Add(-40 * day)
			f.machine.ProjectClusterTime = func() time.Time { return f.input.ClusterTime.Add(partitionDuration) }
			locked, current := f.putVersion(1), f.putVersion(2)
			f.applyCommand(command{CreateUpload: &openUpload{}}, "")
			f.machine.ProjectClusterTime = nil

			// It then learns that the clocks were corrected at the start of the partition.
			f.stepClusterTime(f.input.ClusterTime.Add(step))
			f.advanceTime(partitionDuration)
			for _, phase := range []struct {
				duration                   time.Duration
				expectedLock, expectedRule Code
			}{{30*day - time.Second, CodeAccessDenied, CodePreconditionFailed}, {day, "", ""}} {
				f.advanceTime(phase.duration)
				f.applyCommand(command{Delete: &deleteCommand{Selector: locked}}, phase.expectedLock)
				f.applyCommand(f.makeRemoval(ExpireVersion, marker), phase.expectedRule)
				f.applyCommand(f.makeRemoval(ExpireVersion, current), phase.expectedRule)
				f.applyCommand(f.makeRemoval(ExpireUpload, selector{}), phase.expectedRule)
			}
		})
	}
}

func TestClocksThatGoBackProlongNoPermit(t *testing.T) {
	f := newMachineFixture(t, setRule(lifecycle.Rule{ExpirationDays: 1}))
	selected := f.putVersion(1)
	f.advanceTime(2 * day)
	removal := f.makeRemoval(ExpireVersion, selected)
	f.input.ReferenceTime = f.input.ReferenceTime.Add(-time.Hour)
	for offset, expected := range []Code{CodePreconditionFailed, ""} {
		f.machine.ProjectClusterTime = func() time.Time { return time.UnixMilli(removal.Remove.Permit.ExpiresAt - int64(offset)) }
		f.applyCommand(removal, expected)
	}
}
