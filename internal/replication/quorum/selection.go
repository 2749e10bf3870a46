package quorum

import (
	"slices"

	"ringstore/internal/base/loadsignal"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// minPrimaryCount primaries get every request, whatever their load, because only a second primary can show that the first has lost a record.
const minPrimaryCount = 2

// selectVoter returns the next one of voters to call, or 0. It avoids slow devices unless the Round has no Hedge.
func (r *Round[Request, Reply]) selectVoter(m *catalog.Map, voters ring.List) ring.DeviceID {
	partition, avoidedRank := r.placement.Partition, catalog.RankShedding
	if r.IsRead {
		avoidedRank = catalog.RankDelayed
	}
	usual := r.selectIdleDevice(m, voters)
	if usual == 0 || r.Hedge == nil || r.Environment.Load == nil {
		return usual
	}
	usualRank := r.Environment.RankReachableDevice(m, partition, usual)
	if usualRank < avoidedRank {
		return usual
	}
	selected := r.Environment.SelectPositions(m, catalog.Substitution{
		Partition: partition, List: voters, Count: partition.Policy().QuorumSize(), AvoidedRank: avoidedRank,
		Required: r.firstDevice, MinUsualCount: minPrimaryCount, StoresCopies: !r.IsRead,
	})
	// An avoided primary replaces a late or failed one before a handoff does, which could complete a quorum without a second primary.
	candidates, primaries := voters, voters[:partition.Policy().QuorumSize()]
	if slices.Contains(primaries, usual) && r.countExpectedVotes(primaries) < minPrimaryCount {
		candidates = primaries
	}
	// Once the selected devices have their requests, this one replaces a late or failed request, and takes the best of the others.
	best, bestCost := usual, 2*catalog.RankUnreachable
	for position, device := range candidates {
		if r.getDeviceState(device) != Idle {
			continue
		}
		cost := r.Environment.RankDevice(m, partition, device)
		switch {
		case cost == catalog.RankUnreachable:
			continue
		case selected>>position&1 != 0:
			cost = 0
		default:
			cost++
		}
		if cost < bestCost {
			best, bestCost = device, cost
		}
	}
	if r.Method.DiskAccess == loadsignal.DiskWrite && !slices.Contains(primaries, best) && best != usual {
		CountLoadHandoffs(r.Method.Name, 1)
	}
	return best
}

// countExpectedVotes counts the devices that have voted, or whose request is not yet late.
func (r *Round[Request, Reply]) countExpectedVotes(devices ring.List) (count int) {
	for _, device := range devices {
		if r.getDeviceState(device) >= Pending {
			count++
		}
	}
	return count
}

// selectIdleDevice prefers a reachable device.
func (r *Round[Request, Reply]) selectIdleDevice(m *catalog.Map, devices ring.List) (fallback ring.DeviceID) {
	for _, device := range devices {
		if r.getDeviceState(device) != Idle {
			continue
		}
		if r.Environment.IsReachable(m, device) {
			return device
		}
		if fallback == 0 {
			fallback = device
		}
	}
	return fallback
}
