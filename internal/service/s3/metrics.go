package s3

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/activity"
)

// The results that are not S3 error codes.
const (
	resultOK      = "OK"
	resultAborted = "Aborted"
)

var (
	requestCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ringstore_s3_requests_total", Help: "S3 requests by operation and result: OK, Aborted or an S3 error code.",
	}, []string{"operation", "result"})
	requestDuration = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ringstore_s3_request_duration_seconds", Help: "Time from the kernel's receipt of a request to the end of its response.",
		Buckets: activity.LatencyBounds,
	}, []string{"operation"})
	serverErrorCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ringstore_s3_server_errors_total", Help: "Responses with the status 500 or 503.",
	})
	receivedByteCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ringstore_s3_received_bytes_total", Help: "Body bytes of finished requests.",
	})
	sentByteCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ringstore_s3_sent_bytes_total", Help: "Body bytes of finished responses.",
	})

	// metricsByOperation maps *operation, nil for a request that was not routed, to *operationMetrics.
	// An operation has no series until its first request.
	metricsByOperation sync.Map
)

// operationMetrics saves the lookup of labels for a successful request.
type operationMetrics struct {
	name      string
	successes prometheus.Counter
	durations prometheus.Histogram
}

func getOperationMetrics(routed *operation) *operationMetrics {
	metrics, found := metricsByOperation.Load(routed)
	if !found {
		name := "Unknown"
		if routed != nil {
			name = routed.name
		}
		metrics = &operationMetrics{
			name, requestCounter.WithLabelValues(name, resultOK), requestDuration.WithLabelValues(name).(prometheus.Histogram),
		}
		metricsByOperation.Store(routed, metrics)
	}
	return metrics.(*operationMetrics)
}

// recordResult adds the finished call to the metrics and the logs.
func (c *call) recordResult(result string) {
	if c.request.operation == nil && c.request.bucketName != "" {
		_ = c.request.route() // It only names the operation of a request that has failed authentication.
	}
	metrics, duration := getOperationMetrics(c.request.operation), time.Since(c.request.startedAt)
	metrics.durations.Observe((c.socketWait + duration).Seconds())
	if result == resultOK {
		metrics.successes.Inc()
	} else {
		requestCounter.WithLabelValues(metrics.name, result).Inc()
	}
	if c.response.status == 500 || c.response.status == 503 {
		serverErrorCounter.Inc()
	}
	if c.request.exchange.ReceivedBytes > 0 {
		receivedByteCounter.Add(float64(c.request.exchange.ReceivedBytes))
	}
	if c.response.sentBytes > 0 {
		sentByteCounter.Add(float64(c.response.sentBytes))
	}
	if c.timeline != nil {
		c.finishTrace(metrics.name, result)
	}
	if c.handler.meter != nil {
		c.meterRequest(metrics.name)
	}
	if c.handler.accessLog != nil {
		c.logAccess(metrics.name, result, duration)
	}
	if c.request.bucketName != "" {
		c.logToBuckets(result, duration)
	}
}

// CollectMetrics adds the state of admission control to samples.
func (h *Handler) CollectMetrics(samples telemetry.Samples) { h.admission.CollectMetrics(samples) }

// SumTraffic returns the requests that all Handlers of the process have finished.
func SumTraffic() activity.Traffic {
	readCounter := func(counter prometheus.Counter) uint64 { return uint64(readMetric(counter).GetCounter().GetValue()) }
	traffic := activity.Traffic{
		ServerErrorCount: readCounter(serverErrorCounter), ReceivedBytes: readCounter(receivedByteCounter),
		SentBytes: readCounter(sentByteCounter),
	}
	// Several routes can share one name, and thereby one histogram.
	histograms := map[string]prometheus.Histogram{}
	for _, value := range metricsByOperation.Range {
		metrics := value.(*operationMetrics)
		histograms[metrics.name] = metrics.durations
	}
	for name, durations := range histograms {
		histogram, counts, cumulativeCount := readMetric(durations).GetHistogram(), &traffic.Latencies[classifyOperation(name)], uint64(0)
		for index, bucket := range histogram.GetBucket() {
			counts[index] += bucket.GetCumulativeCount() - cumulativeCount
			cumulativeCount = bucket.GetCumulativeCount()
		}
		counts[len(counts)-1] += histogram.GetSampleCount() - cumulativeCount
	}
	return traffic
}

func readMetric(metric prometheus.Metric) *dto.Metric {
	value := new(dto.Metric)
	_ = metric.Write(value) // Counters and histograms return no error.
	return value
}

func classifyOperation(name string) int {
	switch name {
	case "GetObject", "HeadObject":
		return activity.ClassRead
	case "PutObject", "PostObject", "CopyObject", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload":
		return activity.ClassWrite
	case "DeleteObject", "DeleteObjects":
		return activity.ClassDelete
	case "ListObjects", "ListObjectsV2", "ListObjectVersions":
		return activity.ClassList
	}
	return activity.ClassOther
}
