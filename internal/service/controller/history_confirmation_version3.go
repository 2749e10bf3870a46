package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/state"
)

// The checks of this file apply until rpc.GateCatalogWitnesses.

// historyTimeout is the time in which every running node polls a new leader.
const historyTimeout = witnessDelayFactor * defaultElectionTimeout

// checkHistoryConfirmed refuses the changes of clients and administrators while all controllers may have been rolled
// back, because the restore that follows would lose them. Those that recover from a loss of most nodes need only one node.
func (l *leader) checkHistoryConfirmed(command *state.Command) error {
	change := command.Administer
	needsHistory := command.ChangeBucket != nil || change != nil && !change.PauseRemovals
	if !needsHistory || l.isHistoryConfirmed.Load() {
		return nil
	}
	isRecovery := change != nil && (change.ChangeMembership != nil || change.OrderRebuild != nil)
	var finder monitor.QuorumFinder
	if !l.waitUntil(historyTimeout, func() bool {
		return l.checkTrusted() != nil || isRecovery && !l.followers.isEmpty() || l.hasConfirmedHistory(&finder)
	}) {
		return controlapi.ErrUnconfirmed
	}
	return nil
}

// hasConfirmedHistory reports whether most nodes have held the leader's catalog, or the others hold no quorum.
func (l *leader) hasConfirmedHistory(finder *monitor.QuorumFinder) bool {
	m := l.machine.getMap()
	return l.isHistoryConfirmed.Load() || l.followers.isMajority(m) || !finder.ContainsQuorum(m, l.followers.listSilentDevices(m))
}

func (l *leader) lacksVersion3Followers() bool {
	return !l.hasWitnesses() && !l.hasConfirmedHistory(new(monitor.QuorumFinder))
}

// listSilentDevices omits the devices that never started.
func (f *followerSet) listSilentDevices(m *catalog.Map) (devices []ring.DeviceID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for device := range m.AllDevices() {
		if device.Incarnation > 0 && !f.nodes[device.Node] {
			devices = append(devices, device.ID)
		}
	}
	return devices
}

func (f *followerSet) isEmpty() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.nodes) == 0
}

func (l *leader) scheduleFollowerWait() {
	if !l.isAdmitted.Load() && l.machine.getMap().Revision > 0 {
		l.followersDueAt = time.Now().Add(cmp.Or(l.options.followerTimeout, witnessDelayFactor*l.options.ElectionTimeout))
	}
}

// waitForFollowers gives the running nodes the time to show that the controllers have lost state.
func (l *leader) waitForFollowers() {
	if timeout := time.Until(l.followersDueAt); timeout > 0 && !l.hasWitnesses() {
		l.waitUntil(timeout, func() bool { return l.followers.isMajority(l.machine.getMap()) || l.checkTrusted() != nil })
	}
}

func (l *leader) checkVersion3History(command *state.Command) error {
	if l.hasWitnesses() {
		return nil
	}
	l.waitForFollowers()
	return l.checkHistoryConfirmed(command)
}

func (c *controller) recordFollowedLeader(own *probeReply, members map[uint32]*probeReply) {
	isFollowed := func(probe *probeReply) bool { return probe.IsFollowed }
	if own.IsFollowed || slices.ContainsFunc(slices.Collect(maps.Values(members)), isFollowed) {
		c.isHistoryConfirmed.Store(true)
	}
}

// confirmTermByFollowers spares the leader a wait for the witnesses at the activation of their cluster version.
func (l *leader) confirmTermByFollowers() {
	if l.followers.isMajority(l.machine.getMap()) {
		l.transport.terms.confirm(l.term)
	}
}
