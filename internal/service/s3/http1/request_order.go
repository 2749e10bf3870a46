package http1

import "time"

// ArrivalResolution bounds the error of the kernel's times of receipt: two ticks at 100 Hz, and rounding.
const ArrivalResolution = 25 * time.Millisecond

// maxUploadOverlap bounds how long a client's kernel still sends an upload, to a server that reads it, after the next one has begun.
const maxUploadOverlap = time.Second

// Arrival orders the writes that one Server has received.
type Arrival struct {
	startedAt, completedAt time.Time
	// receivedAt is the exact receipt of the last byte or, if that is unknown, completedAt.
	receivedAt time.Time
	// connectionNumber ascends in the order in which the connections were established.
	connectionNumber uint64
	connectedAt      time.Time
	isFirstRequest   bool
	// isPersistent means `ffmpeg -http_persistent 1`. mayBePipelined is false if its client is seen to wait for responses.
	isPersistent, mayBePipelined bool
	// arrivedAt and resumedAt are those of inputClock.
	arrivedAt, resumedAt time.Time
}

// DescribeArrival is called after the whole request has been read, and not concurrently with Read.
func (e *Exchange) DescribeArrival() Arrival {
	c := e.connection
	arrival := Arrival{
		startedAt: e.headReceivedAt, completedAt: c.socket.readReceiptTime(), connectionNumber: c.number, isFirstRequest: !c.isReused,
		isPersistent: e.mayWithholdResponse(), mayBePipelined: c.withheld.isPipelining || !c.isReused,
		arrivedAt: c.socket.clock.arrivedAt, resumedAt: c.socket.clock.resumedAt, connectedAt: c.connectedAt,
	}
	arrival.receivedAt = e.estimateReceiptTime()
	return arrival
}

// IdentifyRequest returns the random ID of the connection of e, and a number that ascends with each request on it.
func (e *Exchange) IdentifyRequest() (connectionID, requestNumber uint64) {
	return e.connection.randomID, e.connection.requestCount
}

// MeasureAge returns the duration since the last receipt of a.
func (a Arrival) MeasureAge() time.Duration { return time.Since(a.receivedAt) }

// SharesConnection reports whether a and other arrived on one connection.
func (a Arrival) SharesConnection(other Arrival) bool {
	return a.connectionNumber == other.connectionNumber
}

// WasQueuedDuring reports whether a can have been in the backlog of its persistent connection when other arrived on another one.
// That backlog extends into the client's send buffer, so no time of receipt orders the two.
func (a Arrival) WasQueuedDuring(other Arrival) bool {
	wasOpen := a.HasOlderConnection(other) || !a.SharesConnection(other) && a.connectedAt.Sub(other.startedAt) <= ArrivalResolution
	return a.isPersistent && a.mayBePipelined && other.isPersistent && wasOpen && a.resumedAt.Sub(other.startedAt) <= pipelineTimeout
}

// HasOlderConnection reports whether the connection of a was established before that of other.
func (a Arrival) HasOlderConnection(other Arrival) bool {
	return a.connectionNumber < other.connectionNumber
}

// Precedes reports whether the client had sent a when other began. The zero Arrival follows no other.
func (a Arrival) Precedes(other Arrival) bool {
	if other.connectionNumber == 0 || a.SharesConnection(other) || other.precedesByConnection(a) {
		return false
	}
	return a.precedesByConnection(other) || other.startedAt.Sub(a.completedAt) > ArrivalResolution
}

// precedesByConnection assumes that a client finishes a request before it opens the connection for its next one.
// The times of receipt cannot show that: the part of a that exceeds the receive window arrives only once the server reads.
func (a Arrival) precedesByConnection(other Arrival) bool {
	return a.isFirstRequest && other.isFirstRequest && a.connectionNumber < other.connectionNumber &&
		a.arrivedAt.Sub(other.startedAt) <= maxUploadOverlap
}
