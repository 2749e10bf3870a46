package register

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// maintenanceTimeout bounds a request that may transfer a whole partition.
const maintenanceTimeout = time.Minute

// singleProbeTimeout is short because a quorum can answer in place of one slow replica.
const singleProbeTimeout = 250 * time.Millisecond

// The methods in this file make one attempt. All are idempotent, and their callers repeat them.

// ListWork returns the changed partitions that node coordinates, and the joint partitions of which
// it has the first reachable primary. It reads no disk.
func (c *Client) ListWork(node ring.NodeID) ([]Work, error) {
	reply, err := c.fetchWork(node)
	return reply.Work, err
}

// ListRecovering returns, in order, the partitions in which a device of node recovers and has lost no data.
func (c *Client) ListRecovering(node ring.NodeID) ([]ring.PartitionID, error) {
	reply, err := c.fetchWork(node)
	return reply.Recovering, err
}

func (c *Client) fetchWork(node ring.NodeID) (workReply, error) {
	runtime := c.environment.Runtime
	reply, err := workMethod.Call(runtime, c.environment.Transport, rpc.NodePeer(node), &rpc.Empty{}, runtime.Now().Add(callTimeout))
	if err != nil {
		return workReply{}, err
	}
	return *reply, nil
}

// ListChanges returns at most MaxBatchSize distinct keys whose latest records are above both cursor
// and the last checkpoint. The first cursor is zero. A cursor stays valid across ballots.
func (c *Client) ListChanges(partition ring.PartitionID, cursor version.Version) (*ChangePage, error) {
	return c.ListUnconfirmedChanges(partition, cursor, 0)
}

// ListUnconfirmedChanges is ListChanges without the changes that are confirmed in generation, if that is not 0.
func (c *Client) ListUnconfirmedChanges(partition ring.PartitionID, cursor version.Version, generation Generation) (*ChangePage, error) {
	_, placement, err := c.findPlacement(partition)
	if err != nil {
		return nil, err
	}
	return callPlacement(c, listChangesMethod, placement, maintenanceTimeout, func(route catalog.Route) *listChangesRequest {
		return &listChangesRequest{Route: route, After: cursor, Generation: generation}
	})
}

// Checkpoint takes a checkpoint at through, which is the Through of a last ChangePage. ListChanges
// never returns those changes again. It fails with rpc.CodeConflict if the ballot has changed since.
func (c *Client) Checkpoint(partition ring.PartitionID, through version.Version) error {
	return c.CheckpointConfirmed(partition, through, 0)
}

// CheckpointConfirmed is Checkpoint for a caller that has skipped changes that are confirmed in generation. It fails if their
// receipts may be void.
func (c *Client) CheckpointConfirmed(partition ring.PartitionID, through version.Version, generation Generation) error {
	_, placement, err := c.findPlacement(partition)
	if err == nil {
		_, err = callPlacement(c, checkpointMethod, placement, maintenanceTimeout, func(route catalog.Route) *sealRequest {
			return &sealRequest{Header: header{Route: route}, Through: through, Generation: generation}
		})
	}
	return err
}

// SynchronizeMove succeeds once the new list of the joint placement holds the partition's records.
// The result is valid only for placement.Epoch. Every later write meets the write rule on the new list.
func (c *Client) SynchronizeMove(placement ring.Placement) error {
	return c.SynchronizeMoveWithin(placement, maintenanceTimeout)
}

// SynchronizeMoveWithin is SynchronizeMove with the given timeout.
func (c *Client) SynchronizeMoveWithin(placement ring.Placement, timeout time.Duration) error {
	_, err := callPlacement(c, moveMethod, placement, timeout, func(route catalog.Route) *header { return &header{Route: route} })
	return err
}

// FindCheckpoint returns the latest checkpoint that all primaries of a partition that is not joint
// have committed. Its Ballot.Epoch is the placement epoch at which it was taken. Only a node may call it.
func (c *Client) FindCheckpoint(partition ring.PartitionID) (version.Version, error) {
	m, placement, err := c.findPlacement(partition)
	if err != nil {
		return version.Version{}, err
	}
	if placement.IsJoint() || !areAllReachable(c.environment, m, placement.Primaries()) {
		return version.Version{}, rpc.Errorf(rpc.CodeConflict, "partition=%v is moving or lacks a primary", partition)
	}
	statuses, err := c.fetchPrimaryStatuses(placement)
	if err != nil {
		return version.Version{}, err
	}
	checkpoint := version.Highest
	for _, status := range statuses {
		if status.Reply.IsRecovering {
			return version.Version{}, rpc.Errorf(rpc.CodeRecovering, "device=%d is recovering in partition=%v", status.Device, partition)
		}
		checkpoint = version.Min(checkpoint, status.Reply.Markers.CompleteThrough)
	}
	return checkpoint, nil
}

func (c *Client) fetchPrimaryStatuses(placement ring.Placement) (quorum.Votes[*statusReply], error) {
	return runStatusRound(newRound(c.environment, statusMethod, placement, placement.Primaries()), placement)
}

// RequestCheckpoint makes partition appear in the ListWork of its coordinator even without changes.
func (c *Client) RequestCheckpoint(partition ring.PartitionID) error {
	m, placement, err := c.findPlacement(partition)
	if err == nil {
		_, err = c.observePrimaries(m, placement, observeRequest{NeedsCheckpoint: true}, c.environment.Runtime.Now().Add(callTimeout))
	}
	return err
}

// ProbeChosen asks only the probable coordinator, and returns those of its records of keys that it proves
// to be chosen by read rule 3, with their History. They need not be the latest. A failure omits keys.
func (c *Client) ProbeChosen(placement ring.Placement, keys []catalog.Key) map[catalog.Key]*Record {
	m, records := c.environment.Maps.Current(), make(map[catalog.Key]*Record, len(keys))
	primary := findFirstReachable(c.environment, m, placement.Primaries())
	if primary == 0 {
		return records
	}
	for batch := range slices.Chunk(keys, recordBatchSize) {
		request := &readRequest{Header: header{Route: m.MakeRoute(placement, primary)}, Keys: batch, WithHistory: true}
		reply, err := quorum.CallDevice(c.environment, probeMethod, request.Header.Route, request,
			c.environment.Runtime.Now().Add(singleProbeTimeout))
		if err != nil {
			break
		}
		// After an error there is no view.
		views, _ := evaluateKeys(placement, quorum.Votes[*readReply]{{Device: primary, Reply: reply}}, len(batch))
		for index, v := range views {
			if v.record != nil && v.isChosen {
				records[batch[index]] = v.record
			}
		}
	}
	return records
}

// RaiseFence updates the record of key so that it excludes every blob with the class of origin and
// an upload start version no higher than that of origin. The caller reads the record again as its evidence. Only a
// node may call it.
//
// wasAlreadyRaised means that the key had a record with such a fence.
func (c *Client) RaiseFence(key catalog.Key, origin blob.Origin) (wasAlreadyRaised bool, err error) {
	placement, err := c.environment.Maps.Current().Locate(key)
	if err != nil {
		return false, err
	}
	attemptCount := 0
	reply, err := callPlacement(c, fenceMethod, placement, callTimeout, func(route catalog.Route) *fenceRequest {
		attemptCount++
		return &fenceRequest{route, key, origin}
	})
	// An earlier attempt of this call may have raised it.
	return err == nil && reply.WasAlreadyRaised && attemptCount == 1, err
}
