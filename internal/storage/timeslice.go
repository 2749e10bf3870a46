package storage

import (
	"runtime"
	"time"
)

const (
	timeSliceDuration = time.Millisecond
	// maxSlicedProcessorCount is the number of processors up to which background work could occupy those of the requests.
	maxSlicedProcessorCount = 2
)

// stepsPerYield steps of a scan or reads of small blobs take about a fifth of a millisecond.
const stepsPerYield = 32

// stepYielder lets the requests that share a processor overtake a long handler. It reads no clock, and never sleeps.
type stepYielder struct{ stepCount int }

func (y *stepYielder) countStep() {
	y.stepCount++
	if y.stepCount%stepsPerYield == 0 {
		runtime.Gosched()
	}
}

// timeSlicer divides the work of one background goroutine into slices.
type timeSlicer struct{ sliceStart time.Time }

// yieldIfDue sleeps, because the Go scheduler polls the network only when no goroutine is runnable, or every 10 ms.
func (s *timeSlicer) yieldIfDue() {
	if time.Since(s.sliceStart) < timeSliceDuration {
		return
	}
	if !s.sliceStart.IsZero() && runtime.GOMAXPROCS(0) <= maxSlicedProcessorCount {
		time.Sleep(timeSliceDuration / 20)
	}
	s.sliceStart = time.Now()
}
