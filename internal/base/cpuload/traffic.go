package cpuload

import (
	"sync/atomic"
	"time"
)

const (
	// minBulkBytes is the size from which a message is part of a large transfer.
	minBulkBytes = 128 << 10
	// A client that sends its next request within maxThinkTime of a response has been waiting for that response.
	// On a saturated machine the time is longer, and batching then raises the throughput of such clients too.
	maxThinkTime = time.Millisecond
	// minImmediateShare is the share of such requests from which the clients of a process count as a closed loop.
	minImmediateShare = 0.7
)

// The counters restart with each sample.
var (
	requestCount, closedLoopCount, bulkBytes atomic.Int64
	clientRequestCount, immediateCount       atomic.Int64
	hasClosedLoopClients                     atomic.Bool
)

// RecordClientRequest counts one request of a client, whose connection has been idle for thinkTime.
func RecordClientRequest(thinkTime time.Duration) {
	clientRequestCount.Add(1)
	if thinkTime < maxThinkTime {
		immediateCount.Add(1)
	}
	RecordRequest(HasClosedLoopClients())
}

// HasClosedLoopClients reports whether most clients of this process send each request as soon as the last one ends.
func HasClosedLoopClients() bool { return hasClosedLoopClients.Load() }

// RecordRequest counts one request of another process. isClosedLoop is the result of HasClosedLoopClients there.
func RecordRequest(isClosedLoop bool) {
	requestCount.Add(1)
	if isClosedLoop {
		closedLoopCount.Add(1)
	}
}

// RecordTransfer counts one message of size bytes, in either direction.
func RecordTransfer(size int) {
	progress.Add(1)
	if size >= minBulkBytes {
		bulkBytes.Add(int64(size))
	}
}

// takeTraffic returns the rates since its previous call, and updates HasClosedLoopClients.
func takeTraffic(seconds float64) sample {
	hasClosedLoopClients.Store(float64(immediateCount.Swap(0)) > minImmediateShare*float64(clientRequestCount.Swap(0)))
	takeRate := func(counter *atomic.Int64) float64 { return float64(counter.Swap(0)) / seconds }
	return sample{requestRate: takeRate(&requestCount), closedLoopRate: takeRate(&closedLoopCount), bulkByteRate: takeRate(&bulkBytes)}
}
