package http1

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"ringstore/internal/base/rawio"
)

// TCP_INFO dates a receipt in ticks. The timestamps of packets are exact, but use the wall clock, and the kernel can omit them.

func enableTimestamps(listener net.Listener) error {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return cmp.Or(raw.Control(func(descriptor uintptr) { err = rawio.EnableTimestamps(descriptor) }), err)
}

// readWithTimestamp is the transfer of s.input.
func (s *socket) readWithTimestamp(descriptor uintptr, destination []byte) (int, error) {
	byteCount, timestamp, err := rawio.ReadWithTimestamp(descriptor, destination)
	if byteCount > 0 {
		s.timestamp = timestamp
	}
	return byteCount, err
}

// MeasureSocketWait returns how long the head had been received when the handler started at startedAt, or 0 if that is unknown.
// It precedes the first Read.
func (e *Exchange) MeasureSocketWait(startedAt time.Time) time.Duration {
	if e.connection.socket.timestamp == 0 {
		return 0
	}
	return max(time.Duration(startedAt.UnixNano()-e.connection.socket.timestamp), 0)
}

// MeasureReceipts returns the exact durations since the kernel received the end of the head of a write, and the last byte of it that
// has been read. Both are 0 if either is unknown. sinceHead is also 0 if the request may have waited behind others at its client.
// It must not run concurrently with Read.
func (e *Exchange) MeasureReceipts() (sinceHead, sinceLastByte time.Duration) {
	s := e.connection.socket
	if e.headTimestamp == 0 || s.timestamp == 0 {
		return 0, 0
	}
	// The order keeps a delay between the two calls from failing the comparison.
	latestReceipt, now := s.readReceiptTime(), time.Now()
	sinceHead, sinceLastByte = now.Sub(time.Unix(0, e.headTimestamp)), now.Sub(time.Unix(0, s.timestamp))
	if hasClockStepped := sinceHead < sinceLastByte || now.Add(-sinceLastByte).Sub(latestReceipt) > ArrivalResolution; hasClockStepped {
		return 0, 0
	}
	if e.mayWithholdResponse() {
		sinceHead = 0
	}
	return sinceHead, max(sinceLastByte, e.measureShutdownAge(), time.Microsecond)
}

// estimateReceiptTime returns when the kernel received the last byte that has been read, or a later time. A step of the wall clock
// cannot date a request before the previous one of its connection, which would then overtake it.
func (e *Exchange) estimateReceiptTime() time.Time {
	c := e.connection
	receivedAt := c.socket.readReceiptTime()
	if _, age := e.MeasureReceipts(); age > 0 {
		receivedAt = time.Now().Add(-age)
	}
	return receivedAt.Add(max(c.previousReceivedAt.Sub(receivedAt), 0))
}
