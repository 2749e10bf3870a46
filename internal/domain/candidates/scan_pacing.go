package candidates

import (
	"math"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
)

// The rules of S3 make a day's objects due at one midnight. A pass that finds many of them waits between its plans, so that it
// ends within the lifecycle day instead of at once. The waits must hide no mistake from the breakers:
//   - They end before the next midnight, which begins a new daily limit.
//   - An overdue version, which has been due for a day, may count against the hourly limit. So a pass that finds one leaves the
//     others of its bucket to a pass that does not wait.

const (
	// fullDayRemovalCount is the number of removals of one device from which its pass takes maxSpreadShare of a lifecycle day.
	fullDayRemovalCount = 20_000
	// maxSpreadShare of the time until midnight may be spent on waits.
	maxSpreadShare = 0.9
	// maxStartShare of a lifecycle day separates the first device that begins a day's pass from the last.
	maxStartShare = 0.01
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

func isExpiry(planned *object.Removal) bool {
	return planned.Kind == object.ExpireVersion || planned.Kind == object.ExpireUpload
}

// isScheduled reports whether planned is an expiry that is not overdue.
func isScheduled(planned *object.Removal, now time.Time, day time.Duration) bool {
	return isExpiry(planned) && now.Sub(time.UnixMilli(planned.DueAt)) < day
}

// countRemovals returns the buckets of the overdue ones of planned.
func (p *passPace) countRemovals(planned []object.Removal, now time.Time, day time.Duration) (overdueBuckets []catalog.BucketID) {
	for index := range planned {
		if isScheduled(&planned[index], now, day) {
			p.scheduledCount++
		} else if isExpiry(&planned[index]) {
			overdueBuckets = append(overdueBuckets, planned[index].Key.Bucket())
		}
	}
	return overdueBuckets
}

// computeRemainingDay returns the time from startedAt until the next midnight.
func (p *passPace) computeRemainingDay(day time.Duration) time.Duration {
	return day - time.Duration(p.startedAt.UnixMilli()%day.Milliseconds())*time.Millisecond
}

// computeNextStart returns the time at which the next day's pass begins, so that it has the whole day.
func (p *passPace) computeNextStart(day time.Duration) time.Time {
	return p.startedAt.Add(p.computeRemainingDay(day) + time.Duration(p.phase*maxStartShare*float64(day)))
}

// computeDelay returns the time after startedAt from which the pass continues, while remainingCount partitions are unfinished.
func (p *passPace) computeDelay(remainingCount int, day time.Duration) time.Duration {
	progress := min((float64(p.partitionCount-remainingCount)+p.phase)/float64(max(p.partitionCount, 1)), 1)
	delay := min(float64(p.scheduledCount)/fullDayRemovalCount*float64(day), progress*float64(p.computeRemainingDay(day)))
	return time.Duration(maxSpreadShare * delay)
}
