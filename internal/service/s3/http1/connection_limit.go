package http1

import "time"

// evictionSampleCount is the number of unprotected connections among which the oldest is closed.
const evictionSampleCount = 64

// SetProtected exempts the connection from being closed for Server.MaxConnections, or ends that exemption. The handler must
// protect fewer connections than that limit.
func (e *Exchange) SetProtected(isProtected bool) {
	if isProtected {
		e.connection.unprotectedSince.Store(0)
	} else {
		e.connection.unprotectedSince.Store(time.Now().UnixNano())
	}
}

// enforceConnectionLimitLocked precedes the addition of a connection. Refusing the new one instead would let idle
// connections lock every client out.
func (s *Server) enforceConnectionLimitLocked() {
	if s.MaxConnections == 0 || len(s.connections) < s.MaxConnections {
		return
	}
	var oldest *connection
	var oldestTime, sampleCount int64
	for c := range s.connections {
		since := c.unprotectedSince.Load()
		if since == 0 {
			continue
		}
		if oldest == nil || since < oldestTime {
			oldest, oldestTime = c, since
		}
		sampleCount++
		if sampleCount == evictionSampleCount {
			break
		}
	}
	if oldest != nil {
		// Closing fails only for a socket that is already closed.
		_ = oldest.socket.Close()
		delete(s.connections, oldest)
	}
}
