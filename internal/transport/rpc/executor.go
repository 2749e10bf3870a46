package rpc

import (
	"ringstore/internal/base/cpuload"
	"sync"
)

// maxIdleWorkerCount bounds the goroutines, and thereby the grown stacks, that are kept for reuse.
const maxIdleWorkerCount = 128

type job interface{ run() }

type jobFunc func()

func (f jobFunc) run() { f() }

// executor runs jobs in FIFO order on reused goroutines. Any job may block.
//
// Invariant: while a job is queued, one worker has been woken and has not yet looked at the queue.
// That standby takes over as soon as a running job blocks or a processor is idle. On a busy process
// it is not scheduled until the running worker has drained the queue, so a batch of jobs costs one
// wake-up.
type executor struct {
	// yieldsFirst makes a woken worker let the runnable goroutines go first. It is constant.
	yieldsFirst bool

	mutex      sync.Mutex
	queue      fifo[job]
	hasStandby bool
	isClosed   bool
	// idleWorkers is a stack, which keeps the most recently used goroutines hot.
	idleWorkers []chan struct{}
}

func (x *executor) submit(j job) {
	x.mutex.Lock()
	x.queue.push(j)
	x.wakeStandbyAndUnlock()
}

func (x *executor) wakeStandbyAndUnlock() {
	if x.hasStandby || x.queue.length == 0 {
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

func (x *executor) runWorker() {
	wake := make(chan struct{}, 1)
	for isOpen := true; isOpen; _, isOpen = <-wake {
		if x.yieldsFirst {
			cpuload.Yield()
		}
		x.mutex.Lock()
		x.hasStandby = false
		for x.queue.length > 0 {
			next := x.queue.pop()
			x.wakeStandbyAndUnlock()
			next.run()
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

// close ends the idle workers. Jobs that are submitted later still run.
func (x *executor) close() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isClosed = true
	for _, wake := range x.idleWorkers {
		close(wake)
	}
	x.idleWorkers = nil
}
