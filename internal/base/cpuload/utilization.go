package cpuload

import (
	"math"
	"sync/atomic"
	"time"
)

const sampleInterval = 200 * time.Millisecond

// cpuTimes holds cumulative seconds of the CPUs on which the process may run.
type cpuTimes struct{ busy, idle float64 }

// meter samples only while it is read, so an idle process has no timer.
type meter struct {
	readTimes  func() (cpuTimes, error)
	isSampling atomic.Bool
	wasRead    atomic.Bool
	// utilization holds the bits of a float64.
	utilization atomic.Uint64
}

var systemMeter = meter{readTimes: readSystemTimes}

// GetUtilization returns the recent busy share of the CPUs on which the process may run, whichever
// processes use them. It never blocks. It returns 0 until it has been called for 200 ms, and if the
// operating system reports no CPU times.
func GetUtilization() float64 { return systemMeter.getUtilization() }

func (m *meter) getUtilization() float64 {
	if !m.wasRead.Load() {
		m.wasRead.Store(true)
	}
	if !m.isSampling.Load() && !m.isSampling.Swap(true) {
		go m.runSampler()
	}
	return math.Float64frombits(m.utilization.Load())
}

// runSampler averages each sample with the previous result, which damps the feedback through the Windows.
func (m *meter) runSampler() {
	defer m.isSampling.Store(false)
	defer m.utilization.Store(0)
	utilization := 0.0
	previous, previousErr := m.readTimes()
	for m.wasRead.Swap(false) {
		time.Sleep(sampleInterval)
		current, err := m.readTimes()
		if busy, idle := current.busy-previous.busy, current.idle-previous.idle; err == nil && previousErr == nil && busy+idle > 0 {
			utilization = (utilization + min(max(busy/(busy+idle), 0), 1)) / 2
		}
		previous, previousErr = current, err
		m.utilization.Store(math.Float64bits(utilization))
	}
}
