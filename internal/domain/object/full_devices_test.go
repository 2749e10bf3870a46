package object

import (
	"testing"

	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/testing/testutil"
)

func (f *fixture) setDevicesFull(isFull bool) {
	for _, node := range f.cluster.Nodes {
		node.Store.SetFull(isFull)
	}
}

func TestDeleteMarkerHidesVersionOnFullDevices(t *testing.T) {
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

func TestExpiryOfManyVersionsOnFullDevices(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.putVersions(30, 2000)
		f.updateBucket(setRule(lifecycle.Rule{NoncurrentDays: 1}))
		f.runtime.Sleep(2 * lifecycleDay)
		f.setDevicesFull(true)
		removals, err := f.node.PlanRemovals(f.key, f.readRecord())
		checkCode(t, err, "")
		checkEqual(t, "removal_count", len(removals), 29)
		for index := 0; index < len(removals) && err == nil; index++ {
			err = f.node.ExecuteRemoval(removals[index], f.makePermit())
		}
		testutil.ExpectFailure(t, "on full devices the expiry of a key stops once its trash needs a page", GetCode(err) == CodeSlowDown)
	})
}
