package activity

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
)

// LatencyBounds holds the upper bounds of a Histogram's buckets in seconds, from 125 µs to 65 s.
var LatencyBounds = prometheus.ExponentialBuckets(0.000125, 2, bucketCount-1)

// AddIncrease adds to t what current counts beyond previous.
func (t *Traffic) AddIncrease(previous, current *Traffic) {
	for class := range t.Latencies {
		for bucket := range bucketCount {
			t.Latencies[class][bucket] += current.Latencies[class][bucket] - previous.Latencies[class][bucket]
		}
	}
	t.ServerErrorCount += current.ServerErrorCount - previous.ServerErrorCount
	t.ReceivedBytes += current.ReceivedBytes - previous.ReceivedBytes
	t.SentBytes += current.SentBytes - previous.SentBytes
}

// AddSample counts one request.
func (h *Histogram) AddSample(seconds float64) {
	bucket, _ := slices.BinarySearch(LatencyBounds, seconds)
	h[bucket]++
}

// CountRequests returns the sum of all buckets.
func (h *Histogram) CountRequests() (requestCount uint64) {
	for _, count := range h {
		requestCount += count
	}
	return requestCount
}

// EstimateQuantile interpolates within a bucket, as Prometheus does. It returns seconds, or 0 if h is empty.
func (h *Histogram) EstimateQuantile(quantile float64) float64 {
	rank, lower := quantile*float64(h.CountRequests()), 0.0
	if rank == 0 {
		return 0
	}
	for bucket, upper := range LatencyBounds {
		count := float64(h[bucket])
		if rank <= count {
			return lower + (upper-lower)*rank/count
		}
		rank, lower = rank-count, upper
	}
	return lower
}
