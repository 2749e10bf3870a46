// Package sim runs production code in one thread under a seeded schedule, with a virtual clock and
// network. A seed replays exactly.
package sim

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// StartTime is the virtual time at which every World begins.
var StartTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World owns the clock, the random source and all tasks. It is not safe for concurrent use.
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

// task is a reusable coroutine.
type task struct {
	body    func()
	process *Process
	resume  func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
}

// worldClosed is the panic value that unwinds blocked tasks in Close.
type worldClosed struct{}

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

// Close ends all tasks.
func (w *World) Close() {
	w.isClosed = true
	for _, t := range w.tasks {
		w.running = t
		t.stop()
	}
}

func (w *World) startTask(process *Process, body func()) {
	var t *task
	if last := len(w.idleTasks) - 1; last >= 0 {
		t, w.idleTasks = w.idleTasks[last], w.idleTasks[:last]
	} else {
		t = &task{}
		t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) { w.runTaskLoop(t, yield) })
		w.tasks = append(w.tasks, t)
	}
	t.process, t.body = process, body
	w.resumeTask(t)
}

func (w *World) runTaskLoop(t *task, yield func(struct{}) bool) {
	defer func() {
		// Deferred calls of an unwinding task may fail on state that other tasks have left half changed.
		if value := recover(); value != nil && !w.isClosed {
			// iter.Pull passes on the value without the stack of the coroutine.
			panic(fmt.Sprintf("%v\n%s", value, debug.Stack()))
		}
	}()
	t.yield = yield
	for {
		t.body()
		t.body, w.idleTasks = nil, append(w.idleTasks, t)
		if !yield(struct{}{}) {
			return
		}
	}
}

func (w *World) resumeTask(t *task) {
	w.running = t
	t.resume()
	w.running = nil
}

func (w *World) getRunningTask() *task {
	if w.running == nil {
		panic("sim: blocking call outside a task")
	}
	return w.running
}

func (t *task) suspend() {
	if !t.yield(struct{}{}) {
		panic(worldClosed{})
	}
}
