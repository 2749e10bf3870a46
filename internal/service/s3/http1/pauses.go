package http1

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
)

// pauseSampleCount is the number of times that a running process samples the clock in each MaxRequestAge.
const pauseSampleCount = 25

// pauseDetector sums the intervals in which the process missed a sample, because it did not run or its host was suspended.
type pauseDetector struct {
	mutex          sync.Mutex
	sampledAt      time.Time
	pausedDuration time.Duration
	// earlierSuspendedDuration is the result of measureSuspensions at least one sample interval ago. So it excludes a suspension
	// until the server has had time to start the requests that waited through it in the accept queue or in a pipeline.
	earlierSuspendedDuration atomic.Int64
	// runtime defaults to sched.System.
	runtime sched.Runtime
}

func (d *pauseDetector) getRuntime() sched.Runtime {
	return cmp.Or[sched.Runtime](d.runtime, sched.System{})
}

// measureSuspensions returns the time for which the host has been suspended. The durations of a peerState exclude it.
func (d *pauseDetector) measureSuspensions() time.Duration {
	runtime := d.getRuntime()
	return compareClocks(func() time.Duration { return runtime.BootNow().Sub(runtime.Now()) })
}

// measurePauses takes a sample itself, because after a pause it may run before samplePauses does.
func (s *Server) measurePauses() time.Duration {
	d := &s.pauses
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.getRuntime().BootNow()
	if gap := now.Sub(d.sampledAt); !d.sampledAt.IsZero() && gap > 2*s.MaxRequestAge/pauseSampleCount {
		d.pausedDuration += gap
	}
	d.sampledAt = now
	return d.pausedDuration
}

// samplePauses runs until the server is closing and has no connection.
func (s *Server) samplePauses() {
	var suspendedDuration time.Duration
	for isActive := s.MaxRequestAge > 0; isActive; time.Sleep(s.MaxRequestAge / pauseSampleCount) {
		s.measurePauses()
		s.pauses.earlierSuspendedDuration.Store(int64(suspendedDuration))
		suspendedDuration = s.pauses.measureSuspensions()
		s.mutex.Lock()
		isActive = !s.isClosing.Load() || len(s.connections) > 0
		s.mutex.Unlock()
	}
}
