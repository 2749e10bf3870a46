package rpc

import (
	"ringstore/internal/cpuload"
	"sync"
	"time"
)

const (
	maxFlushWindow = 2 * time.Millisecond
	// A queue that reaches either limit already makes the cost of its write negligible.
	maxDelayedFrameCount = 16
	maxDelayedBytes      = 128 << 10
)

// flushWindow spaces the writes of an Endpoint while the machine is short of CPU. All connections share
// one timer, so their writes also share a wake-up.
type flushWindow struct {
	getUtilization func() float64

	mutex sync.Mutex
	// delayed holds the connections whose isDelayed is set. A timer is pending unless it is empty.
	delayed   []*connection
	lastFlush instant
}

// delayFlushLocked reports whether the flushWindow will write the queue of c.
func (c *connection) delayFlushLocked() bool {
	if c.lane != laneDefault || c.queue.length >= maxDelayedFrameCount || c.queuedBytes >= maxDelayedBytes {
		return false
	}
	if w := &c.endpoint.flushWindow; !c.isDelayed {
		if length := c.window.ComputeLength(maxFlushWindow, w.getUtilization); length > 0 {
			c.isDelayed = true
			w.addConnection(c, length)
		}
	}
	return c.isDelayed
}

func (w *flushWindow) addConnection(c *connection, length time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.delayed = append(w.delayed, c); len(w.delayed) == 1 {
		if cpuload.X.Load().Align == 1 {
			time.AfterFunc(length-time.Duration(time.Now().UnixNano())%length, w.flushConnections)
			return
		}
		time.AfterFunc(w.lastFlush+length-getInstant(), w.flushConnections)
	}
}

func (w *flushWindow) flushConnections() {
	w.mutex.Lock()
	connections := w.delayed
	w.delayed, w.lastFlush = make([]*connection, 0, len(connections)), getInstant()
	w.mutex.Unlock()
	for _, c := range connections {
		c.mutex.Lock()
		if c.isDelayed = false; c.needsFlushLocked() {
			c.startFlushLocked()
		}
		c.mutex.Unlock()
	}
}
