package cpuload

import (
	"sync/atomic"
	"time"
)

const (
	// minBulkBytes is the size from which a message is part of a large transfer. An unaligned range of 64 KiB reads 128 KiB.
	minBulkBytes = 192 << 10
	// A client that sends its next request within maxThinkTime of a response has been waiting for that response.
	// On a saturated machine the time is longer, and batching then raises the throughput of such clients too.
	maxThinkTime = time.Millisecond
	// minImmediateShare is the share of such requests from which the clients of a process count as a closed loop.
	minImmediateShare = 0.7
)

// The counters restart with each sample.
var (
	closedLoopCount, clientNanoseconds atomic.Int64
	clientRequestCount, immediateCount atomic.Int64
	hasClosedLoopClients               atomic.Bool
)

// These counters never restart. sampledTraffic holds their values at the last sample.
var (
	requestCount, bulkBytes, repairItemCount atomic.Int64
	sampledTraffic                           Traffic
)

// Traffic counts the requests of clients and of other processes, the bytes of the messages of large transfers, and the copies of repairs.
type Traffic struct {
	RequestCount, BulkBytes, RepairItemCount int64
}

// ReadIncrease returns the traffic since the previous call on t, or since the start of the process if t is zero.
func (t *Traffic) ReadIncrease() Traffic {
	previous := *t
	*t = Traffic{RequestCount: requestCount.Load(), BulkBytes: bulkBytes.Load(), RepairItemCount: repairItemCount.Load()}
	return Traffic{
		RequestCount: t.RequestCount - previous.RequestCount, BulkBytes: t.BulkBytes - previous.BulkBytes,
		RepairItemCount: t.RepairItemCount - previous.RepairItemCount,
	}
}

// currentSleepTime is the timing.sleepTime in nanoseconds, or 0. The poller may add that much to a think time.
var currentSleepTime atomic.Int64

// hasTransferred shows the standby, which clears it, that the poller makes progress.
var hasTransferred atomic.Bool

// RecordClientRequest counts one request of a client, whose connection was idle for thinkTime before it.
func RecordClientRequest(thinkTime, duration time.Duration) {
	clientRequestCount.Add(1)
	if thinkTime < max(maxThinkTime, time.Duration(currentSleepTime.Load())+maxThinkTime/2) {
		immediateCount.Add(1)
		duration += thinkTime
	}
	clientNanoseconds.Add(int64(min(duration, sampleInterval)))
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

// RecordRepairItems counts the copies that one request of a repair or a move lists, reads or stores.
func RecordRepairItems(count int) { repairItemCount.Add(int64(count)) }

// RecordTransfer counts one message of size bytes, in either direction.
func RecordTransfer(size int) {
	// A store for each message would move the cache line between all processors.
	if !hasTransferred.Load() {
		hasTransferred.Store(true)
	}
	if size >= minBulkBytes {
		bulkBytes.Add(int64(size))
	}
}

// takeTraffic returns the rates since its previous call, and updates HasClosedLoopClients.
func takeTraffic(seconds float64) sample {
	takeRate := func(counter *atomic.Int64) float64 { return float64(counter.Swap(0)) / seconds }
	traffic := sampledTraffic.ReadIncrease()
	s := sample{
		requestRate: float64(traffic.RequestCount) / seconds, bulkByteRate: float64(traffic.BulkBytes) / seconds,
		closedLoopRate: takeRate(&closedLoopCount), clientRate: takeRate(&clientRequestCount), repairItemRate: float64(traffic.RepairItemCount) / seconds,
		activeClientCount: takeRate(&clientNanoseconds) / float64(time.Second),
	}
	hasClosedLoopClients.Store(takeRate(&immediateCount) > minImmediateShare*s.clientRate)
	return s
}
