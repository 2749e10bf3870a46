package sched

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Queue delivers values from callbacks to one consuming task. Producers bound its length.
type Queue[T any] struct {
	signal Signal
	mutex  sync.Mutex
	values []T
}

// NewQueue returns an empty Queue.
func NewQueue[T any](runtime Runtime) *Queue[T] { return &Queue[T]{signal: runtime.NewSignal()} }

// Push appends value and never blocks.
func (q *Queue[T]) Push(value T) {
	q.mutex.Lock()
	q.values = append(q.values, value)
	q.mutex.Unlock()
	q.signal.Notify()
}

// Pop removes the oldest value. It returns false if the queue stays empty until deadline.
func (q *Queue[T]) Pop(deadline time.Time) (T, bool) {
	var zero T
	for {
		q.mutex.Lock()
		if len(q.values) > 0 {
			value := q.values[0]
			q.values[0], q.values = zero, q.values[1:]
			q.mutex.Unlock()
			return value, true
		}
		q.mutex.Unlock()
		if !q.signal.Wait(deadline) {
			return zero, false
		}
	}
}

// Event is a one-time broadcast. The zero value has not occurred.
type Event struct {
	mutex   sync.Mutex
	isSet   bool
	waiters []Signal
}

// Set wakes all current and future waiters.
func (e *Event) Set() {
	e.mutex.Lock()
	waiters := e.waiters
	e.isSet, e.waiters = true, nil
	e.mutex.Unlock()
	for _, waiter := range waiters {
		waiter.Notify()
	}
}

// IsSet reports whether Set has been called.
func (e *Event) IsSet() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isSet
}

// Wait reports whether Set was called before deadline.
func (e *Event) Wait(runtime Runtime, deadline time.Time) bool {
	e.mutex.Lock()
	if e.isSet {
		e.mutex.Unlock()
		return true
	}
	signal := runtime.NewSignal()
	e.waiters = append(e.waiters, signal)
	e.mutex.Unlock()
	if signal.Wait(deadline) {
		return true
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.waiters = slices.DeleteFunc(e.waiters, func(waiter Signal) bool { return waiter == signal })
	return e.isSet
}

// Semaphore is a weighted semaphore that serves waiters in arrival order.
type Semaphore struct {
	runtime   Runtime
	mutex     sync.Mutex
	available int64
	waiters   []*semaphoreWaiter
}

type semaphoreWaiter struct {
	weight    int64
	signal    Signal
	isGranted bool
}

// NewSemaphore returns a Semaphore with capacity units available.
func NewSemaphore(runtime Runtime, capacity int64) *Semaphore {
	return &Semaphore{runtime: runtime, available: capacity}
}

// Acquire reports whether it obtained weight units before deadline.
func (s *Semaphore) Acquire(weight int64, deadline time.Time) bool {
	s.mutex.Lock()
	if len(s.waiters) == 0 && s.available >= weight {
		s.available -= weight
		s.mutex.Unlock()
		return true
	}
	waiter := &semaphoreWaiter{weight: weight, signal: s.runtime.NewSignal()}
	s.waiters = append(s.waiters, waiter)
	s.mutex.Unlock()
	waiter.signal.Wait(deadline)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !waiter.isGranted {
		s.waiters = slices.DeleteFunc(s.waiters, func(other *semaphoreWaiter) bool { return other == waiter })
		s.grantLocked()
	}
	return waiter.isGranted
}

// Release returns weight units.
func (s *Semaphore) Release(weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.available += weight
	s.grantLocked()
}

func (s *Semaphore) grantLocked() {
	for len(s.waiters) > 0 && s.waiters[0].weight <= s.available {
		waiter := s.waiters[0]
		s.waiters = s.waiters[1:]
		s.available -= waiter.weight
		waiter.isGranted = true
		waiter.signal.Notify()
	}
}

// ForEach calls visit for each index in [0, count) on at most concurrency tasks, the caller's
// included, and returns when all calls have returned.
func ForEach(runtime Runtime, count, concurrency int, visit func(index int)) {
	if count == 0 {
		return
	}
	var nextIndex, workerCount atomic.Int64
	var finished Event
	runWorker := func() {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			visit(index)
		}
		if workerCount.Add(-1) == 0 {
			finished.Set()
		}
	}
	taskCount := min(count, concurrency)
	workerCount.Store(int64(taskCount))
	for range taskCount - 1 {
		runtime.Go(runWorker)
	}
	runWorker()
	finished.Wait(runtime, time.Time{})
}

// TryEach is ForEach for a visit that can fail. It visits every index, and returns the error of the
// lowest one that failed.
func TryEach(runtime Runtime, count, concurrency int, visit func(index int) error) error {
	errs := make([]error, count)
	ForEach(runtime, count, concurrency, func(index int) { errs[index] = visit(index) })
	return cmp.Or(errs...)
}
