package register

import (
	"time"

	"ringstore/internal/cluster/ring"
)

const (
	// clockDriftDivisor bounds the drift between two monotonic clocks. NTP slews each by at most 500 ppm.
	clockDriftDivisor = 1000
	// maxClockError is the distance between the bounds of a clock above which a write first requests a reading. The error
	// makes a write appear older, so it can cause a refusal but never prevents one.
	maxClockError = 50 * time.Millisecond
)

// clockBounds encloses the time on the clock of one node process. The zero value is an unknown clock.
type clockBounds struct {
	clockID uint32
	// lower and upper hold at validAt, a local BootNow.
	lower, upper time.Duration
	validAt      time.Time
}

// advanceTo returns the bounds at the local BootNow now.
func (b clockBounds) advanceTo(now time.Time) clockBounds {
	if b.clockID == 0 {
		return b
	}
	elapsed := now.Sub(b.validAt)
	drift := elapsed.Abs() / clockDriftDivisor
	return clockBounds{clockID: b.clockID, lower: b.lower + elapsed - drift, upper: b.upper + elapsed + drift, validAt: now}
}

// recordClock narrows the bounds of the node of device with a reading that was taken between the local BootNow requestedAt and now.
// A reading that contradicts the bounds replaces them, because the node has restarted or one of the clocks has been stopped.
func (c *Client) recordClock(device ring.DeviceID, reading clockReading, requestedAt time.Time, isObservation bool) {
	if reading.ClockID == 0 {
		return
	}
	now, readTime := c.environment.Runtime.BootNow(), time.Duration(reading.Time)*time.Millisecond
	// A reading is rounded down to a millisecond.
	bounds := clockBounds{clockID: reading.ClockID, upper: readTime + time.Millisecond, validAt: requestedAt}.advanceTo(now)
	bounds.lower = time.Duration(reading.toMicroseconds()) * time.Microsecond
	node := c.getKnownNode(device)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if known := node.clock.advanceTo(now); known.clockID == bounds.clockID && known.lower <= bounds.upper && bounds.lower <= known.upper {
		bounds.lower, bounds.upper = max(bounds.lower, known.lower), min(bounds.upper, known.upper)
	}
	node.clock = bounds
	if isObservation {
		node.clockObservedAt = now
	}
}

// needsClockReading reports whether an observation, whose reply waits for no commit, may narrow the bounds of the node of device.
func (c *Client) needsClockReading(device ring.DeviceID) bool {
	now, node := c.environment.Runtime.BootNow(), c.getKnownNode(device)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	bounds := node.clock.advanceTo(now)
	return bounds.upper-bounds.lower > maxClockError && now.Sub(node.clockObservedAt) > sequenceLifetime
}
