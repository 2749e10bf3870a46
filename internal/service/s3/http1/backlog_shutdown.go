package http1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"
)

// `ffmpeg -http_persistent 1` counts an upload as stored once its kernel has accepted it, and repeats only the one in progress.
// So a stopping server serves all input of such a connection, while the client continues at another server or fails:
//
//  1. Shutdown begins. No later request of the connection is dated after that time, so it cannot undo a write at another server.
//  2. After reconnectDelay, a connection of DELETEs is reset. ffmpeg never moves those, and fails at its next one.
//  3. After twice that, a connection of uploads ends its output. The HLS muxer then reconnects, but the DASH muxer continues.
//  4. FinishBacklogs resets the connections that remain.
//
// Before each of the last three steps, the server reads the backlog into memory, which empties the send buffer of the client.

const (
	// reconnectDelay exceeds register.MaxReordering and the errors of its clocks.
	reconnectDelay = time.Second
	// defaultFinalInputTimeout is the wait for input that the client has sent before it could notice the end of the output.
	defaultFinalInputTimeout = 2 * time.Second
	// A client that sends maxReadAheadBytes in one read-ahead is still running. maxTotalReadAheadBytes bounds all those of a Server.
	maxReadAheadBytes      = 2 * pathBufferSize
	maxTotalReadAheadBytes = 512 << 20
)

// FinishBacklogs follows a Shutdown that has timed out. It closes all connections, but first serves the requests
// that clients have sent without waiting for responses. It returns an error if ctx ends before that.
func (s *Server) FinishBacklogs(ctx context.Context) error {
	err := s.waitForConnections(ctx, func(c *connection) {
		if c.isPersistent.Load() {
			c.shouldEndInput.Store(true)
		} else {
			_ = c.socket.Close() // It fails only for a socket that is already closed.
		}
	})
	if err != nil {
		return errors.Join(fmt.Errorf("the stop has discarded uploads that ffmpeg had sent: %w", err), s.Close())
	}
	return nil
}

// CountStoredBacklog returns the number of requests that have succeeded after the reset of their connection. No client can add such requests.
func (s *Server) CountStoredBacklog() uint64 { return s.storedBacklogCount.Load() }

func (c *connection) recordBacklogResult(status int) {
	if c.socket.hasEndedInput && status < http.StatusMultipleChoices {
		c.server.storedBacklogCount.Add(1)
	}
}

func (s *Server) getFinalInputTimeout() time.Duration {
	return cmp.Or(s.finalInputTimeout, defaultFinalInputTimeout)
}

// measureShutdownAge returns the lowest age of e: the time since step 1, or 0.
func (e *Exchange) measureShutdownAge() time.Duration {
	if startedAt := e.connection.server.shutdownStartedAt.Load(); startedAt != nil && e.mayWithholdResponse() {
		return time.Since(*startedAt)
	}
	return 0
}

// waitDuringShutdown follows a wait for a request that has returned waitErr, and replaces that result. It runs steps 2 and 3.
func (c *connection) waitDuringShutdown(waitErr error) error {
	startedAt := c.server.shutdownStartedAt.Load()
	if startedAt == nil || !c.isPersistent.Load() || waitErr != nil && !errors.Is(waitErr, os.ErrDeadlineExceeded) {
		return waitErr
	}
	isDeleting, delay := c.exchange.Method == "DELETE", reconnectDelay
	if !isDeleting {
		delay *= 2
	}
	if remaining := delay - time.Since(*startedAt); remaining > 0 && c.peekInput(remaining) == nil {
		return nil
	}
	if isDeleting {
		c.endInput(pipelineTimeout)
	} else if !c.hasEndedOutput {
		// A proxy that ends TLS passes the end on as data, after which a client that has exited discards its send buffer.
		c.readAhead(pipelineTimeout, maxReadAheadBytes)
		c.endOutput()
	}
	return c.waitForFinalInput()
}

// waitForFinalInput keeps c open while another persistent connection is active. The DASH muxer has a connection for its manifest,
// which is idle during each segment and while the client waits for the backlog of another one. It ignores a loss of the final manifest.
func (c *connection) waitForFinalInput() error {
	for {
		err := c.peekInput(c.server.getFinalInputTimeout())
		c.isInactive.Store(err != nil)
		if !errors.Is(err, os.ErrDeadlineExceeded) || !c.server.hasActivePersistentConnection() {
			return err
		}
	}
}

func (s *Server) hasActivePersistentConnection() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if c.isPersistent.Load() && !c.isInactive.Load() {
			return true
		}
	}
	return false
}

// endInputIfRequested precedes each read of the socket, and runs step 4. It skips an inactive connection, because the HLS muxer
// reconnects after a close, and fails after a reset.
func (c *connection) endInputIfRequested() {
	if c.shouldEndInput.Load() && !c.isInactive.Load() {
		c.endInput(c.server.getFinalInputTimeout())
	}
}

// endInput resets the connection, so that the next write of the client fails. Reads still return what it has sent before.
func (c *connection) endInput(timeout time.Duration) {
	if c.socket.hasEndedInput || !c.readAhead(timeout, maxReadAheadBytes) {
		return
	}
	c.socket.hasEndedInput = true
	c.discardResponses()
	// Both fail only for a socket that is already closed.
	_ = c.socket.SetLinger(0)
	_ = c.socket.Close()
}

// readAhead moves input to socket.unreadInput until it ends, reaches maxBytes, or the waits for it add up to timeout.
// It returns false if maxTotalReadAheadBytes has stopped it.
func (c *connection) readAhead(timeout time.Duration, maxBytes int) bool {
	s := c.socket
	budget, renewal, timestamp := s.input.budget, s.input.renewal, s.timestamp
	defer func() { s.input.budget, s.input.renewal, s.timestamp = budget, renewal, timestamp }()
	s.limitReads(timeout, false)
	// A larger chunk would date its first requests by the receipt of later ones.
	chunk := make([]byte, readBufferSize)
	for totalBytes := 0; totalBytes < maxBytes; {
		if c.server.readAheadBytes.Load() >= maxTotalReadAheadBytes {
			return false
		}
		byteCount, err := s.readFromKernel(chunk)
		if err != nil {
			break
		}
		s.unreadInput.addChunk(chunk[:byteCount], s.timestamp)
		totalBytes += byteCount
	}
	return true
}
