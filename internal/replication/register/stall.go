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
