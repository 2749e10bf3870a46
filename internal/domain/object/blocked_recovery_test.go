package object

import (
	"testing"
	"time"

	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func (f *fixture) readNeighborKey() error {
	_, err := f.gateway.records.Read(f.findNeighborKey(), register.ReadOptions{Authorizer: registertest.Authorizer{}})
	return err
}

func TestObsoleteProposalBlocksNoRecoveryOfAnIntactVoter(t *testing.T) {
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
func TestEmptyVoterWaitsForAnUndecidedKey(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		expected, down := f.blockKeyWithObsoleteProposal()
		voters := f.listVoters()
		f.cluster.World.Schedule(0, func() { f.cluster.RestartWithLoss(down[0], nil) })
		f.restartNodes(voters[len(voters)-1:])
		f.runtime.Sleep(time.Minute)
		testutil.RequireNoError(t, f.readNeighborKey())
		isRecovering := f.cluster.Node(down[0]).Server.CountInitialRecoveries() > 0
		_, err := f.readAsClient()

		f.cluster.Node(down[1]).Process.Resume()
		f.cluster.SetDown(down[1], false)
		f.runtime.Sleep(time.Minute)
		if actual, err := f.readAsClient(); string(actual) != string(expected) {
			t.Fatalf("the value has changed, or error=%v", err)
		}
		testutil.ExpectFailure(t, "a key and the recovery of an empty voter wait for a silent voter",
			isRecovering && rpc.GetCode(err) == rpc.CodeUnavailable)
	})
}
