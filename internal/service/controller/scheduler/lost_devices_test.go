package scheduler_test

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
)

func TestFirstHandoffsReplaceALostDevice(t *testing.T) {
	t.Parallel()
	for name, loseNode := range map[string]func(*statetest.Driver){
		"out": func(d *statetest.Driver) {
			d.AdvanceTime(0, 1)
			d.AdvanceTime(time.Hour)
		},
		"down after its removal was planned": func(d *statetest.Driver) {
			d.ChangeMembership(controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-1"}}}, 0)
			d.AdvanceRings(false)
			d.AdvanceTime(0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := statetest.NewDriver(t, 30, 4096, "move-limit=16")
			initial := d.Map()
			loseNode(d)
			d.FinishMoves()
			var lostCount, promotedCount [ring.PolicyCount]int
			for before := range initial.AllPlacements() {
				policy := before.Partition.Policy()
				if position := slices.Index(before.BlobPrimaries(), 1); position >= 0 {
					lostCount[policy]++
					if after, _ := d.Map().FindPlacement(before.Partition); after.Current[position] == before.Current[policy.CopyCount()] {
						promotedCount[policy]++
					}
				}
			}
			for policy, count := range lostCount {
				if count == 0 || promotedCount[policy] < count*85/100 {
					t.Errorf("policy=%v promoted_count=%d, expected 85%% of lost_count=%d", ring.Policy(policy), promotedCount[policy], count)
				}
			}
		})
	}
}
