package register

import (
	"log/slog"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/transport/rpc"
)

// stallTimeout is the time without a finished commit after which a device stops coordinating. Other voters replace a
// slow device, but the commit queue of a hung one fills up, and its coordinators would then refuse every write.
const stallTimeout = 500 * time.Millisecond

// startStallCheck follows a sign that d is behind the other devices: it has given no vote for its own proposal, or a caller
// has given up on its coordinator. A stall of all devices thus causes no takeover, which could not help.
func (s *Server) startStallCheck(d *device) {
	if d.isWatched.CompareAndSwap(false, true) {
		s.environment.Runtime.Go(func() {
			s.watchCommits(d)
			d.isWatched.Store(false)
		})
	}
}

// watchCommits maintains d.isStalled until the batches that d has queued so far have finished.
func (s *Server) watchCommits(d *device) {
	runtime := s.environment.Runtime
	var drained sched.Event
	runtime.Go(func() {
		for rpc.GetCode(d.drain()) == rpc.CodeOverloaded {
			runtime.Sleep(stallTimeout)
		}
		drained.Set()
	})
	for sequence := d.Store.Status().Sequence; !drained.Wait(runtime, runtime.Now().Add(stallTimeout)); {
		previous := sequence
		sequence = d.Store.Status().Sequence
		wasStalled := d.isStalled.Swap(sequence == previous)
		if sequence != previous {
			continue
		}
		if !wasStalled {
			slog.Warn("device has finished no commit, so other primaries take over its partitions", "device", d.ID, "timeout", stallTimeout)
		}
		s.retireCoordinators(d.listReplicas(holdsBallot))
	}
	d.isStalled.Store(false)
}

func holdsBallot(r *replica) bool { return r.coordinator.Load() != nil }

func (s *Server) retireCoordinators(replicas []*replica) {
	// A round that waits for a hung disk must not keep the other ballots open.
	for _, r := range replicas {
		if c := r.coordinator.Load(); c != nil {
			c.isClosed.Store(true)
		}
	}
	sched.ForEach(s.environment.Runtime, len(replicas), backgroundConcurrency, func(index int) { replicas[index].coordinator.Load().retire() })
}

// maxDelayedAcceptCount bounds the accepts that wait for the mutex of a replica, whose holder waits for a read from a hung disk.
const maxDelayedAcceptCount = 64

// checkAcceptCount keeps the accepts of one device from using up the request limits of the node.
func (d *device) checkAcceptCount(acceptCount int32) error {
	if acceptCount > maxDelayedAcceptCount && d.Store.Status().HasDelayedReads {
		return rpc.Errorf(rpc.CodeOverloaded, "accept_count=%d wait for reads from device=%d", acceptCount, d.ID)
	}
	return nil
}

// maxDelayedFetchCount is the same bound for probes and fetches. It exceeds the number of reads that a delayed Store admits.
const maxDelayedFetchCount = 1024

// maxBacklogFetchCount applies to a Store that reads, but too slowly. Other voters answer the refused probes, and the lookups of
// accepts, which hold replica.mutex, wait behind few of them (journal/performance/backlog-of-a-slow-node.md).
const maxBacklogFetchCount = 64

// checkFetchCount is checkAcceptCount for probes and fetches. The Store does not count those that wait for replica.mutex.
func (d *device) checkFetchCount(fetchCount int32) error {
	if fetchCount <= maxBacklogFetchCount {
		return nil
	}
	if status := d.Store.Status(); status.HasReadBacklog || fetchCount > maxDelayedFetchCount && status.HasDelayedReads {
		return rpc.Errorf(rpc.CodeOverloaded, "fetch_count=%d wait for reads from device=%d", fetchCount, d.ID)
	}
	return nil
}

// maxBlockedCount bounds the requests of all methods that one delay of the reads admits to locked replicas.
const maxBlockedCount = 1024

// isBlockedByRead reports whether r.mutex is held while the reads of the device are delayed. It does not wait for the mutex.
func (r *replica) isBlockedByRead() bool {
	if r.mutex.TryLock() {
		r.mutex.Unlock()
		return false
	}
	return r.device.Store.Status().HasDelayedReads
}

// checkBlockedCount is checkAcceptCount for every request with a Route. After rpc.CodeUnreachable, the caller uses another device.
func (r *replica) checkBlockedCount() error {
	d := r.device
	if r.isBlockedByRead() {
		blockedCount := d.blockedCount.Add(1)
		if blockedCount > maxBlockedCount {
			return rpc.Errorf(rpc.CodeUnreachable, "partition=%v waits for a read from device=%d", r.partition, d.ID)
		}
	} else if d.blockedCount.Load() > 0 && !d.Store.Status().HasDelayedReads {
		d.blockedCount.Store(0)
	}
	return nil
}

// reclassifyOverload makes the caller of a refused write look for another coordinator while the reads of d are delayed.
// After rpc.CodeOverloaded it would keep this one. Both codes mean that no device has stored the write.
func (d *device) reclassifyOverload(err error) error {
	if rpc.GetCode(err) == rpc.CodeOverloaded && d.Store.Status().HasDelayedReads {
		return rpc.Errorf(rpc.CodeNotLeader, "the reads of device=%d make no progress: %v", d.ID, err)
	}
	return err
}
