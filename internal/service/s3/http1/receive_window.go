package http1

import (
	"cmp"
	"time"
)

// Linux discards the send buffer of a client that has exited once the receive window has been closed for 4 to 6 minutes.
// The window stays closed that long if the requests of a backlog are small and slow, or if an earlier read-ahead supplies them.

const (
	defaultMaxClosedWindowDuration = time.Minute
	// windowReadAheadBytes normally opens the window. Otherwise the next request reads as much again.
	windowReadAheadBytes = 1 << 20
	// maxWindowReadAheadBytes leaves the rest of maxTotalReadAheadBytes to a stop.
	maxWindowReadAheadBytes = maxTotalReadAheadBytes / 2
)

// reopenReceiveWindow follows a request, and reads ahead if a client that pipelines may have been unable to send for too long.
func (c *connection) reopenReceiveWindow() {
	if !c.withheld.isPipelining || c.server.readAheadBytes.Load() >= maxWindowReadAheadBytes {
		return
	}
	maxDuration := cmp.Or(c.server.maxClosedWindowDuration, defaultMaxClosedWindowDuration)
	if time.Since(c.socket.readReceiptTime()) >= maxDuration && c.socket.hasKernelInput() {
		c.readAhead(pipelineTimeout, windowReadAheadBytes)
	}
}

func (s *socket) hasKernelInput() (hasInput bool) {
	// It fails only for a socket that is closed.
	_ = s.credit.raw.Control(func(descriptor uintptr) { hasInput = isReadable(descriptor) })
	return hasInput
}
