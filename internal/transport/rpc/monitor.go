package rpc

import (
	"math"
	"sync"
	"time"
)

// instant is a monotonic time, as the duration since origin.
type instant = time.Duration

const (
	never instant = math.MaxInt64
	// sweepResolution is the grid to which sweeps are rounded up, so that they coalesce.
	sweepResolution = 10 * time.Millisecond
	// stallThreshold is the lateness of a sweep that shows that this process was not running.
	stallThreshold = 20 * time.Millisecond
)

var origin = time.Now()

func getInstant() instant { return time.Since(origin) }

func toInstant(t time.Time) instant { return min(t.Sub(origin), never/2) }

// sweeper owns calls, whose deadlines it enforces.
type sweeper interface {
	// sweep does the work that is due, and schedules the next sweep if one is needed.
	// wasStalled means that this process may have missed inbound bytes.
	sweep(now instant, wasStalled bool)
}

// monitor drives all the sweepers of an Endpoint from one timer, which is stopped when none is due.
type monitor struct {
	mutex sync.Mutex
	due   map[sweeper]instant
	timer *time.Timer
	// wakeAt is 0 while timer is not pending.
	wakeAt instant
}

// sweepSchedule is the time of the next sweep of one sweeper, or 0. The sweeper's lock guards it.
type sweepSchedule instant

// advance ensures that target is swept soon after at. It is cheap if a sweep is due by then.
func (s *sweepSchedule) advance(m *monitor, target sweeper, at instant) {
	if at != never && (*s == 0 || at < instant(*s)) {
		*s = sweepSchedule(m.schedule(target, at))
	}
}

func (m *monitor) schedule(target sweeper, at instant) instant {
	at = at.Truncate(sweepResolution) + sweepResolution
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.due == nil {
		m.due = map[sweeper]instant{}
	}
	m.due[target] = at
	m.armTimerLocked(at)
	return at
}

func (m *monitor) unschedule(target sweeper) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.due, target)
}

func (m *monitor) armTimerLocked(at instant) {
	if m.wakeAt != 0 && m.wakeAt <= at {
		return
	}
	m.wakeAt = at
	if m.timer == nil {
		m.timer = time.AfterFunc(at-getInstant(), m.runSweeps)
	} else {
		m.timer.Reset(at - getInstant())
	}
}

func (m *monitor) runSweeps() {
	var targets []sweeper
	m.mutex.Lock()
	now, next := getInstant(), never
	wasStalled := m.wakeAt != 0 && now-m.wakeAt > stallThreshold
	m.wakeAt = 0
	for target, at := range m.due {
		if at <= now {
			targets = append(targets, target)
			delete(m.due, target)
		} else {
			next = min(next, at)
		}
	}
	if next != never {
		m.armTimerLocked(next)
	}
	m.mutex.Unlock()
	for _, target := range targets {
		target.sweep(now, wasStalled)
	}
}
