package console

import "time"

// rateSampleCount is the number of samples over which the rate of moves is averaged.
const rateSampleCount = 30

// rebalance is the progress of the moves since the console last saw none.
type rebalance struct {
	FinishedCount       int     `json:"finished"`
	RemainingCount      int     `json:"remaining"`
	PartitionsPerSecond float64 `json:"partitions_per_second"`
}

type rebalanceSample struct {
	rebalance
	sampledAt time.Time
}

// rebalanceMeter derives progress from the number of remaining moves, which is all that the controllers keep.
type rebalanceMeter struct{ samples []rebalanceSample }

func (m *rebalanceMeter) addSample(now time.Time, remainingCount int) rebalance {
	progress := rebalance{RemainingCount: remainingCount}
	if remainingCount == 0 {
		m.samples = nil
		return progress
	}
	if len(m.samples) > 0 {
		first, last := m.samples[0], m.samples[len(m.samples)-1]
		progress.FinishedCount = last.FinishedCount + max(last.RemainingCount-remainingCount, 0)
		progress.PartitionsPerSecond = float64(progress.FinishedCount-first.FinishedCount) / now.Sub(first.sampledAt).Seconds()
	}
	m.samples = appendBounded(m.samples, rebalanceSample{progress, now}, rateSampleCount)
	return progress
}
