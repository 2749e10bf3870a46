package object

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

// expireWithDueTime checks that dueAt is the latest due time that the coordinator accepts for the version s.
func (f *machineFixture) expireWithDueTime(s machine.Selector, dueAt time.Time) {
	f.t.Helper()
	removal := f.makeRemoval(ExpireVersion, s)
	removal.Remove.DueAt = dueAt.UnixMilli() + 1
	f.applyCommand(removal, CodePreconditionFailed)
	removal.Remove.DueAt--
	f.applyCommand(removal, "")
}

func TestVersionIsDueWhenItBecomesRemovable(t *testing.T) {
	t.Parallel()
	t.Run("delete marker", func(t *testing.T) {
		f := newMachineFixture(t, setLock(LockConfiguration{}), setRule(lifecycle.Rule{NoncurrentDays: 10, ExpiredObjectDeleteMarker: true}))
		version := f.putVersion(1)
		f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{}}, "")
		f.advanceTime(11 * day)
		f.applyCommand(f.makeRemoval(ExpireVersion, version), "")
		f.advanceTime(day)
		f.expireWithDueTime(f.decodeValue().Versions[0].MakeSelector(), f.input.ClusterTime.Add(-day))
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

func TestExpiryStagesArePlannedAndVerified(t *testing.T) {
	t.Parallel()
	allStages := []ExpiryStage{StageAddMarker, StageRemoveHiddenVersion, StageRemoveMarker}
	for steps, expected := range map[string][]ExpiryStage{
		"put":                    {0},
		"enable put":             allStages,
		"enable put suspend":     allStages,
		"put enable":             allStages,
		"enable put put":         {0, StageAddMarker, StageRemoveHiddenVersion, StageRemoveMarker},
		"enable put delete":      {0, 0},
		"enable put suspend put": {0, 0, StageRemoveMarker},
		"suspend put":            {0, StageRemoveMarker},
		"suspend put delete":     {0},
	} {
		t.Run(steps, func(t *testing.T) {
			runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
				f.runSteps(steps, new([]VersionID))
				f.updateBucket(setRule(lifecycle.Rule{ExpirationDays: 1, NoncurrentDays: 1}))
				var stages []ExpiryStage
				for len(f.readValue().Versions) > 0 {
					f.runtime.Sleep(2 * lifecycleDay)
					removals := testutil.MustSucceed(f.node.PlanRemovals(f.key, f.readRecord()))
					for _, removal := range slices.DeleteFunc(removals, func(r Removal) bool { return r.Kind != ExpireVersion }) {
						for _, stage := range allStages {
							if misstated := removal; stage != removal.Stage {
								misstated.Stage = stage
								checkCode(t, f.node.ExecuteRemoval(misstated, f.makePermit()), CodePreconditionFailed)
							}
						}
						checkCode(t, f.node.ExecuteRemoval(removal, f.makePermit()), "")
						stages = append(stages, removal.Stage)
					}
				}
				if !slices.Equal(stages, expected) {
					t.Errorf("stages=%v, expected %v", stages, expected)
				}
			})
		})
	}
}

func TestExpiryInSuspendedBucketKeepsNoncurrentNullVersion(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		nullContents := f.makeData(100)
		f.putObject(nullContents)
		f.updateBucket(setVersioning(VersioningEnabled))
		f.putObject(f.makeData(1))
		f.addDueRule()
		f.updateBucket(setVersioning(VersioningSuspended))
		expected := f.listVersions()
		checkCode(t, f.planRemovalOfKind(ExpireVersion)(f.node), "")
		f.checkHead("", CodeNoSuchKey)
		f.checkContents(GetInput{VersionID: NullVersion}, nullContents)
		f.updateBucket(deleteRules)
		f.checkRestore(false, restoreCounts{restored: 1})
		f.checkVersions(expected)
	})
}
