package budget

import "ringstore/internal/base/telemetry"

// CollectMetrics adds the state of b to samples.
func (b *Budget) CollectMetrics(samples telemetry.Samples) {
	s := *b.lockState()
	stepDelays, requestDelays := b.stepDelays, b.requestDelays
	b.mutex.Unlock()
	samples.AddGauge("background_idle_ratio", "Share of the node's processors that was idle in the budget's last sample.", s.load.IdleShare)
	floors := s.computeFloors()
	for class := Repair; class < classCount; class++ {
		labeled, a := samples.WithLabel("class", classProperties[class].name), &s.processors.accounts[class]
		labeled.AddGauge("background_limit_cores", "Estimated CPU time per second that background work may take.", a.rate)
		labeled.AddGauge("background_floor_cores", "The part of the limit that no load of clients takes away.", floors[class])
		labeled.AddSeconds("background_work_seconds_total", "Estimated CPU time of background work.", a.total)
		labeled.AddSeconds("background_step_wait_seconds_total", "Time that the steps of jobs have waited for the budget.",
			stepDelays[class].Seconds())
		labeled.AddSeconds("background_request_wait_seconds_total", "Time for which the node has deferred requests of background work.",
			requestDelays[class].Seconds())
	}
}
