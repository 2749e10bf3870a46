package rpc

import (
	"os"
	"sync"
	"time"
)

var tick, _ = time.ParseDuration(os.Getenv("X_TICK"))
var isAligned = os.Getenv("X_ALIGN") != ""

type flushWindow struct {
	mutex   sync.Mutex
	waiting []*connection
	timer   *time.Timer
	last    time.Time
}

func (w *flushWindow) add(c *connection) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waiting = append(w.waiting, c); len(w.waiting) > 1 {
		return
	}
	delay := tick - time.Since(w.last)
	if isAligned {
		delay = tick - time.Duration(time.Now().UnixNano())%tick
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(delay, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.last = time.Now()
			for _, c := range w.waiting {
				c.endpoint.executor.submit(c)
			}
			w.waiting = w.waiting[:0]
		})
	} else {
		w.timer.Reset(delay)
	}
}
