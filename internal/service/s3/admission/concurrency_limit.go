package admission

import (
	"math/bits"
	"time"

	"ringstore/internal/cluster/activity"
)

const (
	// minConcurrency is the lowest limit, and the concurrency up to which a latency counts as unloaded.
	minConcurrency = 16
	// The limit stays at minConcurrency below minEstimate, so the unloaded latency can catch up with slower nodes.
	minEstimate = 1.75 * minConcurrency
	// The target latency of a class is latencyFactor times its unloaded latency, and at least minTargetLatency.
	latencyFactor    = 2
	minTargetLatency = 15 * time.Millisecond
	// maxSampleCount is the length of the moving average of an unloaded latency.
	maxSampleCount     = 64
	sizeClassCount     = 3
	decayIntervalCount = 512
	updateInterval     = 100 * time.Millisecond
	throughputInterval = time.Second
	// The limit is minConcurrency for the first probeDuration of each probePeriod of Unix time. All gateways
	// therefore drain the queues of the nodes together, and none takes the load of another for the unloaded latency.
	probePeriod   = 5 * time.Second
	probeDuration = 250 * time.Millisecond
)

// concurrencyLimit estimates the concurrency at which requests have their target latency. By Little's law
// that is the throughput times the target latency. While nothing queues, this is at least latencyFactor
// times the actual concurrency, so the limit grows until the throughput stops following it.
type concurrencyLimit struct {
	// histories is indexed by class, and by the binary logarithm of the number of slots.
	histories [activity.ClassCount][sizeClassCount]latencyHistory
	estimate  float64
	// throughput is the mean of about throughputInterval, in slots per second.
	throughput float64
	updatedAt  time.Time
	// finishedCount and targetSum cover the slots whose claims have finished since updatedAt.
	finishedCount int64
	targetSum     time.Duration
}

// latencyHistory covers one kind of work. observed averages the latencies of an unloaded gateway. unloaded follows a rise of it
// one round trip later, and so ignores the requests that waited behind a burst of another gateway.
type latencyHistory struct{ observed, unloaded movingAverage }

type movingAverage struct {
	mean        time.Duration
	sampleCount int64
}

func (a *movingAverage) addSample(sample time.Duration, maxCount int64) {
	a.sampleCount = min(a.sampleCount+1, maxCount)
	a.mean += (sample - a.mean) / time.Duration(a.sampleCount)
}

// getProbeAge returns the time since the start of the last probe.
func getProbeAge(now time.Time) time.Duration { return time.Duration(now.UnixNano()) % probePeriod }

func (l *concurrencyLimit) getLimit(now time.Time) int64 {
	if l.estimate < minEstimate || getProbeAge(now) < probeDuration {
		return minConcurrency
	}
	return int64(l.estimate)
}

func (l *concurrencyLimit) findHistory(entry *claim) *latencyHistory {
	return &l.histories[entry.sample.class][min(bits.Len64(uint64(entry.amount)), sizeClassCount)-1]
}

// getSampleBound returns the bound of the unloaded latency of a request that starts now, or 0 before the first.
func (h *latencyHistory) getSampleBound() time.Duration { return latencyFactor * h.observed.mean }

func (h *latencyHistory) recordUnloadedLatency(latency, sampleBound time.Duration) {
	h.observed.addSample(latency, maxSampleCount)
	if sampleBound > 0 {
		h.unloaded.addSample(min(latency, sampleBound), maxSampleCount)
	}
}

// decayUnloadedLatencies runs every timerInterval while requests wait. It corrects latencies that are so
// high that a probe cannot drain the queues that they permit.
func (l *concurrencyLimit) decayUnloadedLatencies() {
	for class := range l.histories {
		for sizeClass := range sizeClassCount {
			unloaded := &l.histories[class][sizeClass].unloaded
			unloaded.mean -= unloaded.mean / decayIntervalCount
		}
	}
}

func (l *concurrencyLimit) recordCompletion(history *latencyHistory, slotCount int64, now time.Time) {
	l.finishedCount += slotCount
	l.targetSum += time.Duration(slotCount) * max(latencyFactor*history.unloaded.mean, minTargetLatency)
	if elapsed := now.Sub(l.updatedAt); elapsed >= updateInterval && l.finishedCount >= minConcurrency {
		sample := float64(l.targetSum) / float64(elapsed)
		// The estimate changes gradually, so that it outlasts a short stall of the nodes, and the burst of completions after it.
		weight := 0.25
		if sample > l.estimate {
			// Slow requests give few samples, each of which covers a long time.
			weight = min(weight*float64(elapsed)/float64(updateInterval), 1)
		}
		l.estimate += weight * (sample - l.estimate)
		l.throughput += min(float64(elapsed)/float64(throughputInterval), 1) * (float64(l.finishedCount)/elapsed.Seconds() - l.throughput)
		l.updatedAt, l.finishedCount, l.targetSum = now, 0, 0
	}
}
