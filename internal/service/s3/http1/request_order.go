package http1

import "time"

// ArrivalResolution bounds the error of the kernel's times of receipt: two ticks at 100 Hz, and rounding.
const ArrivalResolution = 25 * time.Millisecond

// Arrival orders the writes that one Server has received.
type Arrival struct {
	startedAt, completedAt time.Time
	// connectionNumber ascends in the order in which the connections were established.
	connectionNumber uint64
	isFirstRequest   bool
}

// DescribeArrival is called after the whole request has been read, and not concurrently with Read.
func (e *Exchange) DescribeArrival() Arrival {
	c := e.connection
	return Arrival{
		startedAt: e.headReceivedAt, completedAt: c.socket.readReceiptTime(), connectionNumber: c.number, isFirstRequest: !c.isReused,
	}
}

// Precedes reports whether a was complete when other began. Below ArrivalResolution, it assumes that a client
// finishes a request before it opens the connection for its next one. The zero Arrival follows no other.
func (a Arrival) Precedes(other Arrival) bool {
	if other.connectionNumber == 0 || a.connectionNumber == other.connectionNumber {
		return false
	}
	gap := other.startedAt.Sub(a.completedAt)
	return gap > ArrivalResolution ||
		gap >= -ArrivalResolution && a.isFirstRequest && other.isFirstRequest && a.connectionNumber < other.connectionNumber
}
