// Package sim runs production code in one thread under a seeded schedule, with a virtual clock and
// network. A seed replays exactly.
package sim

import (
	"math/rand/v2"
	"time"
)

// StartTime is the virtual time at which every World begins.
var StartTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World owns the clock, the random source and all tasks. It is not safe for concurrent use, nor in a testing/synctest bubble.
type World struct {
	Seed   uint64
	Random *rand.Rand
	// MaxTaskDelay bounds the random delay before a runnable task runs.
	MaxTaskDelay time.Duration
	// TaskStallRate is the probability that a runnable task is delayed by up to MaxTaskStall instead.
	TaskStallRate float64
	MaxTaskStall  time.Duration

	elapsed    time.Duration
	events     eventQueue
	eventCount uint64
	tasks      []*task
	idleTasks  []*task
	running    *task
	isClosed   bool
}

// NewWorld returns a World whose schedule is determined by seed. The caller must Close it.
func NewWorld(seed uint64) *World {
	return &World{Seed: seed, Random: rand.New(rand.NewPCG(seed, 1)), MaxTaskDelay: 20 * time.Microsecond}
}

// Now returns the true virtual time.
func (w *World) Now() time.Time { return StartTime.Add(w.elapsed) }

// EventCount returns the number of events scheduled so far. Equal runs have equal counts.
func (w *World) EventCount() uint64 { return w.eventCount }

// DrawBool returns true with the given probability.
func (w *World) DrawBool(probability float64) bool {
	return probability > 0 && w.Random.Float64() < probability
}

// DrawDuration returns a uniformly distributed duration in [0, limit].
func (w *World) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.Random.Int64N(int64(limit) + 1))
}

// DrawElement returns a random element of values, which must not be empty.
func DrawElement[T any](w *World, values ...T) T { return values[w.Random.IntN(len(values))] }

// Schedule calls run after delay, outside any task. run must not block.
func (w *World) Schedule(delay time.Duration, run func()) { w.scheduleOn(nil, delay, run) }

func (w *World) scheduleOn(process *Process, delay time.Duration, run func()) {
	w.eventCount++
	w.events.push(w.elapsed, event{w.elapsed + max(delay, 0), w.eventCount, process, run})
}

func (w *World) drawTaskDelay() time.Duration {
	if w.DrawBool(w.TaskStallRate) {
		return w.DrawDuration(w.MaxTaskStall)
	}
	return w.DrawDuration(w.MaxTaskDelay)
}

// RunUntil runs events until isDone returns true or timeout has passed, and returns isDone's result.
func (w *World) RunUntil(timeout time.Duration, isDone func() bool) bool {
	end := w.elapsed + timeout
	for !isDone() {
		next, found := w.events.popUntil(end)
		if !found {
			w.elapsed = end
			return isDone()
		}
		w.elapsed = max(w.elapsed, next.at)
		switch process := next.process; {
		case process != nil && process.isKilled:
		case process != nil && process.isPaused:
			process.deferred = append(process.deferred, next.run)
		case process != nil && process.eventCost > 0:
			process.queueEvent(next.run)
		default:
			next.run()
		}
	}
	return true
}

// RunFor runs all events of the next duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// SkipTime advances the clock without running any event, as if all processes were paused for duration.
// It is called between runs.
func (w *World) SkipTime(duration time.Duration) { w.elapsed += duration }
