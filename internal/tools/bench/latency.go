package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency is a distribution of durations. The percentiles are at most 1% above the exact values.
type Latency struct {
	P50Milliseconds  float64    `json:"p50_ms"`
	P99Milliseconds  float64    `json:"p99_ms"`
	P999Milliseconds float64    `json:"p999_ms"`
	MaxMilliseconds  float64    `json:"max_ms"`
	Histogram        *Histogram `json:"histogram,omitempty"`
}

// Histogram counts microseconds. Its text form is the compressed HdrHistogram V2 encoding.
type Histogram struct{ counts *hdrhistogram.Histogram }

// MarshalText implements encoding.TextMarshaler.
func (h *Histogram) MarshalText() ([]byte, error) {
	return h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(text)
	return err
}

const maxLatency = time.Hour

func (l *Latency) ensureCounts() *hdrhistogram.Histogram {
	if l.Histogram == nil {
		l.Histogram = &Histogram{hdrhistogram.New(1, maxLatency.Microseconds(), 2)}
	}
	return l.Histogram.counts
}

func (l *Latency) addDuration(duration time.Duration) {
	_ = l.ensureCounts().RecordValue(min(max(0, duration), maxLatency).Microseconds()) // The clamped value is in range.
}

func (l *Latency) addLatency(other Latency) {
	if other.Histogram != nil {
		l.ensureCounts().Merge(other.Histogram.counts)
	}
}

func (l *Latency) computePercentiles() {
	if l.Histogram == nil {
		return
	}
	getMilliseconds := func(percentile float64) float64 {
		return float64(l.Histogram.counts.ValueAtPercentile(percentile)) / 1000
	}
	l.P50Milliseconds, l.P99Milliseconds = getMilliseconds(50), getMilliseconds(99)
	l.P999Milliseconds, l.MaxMilliseconds = getMilliseconds(99.9), getMilliseconds(100)
}
