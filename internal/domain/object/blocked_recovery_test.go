package object

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (f *fixture) readNeighborKey() error {
	_, err := f.gateway.records.Read(f.findNeighborKey(), register.ReadOptions{Authorizer: registertest.Authorizer{}})
	return err
}

func (f *fixture) requireRecovered(id ring.NodeID) {
	f.t.Helper()
	node, state := f.cluster.Node(id), register.QuorumState{}
	node.Process.Go(func() { state = register.InspectQuorum(node.Environment, f.cluster.Map(), f.locateKey()) })
	f.runtime.Sleep(time.Minute)
	checkEqual(f.t, "voter_state", state.Voters[ring.DeviceID(id)], register.VoterActive)
}

func (f *fixture) requireUndecided() {
	f.t.Helper()
	if _, err := f.readAsClient(); rpc.GetCode(err) != rpc.CodeUnavailable {
		f.t.Fatalf("error=%v, expected the key to stay undecided", err)
	}
}

func TestObsoleteProposalBlocksNoRecoveryOfAnIntactVoter(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		f.blockKeyWithObsoleteProposal()
		voters := f.listVoters()
		f.restartNodes(voters[len(voters)-1:])
		f.runtime.Sleep(time.Minute)
		testutil.RequireNoError(t, f.readNeighborKey())
		if _, err := f.readAsClient(); rpc.GetCode(err) != rpc.CodeUnavailable {
			t.Errorf("error=%v, expected the key to stay undecided", err)
		}
	})
}

// The empty voter would complete a quorum that lacks the chosen record.
func TestEmptyVoterRecoversWithoutAnUndecidedKey(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		expected, down := f.blockKeyWithObsoleteProposal()
		voters := f.listVoters()
		f.cluster.World.Schedule(0, func() { f.cluster.RestartWithLoss(down[0], nil) })
		f.restartNodes(voters[len(voters)-1:])
		f.runtime.Sleep(time.Minute)
		testutil.RequireNoError(t, f.readNeighborKey())
		f.requireRecovered(down[0])
		f.requireUndecided()

		f.cluster.Node(down[1]).Process.Resume()
		f.cluster.SetDown(down[1], false)
		f.runtime.Sleep(time.Minute)
		if actual, err := f.readAsClient(); string(actual) != string(expected) {
			t.Fatalf("the value has changed, or error=%v", err)
		}
	})
}
