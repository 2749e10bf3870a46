package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
)

const retentionPeriod = 30 * day

// makeRetention returns attributes with a COMPLIANCE retention that ends retentionPeriod after cluster time.
func (f *machineFixture) makeRetention() Attributes {
	return Attributes{Lock: Lock{Retention: Retention{Mode: Compliance, RetainUntil: f.input.ClusterTime.Add(retentionPeriod).UnixMilli()}}}
}

// checkRemainingRetention deletes the current version, which must be locked for exactly retentionPeriod.
func (f *machineFixture) checkRemainingRetention() {
	f.t.Helper()
	deletion := machine.Command{Delete: &machine.DeleteCommand{Selector: f.decodeValue().Versions[0].MakeSelector()}}
	f.advanceTime(retentionPeriod - time.Second)
	f.applyCommand(deletion, CodeAccessDenied)
	f.advanceTime(time.Second)
	f.applyCommand(deletion, "")
}

func TestStepDuringUploadShortensNoRetention(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ errorAtCreation, step time.Duration }{
		"step beyond the date":       {step: 40 * day},
		"step before the date":       {step: 10 * day},
		"clocks ahead at the upload": {errorAtCreation: 40 * day, step: 40 * day},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := newMachineFixture(t, setLock(LockConfiguration{})), catalog.UploadID{1}
			f.input.ReferenceTime = f.input.ReferenceTime.Add(testCase.errorAtCreation)
			f.applyCommand(machine.Command{CreateUpload: &machine.OpenUpload{ID: id, Attributes: f.makeRetention()}}, "")
			f.stepClusterTime(f.input.ClusterTime.Add(testCase.step))
			completion := makePut(1)
			completion.Version.Upload = &id
			f.applyCommand(machine.Command{Put: completion}, "")
			f.checkRemainingRetention()
		})
	}
}

func TestStepShortensNoRetentionOfVersionFromTheFuture(t *testing.T) {
	t.Parallel()
	t.Run("edit after a restore", func(t *testing.T) {
		f := newMachineFixture(t, setLock(LockConfiguration{}))
		f.advanceTime(40 * day)
		f.putVersion(1)
		f.advanceTime(-40 * day)
		f.applyCommand(machine.Command{Edit: &machine.EditCommand{SetsRetention: true, Attributes: f.makeRetention()}}, "")
		f.stepClusterTime(f.input.ClusterTime.Add(40 * day))
		f.checkRemainingRetention()
	})
	t.Run("import", func(t *testing.T) {
		f := newMachineFixture(t, setLock(LockConfiguration{}), func(bucket *catalog.Bucket) { bucket.Import = &catalog.Import{Run: importRun} })
		version := makeSourceVersion("source", f.input.ClusterTime.Add(40*day).UnixMilli()).MakeDescriptor()
		version.Attributes.Lock = f.makeRetention().Lock
		f.input.ReferenceTime = f.input.ReferenceTime.Add(40 * day)
		f.applyCommand(machine.Command{Put: &machine.PutCommand{Version: version, Import: &machine.ImportCondition{Run: importRun}}}, "")
		f.stepClusterTime(f.input.ReferenceTime)
		f.checkRemainingRetention()
	})
}

func TestRetentionAwaitsReferenceTime(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setLock(LockConfiguration{}))
	put := makePut(1)
	put.Version.Attributes = f.makeRetention()
	f.applyCommand(machine.Command{Put: put}, "")
	f.input.ClusterTime = f.input.ClusterTime.Add(40 * day)
	f.checkRemainingRetention()
}

func TestStepAdvancesNoExpirationDate(t *testing.T) {
	t.Parallel()
	const earlierReleaseCase = "rule of an earlier release"
	for name, areClocksCorrected := range map[string]bool{
		"rule after the correction": true, "rule before the step": false, earlierReleaseCase: false,
	} {
		t.Run(name, func(t *testing.T) {
			const remainingTime = 60 * time.Hour
			f := newMachineFixture(t)
			now := f.input.ClusterTime
			rules := lifecycle.Configuration{
				Rules: []lifecycle.Rule{{ID: "date", IsEnabled: true, ExpirationDate: now.Add(remainingTime).UnixMilli()}}, StoredAt: now.UnixMilli(),
			}
			if name == earlierReleaseCase {
				rules.StoredAt = 0
				f.updateBucket(func(bucket *catalog.Bucket) { bucket.CreatedAt = now.UnixMilli() })
			}
			f.stepClusterTime(now.Add(4 * day))
			if areClocksCorrected {
				f.input.ReferenceTime, rules.StoredAt = now, f.input.ClusterTime.UnixMilli()
			}
			f.updateBucket(func(bucket *catalog.Bucket) { bucket.Configurations[LifecycleDocument] = machine.Encode(&rules) })
			selected := f.putVersion(1)
			f.advanceTime(remainingTime - time.Second)
			for _, expected := range []Code{CodePreconditionFailed, ""} {
				removal := f.makeRemoval(ExpireVersion, selected)
				removal.Remove.Permit.ClusterTime = f.input.ClusterTime.UnixMilli()
				f.applyCommand(removal, expected)
				f.advanceTime(time.Second)
			}
		})
	}
}
