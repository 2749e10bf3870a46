package loadsignal

import "time"

// Level is the amount of work that a node or device sheds. Each level includes the lower ones. The values are part of the wire format.
type Level uint8

// The levels. Each one above LevelCoordination sheds the votes and copies of a further quarter of the partitions.
const (
	LevelNone Level = iota
	LevelGateway
	LevelCoordination
	MaxLevel = LevelCoordination + shareCount

	shareCount = 4
)

// ShedsPartition reports whether other devices should take the votes and copies of the partition with index. Reads and writes agree
// on the partitions, so a read finds the copies at the device that the write has chosen.
func (l Level) ShedsPartition(index int) bool {
	return int(l)-int(LevelCoordination) > index%shareCount
}

// Cause is the resource that makes a node or device slow. The values are part of the wire format.
type Cause uint8

// The causes.
const (
	CauseCPU Cause = iota + 1
	CauseDisk
	CauseNetwork
)

func (c Cause) String() string {
	switch c {
	case CauseCPU:
		return "cpu"
	case CauseDisk:
		return "disk"
	case CauseNetwork:
		return "network"
	}
	return "unknown"
}

const (
	// A delay is excessive above slowFactor times the reference, and above the minimum of its Cause. It is normal below half of that.
	slowFactor = 4
	// Above severeFactor times that threshold, the level first rises in half the time, and then twice as fast.
	severeFactor = 4

	// The level first rises after excessive delays for entryTime, and during an episode after those for relapseTime.
	// One tick counts for at most maxTickTime, so a single pause of any length changes nothing.
	entryTime   = 1500 * time.Millisecond
	relapseTime = 500 * time.Millisecond
	maxTickTime = 2 * TickInterval

	// The level first falls after normal delays for the hold time, and then after each stepTime. Shedding removes the symptom, so only
	// more work shows whether the cause has ended. Each relapse therefore doubles the hold time.
	minHoldTime = 2 * time.Second
	maxHoldTime = 32 * time.Second
	stepTime    = time.Second
	// A delay that is neither normal nor excessive would raise no level, so it must not keep one. Its time counts for 1/marginalTimeDivisor.
	marginalTimeDivisor = 4
	// An episode ends after episodeGap at LevelNone. It is confirmed by excessive delays from confirmationTime after its start, and by
	// a level from twice that time, by which the level of a short disturbance has fallen.
	episodeGap       = 20 * time.Second
	confirmationTime = 5 * time.Second
)

// minSlowDelays holds the delays up to which nothing is slow, however fast the peers are.
var minSlowDelays = [...]time.Duration{CauseCPU: 5 * time.Millisecond, CauseDisk: 20 * time.Millisecond, CauseNetwork: 2 * time.Millisecond}

// comparison relates the delay of one tick to that of the peers.
type comparison struct {
	cause Cause
	delay time.Duration
	// reference is unbounded if too many peers are unknown or shed.
	reference time.Duration
}

// unbounded can be multiplied without an overflow.
const unbounded = 1000 * time.Hour

func (c comparison) computeThreshold() time.Duration {
	return max(slowFactor*c.reference, minSlowDelays[c.cause])
}

func (c comparison) isExcessive() bool { return c.delay > c.computeThreshold() }
func (c comparison) isSevere() bool    { return c.delay > severeFactor*c.computeThreshold() }
func (c comparison) isNormal() bool    { return c.delay <= c.computeThreshold()/2 }

// controller decides the Level of one node or device. It does no I/O.
type controller struct {
	level Level
	// excessTime is the time with excessive delays minus the time without, and normalTime that with normal ones since the last change.
	excessTime, normalTime time.Duration
	// holdTime is 0 outside an episode.
	holdTime, episodeTime time.Duration
	// hasFallen means that the last change was a fall.
	hasFallen, isConfirmed bool
	// evidence is the last comparison with sustained excessive delays and the prevailing cause, which leads by evidenceTime.
	evidence     comparison
	evidenceTime time.Duration
}

func (c *controller) update(elapsed time.Duration, current comparison) {
	elapsed = min(elapsed, maxTickTime)
	requiredTime := entryTime
	if c.holdTime > 0 {
		requiredTime = relapseTime
		c.episodeTime += elapsed
		c.isConfirmed = c.isConfirmed || c.level > LevelNone && c.episodeTime >= 2*confirmationTime
	}
	if current.isExcessive() {
		if current.isSevere() {
			elapsed = min(2*elapsed, maxTickTime)
		}
		c.excessTime = min(c.excessTime+elapsed, requiredTime)
		if c.excessTime == requiredTime {
			c.raiseLevel(current)
		}
		return
	}
	c.excessTime = max(min(c.excessTime, requiredTime)-elapsed, 0)
	if c.holdTime > 0 {
		if !current.isNormal() && c.level > LevelNone {
			elapsed /= marginalTimeDivisor
		}
		c.normalTime += elapsed
		c.lowerLevelIfDue()
	}
}

func (c *controller) raiseLevel(current comparison) {
	switch {
	case c.holdTime == 0:
		c.holdTime = minHoldTime
	case c.hasFallen:
		c.holdTime = min(2*c.holdTime, maxHoldTime)
	}
	c.level++
	if current.isSevere() {
		c.level++
	}
	c.level, c.normalTime, c.hasFallen = min(c.level, MaxLevel), 0, false
	c.isConfirmed = c.episodeTime >= confirmationTime
	c.recordEvidence(current)
}

// recordEvidence changes the cause only once the new one has been seen as often as the old one, or for confirmationTime.
func (c *controller) recordEvidence(current comparison) {
	if current.cause != c.evidence.cause && c.evidenceTime > 0 {
		c.evidenceTime -= TickInterval
		return
	}
	c.evidence, c.evidenceTime = current, min(c.evidenceTime+TickInterval, confirmationTime)
}

func (c *controller) lowerLevelIfDue() {
	switch {
	case c.level == LevelNone:
		if c.normalTime >= episodeGap {
			*c = controller{}
		}
	case c.normalTime >= c.holdTime, c.hasFallen && c.normalTime >= stepTime:
		c.level, c.normalTime, c.hasFallen = c.level-1, 0, true
	}
}
