package state_test

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
)

func TestRevokedNodeReturnsWithANewNonce(t *testing.T) {
	t.Parallel()
	const nonce = 77
	d := statetest.NewDriver(t, 6, 4)
	d.ChangeMembership(controlapi.MembershipChange{Revoke: []string{"node-6"}}, 0)
	change := &controlapi.MembershipChange{
		Reweight: []controlapi.DeviceWeight{{Selector: controlapi.DeviceSelector{Node: "node-6"}, Weight: 100}}, ReplaceNonces: []string{"node-6"},
	}
	d.Execute(state.Command{Administer: &controlapi.AdminChange{ChangeMembership: change}, MemberNonce: nonce}, 0)
	if node := d.Map().FindNode(6); node.IsRevoked || node.Nonce != nonce || d.Map().FindDevice(6).Nonce == nonce {
		t.Errorf("node=%+v, expected a member with nonce=%d, whose disk stays valid", node, nonce)
	}
}
