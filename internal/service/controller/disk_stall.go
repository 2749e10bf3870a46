package controller

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
)

const (
	defaultStallTimeout = 10 * time.Second
	stallPollInterval   = 100 * time.Millisecond
)

var errDiskStalled = errors.New("a write to the Raft log does not complete: the disk hangs or is full")

// writeTimer measures one write at a time.
type writeTimer struct {
	// startedAt is nil between writes.
	startedAt            atomic.Pointer[time.Time]
	slow, fast, veryFast writeLimit
}

func (w *writeTimer) startWrite() (finishWrite func()) {
	startedAt := time.Now()
	w.startedAt.Store(&startedAt)
	return func() {
		w.recordDuration(time.Since(startedAt))
		w.startedAt.Store(nil)
	}
}

// isDiskStalled reports whether the controller must give up its role until a write completes. It takes no lock.
func (c *controller) isDiskStalled() bool {
	startedAt := c.writes.startedAt.Load()
	return startedAt != nil && time.Since(*startedAt) >= c.options.stallTimeout
}

// serveUnlessStalled is serve, but returns errDiskStalled if the disk is stalled after ctx has ended. Raft then
// still uses the store.
func (c *controller) serveUnlessStalled(ctx context.Context, listener net.Listener) error {
	serving, finish := context.WithCancel(context.WithoutCancel(ctx))
	result := make(chan error, 1)
	go func() {
		defer finish()
		result <- c.serve(ctx, listener)
	}()
	for sched.SleepContext(serving, stallPollInterval) {
		if ctx.Err() != nil && c.isDiskStalled() {
			return errDiskStalled
		}
	}
	return <-result
}
