// Package telemetry holds what a process reports on its metrics_address: its readiness, and the metrics
// that are read from a component's state at scrape time. Like Prometheus's default registry, both are
// global to the process.
package telemetry

import (
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
)

// Samples receives the metrics of one scrape. It prefixes each name with "ringstore_".
type Samples struct {
	metrics                 chan<- prometheus.Metric
	labelNames, labelValues []string
}

// WithLabel returns a Samples that adds the label to each metric.
func (s Samples) WithLabel(name, value string) Samples {
	return Samples{s.metrics, append(slices.Clip(s.labelNames), name), append(slices.Clip(s.labelValues), value)}
}

// AddGauge adds a value that can rise and fall.
func (s Samples) AddGauge(name, help string, value float64) {
	s.addMetric(name, help, prometheus.GaugeValue, value)
}

// AddCounter adds a value that never falls while the process runs.
func (s Samples) AddCounter(name, help string, value uint64) {
	s.addMetric(name, help, prometheus.CounterValue, float64(value))
}

// AddSeconds is AddCounter for a time.
func (s Samples) AddSeconds(name, help string, seconds float64) {
	s.addMetric(name, help, prometheus.CounterValue, seconds)
}

// AddFlag adds a gauge that is 1 if isSet, and otherwise 0.
func (s Samples) AddFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.AddGauge(name, help, value)
}

func (s Samples) addMetric(name, help string, valueType prometheus.ValueType, value float64) {
	description := prometheus.NewDesc("ringstore_"+name, help, s.labelNames, nil)
	metric, err := prometheus.NewConstMetric(description, valueType, value, s.labelValues...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	s.metrics <- metric
}

// sourceSet is an unchecked prometheus.Collector.
type sourceSet struct {
	mutex      sync.Mutex
	collectors []*func(Samples)
}

var getSources = sync.OnceValue(func() *sourceSet {
	sources := new(sourceSet)
	prometheus.MustRegister(sources)
	return sources
})

func (*sourceSet) Describe(chan<- *prometheus.Desc) {}

func (s *sourceSet) Collect(metrics chan<- prometheus.Metric) {
	// A snapshot never has both a source and its replacement, whose duplicate metrics would fail the scrape.
	s.mutex.Lock()
	collectors := slices.Clone(s.collectors)
	s.mutex.Unlock()
	for _, collect := range collectors {
		(*collect)(Samples{metrics: metrics})
	}
}

// RegisterSource calls collect at each scrape of the default registry until unregister is called.
func RegisterSource(collect func(Samples)) (unregister func()) {
	s := getSources()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.collectors = append(s.collectors, &collect)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.collectors = slices.DeleteFunc(s.collectors, func(other *func(Samples)) bool { return other == &collect })
	}
}
