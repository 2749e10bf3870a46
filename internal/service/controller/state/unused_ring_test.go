package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
)

func addTwelfthNode(d *statetest.Driver) {
	d.ChangeMembership(controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(12)}}, 0)
}

func TestUnusedColdRingPermitsARevocation(t *testing.T) {
	d := statetest.NewDriver(t, 11, 8)
	addTwelfthNode(d)
	d.FinishMoves()
	if !d.Map().MayRequestColdRing() {
		t.Error("12 nodes permit no request for the cold ring")
	}
	d.ChangeMembership(controlapi.MembershipChange{Revoke: []string{"node-1"}}, 0)
	if d.Map().MayRequestColdRing() {
		t.Error("11 nodes permit a request for the cold ring")
	}
}

// The disks may hold cold objects that are newer than the backup.
func TestColdRingOfRestoredCatalogIsNotDeferred(t *testing.T) {
	d := statetest.NewDriver(t, 11, 8)
	restoreUnconfirmed(d, d.Snapshot().Encode(), time.Hour)
	addTwelfthNode(d)
	preview := testutil.MustSucceed(scheduler.Preview(d.Map(), 8))
	d.AdvanceRings(false)
	if !d.Map().HasRing(ring.Cold) || len(preview.Policies) != 2 || !preview.Policies[1].IsNew {
		t.Errorf("preview=%+v has_cold_ring=%t, expected a new cold ring", preview, d.Map().HasRing(ring.Cold))
	}
}
