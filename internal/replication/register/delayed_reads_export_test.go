package register

import (
	"errors"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

type delayedStore struct{ storage.Store }

func (s delayedStore) Status() storage.Status {
	status := s.Store.Status()
	status.HasDelayedReads = true
	return status
}

// DelayReads makes the device report delayed reads, for which acceptCount accepts wait.
func (s *Server) DelayReads(device ring.DeviceID, acceptCount int32) {
	d, _ := s.findDevice(device)
	d.Store = delayedStore{d.Store}
	d.acceptCount.Add(acceptCount)
}

// LockReplica holds the mutex of a replica, as an accept does while it reads the disk.
func (s *Server) LockReplica(device ring.DeviceID, partition ring.PartitionID) (unlock func()) {
	d, _ := s.findDevice(device)
	r := d.getReplica(partition)
	r.mutex.Lock()
	return r.mutex.Unlock
}

// ServeNodeRequests calls the handlers that visit the replicas of all devices.
func (s *Server) ServeNodeRequests(bucket catalog.BucketID) error {
	_, workErr := s.handleListWork(rpc.NodePeer(s.node), nil)
	_, bucketErr := s.handleFindBucket(rpc.NodePeer(s.node), &bucketRequest{Bucket: bucket})
	return errors.Join(workErr, bucketErr)
}
