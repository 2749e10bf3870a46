package state

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

// FirstStartTimeout is the least time that a new device has for its first start before it is moved out.
const FirstStartTimeout = 10 * time.Minute

func (t *transaction) applyTick(tick *Tick) {
	if !t.IsInitialized() {
		return
	}
	t.advanceClusterTime(tick)
	t.recordWitnessProgress(tick)
	t.recordPositions(tick.Positions)
	for _, lease := range tick.ExpiredLeases {
		t.persistent.Leases[lease.Node] = slices.DeleteFunc(t.persistent.Leases[lease.Node],
			func(other controlapi.Lease) bool { return other == lease })
	}
	t.cancelAbandonedDeletions()
	t.dropExpiredCharges()

	e := t.newMembershipEditor()
	t.markRevealedLosses(e, tick.Positions)
	e.markNodes(tick.DownNodes, liveness{isDown: true})
	e.markNodes(tick.UnreachableNodes, liveness{isDown: true, isUnreachable: true})
	e.markNodes(tick.UpNodes, liveness{})
	e.markDevices(tick.OfflineDevices, true)
	e.markDevices(tick.OnlineDevices, false)
	suspendedPolicies := e.listSuspendedPolicies()
	for device := range e.AllDevices() {
		updated, isOverdue := *device, e.isOverdue(device) || slices.Contains(tick.OverdueDevices, device.ID)
		mayMoveOut := !slices.ContainsFunc(suspendedPolicies, func(policy ring.Policy) bool {
			return e.Settings.AdmitsClass(policy, device.Class)
		})
		updated.IsOut = e.IsDeviceDown(device.ID) && (device.IsOut || mayMoveOut && device.IsInService() && isOverdue)
		// A device that never started holds nothing and cannot report so.
		updated.IsDrained = !updated.IsAssignable() && t.placementCounts[device.ID] == 0 && (device.IsDrained || device.Incarnation == 0)
		if updated != *device {
			e.Devices[device.ID] = new(updated)
		}
	}
	t.revokeRetiredNodes(e)
	if nodes, devices := listReplaced(t.current.Nodes, e.Nodes), listReplaced(t.current.Devices, e.Devices); len(nodes)+len(devices) > 0 {
		delta := t.editCatalog()
		delta.Nodes, delta.Devices = nodes, devices
	}
}

// getMarkTime returns the value of Node.DownSince or Device.OfflineSince.
func (e *membershipEditor) getMarkTime(isMarked bool) int64 {
	if isMarked {
		return e.clusterTime
	}
	return 0
}

type liveness struct{ isDown, isUnreachable bool }

func (e *membershipEditor) markNodes(ids []ring.NodeID, observed liveness) {
	for _, id := range ids {
		node := *e.Nodes[id]
		if node.IsDown != observed.isDown {
			node.DownSince = e.getMarkTime(observed.isDown)
		}
		node.IsDown, node.IsUnreachable = observed.isDown, observed.isUnreachable
		if node != *e.Nodes[id] {
			e.Nodes[id] = &node
		}
	}
}

func (e *membershipEditor) markDevices(ids []ring.DeviceID, isOffline bool) {
	for _, id := range ids {
		if device := *e.Devices[id]; device.IsOffline != isOffline && !device.IsDeclaredLost {
			device.IsOffline, device.OfflineSince = isOffline, e.getMarkTime(isOffline)
			e.Devices[id] = &device
		}
	}
}

// listSuspendedPolicies returns the policies of whose devices so many are down that a network or power failure is the likely cause.
// None of their devices moves out.
func (e *membershipEditor) listSuspendedPolicies() (policies []ring.Policy) {
	for policy := range ring.Policy(ring.PolicyCount) {
		var deviceCount, downCount int64
		for device := range e.AllDevices() {
			if device.IsInService() && e.Settings.AdmitsClass(policy, device.Class) {
				deviceCount++
				if e.IsDeviceDown(device.ID) {
					downCount++
				}
			}
		}
		if downCount*100 > e.Settings.MaxOutPercent*deviceCount {
			policies = append(policies, policy)
		}
	}
	return policies
}

func (e *membershipEditor) isOverdue(device *catalog.Device) bool {
	downSince, timeout := e.clusterTime, e.Settings.NodeOutAfter
	if node := e.Nodes[device.Node]; node.IsDown {
		downSince = node.DownSince
	}
	if device.IsOffline {
		downSince = min(downSince, device.OfflineSince)
	}
	if device.Incarnation == 0 {
		timeout = max(timeout, FirstStartTimeout)
	}
	return e.hasElapsed(downSince, timeout)
}
