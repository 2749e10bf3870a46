package rpc

import (
	"fmt"
	"sync"

	"ringstore/internal/base/cpuload"
)

const (
	// maxBatchBytes ends a batch, so that later requests can still expire in the queue.
	maxBatchBytes = 256 << 10
	// maxInlinePayloadSize is the largest payload that is copied next to its message to share a TLS
	// record. Larger ones are encrypted straight from their own memory.
	maxInlinePayloadSize = 8 << 10
	// queuedFrameOverhead is charged for each queued frame, so that the byte limits bound empty frames too.
	queuedFrameOverhead = 128
	// maxIdleQueueCapacity is the largest queue that a connection keeps between bursts.
	maxIdleQueueCapacity = 64
)

// writeBatch is the scratch memory of one flush.
type writeBatch struct {
	frames    []outboundFrame
	plaintext []byte
}

var writeBatchPool = sync.Pool{New: func() any { return new(writeBatch) }}

// enqueueRequest returns errDetached, and has no effect, if c is closed or retired.
func (c *connection) enqueueRequest(outgoing call, frame outboundFrame, now instant) (err error) {
	e := c.endpoint
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed.Load() || c.isRetired {
		return errDetached
	}
	if err := c.checkQueueLocked(frame.size, e.limits.queuedBytes); err != nil {
		return err
	}
	outgoing.isConnected = c.socket != nil
	if frame.callID, err = c.table.add(outgoing, e.limits.callCount); err != nil {
		return err
	}
	frame.payload.Owner.Retain()
	c.enqueueLocked(frame)
	sweepAt := outgoing.deadline
	if !outgoing.method.IsLongPoll {
		sweepAt = min(sweepAt, c.liveness.recordCall(now))
	}
	c.schedule.advance(&e.monitor, c, sweepAt)
	return nil
}

func (c *connection) checkQueueLocked(size, limit int) error {
	if c.queuedBytes+size > limit {
		return Errorf(CodeOverloaded, "queued_bytes=%d plus frame_size=%d exceeds the limit of %d", c.queuedBytes, size, limit)
	}
	return nil
}

// enqueueReply takes over the reference to the payload of reply. A peer that does not read its replies
// first loses their contents, at twice the limit for requests, and then the connection.
func (c *connection) enqueueReply(origin *inboundRequest, reply Message, err error) {
	callID := origin.callID
	if err != nil {
		c.enqueueError(callID, origin, err)
		return
	}
	frame := newOutboundFrame(frameReply, reply)
	frame.callID, frame.origin = callID, origin
	if err = checkFrameSize(frame.size); err == nil {
		if err = c.enqueueWithin(frame, 2*c.endpoint.limits.queuedBytes); err == nil {
			return
		}
		err = Errorf(CodeNoReply, "reply was dropped: %v", err)
	}
	frame.payload.Owner.Release()
	c.enqueueError(callID, origin, err)
}

func (c *connection) enqueueError(callID uint32, origin *inboundRequest, err error) {
	errorReplyCounter.countError(err)
	frame := newOutboundFrame(frameError, ToError(err))
	frame.callID, frame.origin = callID, origin
	c.enqueueOrClose(frame)
}

func (c *connection) enqueueOrClose(frame outboundFrame) {
	if err := c.enqueueWithin(frame, 3*c.endpoint.limits.queuedBytes); err != nil {
		c.close(err)
	}
}

func (c *connection) enqueueWithin(frame outboundFrame, limit int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.checkQueueLocked(frame.size, limit)
	if err == nil {
		c.enqueueLocked(frame)
	}
	return err
}

func (c *connection) enqueueLocked(frame outboundFrame) {
	if c.isClosed.Load() {
		frame.payload.Owner.Release()
		return
	}
	c.queue.push(frame)
	c.queuedBytes += frame.size + queuedFrameOverhead
	c.scheduleFlushLocked()
}

func (c *connection) popFrameLocked() outboundFrame {
	frame := c.queue.pop()
	c.queuedBytes -= frame.size + queuedFrameOverhead
	return frame
}

func (c *connection) scheduleFlushLocked() {
	if !c.isFlushing && c.socket != nil && c.queue.length > 0 {
		c.isFlushing = true
		c.endpoint.writers.submit(c)
	}
}

// dropExpiredFramesLocked frees the queued requests whose calls have failed.
func (c *connection) dropExpiredFramesLocked() {
	for range c.queue.length {
		frame := c.popFrameLocked()
		if frame.kind == frameRequest && c.table.find(frame.callID) == nil {
			frame.payload.Owner.Release()
		} else {
			c.enqueueLocked(frame)
		}
	}
}

// run writes one batch, and queues the connection again if frames remain.
func (c *connection) run() {
	batch := writeBatchPool.Get().(*writeBatch)
	c.fillBatch(batch)
	err := batch.writeTo(c.socket)
	for index := range batch.frames {
		frame := &batch.frames[index]
		frame.payload.Owner.Release()
		if frame.kind == frameReply {
			frame.origin.recycle(frame.message)
		}
	}
	clear(batch.frames)
	batch.frames = batch.frames[:0]
	if cap(batch.plaintext) <= 4*maxBatchBytes {
		writeBatchPool.Put(batch)
	}
	if err != nil {
		c.close(fmt.Errorf("write to address=%v: %w", c.socket.RemoteAddr(), err))
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFlushing = false
	c.scheduleFlushLocked()
}

func (c *connection) fillBatch(batch *writeBatch) {
	now := getInstant()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for size := 0; c.queue.length > 0 && size < maxBatchBytes; {
		frame := c.popFrameLocked()
		if frame.kind == frameRequest {
			outgoing := c.table.find(frame.callID)
			if outgoing == nil || outgoing.deadline <= now {
				frame.payload.Owner.Release()
				continue
			}
			outgoing.mayBeWritten = true
			frame.timeoutUnits = encodeTimeout(outgoing.deadline - now)
		}
		size += frameHeaderSize + frame.size
		cpuload.RecordTransfer(frame.size)
		batch.frames = append(batch.frames, frame)
	}
}

func (b *writeBatch) writeTo(s *socket) (err error) {
	b.plaintext = b.plaintext[:0]
	for index := range b.frames {
		frame := &b.frames[index]
		if b.plaintext, err = frame.appendHeaderAndMessage(b.plaintext); err != nil {
			return err
		}
		s.encodedCount.Add(1)
		if len(frame.payload.Data) <= maxInlinePayloadSize {
			b.plaintext = append(b.plaintext, frame.payload.Data...)
			continue
		}
		if _, err = s.secure.Write(b.plaintext); err != nil {
			return err
		}
		if _, err = s.secure.Write(frame.payload.Data); err != nil {
			return err
		}
		b.plaintext = b.plaintext[:0]
	}
	return s.writeAndFlush(b.plaintext)
}
