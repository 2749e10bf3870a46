package register

import (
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

// ListChangedReplicas reads no disk.
func (s *Server) ListChangedReplicas() (changed []ChangedReplica) {
	for _, r := range s.listReplicas(func(*replica) bool { return true }) {
		r.mutex.Lock()
		checkpoint, highest := r.state.Markers.CompleteThrough, r.highest
		r.mutex.Unlock()
		if checkpoint.Less(highest) {
			changed = append(changed, ChangedReplica{Device: r.device.ID, Partition: r.partition, Checkpoint: checkpoint, Highest: highest})
		}
	}
	return changed
}
