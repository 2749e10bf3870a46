package candidates

import (
	"math"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
)

// The rules of S3 make a day's objects due at one midnight. A pass that finds many of them waits between its plans, so that it
// ends within the lifecycle day instead of at once. It never waits for a backlog, which is due for over a day.

const (
	// fullDayRemovalCount is the number of removals of one device from which its pass takes maxSpreadShare of a lifecycle day.
	fullDayRemovalCount = 20_000
	// maxSpreadShare keeps each partition's scans less than a day apart, so that the breakers count its removals as scheduled.
	maxSpreadShare = 0.9
)

// passPace spreads one pass. Its times are cluster times.
type passPace struct {
	startedAt      time.Time
	partitionCount int
	// phase, in [0, 1), keeps the devices from beginning their partitions together.
	phase float64
	// scheduledCount counts the planned removals that had been due for less than a day.
	scheduledCount int
}

// computePhase gives any run of consecutive devices evenly spread phases.
func computePhase(device ring.DeviceID) float64 { return math.Mod(float64(device)*math.Phi, 1) }

func (p *passPace) countRemovals(planned []object.Removal, now time.Time, day time.Duration) {
	for index := range planned {
		isExpiry := planned[index].Kind == object.ExpireVersion || planned[index].Kind == object.ExpireUpload
		if isExpiry && now.Sub(time.UnixMilli(planned[index].DueAt)) < day {
			p.scheduledCount++
		}
	}
}

// computeDelay returns the time after startedAt from which the pass continues, while remainingCount partitions are unfinished.
func (p *passPace) computeDelay(remainingCount int, day time.Duration) time.Duration {
	progress := min((float64(p.partitionCount-remainingCount)+p.phase)/float64(max(p.partitionCount, 1)), 1)
	return time.Duration(min(float64(p.scheduledCount)/fullDayRemovalCount, progress) * maxSpreadShare * float64(day))
}
