package object

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

func (f *fixture) setDevicesFull(isFull bool) {
	for _, node := range f.cluster.Nodes {
		node.Store.SetFull(isFull)
	}
}

func TestDeleteMarkerHidesVersionOnFullDevices(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.putVersions(1, 0)
		f.setDevicesFull(true)
		output, err := f.gateway.Delete(DeleteInput{Target: f.target})
		checkCode(t, err, "")
		checkEqual(t, "is_delete_marker", output.IsDeleteMarker, true)
		// Markers that hide nothing could use up the reserve.
		_, err = f.gateway.Delete(DeleteInput{Target: f.target})
		checkCode(t, err, CodeSlowDown)
		checkEqual(t, "version_count", len(f.listVersions()), 2)
	})
}

func TestDeleteWaitsForIndexCompactionOfFullDevices(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		setCompacting := func(isCompacting bool) {
			for _, node := range f.cluster.Nodes {
				node.Store.SetCompacting(isCompacting)
			}
		}
		f.putObject(f.makeData(100))
		f.setDevicesFull(true)
		setCompacting(true)
		// The wait has a bound, after which the delete has no effect.
		_, err := f.gateway.Delete(DeleteInput{Target: f.target})
		checkCode(t, err, CodeSlowDown)
		checkEqual(t, "is_live", f.readRecord().IsLive(), true)
		f.runtime.Go(func() {
			f.runtime.Sleep(10 * time.Second)
			setCompacting(false)
		})
		_, err = f.gateway.Delete(DeleteInput{Target: f.target})
		checkCode(t, err, "")
		checkEqual(t, "is_live", f.readRecord().IsLive(), false)
	})
}

// expireVersions returns the error of the first removal that fails.
func (f *fixture) expireVersions() error {
	removals, err := f.node.PlanRemovals(f.key, f.readRecord())
	for index := 0; index < len(removals) && err == nil; index++ {
		err = f.node.ExecuteRemoval(removals[index], f.makePermit())
	}
	return err
}

func (f *fixture) putDueVersions(count int) {
	f.putVersions(count, 2000)
	f.updateBucket(setRule(lifecycle.Rule{NoncurrentDays: 1}))
	f.runtime.Sleep(2 * lifecycleDay)
}

func TestExpiryOfManyVersionsOnFullDevices(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.putDueVersions(100)
		f.setDevicesFull(true)
		checkCode(t, f.expireVersions(), "")
		checkEqual(t, "version_count", len(f.listVersions()), 1)
		checkEqual(t, "trashed_count", len(f.listTrash()), 99)
		checkEqual(t, "has_trash_page", len(f.readValue().TrashPages) > 0, true)
	})
}

func TestTrashPagesLeaveEndOfReserve(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.putDueVersions(30)
		for _, node := range f.cluster.Nodes {
			node.Store.LowerReserve()
		}
		checkCode(t, f.expireVersions(), CodeSlowDown)
		checkEqual(t, "total_count", len(f.listVersions())+len(f.listTrash()), 30)
	})
}

func TestExpiryOfManyVersionsAtEndOfReserve(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.putDueVersions(30)
		for _, node := range f.cluster.Nodes {
			node.Store.LowerReserve()
		}
		_ = f.expireVersions() // The remaining versions show the result.
		testutil.ExpectFailure(t, "due versions stay while no page of the trash fits into the reserve", len(f.listVersions()) > 1)
	})
}

func TestDeleteIsNotRefusedWithAPutOnFullDevices(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		f.setDevicesFull(true)
		put, refusedCount := f.makePut(2000), 0
		sched.ForEach(f.runtime, 400, 16, func(index int) {
			if index%4 != 0 {
				// A PUT succeeds if a DELETE follows it in the same proposal.
				if err := put(f.gateway); err != nil {
					checkCode(t, err, CodeSlowDown)
				}
			} else if _, err := f.gateway.Delete(DeleteInput{Target: f.target}); err != nil {
				refusedCount++
			}
		})
		checkEqual(t, "refused_count", refusedCount, 0)
		checkEqual(t, "is_live", f.readRecord().IsLive(), false)
	})
}

