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
	// Each sample has a weight of 1/sampleWindow.
	sampleWindow = 64

	// A reply is late at lateFactor times the mean latency, or at half of that if its device is already slow.
	lateFactor = 4
	// A device is slow from slowScore, so one that recovers needs several prompt replies.
	slowScore, maxScore = 6, 12
	// A device is also slow after this many requests were abandoned since its last reply.
	maxSilenceCount = 6
	scoreBitCount   = 8
	scoreSlotCount  = 256
)

// Hedge derives the delay after which a request is also sent to an alternative device from the
// latency of recent requests of the same kind. The zero value is ready for use.
type Hedge struct {
	// mean and deviation are moving averages in nanoseconds. A lost concurrent update is harmless.
	mean, deviation atomic.Int64
	// sampleCount stops at sampleWindow.
	sampleCount atomic.Int32
	// replyMean covers single replies, whereas mean covers the last reply of each round.
	replyMean atomic.Int64
	// scores holds the late minus the prompt replies of each device, and silences its abandoned requests since its last reply.
	scores, silences deviceCounts
	budget           hedgeBudget
}

// deviceCounts holds, in each slot, the ID of the device that was last stored there, and then its count.
type deviceCounts [scoreSlotCount]atomic.Uint64

func (c *deviceCounts) loadCount(device ring.DeviceID) uint64 {
	if slot := c[device%scoreSlotCount].Load(); slot>>scoreBitCount == uint64(device) {
		return slot % (1 << scoreBitCount)
	}
	return 0
}

func (c *deviceCounts) storeCount(device ring.DeviceID, count uint64) {
	c[device%scoreSlotCount].Store(uint64(device)<<scoreBitCount | count)
}

// AddSample records the latency of a successful request.
func (h *Hedge) AddSample(latency time.Duration) {
	// The cap keeps one paused peer from inflating the delay for all peers.
	difference := int64(min(latency, 2*h.Delay())) - h.mean.Load()
	if !h.hasEnoughSamples() {
		h.sampleCount.Add(1)
	}
	h.mean.Add(difference / sampleWindow)
	h.deviation.Add((max(difference, -difference) - h.deviation.Load()) / sampleWindow)
}

// hasEnoughSamples is false while the averages are still rising from zero.
func (h *Hedge) hasEnoughSamples() bool { return h.sampleCount.Load() >= sampleWindow }

// Delay returns the current hedge delay.
func (h *Hedge) Delay() time.Duration {
	return min(max(time.Duration(2*h.mean.Load()+6*h.deviation.Load()), minHedgeDelay), maxHedgeDelay)
}

// computeEarlyDelay rises with the debt from twice the typical latency to Delay, so the budget goes to the slowest requests.
func (h *Hedge) computeEarlyDelay() time.Duration {
	maxDelay := h.Delay()
	minDelay := min(max(time.Duration(2*h.replyMean.Load()), minHedgeDelay), maxDelay)
	return minDelay + (maxDelay-minDelay)*time.Duration(min(max(h.budget.debt.Load(), 0), maxEarlyDebt))/maxEarlyDebt
}

// recordSilence notes that other devices have done the work of a late request. A hung disk gives no reply to compare.
func (h *Hedge) recordSilence(device ring.DeviceID) {
	h.silences.storeCount(device, min(h.silences.loadCount(device)+1, maxSilenceCount))
}

func (h *Hedge) endSilence(device ring.DeviceID) {
	if h.silences.loadCount(device) > 0 {
		h.silences.storeCount(device, 0)
	}
}

// RecordReply compares a successful reply with those of all devices, also if nobody waits for it anymore.
func (h *Hedge) RecordReply(device ring.DeviceID, latency time.Duration) {
	score, mean := h.scores.loadCount(device), time.Duration(h.replyMean.Load())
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
	h.scores.storeCount(device, score)
}

// IsSlow reports whether the recent replies of device were late or absent. A caller still sends it the request, which
// shows when it has recovered, but sends the alternative request at once.
func (h *Hedge) IsSlow(device ring.DeviceID) bool {
	return h.scores.loadCount(device) >= slowScore || h.isSilent(device)
}

func (h *Hedge) isSilent(device ring.DeviceID) bool {
	return h.silences.loadCount(device) >= maxSilenceCount
}
