package register

import (
	"maps"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// changedQueryConcurrency bounds the requests of FetchUnconfirmedPartitions.
const changedQueryConcurrency = 64

// handleListChanged reads no disk. It includes the replicas without a coordinator, whose changes nobody has confirmed.
func (s *Server) handleListChanged(rpc.Peer, *rpc.Empty) (*changedReply, error) {
	m, reply := s.environment.Maps.Current(), &changedReply{}
	for _, r := range s.listReplicas(func(*replica) bool { return true }) {
		placement, _ := m.FindPlacement(r.partition)
		if !slices.Contains(placement.Primaries(), r.device.ID) {
			continue
		}
		if r.isBlockedByRead() {
			return nil, rpc.Errorf(rpc.CodeOverloaded, "partition=%v waits for device=%d", r.partition, r.device.ID)
		}
		r.mutex.Lock()
		latest, checkpoint := r.highest, r.state.Markers.CompleteThrough
		r.mutex.Unlock()
		if !checkpoint.Less(latest) {
			continue
		}
		changed := changedReplica{Partition: r.partition, Ballot: latest.Ballot}
		if c := r.findCoordinator(placement); c != nil {
			confirmed := c.describeConfirmed(checkpoint)
			// The generation is zero before the first change of an object.
			isCurrent := confirmed.Generation == 0 || confirmed.Generation == ComputeGeneration(m, placement)
			changed.Ballot, changed.IsConfirmed = c.ballot, isCurrent && !confirmed.Through.IsZero() && confirmed.After.IsZero()
		}
		reply.Replicas = append(reply.Replicas, changed)
	}
	return reply, nil
}

// FetchUnconfirmedPartitions returns, in order, the partitions with a primary on nodes in which a write that no checkpoint covers may
// lack a copy on a primary. It fails unless all nodes answer.
func FetchUnconfirmedPartitions(environment catalog.Environment, nodes []ring.NodeID) ([]ring.PartitionID, error) {
	runtime, replies := environment.Runtime, make([]*changedReply, len(nodes))
	err := sched.TryEach(runtime, len(nodes), changedQueryConcurrency, func(index int) (err error) {
		deadline := runtime.Now().Add(quorum.UnreachableTimeout)
		replies[index], err = changedMethod.Call(runtime, environment.Transport, rpc.NodePeer(nodes[index]), &rpc.Empty{}, deadline)
		return err
	})
	if err != nil {
		return nil, err
	}
	latest := map[ring.PartitionID]changedReplica{}
	for _, reply := range replies {
		for _, changed := range reply.Replicas {
			if known := latest[changed.Partition]; known.Ballot.Less(changed.Ballot) || known.Ballot == changed.Ballot && changed.IsConfirmed {
				latest[changed.Partition] = changed
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(latest)), func(partition ring.PartitionID) bool { return latest[partition].IsConfirmed }), nil
}
