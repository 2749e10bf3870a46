package register

import (
	"sync"
	"sync/atomic"
	"time"
)

// Reference time follows the controllers' wall clocks, so it can step between the stamp of an arrival and its comparison.
// A node therefore remembers its recent offsets between reference time and its own clock. It stamps with the highest and converts
// back with the lowest. Both make an arrival appear later, so a step can cause a refusal but never prevents one.
// All values are in milliseconds.

const (
	// offsetPropagationTime is the time for which another node may use an offset that this one has replaced.
	offsetPropagationTime = int64(time.Minute / time.Millisecond)
	offsetRetention       = 10 * offsetPropagationTime
	// maxOffsetJitter is the difference up to which consecutive offsets share an offsetInterval.
	maxOffsetJitter = 10
)

// offsetInterval holds the extremes of the offsets that were current until endedAt, a clockReading.Time.
type offsetInterval struct{ lowest, highest, endedAt int64 }

// referenceOffsets is the history of reference time minus clockReading.Time. It is safe for concurrent use.
type referenceOffsets struct {
	// highestRecent covers the last offsetPropagationTime.
	highestRecent atomic.Int64

	mutex sync.Mutex
	// intervals covers the time from knownSince. Its last element is current.
	intervals  []offsetInterval
	knownSince int64
}

func (s *Server) sampleReferenceOffset() {
	now := s.readClock().Time
	s.referenceOffsets.addSample(now, s.environment.Maps.ReferenceTime().UnixMilli()-now)
}

// measureOffsetAge returns the Arrival.OffsetAge of this node, in seconds.
func (s *Server) measureOffsetAge() int64 {
	maps := s.environment.Maps
	return max(maps.ProjectedClusterTime().Sub(maps.ClusterTime()).Milliseconds()-offsetPropagationTime, 0) / 1000
}

// mayHaveMissedStep reports whether the coordinator of arrival may have used an offset that this node has not received.
func (s *Server) mayHaveMissedStep(arrival *Arrival) bool {
	return arrival.ClusterTime > s.environment.Maps.ClusterTime().Unix() && s.measureOffsetAge() > 0
}

func (o *referenceOffsets) addSample(now, offset int64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	next := offsetInterval{lowest: offset, highest: offset, endedAt: now}
	if count := len(o.intervals); count > 0 {
		last := &o.intervals[count-1]
		last.endedAt = now
		if merged := (offsetInterval{min(last.lowest, offset), max(last.highest, offset), now}); merged.highest-merged.lowest <= maxOffsetJitter {
			next, o.intervals = merged, o.intervals[:count-1]
		}
	}
	o.intervals = append(o.intervals, next)
	for o.intervals[0].endedAt < now-offsetRetention {
		o.knownSince, o.intervals = o.intervals[0].endedAt, o.intervals[1:]
	}
	_, highest := o.findExtremesLocked(now)
	o.highestRecent.Store(highest)
}

// findLowest returns the lowest offset that a node may have used from the clockReading.Time since.
func (o *referenceOffsets) findLowest(since int64) (lowest int64, isKnown bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	lowest, _ = o.findExtremesLocked(since)
	return lowest, since >= o.knownSince
}

func (o *referenceOffsets) findExtremesLocked(since int64) (lowest, highest int64) {
	index := len(o.intervals) - 1
	lowest, highest = o.intervals[index].lowest, o.intervals[index].highest
	for index--; index >= 0 && o.intervals[index].endedAt >= since-offsetPropagationTime; index-- {
		lowest, highest = min(lowest, o.intervals[index].lowest), max(highest, o.intervals[index].highest)
	}
	return lowest, highest
}
