package register

import (
	"log/slog"
	"sync/atomic"

	"ringstore/internal/base/sched"
	"ringstore/internal/replication/quorum"
)

const (
	// slowAcceptDuration is the duration of an accept from which a sample counts as slow.
	slowAcceptDuration = stallTimeout
	// The score of a device rises with each slow sample, and falls with each other one. The device is slow from minSlowScore.
	// maxSlowScore lets it stay so for a while, because the loss of its partitions can end the symptom.
	minSlowScore = 10
	maxSlowScore = 60
)

// The states of the accept that a slownessDetector times.
const (
	sampleRequested int32 = iota
	sampleRunning
	sampleFast
	sampleSlow
)

// slownessDetector finds a device that makes progress, but too little, whether its disk or its processors are the cause.
// It times one accept in each monitorInterval.
type slownessDetector struct {
	sampleState, score atomic.Int32
	isOffering         atomic.Bool
}

func (d *slownessDetector) isSlow() bool { return d.score.Load() >= minSlowScore }

// beginSample returns nil unless the caller must time its accept, and call the result after it.
func (d *slownessDetector) beginSample(runtime sched.Runtime) (finishSample func()) {
	if !d.sampleState.CompareAndSwap(sampleRequested, sampleRunning) {
		return nil
	}
	startedAt := runtime.Now()
	return func() {
		state := sampleFast
		if runtime.Now().Sub(startedAt) >= slowAcceptDuration {
			state = sampleSlow
		}
		d.sampleState.Store(state)
	}
}

// updateScore is called once in each monitorInterval.
func (d *slownessDetector) updateScore(hasReadBacklog bool) {
	state, change := d.sampleState.Load(), int32(-1)
	if hasReadBacklog || state == sampleRunning || state == sampleSlow {
		change = 1
	}
	if state == sampleFast || state == sampleSlow {
		d.sampleState.Store(sampleRequested)
	}
	d.score.Store(min(max(d.score.Load()+change, 0), maxSlowScore))
}

// acceptAndSample is replica.accept, of which it times one call in each monitorInterval.
func (r *replica) acceptAndSample(request *acceptRequest, isPrimary bool, check func() error, done func(error)) error {
	finishSample := r.device.slowness.beginSample(r.device.runtime)
	if finishSample == nil {
		return r.accept(request, isPrimary, check, done)
	}
	err := r.accept(request, isPrimary, check, func(err error) {
		finishSample()
		done(err)
	})
	if err != nil {
		finishSample()
	}
	return err
}

// offerPartitionsOfSlowDevices lets primaries that are not slow take over. A slow device still takes a partition that has no
// coordinator, and keeps it until then, so an overload of all devices causes no election.
func (s *Server) offerPartitionsOfSlowDevices() {
	runtime := s.environment.Runtime
	for _, d := range s.devices.ListValues() {
		wasSlow := d.slowness.isSlow()
		d.slowness.updateScore(d.Store.Status().HasReadBacklog)
		if !d.slowness.isSlow() || d.slowness.isOffering.Swap(true) {
			continue
		}
		if !wasSlow {
			slog.Warn("device is slow, so it offers its partitions to other primaries", "device", d.ID)
		}
		runtime.Go(func() {
			replicas := d.listReplicas(holdsBallot)
			sched.ForEach(runtime, len(replicas), backgroundConcurrency, func(index int) {
				if c := replicas[index].coordinator.Load(); c != nil && c.IsCurrent() {
					c.offerToFasterPrimary()
				}
			})
			runtime.Sleep(handBackDelay / 2)
			d.slowness.isOffering.Store(false)
		})
	}
}

func (c *coordinator) offerToFasterPrimary() {
	environment := c.server.environment
	for _, primary := range c.placement.Current[:c.placement.Partition.Policy().QuorumSize()] {
		m := environment.Maps.Current()
		if primary == c.ballot.Device || !environment.IsReachable(m, primary) {
			continue
		}
		request := &header{Route: m.MakeRoute(c.placement, primary)}
		status, err := quorum.CallDevice(environment, statusMethod, request.Route, request, environment.Runtime.Now().Add(callTimeout))
		if err == nil && !status.IsSlow && c.IsCurrent() && c.offerPartition(primary) {
			return
		}
	}
}
