package repair

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// holderTimeout is how long a finished verification waits for a silent holder before it starts again.
const holderTimeout = 10 * time.Second

// verification is the progress of a move or drain in one partition.
type verification struct {
	placement ring.Placement
	// cursor is empty once every object is verified.
	cursor catalog.Key
	// holders are the devices whose copies were counted before cursor.
	holders ring.List
	// surplusRemovalCounts has an entry for each holder of a counted misplaced copy: its lowest blob.InventoryPage.SurplusRemovalCount.
	surplusRemovalCounts map[ring.DeviceID]uint64
	// replacementHolders are the primaries if a counted copy may have been removed as surplus, and otherwise nil.
	replacementHolders ring.List
	// silentSince is zero unless a holder has failed the latest probe.
	silentSince time.Time
}

func (v *verification) recordHolders(objects []Object) {
	for _, inspected := range objects {
		for _, status := range inspected.Blobs {
			counted, isIncomplete := v.placement.Target(), !status.IsComplete()
			if !isIncomplete {
				counted = counted[:v.placement.Partition.Policy().CopyCount()]
			}
			for _, extent := range status.Extents {
				for _, location := range extent.Locations {
					if location.IsLive() && !slices.Contains(v.holders, location.Device) && slices.Contains(counted, location.Device) {
						v.holders = append(v.holders, location.Device)
					}
					if isIncomplete && location.IsLive() {
						v.recordMisplacedCopy(location, status.SurplusRemovalCounts[location.Device])
					}
				}
			}
		}
	}
}

// recordMisplacedCopy ignores a location that is not on the target list, or is on the primary for its fragment.
func (v *verification) recordMisplacedCopy(location blob.Location, removalCount uint64) {
	policy, position := v.placement.Partition.Policy(), slices.Index(v.placement.Target(), location.Device)
	if position < 0 || position < policy.CopyCount() && blob.GetPositionFragment(policy, position) == location.Fragment {
		return
	}
	if v.surplusRemovalCounts == nil {
		v.surplusRemovalCounts = map[ring.DeviceID]uint64{}
	}
	if recorded, found := v.surplusRemovalCounts[location.Device]; !found || removalCount < recorded {
		v.surplusRemovalCounts[location.Device] = removalCount
	}
}

// probeDevice sends an empty inventory query. It returns nil if device is unreachable or does not answer.
func (s *Server) probeDevice(placement ring.Placement, device ring.DeviceID) *blob.InventoryPage {
	if !s.environment.IsReachable(s.environment.Maps.Current(), device) {
		return nil
	}
	query := blob.Query{Lower: FirstCursor, Upper: FirstCursor}
	page, err := s.inspector.blobs.ListCopies(placement, device, query, nil, s.environment.Runtime.Now().Add(surveyTimeout))
	if err != nil {
		return nil
	}
	return page
}

// findReplacementHolders returns the primaries unless every holder of a counted misplaced copy shows that it has removed no
// surplus copy since. Such a removal relies on the copy of a primary, which may have been down when v counted.
func (s *Server) findReplacementHolders(v *verification) ring.List {
	for _, device := range v.holders {
		if recorded, found := v.surplusRemovalCounts[device]; found {
			page := s.probeDevice(v.placement, device)
			if page == nil || page.SurplusRemovalCount != recorded {
				return v.placement.Target()[:v.placement.Partition.Policy().CopyCount()]
			}
		}
	}
	return nil
}

func (v *verification) listRequiredDevices() ring.List {
	return slices.Concat(v.holders, v.replacementHolders)
}

// probeHolders updates the replacementHolders of finished, probes each required device, and returns the set of those that have answered.
// It omits a holder whose restart the Map does not show yet.
func (s *Server) probeHolders(finished []*verification) map[ring.DeviceID]bool {
	runtime := s.environment.Runtime
	misplaced := slices.DeleteFunc(slices.Clone(finished), func(v *verification) bool { return v.surplusRemovalCounts == nil })
	sched.ForEach(runtime, len(misplaced), StepConcurrency, func(index int) {
		misplaced[index].replacementHolders = s.findReplacementHolders(misplaced[index])
	})
	var devices ring.List
	placements := map[ring.DeviceID]ring.Placement{}
	for _, v := range finished {
		for _, device := range v.listRequiredDevices() {
			devices, placements[device] = append(devices, device), v.placement
		}
	}
	slices.Sort(devices)
	m := s.environment.Maps.Current()
	devices = slices.DeleteFunc(slices.Compact(devices), func(device ring.DeviceID) bool { return !s.environment.IsReachable(m, device) })
	pages := make([]*blob.InventoryPage, len(devices))
	sched.ForEach(runtime, len(devices), StepConcurrency, func(index int) {
		pages[index] = s.probeDevice(placements[devices[index]], devices[index])
	})
	hasAnswered, latest := map[ring.DeviceID]bool{}, s.environment.Maps.Current()
	for index, device := range devices {
		hasAnswered[device] = pages[index] != nil && pages[index].Incarnation == latest.FindDevice(device).Incarnation &&
			!s.environment.IsKnownDown(latest, device)
	}
	return hasAnswered
}

// confirmHolders fails unless every holder has answered. A verification can take hours, and a device that fails meanwhile
// keeps its evidenceScope. After holderTimeout the cursor is rewound, so that handoffs receive the copies of the silent holder.
func (v *verification) confirmHolders(hasAnswered map[ring.DeviceID]bool, now time.Time) error {
	holders := v.listRequiredDevices()
	index := slices.IndexFunc(holders, func(device ring.DeviceID) bool { return !hasAnswered[device] })
	if index < 0 {
		v.silentSince = time.Time{}
		return nil
	}
	err := rpc.Errorf(rpc.CodeUnavailable, "device=%d holds verified copies of partition=%v, but does not answer",
		holders[index], v.placement.Partition)
	if v.silentSince.IsZero() {
		v.silentSince = now
	} else if now.Sub(v.silentSince) >= holderTimeout {
		*v = verification{placement: v.placement, cursor: FirstCursor}
	}
	return err
}
