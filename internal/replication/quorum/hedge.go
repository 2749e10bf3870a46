// Package quorum sends one round of requests to the devices of a partition, and replaces those that are slow.
package quorum

import (
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/ring"
)

const (
	minHedgeDelay = 10 * time.Millisecond
	maxHedgeDelay = 2 * time.Second

	// A reply is late at lateFactor times the mean latency, or at half of that if its device is already slow.
	lateFactor = 4
	// A device is slow from slowScore, so one that recovers needs several prompt replies.
	slowScore, maxScore = 6, 12
	scoreBitCount       = 8
	scoreSlotCount      = 256
)

// Hedge derives the delay after which a request is also sent to an alternative device from the
// latency of recent requests of the same kind. The zero value is ready for use.
type Hedge struct {
	// mean and deviation are moving averages in nanoseconds. A lost concurrent update is harmless.
	mean, deviation atomic.Int64
	// replyMean covers single replies, whereas mean covers the last reply of each round.
	replyMean atomic.Int64
	// scores holds the ID of the latest late device of each slot, and then its late minus its prompt replies.
	scores [scoreSlotCount]atomic.Uint64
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

func (h *Hedge) getScore(device ring.DeviceID) uint64 {
	if slot := h.scores[device%scoreSlotCount].Load(); slot>>scoreBitCount == uint64(device) {
		return slot % (1 << scoreBitCount)
	}
	return 0
}

// RecordReply compares a successful reply with those of all devices, also if nobody waits for it anymore.
func (h *Hedge) RecordReply(device ring.DeviceID, latency time.Duration) {
	score, mean := h.getScore(device), time.Duration(h.replyMean.Load())
	// The bound keeps a slow device from raising its own threshold, even if a third of the replies are its own.
	bound := max(mean, minHedgeDelay) / 4
	h.replyMean.Add(int64(min(max(latency-mean, -bound), bound)) / 16)
	threshold := lateFactor * mean
	if score >= slowScore {
		threshold /= 2
	}
	switch {
	case latency > max(threshold, minHedgeDelay):
		score = min(score+1, maxScore)
	case score > 0:
		score--
	default:
		return
	}
	h.scores[device%scoreSlotCount].Store(uint64(device)<<scoreBitCount | score)
}

// IsSlow reports whether the recent replies of device were late. A caller still sends it the request, which
// shows when it has recovered, but sends the alternative request at once.
func (h *Hedge) IsSlow(device ring.DeviceID) bool { return h.getScore(device) >= slowScore }
