package register

import (
	"sync"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
)

// ChangedReplica is a local replica that holds records above its checkpoint.
type ChangedReplica struct {
	Device    ring.DeviceID
	Partition ring.PartitionID
	// Checkpoint is its complete_through, and Highest is at or above all of its records.
	Checkpoint, Highest version.Version
}

// changeBounds is a copy of the CompleteThrough and the highest version of a replica.
type changeBounds struct {
	mutex               sync.Mutex
	checkpoint, highest version.Version
}

func (r *replica) publishChangeBoundsLocked() {
	r.changeBounds.mutex.Lock()
	defer r.changeBounds.mutex.Unlock()
	r.changeBounds.checkpoint, r.changeBounds.highest = r.state.Markers.CompleteThrough, r.highest
}

// ListChangedReplicas waits for no disk, and so not for replica.mutex.
func (s *Server) ListChangedReplicas() (changed []ChangedReplica) {
	for _, r := range s.listReplicas(func(*replica) bool { return true }) {
		r.changeBounds.mutex.Lock()
		checkpoint, highest := r.changeBounds.checkpoint, r.changeBounds.highest
		r.changeBounds.mutex.Unlock()
		if checkpoint.Less(highest) {
			changed = append(changed, ChangedReplica{Device: r.device.ID, Partition: r.partition, Checkpoint: checkpoint, Highest: highest})
		}
	}
	return changed
}
