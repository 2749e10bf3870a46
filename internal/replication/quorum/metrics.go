package quorum

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var hedgeCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "ringstore_hedged_requests_total", Help: "Requests of this process that replaced one to a late or slow device.",
}, []string{"method"})

// Phases holds the timers of the experiment.
var Phases = promauto.NewSummaryVec(prometheus.SummaryOpts{
	Name: "trace_phase_ms", Objectives: map[float64]float64{0.5: 0.01, 0.9: 0.005, 0.99: 0.001},
}, []string{"phase"})

// Trace records one sample.
func Trace(name string, d interface{ Seconds() float64 }) { Phases.WithLabelValues(name).Observe(d.Seconds() * 1000) }
