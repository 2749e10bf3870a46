package repair

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// ListIncompletePartitions returns, in no order, the partitions that the node's daemon is repairing, and
// those in which it has found lost objects.
func (s *Server) ListIncompletePartitions() (repairing, lost []ring.PartitionID) {
	s.progress.mutex.Lock()
	defer s.progress.mutex.Unlock()
	for partition, entry := range s.progress.entries {
		if entry.Incomplete.Lost > 0 {
			lost = append(lost, partition)
		} else if entry.Incomplete.Degraded > 0 || len(entry.Cursor) > 0 {
			repairing = append(repairing, partition)
		}
	}
	return repairing, lost
}

// mayLackCopies also holds for misplaced objects whose primaries are up. No evidence covers a copy on a handoff, and
// only that of a primary which is down counts as missing anyway.
func mayLackCopies(m *catalog.Map, entry Progress) bool {
	placement, found := m.FindPlacement(entry.Partition)
	return entry.Incomplete.Degraded+entry.Incomplete.Lost > 0 ||
		entry.Incomplete.Misplaced > 0 && found && !slices.ContainsFunc(placement.BlobPrimaries(), m.IsDeviceDown)
}

func (s *Server) handleListDegraded(_ rpc.Peer, request *loadRequest) (*partitionList, error) {
	m := s.environment.Maps.Current()
	s.progress.mutex.Lock()
	defer s.progress.mutex.Unlock()
	var partitions []ring.PartitionID
	for partition, entry := range s.progress.entries {
		if partition >= request.Lower && mayLackCopies(m, entry) {
			partitions = append(partitions, partition)
		}
	}
	slices.Sort(partitions)
	return &partitionList{Partitions: partitions[:min(len(partitions), maxListLength)]}, nil
}
