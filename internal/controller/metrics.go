package controller

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"ringstore/internal/control"
)

// metricsCollector exports the state of a controller. Only the leader exports that of the cluster.
type metricsCollector struct{ *controller }

// registerMetrics adds the controller to the default registry until unregister is called.
func (c *controller) registerMetrics() (unregister func()) {
	collector := metricsCollector{c}
	if err := prometheus.Register(collector); err != nil {
		c.logger.Warn("could not register the metrics", "error", err)
		return func() {}
	}
	return func() { prometheus.Unregister(collector) }
}

type sample struct {
	name, help string
	valueType  prometheus.ValueType
	value      float64
}

func makeGauge[T ~int | ~int64 | ~uint32 | ~uint64 | ~float64](name, help string, value T) sample {
	return sample{name, help, prometheus.GaugeValue, float64(value)}
}

func makeFlag(name, help string, isSet bool) sample {
	if isSet {
		return makeGauge(name, help, 1)
	}
	return makeGauge(name, help, 0)
}

func (m metricsCollector) listProcessSamples() []sample {
	return []sample{
		makeFlag("controller_leader", "Whether this controller leads.", m.leader.Load() != nil),
		makeFlag("controller_voter", "Whether this controller has caught up since it started.", m.isAdmitted.Load()),
		makeGauge("controller_revision", "Catalog revision that this controller has applied.", m.machine.getMap().Revision),
	}
}

func listClusterSamples(status *control.Status) []sample {
	return []sample{
		makeGauge("cluster_ring_epoch", "Current ring epoch.", status.Epoch),
		makeGauge("cluster_nodes_up", "Nodes that send heartbeats.", status.UpNodeCount),
		makeGauge("cluster_nodes_down", "Nodes that are marked down and still needed.", status.DownNodeCount),
		makeGauge("cluster_moving_partitions", "Partitions that move or wait to move.", status.MovingPartitionCount),
		makeGauge("cluster_recovering_partitions", "Partition replicas that do not vote yet.", status.Statistics.RecoveringPartitionCount),
		makeGauge("cluster_degraded_objects", "Objects below full redundancy.", status.Statistics.DegradedObjectCount),
		makeGauge("cluster_lost_objects", "Objects with too few copies to be read.", status.Statistics.LostObjectCount),
		makeGauge("cluster_time_lag_seconds", "Median wall clock minus cluster time.", float64(status.ReferenceTime-status.ClusterTime)/1000),
		makeFlag("cluster_removals_paused", "Whether removals are paused.", status.AreRemovalsPaused),
		makeFlag("cluster_breaker_tripped", "Whether the cluster's circuit breaker has tripped.", status.IsClusterBreakerTripped),
		makeGauge("cluster_tripped_tenant_breakers", "Tenants whose circuit breaker has tripped.", len(status.TrippedTenants)),
		{"cluster_refused_removals_total", "Removal requests that nodes or controllers refused.", prometheus.CounterValue, float64(status.RefusedRemovalCount)},
	}
}

func (m metricsCollector) describeSample(s sample) *prometheus.Desc {
	labels := prometheus.Labels{"cluster_id": m.options.Credentials.ClusterID(), "controller_id": strconv.Itoa(int(m.id))}
	return prometheus.NewDesc("ringstore_"+s.name, s.help, nil, labels)
}

// Describe implements prometheus.Collector.
func (m metricsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, s := range append(m.listProcessSamples(), listClusterSamples(new(control.Status))...) {
		descriptions <- m.describeSample(s)
	}
}

// Collect implements prometheus.Collector.
func (m metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	samples := m.listProcessSamples()
	if l := m.leader.Load(); l != nil && m.machine.getMap().Revision > 0 {
		samples = append(samples, listClusterSamples(l.describeCluster())...)
	}
	for _, s := range samples {
		metrics <- prometheus.MustNewConstMetric(m.describeSample(s), s.valueType, s.value)
	}
}
