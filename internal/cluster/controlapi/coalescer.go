package controlapi

import (
	"sync"
	"time"
)

// Coalescer lets concurrent callers share one execution of a function. Unlike singleflight, a caller
// only shares an execution that starts after its call, as a linearizable read requires.
type Coalescer struct {
	minInterval time.Duration
	execute     func() error

	// executionMutex is held during an execution, and guards startedAt.
	executionMutex sync.Mutex
	startedAt      time.Time

	mutex sync.Mutex
	next  func() error
}

// NewCoalescer returns a Coalescer whose executions do not overlap and start at least minInterval apart.
func NewCoalescer(minInterval time.Duration, execute func() error) *Coalescer {
	return &Coalescer{minInterval: minInterval, execute: execute}
}

// Run returns the result of the next execution.
func (c *Coalescer) Run() error {
	c.mutex.Lock()
	if c.next == nil {
		c.next = sync.OnceValue(c.executeNext)
	}
	next := c.next
	c.mutex.Unlock()
	return next()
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
