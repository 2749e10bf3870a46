package http1

import (
	"slices"
	"sync"
	"time"
)

// sentBytesInterval is the period at which the unsent rest of a response is checked.
const sentBytesInterval = time.Second

// unsentBody is the end of a response body that the kernel has accepted, but not sent.
type unsentBody struct {
	// endOffset is the number of bytes that the socket had accepted after the body.
	endOffset, byteCount int64
	report               func(byteCount int64)
}

// unsentBodies is safe for concurrent use. A timer is pending while bodies is not empty.
type unsentBodies struct {
	mutex  sync.Mutex
	bodies []unsentBody
}

// MeasureUnsentBytes returns how many of the last byteCount bytes that Write has accepted may not have left the host.
func (e *Exchange) MeasureUnsentBytes(byteCount int64) int64 {
	s := e.connection.socket
	return min(max(s.acceptedBytes-readSentBytes(s.credit.raw), 0), byteCount)
}

// ReportWhenSent passes to report those of the last byteCount bytes that leave the host, at the latest when the connection closes.
// report may be called repeatedly, on any goroutine.
func (e *Exchange) ReportWhenSent(byteCount int64, report func(byteCount int64)) {
	s := e.connection.socket
	s.unsent.mutex.Lock()
	defer s.unsent.mutex.Unlock()
	s.unsent.bodies = append(s.unsent.bodies, unsentBody{s.acceptedBytes, byteCount, report})
	if len(s.unsent.bodies) == 1 {
		time.AfterFunc(sentBytesInterval, s.pollSentBytes)
	}
}

func (s *socket) pollSentBytes() {
	s.unsent.mutex.Lock()
	defer s.unsent.mutex.Unlock()
	s.reportSentBytesLocked()
	if len(s.unsent.bodies) > 0 {
		time.AfterFunc(sentBytesInterval, s.pollSentBytes)
	}
}

func (s *socket) reportSentBytesLocked() {
	sentBytes := readSentBytes(s.credit.raw)
	for index := range s.unsent.bodies {
		body := &s.unsent.bodies[index]
		if remaining := max(body.endOffset-sentBytes, 0); remaining < body.byteCount {
			body.report(body.byteCount - remaining)
			body.byteCount = remaining
		}
	}
	s.unsent.bodies = slices.DeleteFunc(s.unsent.bodies, func(body unsentBody) bool { return body.byteCount == 0 })
}

// Close ends the reports of ReportWhenSent.
func (s *socket) Close() error {
	s.unsent.mutex.Lock()
	defer s.unsent.mutex.Unlock()
	if len(s.unsent.bodies) > 0 {
		s.reportSentBytesLocked()
		s.unsent.bodies = nil
	}
	return s.TCPConn.Close()
}
