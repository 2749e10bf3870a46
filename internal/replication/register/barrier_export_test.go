package register

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// SettlePartition makes one attempt to settle partition through the revision of c.
func (c *Client) SettlePartition(partition ring.PartitionID) error {
	m, placement, err := c.findPlacement(partition)
	if err == nil {
		_, err = c.settlePartition(m, placement, m.Revision, c.environment.Runtime.Now().Add(callTimeout))
	}
	return err
}

// IsAcceptOf reports whether request is an accept whose first proposal is for key.
func IsAcceptOf(request rpc.Message, key catalog.Key) bool {
	accept, isAccept := request.(*acceptRequest)
	return isAccept && accept.Proposals[0].Key == key
}

// HoldKeyLock runs body under the lock of key. device must coordinate partition.
func (s *Server) HoldKeyLock(device ring.DeviceID, partition ring.PartitionID, key catalog.Key, body func()) {
	// Without a deadline, it cannot fail.
	_ = s.devices.FindValue(device).getReplica(partition).coordinator.Load().withKeysLocked([]catalog.Key{key}, time.Time{}, func() error {
		body()
		return nil
	})
}
