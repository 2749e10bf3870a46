package rpc

import (
	"io"
	"net"
	"time"

	"ringstore/internal/base/buffer"
	"ringstore/internal/base/cpuload"
)

const (
	// progressInterval is the longest time for which a reader stays silent while it receives a frame.
	// A ping would wait behind that frame, so the reader sends a pong unasked.
	progressInterval = 25 * time.Millisecond
	discardChunkSize = 16 << 10
)

// frameReader parses frames incrementally, straight into the memory that their consumers keep.
type frameReader struct {
	connection *connection
	socket     *socket

	encodedHeader [frameHeaderSize]byte
	// offset counts the bytes of the current frame that have been read.
	offset int
	header frameHeader
	// isAccepted means that the body is stored. Otherwise it is discarded.
	isAccepted bool
	// handler is not nil while a request holds its share of the Endpoint's limits.
	handler *Handler
	message []byte
	payload Payload
	// lastProgressAt is the start of the current frame, or the latest pong that was sent during it.
	lastProgressAt instant
}

// readFrames dispatches frames until source fails, and returns that error.
func (r *frameReader) readFrames(source io.Reader) error {
	c := r.connection
	var now instant
	for byteCount := 0; !c.isClosed.Load(); {
		count, readErr := r.readPart(source)
		if count > 0 {
			// The clock is read once for each wake-up, and periodically during a long burst.
			byteCount += count
			if now == 0 || byteCount >= discardChunkSize {
				now, byteCount = getInstant(), 0
				c.recordInbound(now)
			}
			if err := r.advance(count, now); err != nil {
				return err
			}
		}
		if readErr != nil {
			return readErr
		}
	}
	return net.ErrClosed
}

func (r *frameReader) readPart(source io.Reader) (int, error) {
	bodyOffset := r.offset - frameHeaderSize
	switch {
	case bodyOffset < 0:
		return source.Read(r.encodedHeader[r.offset:])
	case !r.isAccepted:
		scratch := buffer.Get(min(discardChunkSize, r.header.messageSize+r.header.payloadSize-bodyOffset))
		defer scratch.Release()
		return source.Read(scratch.Data)
	case bodyOffset < len(r.message):
		return source.Read(r.message[bodyOffset:])
	default:
		return source.Read(r.payload.Data[bodyOffset-len(r.message):])
	}
}

func (r *frameReader) advance(count int, now instant) (err error) {
	r.offset += count
	if r.offset < frameHeaderSize {
		return nil
	}
	if r.offset == frameHeaderSize {
		if r.header, err = decodeFrameHeader(&r.encodedHeader); err != nil {
			return err
		}
		if !r.socket.isForeign {
			// The ID of the peer may have been issued again since the handshake.
			if err := r.connection.endpoint.checkNonce(r.connection.remote.peer, r.socket.peerNonce); err != nil {
				return err
			}
		}
		r.lastProgressAt = now
		r.startFrame()
	}
	if r.offset == frameHeaderSize+r.header.messageSize+r.header.payloadSize {
		r.dispatchFrame(now)
		r.offset, r.handler, r.message, r.payload = 0, nil, nil, Payload{}
	} else if now-r.lastProgressAt > progressInterval {
		r.lastProgressAt = now
		r.connection.enqueueOrClose(outboundFrame{kind: framePong})
	}
	return nil
}

// startFrame decides on a request before any memory is allocated for it.
func (r *frameReader) startFrame() {
	c, header := r.connection, &r.header
	r.isAccepted = header.kind == frameReply || header.kind == frameError
	if header.kind == frameRequest {
		var err error
		if r.handler, err = c.endpoint.admitRequest(c.remote.peer, r.socket, header); err != nil {
			c.enqueueError(header.callID, nil, err)
		}
		r.isAccepted = err == nil
	}
	if !r.isAccepted {
		return
	}
	if header.messageSize+header.payloadSize > largeRequestSize {
		c.remote.hasSentLargeFrame.Store(true)
	}
	// Each message has its own allocation because its decoded form may alias it indefinitely.
	r.message = make([]byte, header.messageSize)
	if header.payloadSize > 0 {
		owner := buffer.Get(header.payloadSize)
		r.payload = Payload{Data: owner.Data, Owner: owner}
	}
}

// abandonFrame frees what a partial frame holds.
func (r *frameReader) abandonFrame() {
	r.payload.Owner.Release()
	if r.handler != nil {
		r.connection.endpoint.releaseRequest(r.header.messageSize + r.header.payloadSize)
	}
}

func (r *frameReader) dispatchFrame(now instant) {
	c := r.connection
	cpuload.RecordTransfer(r.header.messageSize + r.header.payloadSize)
	switch r.header.kind {
	case frameRequest:
		cpuload.RecordRequest(r.header.isClosedLoop)
		if r.isAccepted {
			c.endpoint.executor.submit(&inboundRequest{
				handler: r.handler, connection: c, callID: r.header.callID, message: r.message, payload: r.payload,
				callerVersion: r.socket.peerVersion, callerNonce: r.socket.peerNonce,
				queuedRequest: queuedRequest{receivedAt: now, deadline: r.header.computeDeadline()},
			})
		}
	case frameReply, frameError:
		r.completeCall(now)
	case framePing:
		c.enqueueOrClose(outboundFrame{kind: framePong})
	case framePong:
		c.recordPong(now)
	case frameRetire:
		c.retire()
	}
}

// completeCall runs the callback on the reading goroutine, which is safe because callbacks do not block.
func (r *frameReader) completeCall(now instant) {
	c := r.connection
	c.mutex.Lock()
	outgoing, found := c.table.remove(r.header.callID)
	c.mutex.Unlock()
	if r.header.hasLoadReport {
		messageSize, latency := len(r.message)-loadReportSize, time.Duration(0)
		if found && c.lane == laneDefault && outgoing.isConnected {
			latency = max(now-outgoing.sentAt, 1)
		}
		report := decodeLoadReport(r.message[messageSize:])
		report.Deliver(c.endpoint.load, c.remote.peer, latency, outgoing.times)
		r.message = r.message[:messageSize:messageSize]
	}
	if !found {
		r.payload.Owner.Release()
		return
	}
	c.socket.encodedCount.Load()
	var message Message
	if r.header.kind == frameError {
		message = &Error{Code: CodeInternal}
	} else {
		message = outgoing.method.NewReply()
	}
	if err := decodeMessage(message, r.message, r.payload); err != nil {
		r.payload.Owner.Release()
		c.endpoint.failCall(c.remote.peer, outgoing, Errorf(CodeInternal, "malformed reply: %v", err))
	} else if r.header.kind == frameError {
		outgoing.done(nil, message.(*Error))
	} else {
		outgoing.done(message, nil)
	}
}
