package sim

import (
	"time"

	"ringstore/internal/base/sched"
)

// Process is one run of a program. It implements sched.Runtime.
type Process struct {
	world              *World
	isKilled, isPaused bool
	// deferred holds the events that came due during a pause.
	deferred []func()
	// clockOffset makes the clocks of processes incomparable.
	suspendedDuration time.Duration
	clockOffset       time.Duration
	// Each event takes eventCost of one processor, which has run all earlier ones at the World's elapsed time idleAt.
	eventCost, idleAt time.Duration
}

// NewProcess returns a running Process without tasks.
func (w *World) NewProcess() *Process {
	return &Process{world: w, clockOffset: w.DrawDuration(time.Minute)}
}

// Now implements sched.Runtime.
func (p *Process) Now() time.Time { return p.world.Now().Add(p.clockOffset) }

// BootNow implements sched.Runtime.
func (p *Process) BootNow() time.Time { return p.Now().Add(p.suspendedDuration) }

// AddSuspension advances only BootNow, as a suspension of the host for duration does.
func (p *Process) AddSuspension(duration time.Duration) { p.suspendedDuration += duration }

// ShiftClock adds offset to all later results of Now. The clock is monotonic, so a negative offset
// must precede the first task.
func (p *Process) ShiftClock(offset time.Duration) { p.clockOffset += offset }

// Go implements sched.Runtime.
func (p *Process) Go(task func()) {
	p.world.scheduleOn(p, p.world.drawTaskDelay(), func() { p.world.startTask(p, task) })
}

// Sleep implements sched.Runtime.
func (p *Process) Sleep(duration time.Duration) { p.NewSignal().Wait(p.Now().Add(duration)) }

// NewSignal implements sched.Runtime.
func (p *Process) NewSignal() sched.Signal { return &signal{process: p} }

// Uint64 implements sched.Runtime.
func (p *Process) Uint64() uint64 { return p.world.Random.Uint64() }

// Run runs task on p and the World until task returns. It reports false after timeout.
func (p *Process) Run(timeout time.Duration, task func()) bool {
	isDone := false
	p.Go(func() {
		task()
		isDone = true
	})
	return p.world.RunUntil(timeout, func() bool { return isDone })
}

// Kill stops p permanently. Its tasks do not unwind.
func (p *Process) Kill() { p.isKilled, p.deferred = true, nil }

// Pause stops p until Resume. Its clock continues.
func (p *Process) Pause() { p.isPaused = true }

// Resume ends a pause. The events that came due run in a random order.
func (p *Process) Resume() {
	for _, run := range p.deferred {
		p.world.scheduleOn(p, p.world.drawTaskDelay(), run)
	}
	p.isPaused, p.deferred = false, nil
}

// SetEventCost makes each later event of p, such as the start of a task or the arrival of a message, take cost of its only
// processor. Events then wait for each other, so its delay depends on its load. With 0, the default, they take no time.
func (p *Process) SetEventCost(cost time.Duration) { p.eventCost = cost }

// queueEvent calls run once the processor has finished all earlier events.
func (p *Process) queueEvent(run func()) {
	p.idleAt = max(p.idleAt, p.world.elapsed) + p.eventCost
	p.world.Schedule(p.idleAt-p.world.elapsed, func() {
		switch {
		case p.isKilled:
		case p.isPaused:
			p.deferred = append(p.deferred, run)
		default:
			run()
		}
	})
}

// IsKilled reports whether Kill has been called.
func (p *Process) IsKilled() bool { return p.isKilled }

// IsPaused reports whether p is paused.
func (p *Process) IsPaused() bool { return p.isPaused }

type signal struct {
	process   *Process
	isPending bool
	waiter    *task
	// waitCount tells a timeout whether its Wait call is still the current one.
	waitCount int
}

func (s *signal) Notify() {
	s.isPending = true
	s.wakeWaiter()
}

func (s *signal) wakeWaiter() {
	if waiter, world := s.waiter, s.process.world; waiter != nil {
		s.waiter = nil
		world.scheduleOn(waiter.process, world.drawTaskDelay(), func() { world.resumeTask(waiter) })
	}
}

func (s *signal) Wait(deadline time.Time) bool {
	if !s.isPending {
		if s.waiter != nil {
			panic("sim: two tasks wait for one signal")
		}
		running := s.process.world.getRunningTask()
		s.waiter = running
		s.waitCount++
		if waitCount := s.waitCount; !deadline.IsZero() {
			s.process.world.scheduleOn(running.process, deadline.Sub(s.process.Now()), func() {
				if s.waitCount == waitCount {
					s.wakeWaiter()
				}
			})
		}
		running.suspend()
	}
	wasPending := s.isPending
	s.isPending = false
	return wasPending
}
