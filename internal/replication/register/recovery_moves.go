package register

import (
	"slices"

	"ringstore/internal/cluster/ring"
)

// ListEmptiedMoves returns, in order, the partitions in which the replica of each device has lost data, and which either move or
// do not list that device. It omits a replica that is locked, because the holder may be reading a hung disk.
func (s *Server) ListEmptiedMoves() map[ring.DeviceID][]ring.PartitionID {
	m, partitions := s.environment.Maps.Current(), map[ring.DeviceID][]ring.PartitionID{}
	for _, r := range s.listRecovering() {
		placement, found := m.FindPlacement(r.partition)
		if !found || !placement.IsJoint() && slices.Contains(placement.Voters(), r.device.ID) || !r.mutex.TryLock() {
			continue
		}
		if !r.isIntactLocked(m) {
			partitions[r.device.ID] = append(partitions[r.device.ID], r.partition)
		}
		r.mutex.Unlock()
	}
	return partitions
}
