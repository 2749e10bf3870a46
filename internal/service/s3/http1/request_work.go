package http1

import (
	"time"

	"ringstore/internal/base/sched"
)

const (
	workSampleInterval = 100 * time.Millisecond
	// maxWorkSampleGap is the time between two samples above which the process counts as paused.
	maxWorkSampleGap = 500 * time.Millisecond
)

// StartWork begins work that the client expects to take time. finishWork subtracts its duration from the sinceLastByte of MeasureAge,
// without the pauses of the process and up to maxDuration. It must be called once, and not concurrently with Read or MeasureAge.
func (e *Exchange) StartWork() (finishWork func(maxDuration time.Duration)) {
	runtime, clock := e.connection.server.pauses.getRuntime(), &e.connection.socket.clock
	startedAt, sampledAt := time.Now(), runtime.Now()
	finished, pausedDurations := make(chan struct{}), make(chan time.Duration)
	go func() { pausedDurations <- sumPauses(runtime, sampledAt, finished) }()
	return func(maxDuration time.Duration) {
		// The estimate of clock can already lie after the start of the work.
		elapsed := min(time.Since(startedAt), time.Since(clock.arrivedAt))
		close(finished)
		clock.arrivedAt = clock.arrivedAt.Add(min(max(elapsed-<-pausedDurations, 0), maxDuration))
	}
}

// sumPauses returns the duration of the pauses of the process from sampledAt until finished is closed.
func sumPauses(runtime sched.Runtime, sampledAt time.Time, finished <-chan struct{}) (pausedDuration time.Duration) {
	for isFinished := false; !isFinished; {
		select {
		case <-finished:
			isFinished = true
		case <-time.After(workSampleInterval):
		}
		now := runtime.Now()
		if gap := now.Sub(sampledAt); gap > maxWorkSampleGap {
			pausedDuration += gap
		}
		sampledAt = now
	}
	return pausedDuration
}
