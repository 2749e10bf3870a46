package controller

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
)

// markForApproval returns the nodes that change adds, with AwaitsApproval decided. The leader decides, so that
// the replay of its log does not depend on the ring algorithm. The caller holds membershipMutex until it has proposed the change.
func (l *leader) markForApproval(change *controlapi.MembershipChange) []controlapi.NodeSpec {
	var before, after *catalog.Map
	err := accessState(l, func(s *state.State) (err error) {
		before = s.Map()
		after, err = s.PreviewMembership(change)
		return err
	})
	// The state machine refuses an invalid change itself, or recognizes it as a repetition.
	needsApproval := err == nil && len(change.AddNodes) > 0 && scheduler.NeedsApproval(before, after)
	specs := slices.Clone(change.AddNodes)
	for index := range specs {
		specs[index].AwaitsApproval = needsApproval
	}
	return specs
}

// proposeMembership proposes command, whose AdminChange holds a MembershipChange.
func (l *leader) proposeMembership(command state.Command) (state.Result, error) {
	l.membershipMutex.Lock()
	defer l.membershipMutex.Unlock()
	change, membership := *command.Administer, *command.Administer.ChangeMembership
	membership.AddNodes = l.markForApproval(&membership)
	change.ChangeMembership, command.Administer = &membership, &change
	command.MemberNonce = drawMemberNonce()
	return l.propose(command)
}

func (l *leader) proposeAdmission(admission controlapi.NodeAdmission) (state.Result, error) {
	result, err := l.commitAdmission(admission)
	// New credentials for an existing node change nothing, and are how a lost witness returns.
	if err != nil || admission.IsExisting {
		return result, err
	}
	return result, l.waitForWitnesses(result.Revision, monitor.EnforcementTimeout)
}

func (l *leader) commitAdmission(admission controlapi.NodeAdmission) (state.Result, error) {
	l.membershipMutex.Lock()
	defer l.membershipMutex.Unlock()
	admission.Node.ID, admission.Node.Nonce, admission.Node.AwaitsApproval = 0, 0, false
	change := &controlapi.MembershipChange{AddNodes: []controlapi.NodeSpec{admission.Node}}
	admission.Node = l.markForApproval(change)[0]
	return l.propose(state.Command{AdmitNode: &admission, MemberNonce: drawMemberNonce()})
}

func drawMemberNonce() uint64 {
	return max(1, sched.System{}.Uint64())
}
