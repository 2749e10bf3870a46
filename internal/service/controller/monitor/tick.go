package monitor

import (
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state"
)

const (
	// PlanInterval is the time between the calls of PlanTick.
	PlanInterval = 250 * time.Millisecond
	// tickInterval is the least time between two ticks of an idle cluster: every fourth call of PlanTick.
	tickInterval = 4*PlanInterval - PlanInterval/2
	// stallThreshold is the gap between calls of PlanTick that shows that the leader itself was not
	// running, so that the silence of others is no evidence.
	stallThreshold = 2 * time.Second
	// slewDivisor lets cluster time that is behind run a tenth faster than the monotonic clock.
	slewDivisor = 10

	// If more than minMassSilenceCount nodes, and more than 1/massSilenceDivisor of all, have missed
	// heartbeats recently, overload is a likely cause. Marking them down would add scans and catalog
	// revisions to it, so node-down-after is then massSilenceFactor times as long.
	minMassSilenceCount = 16
	massSilenceDivisor  = 20
	massSilenceFactor   = 6
)

// GetMedianTime returns the lower median of the wall clocks, or false unless they are those of a majority.
func GetMedianTime(wallClocks []int64, controllerCount int) (int64, bool) {
	if len(wallClocks) <= controllerCount/2 {
		return 0, false
	}
	return slices.Sorted(slices.Values(wallClocks))[(len(wallClocks)-1)/2], true
}

// PlanTick returns the next Tick, or nil if none is due. Cluster time stays at or below timeLimit,
// the controllers' median wall clock in Unix milliseconds, which is 0 if it is unknown.
func (m *Monitor) PlanTick(s *state.State, now time.Time, timeLimit int64) *state.Tick {
	if now.Sub(m.plannedAt) > stallThreshold || !s.IsInitialized() {
		m.listeningSince = now
	}
	m.plannedAt = now
	if !s.IsInitialized() {
		m.tickedAt = now
		return nil
	}
	tick := &state.Tick{ExpiredLeases: m.listExpiredLeases(s, now)}
	m.addLivenessChanges(tick, s, now)
	elapsed := now.Sub(m.tickedAt)
	if elapsed < tickInterval && !hasChanges(tick) {
		return nil
	}
	m.tickedAt, tick.OverdueDevices = now, m.listOverdueDevices(s.Map(), now)
	tick.ClusterTime = min(timeLimit, s.ClusterTime()+(elapsed+elapsed/slewDivisor).Milliseconds())
	tick.Slew = time.Duration(max(tick.ClusterTime-s.ClusterTime(), 0))*time.Millisecond - elapsed
	tick.Positions = m.listNewPositions(s, func(ring.DeviceID) bool { return true })
	return tick
}

func hasChanges(tick *state.Tick) bool {
	nodeCount := len(tick.DownNodes) + len(tick.UnreachableNodes) + len(tick.UpNodes)
	return nodeCount+len(tick.OfflineDevices)+len(tick.OnlineDevices)+len(tick.ExpiredLeases) > 0
}

func (m *Monitor) isSilent(seenAt, now time.Time, timeout time.Duration) bool {
	return now.Sub(seenAt) >= timeout && now.Sub(m.listeningSince) >= timeout
}

// computeDownTimeout returns the silence after which a node is marked down.
func (m *Monitor) computeDownTimeout(current *catalog.Map, probes map[ring.NodeID]probeSummary, now time.Time) time.Duration {
	timeout := current.Settings.NodeDownAfter
	var nodeCount, lateCount int
	for node := range current.AllNodes() {
		nodeCount++
		lateAfter := (timeout + controlapi.HeartbeatInterval) / 2
		if !node.IsDown && (m.isSilent(m.nodes[node.ID].seenAt, now, lateAfter) || probes[node.ID].haveAllFailed(lateAfter)) {
			m.lateAt[node.ID] = now
		}
		if now.Sub(m.lateAt[node.ID]) < massSilenceFactor*timeout {
			lateCount++
		}
	}
	if lateCount > max(minMassSilenceCount, nodeCount/massSilenceDivisor) {
		return massSilenceFactor * timeout
	}
	return timeout
}

func (m *Monitor) addLivenessChanges(tick *state.Tick, s *state.State, now time.Time) {
	current := s.Map()
	probes := m.summarizeProbes(now)
	timeout := m.computeDownTimeout(current, probes, now)
	for node := range current.AllNodes() {
		switch seenAt := m.nodes[node.ID].seenAt; {
		case (!node.IsDown || node.IsUnreachable) && m.isSilent(seenAt, now, timeout):
			tick.DownNodes = append(tick.DownNodes, node.ID)
		case now.Sub(seenAt) >= min(timeout, maxHeartbeatAge):
		case !node.IsDown && probes[node.ID].haveAllFailed(timeout):
			tick.UnreachableNodes = append(tick.UnreachableNodes, node.ID)
		// A start clears only IsDown.
		case node.IsDown && !node.IsUnreachable, node.IsUnreachable && probes[node.ID].hasAnswer():
			tick.UpNodes = append(tick.UpNodes, node.ID)
		}
	}
	for device := range current.AllDevices() {
		switch heartbeat := m.nodes[device.Node].heartbeat; {
		case heartbeat == nil || findDevice(heartbeat, device.ID).IsOffline == device.IsOffline:
		case device.IsOffline:
			tick.OnlineDevices = append(tick.OnlineDevices, device.ID)
		default:
			tick.OfflineDevices = append(tick.OfflineDevices, device.ID)
		}
	}
}

// listOverdueDevices counts from the first tick of this term that finds a device down.
func (m *Monitor) listOverdueDevices(current *catalog.Map, now time.Time) (overdue []ring.DeviceID) {
	for device := range current.AllDevices() {
		switch downAt, wasDown := m.downAt[device.ID]; {
		case !current.IsDeviceDown(device.ID) || !device.IsAssignable() || device.Incarnation == 0:
			delete(m.downAt, device.ID)
		case !wasDown:
			m.downAt[device.ID] = now
		case m.isSilent(downAt, now, current.Settings.NodeOutAfter):
			overdue = append(overdue, device.ID)
		}
	}
	return overdue
}

// listExpiredLeases treats the first sight of a lease as a renewal.
func (m *Monitor) listExpiredLeases(s *state.State, now time.Time) (expired []controlapi.Lease) {
	for node := range s.Map().AllNodes() {
		for _, lease := range s.ListLeases(node.ID) {
			if renewedAt, found := m.renewals[lease.Token]; !found {
				m.renewals[lease.Token] = now
			} else if m.isSilent(renewedAt, now, controlapi.LeaseDuration) {
				expired = append(expired, lease)
			}
		}
	}
	maps.DeleteFunc(m.renewals, func(_ uint64, renewedAt time.Time) bool { return m.isSilent(renewedAt, now, controlapi.LeaseDuration) })
	return expired
}
