package controlapi

import (
	"sync"
	"time"

	"ringstore/internal/base/sched"
)

// Coalescer lets concurrent callers share one execution of a function. Unlike singleflight, a caller
// only shares an execution that starts after its call, as a linearizable read requires.
type Coalescer struct {
	minInterval time.Duration
	execute     func() error

	// executionMutex is held during an execution, and guards startedAt.
	executionMutex sched.SlowMutex
	startedAt      time.Time

	mutex sync.Mutex
	next  *execution
}

type execution struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// NewCoalescer returns a Coalescer whose executions do not overlap and start at least minInterval apart.
func NewCoalescer(minInterval time.Duration, execute func() error) *Coalescer {
	return &Coalescer{minInterval: minInterval, execute: execute}
}

// Run returns the result of the next execution.
func (c *Coalescer) Run() error {
	c.mutex.Lock()
	isFirstCaller := c.next == nil
	if isFirstCaller {
		c.next = &execution{done: make(chan struct{})}
	}
	next := c.next
	c.mutex.Unlock()
	if isFirstCaller {
		next.err = c.executeNext()
		close(next.done)
	}
	<-next.done
	return next.err
}

func (c *Coalescer) executeNext() error {
	c.executionMutex.Lock()
	defer c.executionMutex.Unlock()
	time.Sleep(c.minInterval - time.Since(c.startedAt))
	c.mutex.Lock()
	c.next = nil
	c.mutex.Unlock()
	c.startedAt = time.Now()
	return c.execute()
}
