package controller

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

// historyTimeout is the time in which every running node polls a new leader.
const historyTimeout = followerTimeoutFactor * defaultElectionTimeout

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
		m := l.machine.getMap()
		return l.checkTrusted() != nil || l.followers.isMajority(m) || isRecovery && !l.followers.isEmpty() ||
			!finder.ContainsQuorum(m, l.followers.listSilentDevices(m))
	}) {
		return rpc.Errorf(rpc.CodeUnavailable,
			"all controllers have restarted, and most nodes have not confirmed their catalog since: start the nodes, and try again")
	}
	return nil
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
