package quorum

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func TestRoundIsReusedOnlyAfterEveryReply(t *testing.T) {
	world, m := sim.NewWorld(1), catalogtest.NewMap(catalogtest.Options{NodeCount: 5})
	defer world.Close()
	placement := catalogtest.GetPlacement(m, ring.MakePartitionID(ring.Hot, 0))
	voters := &scriptedVoters{Process: world.NewProcess(), placement: placement}
	environment := catalog.Environment{Runtime: voters, Transport: voters, Maps: sim.NewPublisher(world, m).NewSource(voters.Process)}
	r := NewRound(environment, testMethod, placement, time.Time{})
	r.Hedge = &Hedge{}
	checkRound := func(script map[int][]answer, expectedVotes []int, isClearExpected bool) {
		voters.script = script
		r.Restart(placement, voters.Now().Add(10*time.Second))
		votes, err := r.Run(func(*catalog.Map, ring.DeviceID) *rpc.Empty { return &rpc.Empty{} })
		var positions []int
		for _, vote := range votes {
			positions = append(positions, slices.Index(placement.Current, vote.Device))
		}
		if isCleared := r.Clear(); err != nil || !slices.Equal(positions, expectedVotes) || isCleared != isClearExpected {
			t.Errorf("votes=%v is_cleared=%t error=%v, expected votes=%v is_cleared=%t", positions, isCleared, err, expectedVotes, isClearExpected)
		}
	}
	hasReturned := voters.Run(time.Minute, func() {
		checkRound(nil, []int{0, 1, 2}, true)
		checkRound(map[int][]answer{1: {{delay: time.Second}}}, []int{0, 2, 3}, false)
		voters.Sleep(2 * time.Second)
		if !r.Clear() {
			t.Error("Clear failed after the late reply")
		}
		// That reply must not count in the next round. The handler of a request that has timed out may still read it.
		checkRound(map[int][]answer{1: {{code: rpc.CodeNoReply}}}, []int{0, 2, 3}, false)
	})
	if !hasReturned {
		t.Error("the task did not return")
	}
}
