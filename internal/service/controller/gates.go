package controller

import (
	"slices"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// checkGates precedes every append. A refusal by the state machine is too late: the entry stays in the log, and a controller of an
// earlier release applies it without the fields that it does not know.
func (l *leader) checkGates(command *state.Command) error {
	switch {
	case command.Administer != nil:
		return command.Administer.CheckGates(l.machine.getMap().ClusterVersion)
	case command.AdmitNode != nil:
		return (&controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{command.AdmitNode.Node}}).CheckGates(l.getMembershipVersion())
	case command.Initialize != nil:
		nodes := slices.Concat(accessState(l, (*state.State).ListPendingNodes), command.Initialize.Spec.Nodes)
		return (&controlapi.MembershipChange{AddNodes: nodes}).CheckGates(rpc.ClusterVersion(command.ActivateVersion))
	}
	return nil
}
