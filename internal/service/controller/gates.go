package controller

import (
	"reflect"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
)

// checkGates precedes every append. A refusal by the state machine is too late: the entry stays in the log, and a controller of an
// earlier release applies it without the fields that it does not know.
func (l *leader) checkGates(command *state.Command) error {
	m, change := l.machine.getMap(), command.Administer
	if command.ChangeBucket != nil || command.AdmitNode != nil || change != nil && !isPermittedBeforeActivation(change) {
		if err := l.checkMinClusterVersion(m); err != nil {
			return err
		}
	}
	if change == nil {
		return nil
	}
	return change.CheckGates(m.ClusterVersion)
}

// isPermittedBeforeActivation reports whether change is one of those that end the wait for a lost or moved process, or a pause. Without witnesses,
// any other could be committed to a state that was rolled back.
func isPermittedBeforeActivation(change *controlapi.AdminChange) bool {
	membership := change.ChangeMembership
	return change.PauseRemovals || change.RevokeIdentity != "" ||
		membership != nil && reflect.DeepEqual(*membership, controlapi.MembershipChange{Revoke: membership.Revoke, Readdress: membership.Readdress})
}
