package controller

import (
	"cmp"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// A controller cannot tell from its disk that the disk is an old copy, so the nodes are witnesses of the history:
//
//   - A change is acknowledged once a majority of the witnesses has persisted its revision (isWitnessed).
//   - A leader that needed the vote of a restarted controller serves nothing until the witnesses that have not shown
//     their catalog are no majority (runHistoryConfirmation). One that holds a lost revision shows a fork instead.

const (
	// witnessDelayFactor, times the election timeout, is the time in which every running node polls a new leader.
	witnessDelayFactor = 3
	// queryConfirmationTimeout is below the shortest attempt of any client.
	queryConfirmationTimeout = 750 * time.Millisecond
	// changeConfirmationTimeout covers the delay of a node's next poll, and the wait for the witnesses that are down.
	changeConfirmationTimeout = (witnessDelayFactor + 2) * defaultElectionTimeout
	// permitWitnessTimeout leaves a permit most of its lifetime.
	permitWitnessTimeout = 750 * time.Millisecond
)

// hasWitnesses is false for the state of an earlier release until the activation.
func (l *leader) hasWitnesses() bool {
	return l.machine.getMap().ClusterVersion.Permits(rpc.GateCatalogWitnesses)
}

// isUnconfirmed reports whether the leader must wait for the witnesses, because its log may lack acknowledged changes.
func (l *leader) isUnconfirmed() bool {
	return l.hasWitnesses() && !l.transport.terms.isConfirmed(l.term)
}

// waitUntilConfirmed is checkTrusted, and also refuses if the leader is still unconfirmed after timeout.
func (l *leader) waitUntilConfirmed(timeout time.Duration) error {
	switch isDecided := l.waitUntil(timeout, func() bool { return !l.isUnconfirmed() || l.checkTrusted() != nil }); {
	case isDecided && !l.isUnconfirmed():
		return l.checkTrusted()
	case l.lifetime.Err() != nil:
		return l.makeRedirect()
	}
	return cmp.Or(l.checkTrusted(), controlapi.ErrUnconfirmed)
}

// runHistoryConfirmation returns once the term is confirmed or has ended.
func (l *leader) runHistoryConfirmation() {
	terms := &l.transport.terms
	// Nodes may have been rolled back together with the controllers, so the other running witnesses get time to poll.
	delay := cmp.Or(l.options.followerTimeout, witnessDelayFactor*l.options.ElectionTimeout)
	for quorumSince := time.Now(); !terms.isConfirmed(l.term) && sched.SleepContext(l.lifetime, maxWaitInterval); {
		var witnesses state.WitnessSet
		var silentCount, pollerCount int
		l.updateMonitor(func(s *state.State) {
			witnesses, pollerCount = s.Witnesses().Current, len(l.heldRevisions)
			silentCount = len(witnesses.ListSilent(l.heldRevisions))
		})
		switch {
		case silentCount >= witnesses.MajoritySize() || l.checkTrusted() != nil:
			quorumSince = time.Now()
		case !l.hasWitnesses():
			// This spares the leader a wait for the witnesses at the activation.
			if l.followers.isMajority(l.machine.getMap()) {
				terms.confirm(l.term)
			}
		case silentCount == 0 && pollerCount > 0 || time.Since(quorumSince) >= delay:
			if _, err := l.commitCommand(state.Command{ResumeHistory: true}); err == nil {
				terms.confirm(l.term)
				l.logger.Info("the nodes have confirmed the catalog", "witness_count", len(witnesses), "silent_count", silentCount)
			}
		}
	}
}

// isWitnessed reports whether the witnesses would reveal a rollback of the controllers below revision.
func (l *leader) isWitnessed(revision catalog.Revision) bool {
	return accessState(l, func(s *state.State) bool {
		if l.witnessedRevision < revision {
			l.witnessedRevision = max(l.witnessedRevision, s.FindWitnessedRevision(l.heldRevisions))
		}
		return l.witnessedRevision >= revision
	})
}

// waitForWitnesses returns an error unless revision is witnessed within timeout.
func (l *leader) waitForWitnesses(revision catalog.Revision, timeout time.Duration) error {
	switch {
	case l.waitUntil(timeout, func() bool { return l.isWitnessed(revision) }):
		return nil
	case l.lifetime.Err() != nil:
		return l.makeRedirect()
	}
	return rpc.Errorf(rpc.CodeUnavailable, "most nodes have not stored catalog revision=%d: start them, and try again", revision)
}

// describeWitnesses sets the fields of status that say which witnesses the leader waits for.
func (l *leader) describeWitnesses(status *controlapi.Status, s *state.State) {
	status.IsUnconfirmed = l.isUnconfirmed() && status.ForkEvidence == ""
	if !status.IsUnconfirmed {
		status.SilentWitnesses = s.ListBlockingWitnesses()
		return
	}
	witnesses := s.Witnesses().Current
	for _, node := range witnesses.ListSilent(l.heldRevisions) {
		status.SilentWitnesses = append(status.SilentWitnesses, s.Map().Nodes[node].Name)
	}
	status.MissingWitnessCount = max(0, len(status.SilentWitnesses)+1-witnesses.MajoritySize())
}
