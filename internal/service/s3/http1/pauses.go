package http1

import (
	"cmp"
	"sync"
	"time"

	"ringstore/internal/base/sched"
)

// pauseSampleCount is the number of times that a running process samples the clock in each MaxRequestAge.
const pauseSampleCount = 25

// pauseDetector counts the intervals above MaxRequestAge in which the process did not run, or its host was suspended.
type pauseDetector struct {
	mutex      sync.Mutex
	sampledAt  time.Time
	pauseCount int
	// runtime defaults to sched.System.
	runtime sched.Runtime
}

// countPauses takes a sample itself, because after a pause it may run before samplePauses does.
func (s *Server) countPauses() int {
	d := &s.pauses
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := cmp.Or[sched.Runtime](d.runtime, sched.System{}).BootNow()
	if s.MaxRequestAge > 0 && now.Sub(d.sampledAt) > s.MaxRequestAge {
		d.pauseCount++
	}
	d.sampledAt = now
	return d.pauseCount
}

// samplePauses runs until the server is closing and has no connection.
func (s *Server) samplePauses() {
	for isActive := s.MaxRequestAge > 0; isActive; time.Sleep(s.MaxRequestAge / pauseSampleCount) {
		s.countPauses()
		s.mutex.Lock()
		isActive = !s.isClosing.Load() || len(s.connections) > 0
		s.mutex.Unlock()
	}
}
