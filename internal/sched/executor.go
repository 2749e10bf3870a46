package sched

import "sync"

// maxIdleWorkerCount bounds the goroutines, and thereby the grown stacks, that are kept for reuse.
const maxIdleWorkerCount = 256

// Job is a task that needs no closure.
type Job interface{ Run() }

// JobFunc adapts a function to Job.
type JobFunc func()

// Run implements Job.
func (f JobFunc) Run() { f() }

// Executor runs jobs in FIFO order on reused goroutines. Any job may block.
//
// Invariant: while a job is queued, one worker has been woken and has not yet looked at the queue.
// That standby takes over as soon as a running job blocks or a processor is idle. On a busy process
// it is not scheduled until the running worker has drained the queue, so a batch of jobs costs one
// wake-up, and a flush runs after the handlers that were queued before it.
type Executor struct {
	mutex      sync.Mutex
	queue      FIFO[Job]
	hasStandby bool
	isClosed   bool
	// idleWorkers is a stack, which keeps the most recently used goroutines hot.
	idleWorkers []chan struct{}
}

// Submit never blocks.
func (x *Executor) Submit(j Job) {
	x.mutex.Lock()
	x.queue.Push(j)
	x.wakeStandbyAndUnlock()
}

func (x *Executor) wakeStandbyAndUnlock() {
	if x.hasStandby || x.queue.Len() == 0 {
		x.mutex.Unlock()
		return
	}
	x.hasStandby = true
	last := len(x.idleWorkers) - 1
	if last < 0 {
		x.mutex.Unlock()
		go x.runWorker()
		return
	}
	wake := x.idleWorkers[last]
	x.idleWorkers = x.idleWorkers[:last]
	x.mutex.Unlock()
	wake <- struct{}{}
}

func (x *Executor) runWorker() {
	wake := make(chan struct{}, 1)
	for isOpen := true; isOpen; _, isOpen = <-wake {
		x.mutex.Lock()
		x.hasStandby = false
		for x.queue.Len() > 0 {
			next := x.queue.Pop()
			x.wakeStandbyAndUnlock()
			next.Run()
			x.mutex.Lock()
		}
		if x.isClosed || len(x.idleWorkers) >= maxIdleWorkerCount {
			x.mutex.Unlock()
			return
		}
		x.idleWorkers = append(x.idleWorkers, wake)
		x.mutex.Unlock()
	}
}

// Close ends the idle workers. Jobs that are submitted later still run.
func (x *Executor) Close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isClosed = true
	for _, wake := range x.idleWorkers {
		close(wake)
	}
	x.idleWorkers = nil
}
