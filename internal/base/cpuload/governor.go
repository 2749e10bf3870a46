// Package cpuload fits the Go scheduler to the load of a server process.
//
// Under many small requests a process spends more CPU on waking threads than on the requests. The governor then
// lowers GOMAXPROCS to what the load needs, and lets each processor poll the network once per tick instead of waking
// for every message. Under any other load the scheduler runs unchanged (journal/processor-governor.md).
package cpuload

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	sampleInterval = 250 * time.Millisecond
	// minBulkBytes is the size from which a message is part of a large transfer.
	minBulkBytes = 128 << 10
)

var requestCount, bulkBytes atomic.Int64

// RecordRequest counts one request that has arrived from the network.
func RecordRequest() { requestCount.Add(1) }

// RecordTransfer counts one message of size bytes, in either direction.
func RecordTransfer(size int) {
	if size >= minBulkBytes {
		bulkBytes.Add(int64(size))
	}
}

// RunGovernor owns GOMAXPROCS until ctx ends, and never raises it above its value at the start.
func RunGovernor(ctx context.Context) {
	maxProcessorCount := runtime.GOMAXPROCS(0)
	if !isSupported || maxProcessorCount <= standbyCount {
		return
	}
	p, pollers := policy{maxPollerCount: maxProcessorCount - standbyCount}, startPollers(0)
	setPollerCount := func(count int) {
		if count == pollers.pollerCount {
			return
		}
		pollers.stop()
		if count == 0 {
			runtime.GOMAXPROCS(maxProcessorCount)
		} else {
			runtime.GOMAXPROCS(count + standbyCount)
		}
		pollers = startPollers(count)
	}
	defer setPollerCount(0)
	for previousAt, previousCPUTime, ticks := time.Now(), readCPUTime(), time.Tick(sampleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now, cpuTime := time.Now(), readCPUTime()
		seconds := now.Sub(previousAt).Seconds()
		setPollerCount(p.choosePollerCount(sample{
			requestRate: float64(requestCount.Swap(0)) / seconds, bulkByteRate: float64(bulkBytes.Swap(0)) / seconds,
			coreCount: (cpuTime - previousCPUTime).Seconds() / seconds, suspendedShare: pollers.takeSuspendedTime().Seconds() / seconds,
		}))
		previousAt, previousCPUTime = now, cpuTime
	}
}
