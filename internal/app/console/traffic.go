package console

import (
	"time"

	"ringstore/internal/cluster/activity"
	"ringstore/internal/transport/rpc"
)

const maxTrafficPointCount = int(5 * time.Minute / sampleInterval)

// trafficPoint holds the rates per second of the whole cluster between two samples.
type trafficPoint struct {
	Time            int64                           `json:"time_ms"`
	Classes         [activity.ClassCount]classPoint `json:"classes"`
	ServerErrorRate float32                         `json:"server_errors"`
	ReceivedRate    float32                         `json:"received_bytes"`
	SentRate        float32                         `json:"sent_bytes"`
}

type classPoint struct {
	RequestRate   float32 `json:"requests"`
	MedianSeconds float32 `json:"p50_seconds"`
	TailSeconds   float32 `json:"p99_seconds"`
}

type trafficMeter struct {
	reports   map[rpc.Peer]*activity.Report
	sampledAt time.Time
	points    []trafficPoint
}

// addReports returns the history, oldest first. A node counts only if the same process answered the
// previous sample too, so that neither a restart nor a silence causes a spike.
func (m *trafficMeter) addReports(now time.Time, reports map[rpc.Peer]*activity.Report) []trafficPoint {
	var increase activity.Traffic
	for peer, report := range reports {
		if previous := m.reports[peer]; previous != nil && previous.ProcessID == report.ProcessID {
			increase.AddIncrease(&previous.Traffic, &report.Traffic)
		}
	}
	if !m.sampledAt.IsZero() {
		computeRate := func(count uint64) float32 { return float32(float64(count) / now.Sub(m.sampledAt).Seconds()) }
		point := trafficPoint{
			Time: now.UnixMilli(), ServerErrorRate: computeRate(increase.ServerErrorCount),
			ReceivedRate: computeRate(increase.ReceivedBytes), SentRate: computeRate(increase.SentBytes),
		}
		for class, latencies := range increase.Latencies {
			point.Classes[class] = classPoint{
				computeRate(latencies.CountRequests()), float32(latencies.EstimateQuantile(0.5)), float32(latencies.EstimateQuantile(0.99)),
			}
		}
		m.points = appendBounded(m.points, point, maxTrafficPointCount)
	}
	m.reports, m.sampledAt = reports, now
	return m.points
}
