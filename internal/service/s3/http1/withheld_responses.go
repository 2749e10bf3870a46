package http1

import (
	"errors"
	"time"
)

// A client that pipelines uploads and reads no response closes its socket with unread input. Its kernel then resets the connection,
// and discards the uploads that it has not yet sent. So the server withholds optional responses while the client may be pipelining.

const (
	// pipelineTimeout is the wait for the next request after which a client is assumed to wait for its response.
	pipelineTimeout  = 250 * time.Millisecond
	maxWithheldBytes = 16 << 10
)

var errResponsesDiscarded = errors.New("the responses to earlier requests have been discarded")

// withheldResponses is the output of a connection that precedes all later output.
type withheldResponses struct {
	data []byte
	// isPipelining means that a request has followed a withheld response. hasOverflowed means that data is incomplete.
	isPipelining, hasOverflowed bool
}

// mayWithholdResponse selects the requests of `ffmpeg -http_persistent 1`. A proxy normally omits its explicit keep-alive.
func (e *Exchange) mayWithholdResponse() bool {
	return e.IsResponseOptional && e.ContentLength < 0 && !e.isLast && hasToken(e.Headers.Get("connection"), "keep-alive")
}

func (w *withheldResponses) addBytes(data []byte) {
	w.hasOverflowed = w.hasOverflowed || len(w.data)+len(data) > maxWithheldBytes
	if !w.hasOverflowed {
		w.data = append(w.data, data...)
	}
}

func (c *connection) sendWithheldResponses() error {
	if c.withheld.hasOverflowed {
		return errResponsesDiscarded
	}
	data := c.withheld.data
	c.withheld.data = nil
	if len(data) == 0 {
		return nil
	}
	return c.writeToStream(data)
}

// detectPipelining follows a request, and sends its withheld response unless the next request begins first.
func (c *connection) detectPipelining() {
	if c.server.isDraining.Load() && !c.server.isClosing.Load() && c.exchange.mayWithholdResponse() && !c.hasBacklog() {
		c.endOutput()
	}
	if len(c.withheld.data) == 0 || c.withheld.isPipelining {
		return
	}
	err := c.peekInput(pipelineTimeout)
	c.withheld.isPipelining = err == nil
	if err != nil {
		_ = c.sendWithheldResponses() // After a failure, the next read fails too.
	}
}

// endOutput takes the place of `Connection: close`, which ffmpeg does not parse. ffmpeg repeats an upload on a new connection if one
// read after it finds the end of the input, so no response may precede that end. The uploads that it sends meanwhile are served.
func (c *connection) endOutput() {
	c.discardResponses()
	c.hasEndedOutput = true
	// The closing alert of TLS is data, after which a client that has exited would discard its send buffer.
	_ = c.socket.CloseWrite() // After a failure, the next read fails too.
}

func (c *connection) discardResponses() {
	c.withheld = withheldResponses{isPipelining: true, hasOverflowed: true}
}

// hasBacklog reports whether the next request has begun. A client that reconnected now would overtake it with later uploads.
func (c *connection) hasBacklog() bool { return c.peekInput(pipelineTimeout) == nil }
