package register

import (
	"ringstore/internal/cluster/ring"
)

// IsRecovering reports whether the device does not vote in partition yet.
func (s *Server) IsRecovering(device ring.DeviceID, partition ring.PartitionID) bool {
	d, _ := s.findDevice(device)
	return d.getReplica(partition).isRecovering.Load()
}
