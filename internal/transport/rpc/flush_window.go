package rpc

import (
	"sync"
	"time"
)

const (
	flushInterval = 500 * time.Microsecond
	// A queue that reaches either limit already makes the cost of its write negligible.
	maxDelayedFrameCount = 16
	maxDelayedBytes      = 128 << 10
)

// flushWindow spaces the writes of an Endpoint while the machine is short of CPU. Its timer fires at multiples of
// flushInterval of the wall clock, so the processes of a machine write together and each receiver wakes once.
type flushWindow struct {
	getUtilization func() float64

	mutex sync.Mutex
	// delayed holds the connections whose isDelayed is set. A timer is pending unless it is empty.
	delayed []*connection
}

// delayFlushLocked reports whether the flushWindow will write the queue of c.
func (c *connection) delayFlushLocked() bool {
	if c.lane != laneDefault || c.queue.length >= maxDelayedFrameCount || c.queuedBytes >= maxDelayedBytes {
		return false
	}
	if w := &c.endpoint.flushWindow; !c.isDelayed && c.window.ComputeLength(flushInterval, w.getUtilization) > 0 {
		c.isDelayed = true
		w.addConnection(c)
	}
	return c.isDelayed
}

func (w *flushWindow) addConnection(c *connection) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.delayed = append(w.delayed, c)
	if len(w.delayed) == 1 {
		time.AfterFunc(flushInterval-time.Duration(time.Now().Nanosecond())%flushInterval, w.flushConnections)
	}
}

func (w *flushWindow) flushConnections() {
	w.mutex.Lock()
	connections := w.delayed
	w.delayed = make([]*connection, 0, len(connections))
	w.mutex.Unlock()
	for _, c := range connections {
		c.mutex.Lock()
		c.isDelayed = false
		if c.needsFlushLocked() {
			c.startFlushLocked()
		}
		c.mutex.Unlock()
	}
}
