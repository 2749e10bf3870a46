// Package sched is the only source of time, concurrency and randomness for protocol code.
//
// Code that runs in the seeded simulation follows these rules:
//   - It starts tasks with Runtime.Go and blocks only on a Signal, or on a type of this package
//     that is built on one. It uses no go statement, channel, select, sync.Cond or sync.WaitGroup.
//   - It may use sync.Mutex and sync/atomic, but never blocks while it holds a mutex.
//   - The order of its effects never depends on the iteration order of a map.
package sched

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// Runtime provides the clock, tasks and random numbers of one process.
type Runtime interface {
	// Now returns the local time. Only differences between its results are meaningful.
	Now() time.Time
	// BootNow is like Now, but also advances while the host is suspended. Leases and permits use it.
	// Its results are no deadlines for Signal.Wait.
	BootNow() time.Time
	// Go runs task concurrently.
	Go(task func())
	// Sleep blocks the calling task for duration.
	Sleep(duration time.Duration)
	// NewSignal returns a Signal that has no pending notification.
	NewSignal() Signal
	// Uint64 returns a uniformly distributed random number.
	Uint64() uint64
}

// Signal wakes a task. At most one task waits at a time. It stores at most one pending notification.
type Signal interface {
	// Notify never blocks, and may be called from any task or callback.
	Notify()
	// Wait consumes a notification. It returns false if none arrives before deadline.
	// The zero deadline never expires.
	Wait(deadline time.Time) bool
}

// System is the production Runtime.
type System struct{}

// Now implements Runtime.
func (System) Now() time.Time { return time.Now() }

// Go implements Runtime.
func (System) Go(task func()) { go task() }

// Sleep implements Runtime.
func (System) Sleep(duration time.Duration) { time.Sleep(duration) }

// NewSignal implements Runtime.
func (System) NewSignal() Signal {
	s := new(systemSignal)
	s.changed.L = &s.mutex
	return s
}

// Uint64 implements Runtime. The generator is ChaCha8 with a seed from the operating system.
func (System) Uint64() uint64 { return rand.Uint64() }

// systemSignal is cheaper than a channel, which needs a select and a timer with its own channel for each Wait.
type systemSignal struct {
	mutex     sync.Mutex
	changed   sync.Cond
	isPending bool
	// timer is created by the first Wait that needs it. It wakes the waiter, which then reads the clock.
	timer *time.Timer
}

func (s *systemSignal) Notify() {
	s.mutex.Lock()
	s.isPending = true
	s.mutex.Unlock()
	s.changed.Signal()
}

// wakeWaiter takes the mutex, so that it cannot run between the start of the timer and the wait.
func (s *systemSignal) wakeWaiter() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changed.Signal()
}

func (s *systemSignal) Wait(deadline time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isPending {
		if deadline.IsZero() {
			s.changed.Wait()
			continue
		}
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return false
		}
		if s.timer == nil {
			s.timer = time.AfterFunc(remaining, s.wakeWaiter)
		} else {
			s.timer.Reset(remaining)
		}
		s.changed.Wait()
		s.timer.Stop()
	}
	s.isPending = false
	return true
}

// SleepContext blocks for duration or until ctx ends, and reports whether ctx is still live. It uses the
// real clock, so simulated code cannot call it.
func SleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// Jitter returns a random duration in [duration/2, duration*3/2].
func Jitter(runtime Runtime, duration time.Duration) time.Duration {
	return duration/2 + time.Duration(runtime.Uint64()%uint64(duration+1))
}

// Earliest returns the earlier of a and b.
func Earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