// The null version stays in the record, also if pages hold newer and older versions.
func TestDeleteOfNullVersionBetweenPagesOnFullDevices(t *testing.T) {
	t.Parallel()
	puts := strings.Repeat("put ", 2*machine.SpillVersionCount)
	for _, id := range []VersionID{"", NullVersion} {
		for _, isRestored := range []bool{false, true} {
			runWithBothPolicies(t, func(t *testing.T, f *fixture) {
				f.runSteps("enable "+puts+"suspend put enable "+puts+puts+"suspend", new([]VersionID))
				if isRestored {
					f.purgeAndCancel()
					f.checkRestore(false, restoreCounts{restored: len(f.listTrash())})
				}
				value := f.readValue()
				checkEqual(t, "is_between_pages", value.HasNullVersionBetween(value.Pages[len(value.Pages)-1].Newest, value.Pages[0].Oldest), true)
				f.setDevicesFull(true)
				f.deleteVersion(id)
				f.setDevicesFull(false)
				isNullObject := func(version Info) bool { return version.VersionID == NullVersion && !version.IsDeleteMarker }
				checkEqual(t, "has_null_object", slices.ContainsFunc(f.listVersions(), isNullObject), false)
			})
		}
	}
}

func TestOnlyStepsOfADeletionNeedNoIndexSpace(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setVersioning(VersioningEnabled), setLock(LockConfiguration{}))
	uploadID, retention := catalog.UploadID{1}, Retention{Mode: Governance, RetainUntil: f.input.ClusterTime.Add(day).UnixMilli()}
	makeLockEdit := func(lock Lock) machine.Command {
		setsRetention := lock.LegalHold == LegalHoldUnset
		return machine.Command{Edit: &machine.EditCommand{Attributes: Attributes{Lock: lock}, SetsRetention: setsRetention, BypassGovernance: true}}
	}
	for _, step := range []struct {
		name     string
		command  machine.Command
		expected bool
	}{
		{"put", machine.Command{Put: makePut(1)}, true},
		{"create upload", machine.Command{CreateUpload: &machine.OpenUpload{ID: uploadID}}, true},
		{"count part", machine.Command{CountPart: &machine.CountPartCommand{Upload: uploadID, Size: 1}}, true},
		{"abort upload", machine.Command{AbortUpload: &machine.UploadCommand{ID: uploadID}}, false},
		{"replace tags", machine.Command{Edit: &machine.EditCommand{ReplacesTags: true}}, true},
		{"set hold", makeLockEdit(Lock{LegalHold: LegalHoldOn}), true},
		{"release hold", makeLockEdit(Lock{LegalHold: LegalHoldOff}), false},
		{"release absent hold", makeLockEdit(Lock{LegalHold: LegalHoldOff}), true},
		{"set retention", makeLockEdit(Lock{Retention: retention}), true},
		{"remove retention", makeLockEdit(Lock{}), false},
		{"remove absent retention", makeLockEdit(Lock{}), true},
		{"add first marker", machine.Command{Delete: &machine.DeleteCommand{}}, false},
		{"add second marker", machine.Command{Delete: &machine.DeleteCommand{}}, true},
	} {
		f.input.Command = machine.Encode(&step.command)
		if actual := testutil.MustSucceed(f.machine.Apply(f.input)).NeedsIndexSpace; actual != step.expected {
			t.Errorf("%s: needs_index_space=%t, expected %t", step.name, actual, step.expected)
		}
		f.applyCommand(step.command, "")
	}
}

func TestDeleteOfANoncurrentNullVersionNeedsNoSpace(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t)
	f.putVersion(1)
	f.updateBucket(setVersioning(VersioningEnabled))
	f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{}}, "")
	f.updateBucket(setVersioning(VersioningSuspended))
	// The first delete replaces the null version, and the second only its own marker.
	for _, expected := range []bool{true, false} {
		f.input.Command = machine.Encode(&machine.Command{Delete: &machine.DeleteCommand{}})
		outcome := testutil.MustSucceed(f.machine.Apply(f.input))
		checkEqual(t, "frees_space", outcome.FreesSpace, expected)
		checkEqual(t, "needs_index_space", outcome.NeedsIndexSpace, !expected)
		f.applyCommand(machine.Command{Delete: &machine.DeleteCommand{}}, "")
	}
}

// The request also names keys that never existed, whose delete markers hide nothing and so may not use the reserve.
func TestDeleteManyHidesVersionBesideRefusedMarkersOnFullDevices(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.putVersions(1, 0)
		f.setDevicesFull(true)
		deletions := make([]Deletion, 40)
		for index := range deletions {
			deletions[index].Input.Target = f.target
			deletions[index].Input.Name += strings.Repeat("a", index)
		}
		f.gateway.DeleteMany(deletions)
		checkCode(t, deletions[0].Err, "")
		checkEqual(t, "version_count", len(f.listVersions()), 2)
		for _, deletion := range deletions[1:] {
			checkCode(t, deletion.Err, CodeSlowDown)
		}
	})
}
