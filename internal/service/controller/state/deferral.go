package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// maxBacklogIdleIntervals is the number of breaker intervals after its latest request through which a backlog lasts.
const maxBacklogIdleIntervals = 2

// deferral keeps the removals that have left a breaker's window while other work was deferred. Without the deferral, that
// work would have shared a window with them. So they count against it, and a mistake still trips the breaker after one limit.
// It needs rpc.GateDeferredBacklogs.
type deferral struct {
	// Interval is that of the latest deferral. The whole value is zero once that has left the window.
	Interval int64
	Expired  expiredCounts
	// Backlogs is shared between the copies of a breaker, so it is replaced instead of changed.
	Backlogs []backlog
}

// expiredCounts holds sums of breaker.Counts and breaker.Overdue.
type expiredCounts struct{ Total, Overdue volume }

// backlog is work that was deferred, and has not paused since.
type backlog struct {
	Bucket catalog.BucketID
	Class  controlapi.RemovalClass
	// Interval is that of its latest request.
	Interval int64
}

// advanceDeferral precedes the advance of the window to interval.
func (b *breaker) advanceDeferral(interval int64) {
	d := &b.Deferral
	if d.Interval == 0 || interval >= d.Interval+breakerIntervalCount {
		*d = deferral{}
		return
	}
	for expired := max(b.Interval-breakerIntervalCount+1, 0); expired <= interval-breakerIntervalCount; expired++ {
		index := expired % breakerIntervalCount
		d.Expired.Total = d.Expired.Total.add(volume{ObjectCount: b.Counts[index], ByteCount: b.ByteCounts[index]}, 1)
		d.Expired.Overdue = d.Expired.Overdue.add(b.Overdue[index], 1)
	}
	if interval > b.Interval {
		d.Backlogs = slices.DeleteFunc(slices.Clone(d.Backlogs), func(w backlog) bool { return interval-w.Interval > maxBacklogIdleIntervals })
	}
}

func (b *breaker) findBacklog(removal controlapi.BucketRemoval) int {
	return slices.IndexFunc(b.Deferral.Backlogs, func(w backlog) bool { return w.Bucket == removal.Bucket && w.Class == removal.Class })
}

// recordBacklog notes a request for removal in the current interval.
func (b *breaker) recordBacklog(removal controlapi.BucketRemoval) {
	d := &b.Deferral
	if index := b.findBacklog(removal); index < 0 {
		d.Backlogs = append(slices.Clip(d.Backlogs), backlog{Bucket: removal.Bucket, Class: removal.Class, Interval: b.Interval})
	} else if d.Backlogs[index].Interval != b.Interval {
		d.Backlogs = slices.Clone(d.Backlogs)
		d.Backlogs[index].Interval = b.Interval
	}
}

// selectExpiredCounts returns what counts against removal besides the window. Paced orphans must not precede a backlog again.
func (b *breaker) selectExpiredCounts(removal controlapi.BucketRemoval) expiredCounts {
	if removal.Class == controlapi.RemovalPacedOrphan || b.findBacklog(removal) >= 0 {
		return b.Deferral.Expired
	}
	return expiredCounts{}
}
