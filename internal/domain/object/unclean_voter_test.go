package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// prepareUncleanRestarts returns, for each voter, a function that restarts it uncleanly from a snapshot of its current disk.
func (f *fixture) prepareUncleanRestarts() map[ring.NodeID]func() {
	restarts := map[ring.NodeID]func(){}
	for _, id := range f.listVoters() {
		image := f.cluster.Node(id).Store.Snapshot()
		restarts[id] = func() { f.cluster.World.Schedule(0, func() { f.cluster.RestartUnclean(id, image) }) }
	}
	return restarts
}

func TestDiskImageDoesNotVoteToDropAProposal(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		restarts := f.prepareUncleanRestarts()
		expected, down := f.blockKeyWithObsoleteProposal()
		restarts[down[0]]()
		f.runtime.Sleep(time.Minute)
		testutil.RequireNoError(t, f.readNeighborKey())
		if _, err := f.readAsClient(); rpc.GetCode(err) != rpc.CodeUnavailable {
			t.Errorf("error=%v, expected the key to stay undecided", err)
		}
		f.requireRecovered(down[0])

		restarts = f.prepareUncleanRestarts()
		for _, id := range down[1:] {
			restarts[id]()
		}
		f.runtime.Sleep(time.Minute)
		if actual, err := f.readAsClient(); string(actual) != string(expected) {
			t.Fatalf("the value has changed, or error=%v", err)
		}
	})
}

func TestProposalNeedsARebuildIfDiskImagesLackItsPredecessor(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		restarts := f.prepareUncleanRestarts()
		_, down := f.blockKeyWithObsoleteProposal()
		for _, id := range down {
			restarts[id]()
		}
		f.runtime.Sleep(time.Minute)
		f.requireUndecided()
		f.cluster.Publisher.Publish(catalogtest.OrderRebuild(f.cluster.Map(), f.partition))
		f.runtime.Sleep(time.Minute)
		if actual, err := f.readAsClient(); err != nil || len(actual) == 0 {
			t.Fatalf("the object is absent, or error=%v", err)
		}
	})
}
