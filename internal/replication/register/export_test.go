package register

import (
	"errors"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// IsRecovering reports whether the device does not vote in partition yet.
func (s *Server) IsRecovering(device ring.DeviceID, partition ring.PartitionID) bool {
	d, _ := s.findDevice(device)
	return d.getReplica(partition).isRecovering.Load()
}

// SettlePartition makes one attempt to settle partition through the revision of c.
func (c *Client) SettlePartition(partition ring.PartitionID) error {
	m, placement, err := c.findPlacement(partition)
	if err == nil {
		_, err = c.settlePartition(m, placement, m.Revision, c.environment.Runtime.Now().Add(callTimeout))
	}
	return err
}

// RemoveLineage stores the record of key again without its Lineage.
func (s *Server) RemoveLineage(device ring.DeviceID, partition ring.PartitionID, key catalog.Key) error {
	r := s.devices.FindValue(device).getReplica(partition)
	stored, _, err := r.readLatest(key)
	if err != nil || stored == nil || stored.Lineage == nil {
		return err
	}
	stripped := *stored
	stripped.Lineage = nil
	return r.update(func(batch *replicaBatch) error {
		r.putRecordLocked(batch, key, stored.Version, &stripped)
		return nil
	})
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

// CountListedChanges returns the number of changes with which s would answer request, which is 0 for any other method than changesMethod.
func (s *Server) CountListedChanges(request rpc.Message) int {
	listing, isListing := request.(*changesRequest)
	if !isListing {
		return 0
	}
	route := listing.Header.Route
	reply, _ := s.devices.FindValue(route.Device).getReplica(route.Partition).listRequestedChanges(listing, maxChangeCount)
	return len(reply.Changes)
}

// CountFetchedKeys returns the number of keys that request reads.
func CountFetchedKeys(request rpc.Message) int {
	if read, isRead := request.(*readRequest); isRead {
		return len(read.Keys)
	}
	return 0
}

// CountAcceptedSpans returns the length of replica.accepted.
func (s *Server) CountAcceptedSpans(device ring.DeviceID, partition ring.PartitionID) int {
	return len(s.devices.FindValue(device).getReplica(partition).accepted)
}

// CountChangeBounds returns the number of versions that a settlement by device would visit.
func (s *Server) CountChangeBounds(device ring.DeviceID, partition ring.PartitionID) (count int, _ error) {
	c := s.devices.FindValue(device).getReplica(partition).coordinator.Load()
	err := c.iterateChangeBounds(c.replica.learnProgress(nil), version.Version{}, version.Version{Ballot: c.ballot}, func(version.Version) { count++ })
	return count, err
}

// IsStoredAsObsolete reports whether a settlement has stored a range with v on device.
func (s *Server) IsStoredAsObsolete(device ring.DeviceID, partition ring.PartitionID, v version.Version) bool {
	return rules.IsObsolete(s.devices.FindValue(device).getReplica(partition).state.ObsoleteRanges, v)
}

// PrepareUnusedBallot has the effect of an election in which device receives the promises too late.
func (s *Server) PrepareUnusedBallot(device ring.DeviceID, partition ring.PartitionID) error {
	placement, _ := s.environment.Maps.Current().FindPlacement(partition)
	ballot := version.Ballot{Epoch: placement.Epoch, Counter: 100, Device: device}
	_, err := newRound(s.environment, prepareMethod, placement, placement.Voters()).Run(func(m *catalog.Map, voter ring.DeviceID) *prepareRequest {
		return &prepareRequest{Header: header{Route: m.MakeRoute(placement, voter), Ballot: ballot}}
	})
	return err
}

// SettleLocally settles the partition that device coordinates.
func (s *Server) SettleLocally(device ring.DeviceID, partition ring.PartitionID) error {
	_, err := s.devices.FindValue(device).getReplica(partition).coordinator.Load().shareSettlement(s.environment.Maps.Current().Revision)
	return err
}

// TakeOver makes device the coordinator of partition.
func (s *Server) TakeOver(device ring.DeviceID, partition ring.PartitionID) error {
	m := s.environment.Maps.Current()
	placement, _ := m.FindPlacement(partition)
	_, _, err := s.takeOver(destination{replica: s.devices.FindValue(device).getReplica(partition), m: m, placement: placement}, nil)
	return err
}

var MakeRecordKey = makeRecordKey
