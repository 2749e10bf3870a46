package controller

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
)

func TestRestorePrefersTheBranchOfMostNodesToAHigherRevision(t *testing.T) {
	t.Parallel()
	first, second := statetest.NewDriver(t, 5, 16), statetest.NewDriver(t, 5, 16)
	first.CreateBucket(1, "footage")
	second.CreateBucket(1, "scratch")
	second.CreateBucket(1, "later")
	older, newer := first.Map(), second.Map()
	for olderNodeCount, expected := range []*catalog.Map{newer, newer, newer, older, older} {
		r := restoration{branches: []*catalog.Map{older, newer}, offers: map[ring.NodeID]controlapi.PollRequest{}}
		for index := range 4 {
			held := newer
			if index < olderNodeCount {
				held = older
			}
			r.offers[ring.NodeID(index+1)] = controlapi.PollRequest{Revision: held.Revision, Hash: held.Hash(), Fingerprint: held.Fingerprint()}
		}
		if selected := r.selectBranchLocked(); selected != expected {
			t.Errorf("older_node_count=%d of 4 selects revision=%d, expected %d", olderNodeCount, selected.Revision, expected.Revision)
		}
	}
}
