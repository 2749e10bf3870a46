package rpc

import (
	"sync/atomic"
	"time"
)

const (
	minHedgeDelay = 10 * time.Millisecond
	maxHedgeDelay = 2 * time.Second
)

// Hedge derives the delay after which a request is also sent to an alternative device from the
// latency of recent requests of the same kind. The zero value is ready for use.
type Hedge struct {
	// mean and deviation are moving averages in nanoseconds. A lost concurrent update is harmless.
	mean, deviation atomic.Int64
}

// AddSample records the latency of a successful request.
func (h *Hedge) AddSample(latency time.Duration) {
	// The cap keeps one paused peer from inflating the delay for all peers.
	difference := int64(min(latency, 2*h.Delay())) - h.mean.Load()
	h.mean.Add(difference / 64)
	h.deviation.Add((max(difference, -difference) - h.deviation.Load()) / 64)
}

// Delay returns the current hedge delay.
func (h *Hedge) Delay() time.Duration {
	return min(max(time.Duration(2*h.mean.Load()+6*h.deviation.Load()), minHedgeDelay), maxHedgeDelay)
}
