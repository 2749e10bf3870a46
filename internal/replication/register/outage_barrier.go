package register

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// A listing shard cannot commit what it has acknowledged once most of its voters have stopped. Those changes remain only in the change
// indexes of their own partitions. Such an outage ends with a recovery that has no active quorum, which activations and promises report.
// The pages of the shard then wait until a quorum of every partition has had its changes fed.

const (
	// outageWindow is the time within which the feeds converge without a barrier. A partition or shard that stays
	// unavailable blocks the barrier, and must not block all other shards for longer.
	outageWindow       = time.Minute
	outagePollInterval = 50 * time.Millisecond
	outageWaitInterval = 5 * time.Millisecond
)

// encodeOutageAge returns the positive number of milliseconds from endedAt until now, or 0 if endedAt is outside outageWindow.
func encodeOutageAge(endedAt, now time.Time) int64 {
	if endedAt.IsZero() || now.Sub(endedAt) > outageWindow {
		return 0
	}
	return max(now.Sub(endedAt).Milliseconds(), 1)
}

// mergeOutageAge returns the later of endedAt and the time that age, a result of encodeOutageAge, has at now.
func mergeOutageAge(endedAt time.Time, age int64, now time.Time) time.Time {
	if reported := now.Add(-time.Duration(age) * time.Millisecond); age > 0 && reported.After(endedAt) {
		return reported
	}
	return endedAt
}

// outageBarrier is the progress of the callers of nodeFeedMethod. Its mutex also guards device.flushedAt and device.isFlushing.
type outageBarrier struct {
	mutex sync.Mutex
	// clusterFlushedAt is a BootNow. The index has all changes from before it.
	clusterFlushedAt time.Time
	isPolling        bool
}

// WaitForFeeds implements Coordinator.
func (c *coordinator) WaitForFeeds(deadline time.Time) error {
	for runtime := c.server.environment.Runtime; !c.server.advanceOutageBarrier(c.outageEndedAt); runtime.Sleep(outageWaitInterval) {
		if runtime.Now().After(deadline) {
			return rpc.Errorf(rpc.CodeOverloaded, "partition=%v has had an outage, and earlier writes may be unlisted", c.placement.Partition)
		}
	}
	return nil
}

// advanceOutageBarrier reports whether pages may follow an outage that ended at endedAt. Otherwise it ensures that a poll runs.
func (s *Server) advanceOutageBarrier(endedAt time.Time) (hasPassed bool) {
	b, environment := &s.outageBarrier, s.environment
	if encodeOutageAge(endedAt, environment.Runtime.BootNow()) == 0 {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hasPassed = !b.clusterFlushedAt.Before(endedAt)
	if !hasPassed && !b.isPolling {
		b.isPolling = true
		environment.Runtime.Go(func() {
			isFlushed := s.pollNodeFeeds(endedAt)
			if !isFlushed {
				environment.Runtime.Sleep(outagePollInterval)
			}
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.isPolling = false
			if isFlushed {
				b.clusterFlushedAt = endedAt
			}
		})
	}
	return hasPassed
}

// pollNodeFeeds reports whether the devices that have been flushed after since are a quorum of every partition.
func (s *Server) pollNodeFeeds(since time.Time) bool {
	m, runtime := s.environment.Maps.Current(), s.environment.Runtime
	var nodes []ring.NodeID
	for device := range m.AllDevices() {
		if s.environment.IsReachable(m, device.ID) && !slices.Contains(nodes, device.Node) {
			nodes = append(nodes, device.Node)
		}
	}
	flushed := make([][]ring.DeviceID, len(nodes))
	sched.ForEach(runtime, len(nodes), len(nodes), func(index int) {
		request, deadline := &nodeFeedRequest{runtime.BootNow().Sub(since).Milliseconds()}, runtime.Now().Add(quorum.UnreachableTimeout)
		// A node without a reply counts as unflushed.
		if reply, err := nodeFeedMethod.Call(runtime, s.environment.Transport, rpc.NodePeer(nodes[index]), request, deadline); err == nil {
			flushed[index] = reply.FlushedDevices
		}
	})
	devices := slices.Sorted(slices.Values(slices.Concat(flushed...)))
	for placement := range m.AllPlacements() {
		if !placement.HasQuorum(func(device ring.DeviceID) bool { return containsDevice(devices, device) }) {
			return false
		}
	}
	return true
}

func (s *Server) handlePollNodeFeeds(_ rpc.Peer, request *nodeFeedRequest) (*nodeFeedReply, error) {
	b, reply := &s.outageBarrier, &nodeFeedReply{}
	since := s.environment.Runtime.BootNow().Add(-time.Duration(request.MaxAge) * time.Millisecond)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, d := range s.devices.ListValues() {
		switch {
		case !d.flushedAt.Before(since):
			reply.FlushedDevices = append(reply.FlushedDevices, d.ID)
		case !d.isFlushing:
			d.isFlushing = true
			s.environment.Runtime.Go(func() { s.flushDeviceChanges(d) })
		}
	}
	return reply, nil
}

// flushDeviceChanges has the coordinators feed every partition in which d holds a change that no checkpoint covers.
func (s *Server) flushDeviceChanges(d *device) {
	runtime, isChanged := s.environment.Runtime, map[ring.PartitionID]bool{}
	startedAt, barrier := runtime.BootNow(), &FeedBarrier{client: s.client, isFlushed: map[ring.PartitionID]bool{}}
	for _, r := range d.listReplicas(func(*replica) bool { return true }) {
		r.mutex.Lock()
		isChanged[r.partition] = r.state.Markers.Floor.Less(r.highest)
		r.mutex.Unlock()
	}
	isSelected := func(partition ring.PartitionID) bool { return isChanged[partition] }
	err := barrier.flushPartitions(isSelected)
	for retryCount := 0; err != nil && runtime.BootNow().Sub(startedAt) < outageWindow && !s.isResigned.Load(); retryCount++ {
		quorum.RetryBackoff.Sleep(runtime, retryCount)
		err = barrier.flushPartitions(isSelected)
	}
	s.outageBarrier.mutex.Lock()
	defer s.outageBarrier.mutex.Unlock()
	d.isFlushing = false
	if err == nil {
		d.flushedAt = startedAt
	}
}
