package object

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

// emptyTrashAfterRetention drops all entries of the trash.
func (f *fixture) emptyTrashAfterRetention() {
	f.runtime.Sleep(f.node.readClock().Map.Settings.TrashRetention)
	f.executeRemovalsOfKind(EmptyTrash)
	checkEqual(f.t, "trash_count", len(f.listTrash()), 0)
}

func TestRestoreRemovesMarkerOlderThanTrashRetention(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ beforeRetention, afterRetention, expected string }{
		{"enable put expire", "expire-noncurrent", "0"},
		{"enable put put expire", "expire-all", "1 0"},
		{"enable put suspend expire", "expire-all", "0"},
		{"enable put suspend put expire", "expire-all", "- 0"},
		{"enable put expire", "expire-noncurrent purge", "0"},
		{"enable put expire", "purge", "- 0"},
		{"enable put delete", "expire-all", "- 0"},
		{"enable put expire delete", "expire-all", "- - 0"},
		{"enable put expire", "expire-noncurrent delete", "- - 0"},
		{"enable put suspend expire delete", "expire-all", "- 0"},
		{"enable put put expire", "expire-all delete:1", "- 0"},
		{"enable put put expire", "expire-noncurrent delete:1", "- 0"},
	} {
		t.Run(testCase.beforeRetention+","+testCase.afterRetention, func(t *testing.T) {
			runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
				var ids []VersionID
				f.runSteps(testCase.beforeRetention, &ids)
				f.emptyTrashAfterRetention()
				f.runSteps(testCase.afterRetention, &ids)
				output := testutil.MustSucceed(f.node.Restore(f.key, false, RestoreCondition{}))
				checkEqual(t, "contents", f.describeContents(), testCase.expected)
				checkEqual(t, "due_count", output.DueCount, 0)
				checkEqual(t, "has_unverified_marker", output.HasUnverifiedMarker, false)
			})
		})
	}
}

func TestRestoreReportsOldMarkerThatARuleWouldAddAgain(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.runSteps("enable put expire", new([]VersionID))
		f.emptyTrashAfterRetention()
		f.runSteps("expire-all", nil)
		f.updateBucket(setRule(lifecycle.Rule{ExpirationDays: 1}))
		f.checkRestore(false, restoreCounts{restored: 2, due: 1})
		checkEqual(t, "contents", f.describeContents(), "- 0")
		f.updateBucket(deleteRules)
		f.checkRestore(false, restoreCounts{restored: 1})
		checkEqual(t, "contents", f.describeContents(), "0")
	})
}

func TestRestoreReportsMarkerOfUnknownOrigin(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.stateMachine.omitsMarkerOrigins = true
		f.runSteps("enable put expire", new([]VersionID))
		f.emptyTrashAfterRetention()
		f.runSteps("expire-noncurrent", nil)
		output := testutil.MustSucceed(f.node.Restore(f.key, false, RestoreCondition{}))
		checkEqual(t, "contents", f.describeContents(), "- 0")
		checkEqual(t, "has_unverified_marker", output.HasUnverifiedMarker, true)
	})
}

func TestRestoreDoesNotExposeThePredecessorOfADroppedNullVersion(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.expireWithStaggeredRetention("enable put suspend put")
		testutil.MustSucceed(f.node.Restore(f.key, false, RestoreCondition{}))
		checkEqual(t, "contents", f.describeContents(), "- 0")
	})
}

func TestRepeatedRestoreDoesNotExposeThePredecessorOfADroppedVersion(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.runSteps("enable put expire put expire", new([]VersionID))
		// Version 1 and the entry of its marker have left the trash, while the entry of the marker that hid version 0 stays.
		value := f.readValue()
		value.Versions = slices.Delete(value.Versions, 1, 2)
		value.Trash = value.Trash[:1]
		for range 2 {
			planner := machine.RestorePlanner{Value: &value, Versions: value.Versions, Trash: value.Trash}
			planner.FindDueRule = func(*machine.Descriptor, int, bool) (string, bool) { return "", false }
			plan := planner.PlanRestore()
			checkEqual(t, "version_count", len(plan.Versions), 2)
			checkEqual(t, "is_delete_marker", plan.Versions[0].IsDeleteMarker, true)
			value.Versions, value.Trash = plan.Versions[:1], plan.Versions[1:]
			value.Trash[0].TrashedBy = ExpireVersion
		}
	})
}

// Release b0d198e could give NoncurrentSince the timestamp of a marker that had hidden another version.
func TestEntryOfMarkerOfUnknownOriginIsNotRetained(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.stateMachine.omitsMarkerOrigins = true
		f.expireWithStaggeredRetention("enable put")
		output := testutil.MustSucceed(f.node.Restore(f.key, false, RestoreCondition{}))
		checkEqual(t, "contents", f.describeContents(), "- 0")
		checkEqual(t, "has_unverified_marker", output.HasUnverifiedMarker, true)
	})
}

// fixtureMachine is the production Machine. With omitsMarkerOrigins, it stores records as release b0d198e did.
type fixtureMachine struct {
	Machine
	omitsMarkerOrigins bool
}

func (m *fixtureMachine) Apply(input register.Input) (register.Outcome, error) {
	outcome, err := m.Machine.Apply(input)
	if !m.omitsMarkerOrigins || outcome.Next == nil {
		return outcome, err
	}
	var value machine.Value
	err = value.DecodeRecord(&register.Record{State: *outcome.Next})
	for _, versions := range [][]machine.Descriptor{value.Versions, value.Trash} {
		for index := range versions {
			versions[index].MarkerOrigin = machine.MarkerOriginUnknown
		}
	}
	outcome.Next = value.EncodeState()
	return outcome, err
}

// expireWithStaggeredRetention runs steps, expires the current version and later the noncurrent ones, and
// empties the trash when only the retention of the first expiry has ended.
func (f *fixture) expireWithStaggeredRetention(steps string) {
	f.runSteps(steps, new([]VersionID))
	for _, rule := range []lifecycle.Rule{{ExpirationDays: 1}, {NoncurrentDays: 1}} {
		f.updateBucket(setRule(rule))
		f.runtime.Sleep(2 * lifecycleDay)
		f.executeRemovalsOfKind(ExpireVersion)
	}
	f.updateBucket(deleteRules)
	f.runtime.Sleep(trashRetention - lifecycleDay)
	f.executeRemovalsOfKind(EmptyTrash)
}
