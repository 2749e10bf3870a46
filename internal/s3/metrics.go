package s3

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	requestCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ringstore_s3_requests_total", Help: "S3 requests by operation and result: OK, Aborted or an S3 error code.",
	}, []string{"operation", "result"})
	requestDuration = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ringstore_s3_request_duration_seconds", Help: "Time from a request's headers to the end of its response.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 20),
	}, []string{"operation"})
)

func (c *call) recordMetrics(result string) {
	name := "Unknown"
	if c.operation != nil {
		name = c.operation.name
	}
	requestCounter.WithLabelValues(name, result).Inc()
	requestDuration.WithLabelValues(name).Observe(time.Since(c.startedAt).Seconds())
}
