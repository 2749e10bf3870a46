package sched

import "sync"

// SlowMutex is a mutex that may be held during a sleep. A goroutine that waits for a sync.Mutex stops the clock of
// testing/synctest, so that sleep would never end. The zero value is unlocked. It is not for the tasks of a simulation.
type SlowMutex struct {
	initialization sync.Once
	holders        chan struct{}
}

// Lock serves its callers in order.
func (m *SlowMutex) Lock() {
	m.initialization.Do(func() { m.holders = make(chan struct{}, 1) })
	m.holders <- struct{}{}
}

// Unlock requires that m is locked.
func (m *SlowMutex) Unlock() { <-m.holders }
