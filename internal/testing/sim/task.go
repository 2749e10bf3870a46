package sim

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync"
)

// task runs one body after another for its World.
type task struct {
	world   *World
	process *Process
	// body is nil while the task is idle, and coroutine is nil after Close.
	body      func()
	coroutine *coroutine
}

type coroutine struct {
	task   *task
	resume func() (_ struct{}, isAlive bool)
	yield  func(struct{}) bool
}

// freeCoroutines passes coroutines from one World to the next. The race detector never frees its state of a coroutine that has ended,
// which added up to over 10 GiB in one package.
var freeCoroutines struct {
	mutex sync.Mutex
	stack []*coroutine
}

// worldClosed is the panic value that unwinds blocked tasks in Close.
type worldClosed struct{}

func acquireCoroutine() (c *coroutine) {
	freeCoroutines.mutex.Lock()
	defer freeCoroutines.mutex.Unlock()
	if last := len(freeCoroutines.stack) - 1; last >= 0 {
		c, freeCoroutines.stack = freeCoroutines.stack[last], freeCoroutines.stack[:last]
		return c
	}
	c = new(coroutine)
	c.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		for c.yield = yield; ; yield(struct{}{}) {
			c.task.runBody()
		}
	})
	return c
}

func releaseCoroutine(c *coroutine) {
	c.task = nil
	freeCoroutines.mutex.Lock()
	defer freeCoroutines.mutex.Unlock()
	freeCoroutines.stack = append(freeCoroutines.stack, c)
}

// Close ends all tasks.
func (w *World) Close() {
	w.isClosed = true
	for _, t := range w.tasks {
		// A coroutine is dead if its body has panicked, or called runtime.Goexit.
		isAlive := true
		if t.body != nil {
			w.running = t
			_, isAlive = t.coroutine.resume()
		}
		if isAlive {
			releaseCoroutine(t.coroutine)
		}
		t.coroutine = nil
	}
	w.tasks, w.idleTasks = nil, nil
}

func (w *World) startTask(process *Process, body func()) {
	var t *task
	if last := len(w.idleTasks) - 1; last >= 0 {
		t, w.idleTasks = w.idleTasks[last], w.idleTasks[:last]
	} else {
		t = &task{world: w, coroutine: acquireCoroutine()}
		t.coroutine.task = t
		w.tasks = append(w.tasks, t)
	}
	t.process, t.body = process, body
	w.resumeTask(t)
}

func (t *task) runBody() {
	defer func() {
		// Deferred calls of an unwinding task may fail on state that other tasks have left half changed.
		if value := recover(); value != nil && !t.world.isClosed {
			// iter.Pull passes on the value without the stack of the coroutine.
			panic(fmt.Sprintf("%v\n%s", value, debug.Stack()))
		}
	}()
	t.body()
	t.body, t.world.idleTasks = nil, append(t.world.idleTasks, t)
}

func (w *World) resumeTask(t *task) {
	if t.coroutine == nil {
		return
	}
	w.running = t
	t.coroutine.resume()
	w.running = nil
}

func (w *World) getRunningTask() *task {
	if w.running == nil {
		panic("sim: blocking call outside a task")
	}
	return w.running
}

func (t *task) suspend() {
	if !t.world.isClosed {
		t.coroutine.yield(struct{}{})
	}
	if t.world.isClosed {
		panic(worldClosed{})
	}
}
