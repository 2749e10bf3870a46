package register

import (
	"time"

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
// Every error of a conversion makes the write that is checked appear earlier, and the writes of the record later.

// MaxReordering is below the shortest timeout, of 1 s, that common S3 clients can be given. The margin covers
// a body that fills the receive window: its sender fills the rest only after a TCP probe timeout of over 200 ms.
const MaxReordering = 600 * time.Millisecond

var errOvertaken = rpc.Errorf(rpc.CodeOverloaded, "the write was delayed, and a later request has since changed its key")

// RequestAge holds the durations since the first and the last byte of a request reached the host of its gateway.
type RequestAge struct {
	SinceFirstByte, SinceLastByte time.Duration
	// IsUnawaited means that the client continues without the response, so MaxReordering does not protect its later requests.
	IsUnawaited bool
	// SinceLastReceipt is the exact age of the last byte of such a request, or 0 if that is unknown. SinceFirstReceipt is that of
	// its head, or 0 unless the times of receipt show the order in which the client has sent its uploads.
	SinceFirstReceipt, SinceLastReceipt time.Duration
	// ConnectionID identifies the connection of such a request among those of all gateways, or is 0. RequestNumber ascends within it.
	ConnectionID, RequestNumber uint64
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
func (c *Client) makeTiming(w *writeState, coordinator ring.DeviceID, now time.Time) *requestTiming {
	if w.request == nil {
		return nil
	}
	age, node := w.request.MeasureAge(), c.getKnownNode(coordinator)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	// age was measured between the two times.
	bounds := node.clock.advanceTo(now)
	bounds.upper = node.clock.advanceTo(c.environment.Runtime.BootNow()).upper
	timing := &requestTiming{
		SentAt: clockReading{ClockID: bounds.clockID, Time: bounds.upper.Milliseconds()}, MayUndoWrites: w.mayUndoWrites,
		IsOverwrite: w.isOverwrite && !age.IsUnawaited, SinceFirstByte: age.SinceFirstByte.Milliseconds(), SinceLastByte: age.SinceLastByte.Milliseconds(),
	}
	timing.MaxClockError = bounds.upper.Milliseconds() - bounds.lower.Milliseconds()
	timing.IsUnawaited, timing.ReplacesValue = age.IsUnawaited, w.replacesValue
	if age.IsUnawaited {
		timing.EarliestSentAt = bounds.lower.Microseconds()
		timing.SinceFirstReceipt, timing.SinceLastReceipt = age.SinceFirstReceipt.Microseconds(), age.SinceLastReceipt.Microseconds()
		timing.ConnectionID, timing.RequestNumber = age.ConnectionID, age.RequestNumber
	}
	return timing
}

func (s *Server) readClock() clockReading {
	elapsed := s.environment.Runtime.BootNow().Sub(s.clockOrigin)
	return clockReading{
		ClockID: max(uint32(s.clockOrigin.UnixNano()), 1), Time: elapsed.Milliseconds(), Microseconds: (elapsed % time.Millisecond).Microseconds(),
	}
}

// getSendTime returns the latest clockReading.Time to which the ages of u.Timing can refer. It includes a delay in the network or in a socket.
func (u *queuedUpdate) getSendTime() int64 {
	if u.Timing.SentAt.ClockID != u.receivedAt.ClockID {
		return u.receivedAt.Time
	}
	return min(u.Timing.SentAt.Time, u.receivedAt.Time)
}

// getEarliestSendTime is the counterpart of getSendTime. Without a reading of this clock, the ballot of the attempt
// shows only that it was sent after the start of this process.
func (u *queuedUpdate) getEarliestSendTime() int64 {
	if u.Timing.SentAt.ClockID != u.receivedAt.ClockID {
		return 0
	}
	return min(u.Timing.SentAt.Time-u.Timing.MaxClockError, u.receivedAt.Time)
}

// convertArrival returns an upper bound of arrival as a clockReading.Time, provided that arrival follows the clockReading.Time since.
// No error of reference time can move it beyond the receipt of update.
func (c *coordinator) convertArrival(arrival *Arrival, update *queuedUpdate, since int64) int64 {
	if arrival.Ballot == c.ballot {
		return arrival.CoordinatorTime
	}
	lowestOffset, isKnown := c.server.referenceOffsets.findLowest(since - arrival.OffsetAge*1000)
	// Nobody repeats an unawaited write, so only evidence of a step may refuse it, and not the start of this process.
	if !isKnown && !update.Timing.IsUnawaited || c.server.mayHaveMissedStep(arrival) {
		return update.receivedAt.Time
	}
	return min(arrival.ReferenceTime-min(lowestOffset, update.getReferenceOffset()), update.receivedAt.Time)
}

func (u *queuedUpdate) getReferenceOffset() int64 { return u.receivedReferenceTime - u.receivedAt.Time }

// isOvertaken reports whether history has a write that the client of update may have sent after a timeout.
func (c *coordinator) isOvertaken(history *History, update *queuedUpdate) bool {
	if update.Timing == nil || !update.Timing.MayUndoWrites || history.LatestArrival == nil {
		return false
	}
	if update.followsOwnWrite(history.LatestArrival) {
		return false
	}
	if c.precedesUpload(update, history.LatestArrival) {
		return true
	}
	overtakenAfter := update.getEarliestSendTime() - update.Timing.SinceLastByte
	if !update.Timing.IsUnawaited || !c.isAwaitedReplacement(history.LatestArrival) || update.followsReceipt(history.LatestArrival) {
		overtakenAfter += MaxReordering.Milliseconds()
	}
	return c.convertArrival(history.LatestArrival, update, overtakenAfter) > overtakenAfter
}

// followsOwnWrite reports whether the last write of a record was an earlier request on the connection of u. That request has replaced
// the value, so u undoes no other client's write, whatever the error of convertArrival is.
func (u *queuedUpdate) followsOwnWrite(latest *Arrival) bool {
	return latest.ConnectionID != 0 && latest.ConnectionID == u.Timing.ConnectionID && latest.RequestNumber < u.Timing.RequestNumber
}

// isAwaitedReplacement is false for an earlier ballot, because an error of its conversion would discard a write that nobody repeats.
func (c *coordinator) isAwaitedReplacement(arrival *Arrival) bool {
	return arrival.IsAwaitedReplacement && arrival.Ballot == c.ballot
}

// recordArrival follows the application of update to the record that has history.
func (c *coordinator) recordArrival(history *History, update *queuedUpdate) {
	if update.Timing == nil {
		return
	}
	latest := Arrival{
		Ballot: c.ballot, CoordinatorTime: update.getSendTime() - update.Timing.SinceFirstByte,
		IsAwaitedReplacement: update.Timing.ReplacesValue && !update.Timing.IsUnawaited,
	}
	latest.ReceivedAt, latest.UploadStartedAt = update.receivedAt.toMicroseconds(), update.computeEarliestTime(update.Timing.SinceFirstReceipt)
	if update.Timing.MayUndoWrites && update.Timing.ReplacesValue {
		latest.ConnectionID, latest.RequestNumber = update.Timing.ConnectionID, update.Timing.RequestNumber
	}
	if previous := history.LatestArrival; previous != nil {
		if stored := c.convertArrival(previous, update, latest.CoordinatorTime); stored > latest.CoordinatorTime {
			latest.CoordinatorTime, latest.IsAwaitedReplacement, latest.ReceivedAt = stored, c.isAwaitedReplacement(previous), previous.ReceivedAt
		}
		if previous.Ballot == c.ballot {
			latest.UploadStartedAt = max(latest.UploadStartedAt, previous.UploadStartedAt)
		}
	}
	if !latest.IsAwaitedReplacement {
		latest.ReceivedAt = 0
	}
	latest.ReferenceTime = latest.CoordinatorTime + max(update.getReferenceOffset(), c.server.referenceOffsets.highestRecent.Load())
	latest.ClusterTime, latest.OffsetAge = c.server.environment.Maps.ClusterTime().Unix(), c.server.measureOffsetAge()
	history.LatestArrival = &latest
}
