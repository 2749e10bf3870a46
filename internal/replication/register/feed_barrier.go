package register

import (
	"fmt"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	feedBarrierConcurrency = 64
	// flushFeedTimeout covers an election, and the coordinator's waits for its feedLock and its Feed.
	flushFeedTimeout = 3 * callTimeout
)

var flushFeedMethod = rpc.NewMethod[flushFeedRequest, rpc.Empty](rpc.RegisterMethods+42, "register.flush_feed", rpc.RoleAdmin|rpc.RoleNode)

// allTargets is the zero catalog.TargetID, which no target has.
const allTargets catalog.TargetID = 0

// TargetFeed is a Feed that also queues events.
type TargetFeed interface {
	// WaitUntilTargetFed is Feed.WaitUntilFed without the wait for the events of other targets.
	WaitUntilTargetFed(partition ring.PartitionID, target catalog.TargetID, deadline time.Time) (isFed, hasDropped bool)
}

// FeedBarrier proves that every record of one ring that was chosen before its first Flush is in the listing index, and that the events
// of those records are in their queues. It is not safe for concurrent use.
type FeedBarrier struct {
	// Target, unless it is allTargets, limits that to the events of one queue. It may be set before the first Flush.
	Target catalog.TargetID

	client    *Client
	policy    ring.Policy
	isFlushed map[ring.PartitionID]bool
}

// NewFeedBarrier sends no request.
func (c *Client) NewFeedBarrier(policy ring.Policy) *FeedBarrier {
	return &FeedBarrier{client: c, policy: policy, isFlushed: map[ring.PartitionID]bool{}}
}

// CountFlushedPartitions returns the number of partitions that have confirmed their feeds.
func (b *FeedBarrier) CountFlushedPartitions() int { return len(b.isFlushed) }

// Flush returns nil once the coordinator of each partition has confirmed its feed. A call after an error skips the confirmed partitions.
func (b *FeedBarrier) Flush() error {
	return b.flushPartitions(func(partition ring.PartitionID) bool { return partition.Policy() == b.policy })
}

func (b *FeedBarrier) flushPartitions(isSelected func(ring.PartitionID) bool) error {
	var pending []ring.Placement
	for placement := range b.client.environment.Maps.Current().AllPlacements() {
		if isSelected(placement.Partition) && !b.isFlushed[placement.Partition] {
			pending = append(pending, placement)
		}
	}
	var mutex sync.Mutex
	return sched.TryEach(b.client.environment.Runtime, len(pending), feedBarrierConcurrency, func(index int) error {
		partition := pending[index].Partition
		if _, err := callPlacement(b.client, flushFeedMethod, pending[index], flushFeedTimeout, func(route catalog.Route) *flushFeedRequest {
			return &flushFeedRequest{Route: route, Target: b.Target}
		}); err != nil {
			return fmt.Errorf("partition=%v may have unqueued events: %w", partition, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		b.isFlushed[partition] = true
		return nil
	})
}

func (s *Server) handleFlushFeed(caller rpc.Peer, request *flushFeedRequest) (*rpc.Empty, error) {
	c, err := s.findCoordinator(caller, request.Route)
	if err != nil {
		return nil, err
	}
	// An idle coordinator may not know that a successor has chosen records.
	if err := c.confirmBallot(); err != nil {
		return nil, err
	}
	return &rpc.Empty{}, c.waitUntilFed(request.Target)
}
