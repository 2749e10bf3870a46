package register

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// A client that has timed out repeats its write elsewhere and continues, and a proxy can hide that it has left. Its first request
// must not undo the later ones. So a record stores the latest arrival among its writes, and the coordinator refuses a write whose
// request was complete over MaxReordering before that. Writes that wait in the order of their arrival never refuse each other.
// An absent key inherits the time of the latest tombstone that its partition has reclaimed, because that may have been its own.
//
// All times are converted to the coordinator's monotonic clock. Only an Arrival of an earlier ballot needs reference time.

// MaxReordering is below the shortest timeout, of 1 s, that common S3 clients can be given. The margin covers
// a body that fills the receive window: its sender fills the rest only after a TCP probe timeout of over 200 ms.
const MaxReordering = 600 * time.Millisecond

// clockDriftDivisor bounds the drift between two monotonic clocks. NTP slews each by at most 500 ppm.
const clockDriftDivisor = 1000

// RequestAge holds the durations since the first and the last byte of a request reached the host of its gateway.
type RequestAge struct{ SinceFirstByte, SinceLastByte time.Duration }

// clockSample is a reading of a node's clock that was taken after requestedAt, a local BootNow.
type clockSample struct {
	reading     clockReading
	requestedAt time.Time
}

// computeUpperBound returns a time that the node's clock has not passed at the local BootNow now.
func (s clockSample) computeUpperBound(now time.Time) clockReading {
	if s.reading.ClockID == 0 {
		return clockReading{}
	}
	elapsed := now.Sub(s.requestedAt)
	return clockReading{ClockID: s.reading.ClockID, Time: s.reading.Time + (elapsed + elapsed/clockDriftDivisor).Milliseconds()}
}

// recordClock keeps the sample that gives the lower bound, unless that is older than sequenceLifetime.
func (c *Client) recordClock(device ring.DeviceID, sample clockSample) {
	if sample.reading.ClockID == 0 {
		return
	}
	node := c.getKnownNode(device)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	known := node.clock.computeUpperBound(sample.requestedAt)
	isOld := sample.requestedAt.Sub(node.clock.requestedAt) > sequenceLifetime
	if isOld || known.ClockID != sample.reading.ClockID || sample.reading.Time <= known.Time {
		node.clock = sample
	}
}

// ComputeMaxCheckDuration returns the time for which a check of the metadata of refs counts as work: 1 ms for each MiB.
func ComputeMaxCheckDuration(refs []blob.Ref) time.Duration {
	var size uint64
	for index := range refs {
		size += refs[index].Size
	}
	return time.Duration(size>>20) * time.Millisecond
}

// confirmCopies precedes each attempt of w. The first survey of referenced, which is Change.Referenced, is work of its request.
func (c *Client) confirmCopies(w *writeState, referenced []blob.Ref, deadline time.Time) error {
	if w.request != nil && len(referenced) > 0 && w.template.Deadline == 0 {
		finishWork := w.request.StartWork()
		defer finishWork(ComputeMaxCheckDuration(referenced))
	}
	return c.blobs.RefreshReceipts(&w.copies, deadline)
}

// makeTiming returns nil for a write that has no client request. now is the local BootNow.
func (c *Client) makeTiming(m *catalog.Map, w *writeState, coordinator ring.DeviceID, now time.Time) *requestTiming {
	if w.request == nil || !m.ClusterVersion.Permits(rpc.GateDelayedWriteCheck) {
		return nil
	}
	age, node := w.request.MeasureAge(), c.getKnownNode(coordinator)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return &requestTiming{
		SentAt: node.clock.computeUpperBound(now), MayUndoWrites: w.mayUndoWrites, IsOverwrite: w.isOverwrite,
		SinceFirstByte: age.SinceFirstByte.Milliseconds(), SinceLastByte: age.SinceLastByte.Milliseconds(),
	}
}

func (s *Server) readClock() clockReading {
	elapsed := s.environment.Runtime.BootNow().Sub(s.clockOrigin)
	return clockReading{ClockID: max(uint32(s.clockOrigin.UnixNano()), 1), Time: elapsed.Milliseconds()}
}

// getSendTime returns the clockReading.Time to which the ages of u.Timing refer. It includes a delay in the network or in a socket.
func (u *queuedUpdate) getSendTime() int64 {
	if u.Timing.SentAt.ClockID != u.receivedAt.ClockID {
		return u.receivedAt.Time
	}
	return min(u.Timing.SentAt.Time, u.receivedAt.Time)
}

// convertArrival returns arrival as a clockReading.Time. No error of reference time can move it beyond the receipt of update.
func (c *coordinator) convertArrival(arrival *Arrival, update *queuedUpdate) int64 {
	if arrival.Ballot == c.ballot {
		return arrival.CoordinatorTime
	}
	return update.receivedAt.Time - max(update.receivedReferenceTime-arrival.ReferenceTime, 0)
}

// isOvertaken reports whether history has a write that the client of update may have sent after a timeout.
func (c *coordinator) isOvertaken(history *History, update *queuedUpdate) bool {
	if update.Timing == nil || !update.Timing.MayUndoWrites || history.LatestArrival == nil {
		return false
	}
	completedAt := update.getSendTime() - update.Timing.SinceLastByte
	return c.convertArrival(history.LatestArrival, update)-completedAt > MaxReordering.Milliseconds()
}

// recordArrival follows the application of update to the record that has history.
func (c *coordinator) recordArrival(history *History, update *queuedUpdate) {
	if update.Timing == nil {
		return
	}
	latest := update.getSendTime() - update.Timing.SinceFirstByte
	if history.LatestArrival != nil {
		latest = max(latest, c.convertArrival(history.LatestArrival, update))
	}
	history.LatestArrival = &Arrival{
		Ballot: c.ballot, CoordinatorTime: latest, ReferenceTime: update.receivedReferenceTime - (update.receivedAt.Time - latest),
	}
}
