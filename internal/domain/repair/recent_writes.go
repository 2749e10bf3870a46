package repair

import (
	"slices"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

type replicaKey struct {
	device    ring.DeviceID
	partition ring.PartitionID
}

// recentWrites is the evidence on the writes that no checkpoint covers. A survey does not vouch for them: they may be on
// handoffs, and their records may be on a bare quorum. After a device event, a checkpoint must therefore cover them. That puts
// their records on all primaries, and follows the repair or the counting of their objects.
//
// Every primary keeps this evidence, because each chosen record is on one of them, whichever coordinates.
type recentWrites struct {
	mutex    sync.Mutex
	previous *catalog.Map
	// awaited holds the version that the checkpoint of each replica must reach.
	awaited map[replicaKey]version.Version
}

// computeRevision returns controlapi.RepairState.InspectedRevision.
func (w *recentWrites) computeRevision(maps catalog.Source, replicas *register.Server) catalog.Revision {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous, m := w.previous, maps.Current()
	w.previous = m
	if len(w.awaited) == 0 && !catalog.HasAnyDeviceEvent(previous, m) {
		return m.Revision
	}
	revision, awaited := m.Revision, map[replicaKey]version.Version{}
	for _, replica := range replicas.ListChangedReplicas() {
		placement, found := m.FindPlacement(replica.Partition)
		if !found || !slices.Contains(placement.Primaries(), replica.Device) {
			continue
		}
		key := replicaKey{device: replica.Device, partition: replica.Partition}
		target := w.awaited[key]
		if catalog.HasDeviceEvent(previous, m, placement.Devices()) {
			target = replica.Highest
		}
		if !replica.Checkpoint.Less(target) {
			continue
		}
		// A partition whose primary is down can take no checkpoint, and counts as degraded anyway.
		awaited[key] = target
		if !slices.ContainsFunc(placement.Primaries(), m.IsDeviceDown) {
			revision = 0
		}
	}
	w.awaited = awaited
	return revision
}
