package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
)

// stepClusterTime corrects the controllers' clocks to now, and lets cluster time skip to it.
func (f *machineFixture) stepClusterTime(now time.Time) {
	stepped := *f.input.Map
	stepped.TimeGaps = stepped.TimeGaps.WithGap(catalog.TimeGap{Start: f.input.ClusterTime.UnixMilli(), End: now.UnixMilli()})
	f.input.Map, f.input.ClusterTime, f.input.ReferenceTime = &stepped, now, now
}

func TestClockErrorShortensNoLockOrAge(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		// referenceError applies during the write, and step follows it.
		referenceError, step time.Duration
	}{
		"clocks fall behind cluster time": {referenceError: -40 * day},
		"clocks are behind for 40 days":   {referenceError: -time.Hour, step: 40 * day},
		"clocks were always behind":       {step: 40 * day},
	} {
		t.Run(name, func(t *testing.T) {
			rule := lifecycle.Rule{ExpirationDays: 30, NoncurrentDays: 30, AbortUploadDays: 30}
			f := newMachineFixture(t, setLock(LockConfiguration{DefaultMode: Compliance, DefaultDays: 30}), setRule(rule))
			f.input.ReferenceTime = f.input.ReferenceTime.Add(testCase.referenceError)
			f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{}}, "")
			marker := f.decodeValue().Versions[0].MakeSelector()
			locked, current := f.putVersion(1), f.putVersion(2)
			f.applyCommand(machine.Command{CreateUpload: &machine.OpenUpload{}}, "")
			f.stepClusterTime(f.input.ClusterTime.Add(testCase.step))
			for _, phase := range []struct {
				duration                   time.Duration
				expectedLock, expectedRule Code
			}{{30*day - time.Second, CodeAccessDenied, CodePreconditionFailed}, {day, "", ""}} {
				f.advanceTime(phase.duration)
				f.applyCommand(machine.Command{Edit: &machine.EditCommand{Selector: locked, SetsRetention: true}}, phase.expectedLock)
				f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{Selector: locked}}, phase.expectedLock)
				f.applyCommand(f.makeRemoval(ExpireVersion, marker), phase.expectedRule)
				f.applyCommand(f.makeRemoval(ExpireVersion, current), phase.expectedRule)
				f.applyCommand(f.makeRemoval(ExpireUpload, machine.Selector{}), phase.expectedRule)
			}
		})
	}
}

func TestStepToClocksThatAreAheadShortensNoLock(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setLock(LockConfiguration{}))
	put := makePut(1)
	put.Version.Attributes.Lock.Retention = Retention{Mode: Compliance, RetainUntil: f.input.ClusterTime.Add(30 * day).UnixMilli()}
	f.input.ReferenceTime = f.input.ReferenceTime.Add(40 * day)
	deletion := machine.Command{Delete: &machine.DeleteCommand{Selector: machine.Selector{Timestamp: f.applyCommand(machine.Command{Put: put}, "").Timestamp}}}
	f.stepClusterTime(f.input.ReferenceTime)
	f.advanceTime(30*day - time.Second)
	f.applyCommand(deletion, CodeAccessDenied)
	f.advanceTime(time.Second)
	f.applyCommand(deletion, "")
}

func TestTrashRetentionExcludesStepsAndStaleClusterTime(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setRule(lifecycle.Rule{ExpirationDays: 1}))
	selected := f.putVersion(1)
	f.advanceTime(2 * day)
	removal := f.makeRemoval(ExpireVersion, selected)
	removal.Remove.Permit.ClusterTime = f.input.ClusterTime.Add(day).UnixMilli()
	f.applyCommand(removal, "")
	f.advanceTime(day)
	f.stepClusterTime(f.input.ClusterTime.Add(40 * day))
	f.advanceTime(f.input.Map.Settings.TrashRetention - time.Second)
	f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), CodePreconditionFailed)
	f.advanceTime(time.Second)
	f.applyCommand(f.makeRemoval(EmptyTrash, machine.Selector{}), "")
}

func TestMachineChecksWhatBreakersCount(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setRule(lifecycle.Rule{ExpirationDays: 1}))
	selected := f.putVersion(1)
	dueAt := f.input.ClusterTime.Add(36 * time.Hour).UnixMilli()
	f.advanceTime(5 * day)
	for _, testCase := range []struct {
		size, dueAt int64
		expected    Code
	}{{9, dueAt, CodePreconditionFailed}, {10, dueAt + 1, CodePreconditionFailed}, {10, dueAt, ""}} {
		removal := f.makeRemoval(ExpireVersion, selected)
		removal.Remove.Size, removal.Remove.DueAt = testCase.size, testCase.dueAt
		f.applyCommand(removal, testCase.expected)
	}
}

func TestCoordinatorWithoutControllersShortensNoLockOrAge(t *testing.T) {
	t.Parallel()
	const partitionDuration = 10 * day
	for _, step := range []time.Duration{0, 5 * day, 40 * day} {
		t.Run("step="+step.String(), func(t *testing.T) {
			rule := lifecycle.Rule{ExpirationDays: 30, NoncurrentDays: 30, AbortUploadDays: 30}
			f := newMachineFixture(t, setLock(LockConfiguration{DefaultMode: Compliance, DefaultDays: 30}), setRule(rule))
			f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{}}, "")
			marker := f.decodeValue().Versions[0].MakeSelector()

			// The coordinator writes at the end of the partition, with the time of clocks that were behind.
			f.input.ReferenceTime = f.input.ReferenceTime.Add(-40 * day)
			f.machine.ProjectClusterTime = func() time.Time { return f.input.ClusterTime.Add(partitionDuration) }
			locked, current := f.putVersion(1), f.putVersion(2)
			f.applyCommand(machine.Command{CreateUpload: &machine.OpenUpload{}}, "")
			f.machine.ProjectClusterTime = nil

			// It then learns that the clocks were corrected at the start of the partition.
			f.stepClusterTime(f.input.ClusterTime.Add(step))
			f.advanceTime(partitionDuration)
			for _, phase := range []struct {
				duration                   time.Duration
				expectedLock, expectedRule Code
			}{{30*day - time.Second, CodeAccessDenied, CodePreconditionFailed}, {day, "", ""}} {
				f.advanceTime(phase.duration)
				f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{Selector: locked}}, phase.expectedLock)
				f.applyCommand(f.makeRemoval(ExpireVersion, marker), phase.expectedRule)
				f.applyCommand(f.makeRemoval(ExpireVersion, current), phase.expectedRule)
				f.applyCommand(f.makeRemoval(ExpireUpload, machine.Selector{}), phase.expectedRule)
			}
		})
	}
}

func TestClocksThatGoBackProlongNoPermit(t *testing.T) {
	t.Parallel()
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
