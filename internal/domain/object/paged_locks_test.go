package object

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

// TestStepShortensNoRetentionOfVersionFromTheFuture has the same steps for a version in the record.
func TestStepShortensNoRetentionOfPagedVersion(t *testing.T) {
	t.Parallel()
	f := newMachineFixture(t, setLock(LockConfiguration{}))
	f.advanceTime(40 * day)
	for id := range byte(3) {
		f.putVersion(id + 1)
	}
	spilled := f.decodeValue().Versions[2:]
	page := makePageRef(spilled)
	f.applyCommand(machine.Command{Repage: &machine.RepageCommand{Spilled: spilled, Added: &page}}, "")

	f.advanceTime(-40 * day)
	selector := spilled[0].MakeSelector()
	edit := &machine.EditCommand{Selector: selector, SetsRetention: true, Attributes: f.makeRetention()}
	paged := &machine.PagedVersion{PageID: page.Blob.ID, Version: &spilled[0], Replacement: makePut(4).Version.Blob}
	f.applyCommand(machine.Command{Edit: edit, Page: paged}, machine.CodeNeedsPage)
	edit.CoordinatorTime = f.input.ClusterTime.UnixMilli()
	paged.Version = edit.StartPagedLock(paged.Version)
	f.applyCommand(machine.Command{Edit: edit, Page: paged}, "")
	// The gateway stores this descriptor in the replacement page.
	edit.ApplyTo(&paged.Version.Attributes)
	paged.PageID = paged.Replacement.ID
	deletion := machine.Command{Delete: &machine.DeleteCommand{Selector: selector}, Page: paged}
	f.applyCommand(deletion, CodeAccessDenied)

	f.stepClusterTime(f.input.ClusterTime.Add(40 * day))
	f.advanceTime(retentionPeriod - day)
	f.applyCommand(deletion, CodeAccessDenied)
	f.advanceTime(day)
	f.applyCommand(deletion, "")
}

func TestReplacementPageStoresStartOfRetention(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setLock(LockConfiguration{}))
		f.putVersions(machine.SpillVersionCount+2, 1)
		h, value := testutil.MustSucceed(f.node.openTarget(f.target)), f.readValue()
		versions := testutil.MustSucceed(h.readAllVersions(value.Versions, value.Pages))
		for index := range versions {
			versions[index].Timestamp += (40 * day).Microseconds()
		}
		checkCode(t, h.commitRestore(&machine.RestorePlanner{Value: &value}, &machine.RestorePlan{Versions: versions}, 0), "")

		checkCode(t, f.gateway.PutRetention(f.target, versions[5].FormatID(), f.makeRetention(Compliance, day), false), "")
		paged, _, err := h.findPagedVersion(new(f.readValue()), versions[5].MakeSelector())
		checkCode(t, err, "")
		if lag := paged.Version.ClusterTimeLag; float64(lag) < (39 * day).Seconds() {
			t.Errorf("cluster_time_lag=%d s, expected about 40 days", lag)
		}
	})
}
