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
	// silentSince is zero unless a holder has failed the latest probe.
	silentSince time.Time
}

func (v *verification) recordHolders(objects []Object) {
	for _, inspected := range objects {
		for _, status := range inspected.Blobs {
			counted := v.placement.Target()
			if status.IsComplete() {
				counted = counted[:v.placement.Partition.Policy().CopyCount()]
			}
			for _, extent := range status.Extents {
				for _, location := range extent.Locations {
					if location.IsLive() && !slices.Contains(v.holders, location.Device) && slices.Contains(counted, location.Device) {
						v.holders = append(v.holders, location.Device)
					}
				}
			}
		}
	}
}

// probeHolders sends one empty inventory query to each holder of finished, and returns the set of those that have answered.
// It omits a holder whose restart the Map does not show yet.
func (s *Server) probeHolders(finished []*verification) map[ring.DeviceID]bool {
	var devices ring.List
	placements := map[ring.DeviceID]ring.Placement{}
	for _, v := range finished {
		for _, device := range v.holders {
			devices, placements[device] = append(devices, device), v.placement
		}
	}
	slices.Sort(devices)
	runtime, m := s.environment.Runtime, s.environment.Maps.Current()
	devices = slices.DeleteFunc(slices.Compact(devices), func(device ring.DeviceID) bool { return !s.environment.IsReachable(m, device) })
	pages, query := make([]*blob.InventoryPage, len(devices)), blob.Query{Lower: FirstCursor, Upper: FirstCursor}
	sched.ForEach(runtime, len(devices), StepConcurrency, func(index int) {
		page, err := s.inspector.blobs.ListCopies(placements[devices[index]], devices[index], query, nil, runtime.Now().Add(surveyTimeout))
		if err == nil {
			pages[index] = page
		}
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
	index := slices.IndexFunc(v.holders, func(device ring.DeviceID) bool { return !hasAnswered[device] })
	if index < 0 {
		v.silentSince = time.Time{}
		return nil
	}
	err := rpc.Errorf(rpc.CodeUnavailable, "device=%d holds verified copies of partition=%v, but does not answer",
		v.holders[index], v.placement.Partition)
	if v.silentSince.IsZero() {
		v.silentSince = now
	} else if now.Sub(v.silentSince) >= holderTimeout {
		*v = verification{placement: v.placement, cursor: FirstCursor}
	}
	return err
}
