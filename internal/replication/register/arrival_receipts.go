package register

import "time"

// Nobody repeats an unawaited write, so it has no tolerance in either direction. It is compared by the exact times at which the
// kernel of its gateway received it. Their only error is the latency of a message between that gateway and the coordinator.

// maxUnawaitedRetryCount bounds the repetitions of an unawaited write that a poor reading of the clock may have made seem overtaken.
const maxUnawaitedRetryCount = 3

// maxUploadOverlap bounds how long a client's kernel still sends an upload after the next one has begun.
const maxUploadOverlap = time.Second

func (r clockReading) toMicroseconds() int64 { return r.Time*1000 + r.Microseconds }

// needsExactClock reports whether the next attempt of w must follow a new reading of its coordinator's clock.
func (w *writeState) needsExactClock() bool {
	return w.overtakenCount > 0 || w.request.MeasureAge().SinceFirstReceipt > 0
}

// retriesOvertaken counts a refusal of w as overtaken, and reports whether another attempt follows.
func (w *writeState) retriesOvertaken() bool {
	w.overtakenCount++
	return w.overtakenCount <= maxUnawaitedRetryCount && w.request.MeasureAge().SinceLastReceipt > 0
}

// computeEarliestTime converts age, a field of u.Timing in microseconds, to a lower bound on the coordinator's clock. It returns 0 if
// either is unknown.
func (u *queuedUpdate) computeEarliestTime(age int64) int64 {
	if age == 0 || u.Timing.SentAt.ClockID != u.receivedAt.ClockID {
		return 0
	}
	return min(u.Timing.EarliestSentAt, u.receivedAt.toMicroseconds()) - age
}

// followsReceipt reports whether the last byte of u certainly arrived after the coordinator had received the awaited replacement latest.
func (u *queuedUpdate) followsReceipt(latest *Arrival) bool {
	return latest.ReceivedAt != 0 && u.computeEarliestTime(u.Timing.SinceLastReceipt) > latest.ReceivedAt
}

// precedesUpload reports whether update is an unawaited upload that certainly began before one that its key has had, and has not
// outlasted the start of that one by maxUploadOverlap.
func (c *coordinator) precedesUpload(update *queuedUpdate, latest *Arrival) bool {
	if update.Timing.SinceFirstReceipt == 0 || latest.UploadStartedAt <= 0 || latest.Ballot != c.ballot {
		return false
	}
	maxAge := update.receivedAt.toMicroseconds() - latest.UploadStartedAt
	return update.Timing.SinceFirstReceipt > maxAge && update.Timing.SinceLastReceipt > maxAge-maxUploadOverlap.Microseconds()
}
