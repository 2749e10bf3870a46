package node

import (
	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/catalog"
)

// collectEventMetrics describes a target only on the node that delivers its events.
func (s *Services) collectEventMetrics(m *catalog.Map, samples telemetry.Samples) {
	samples.AddGauge("events_unqueued", "Events of chosen writes that are not yet in the queues of their targets.",
		float64(s.Events.CountPendingEvents()))
	statuses := s.queues.ListStatuses()
	for _, target := range m.ListActiveTargets() {
		status, labeled := statuses[target.ID], samples.WithLabel("target", target.Name)
		if status == nil {
			continue
		}
		labeled.AddGauge("target_backlog_events", "Events that the target has not received.", float64(status.EventCount))
		labeled.AddGauge("target_max_backlog_events", "Backlog above which the oldest events are discarded.", float64(target.MaxBacklog))
		labeled.AddGauge("target_delay_seconds", "Age of the first undelivered event.", float64(status.DelayMilliseconds)/1000)
		labeled.AddFlag("target_gap_pending", "Whether events are lost and the target has not received the gap event.", status.HasGap)
		labeled.AddCounter("target_discarded_events_total", "Events that a gap event has replaced.", uint64(status.DiscardedCount))
	}
}
