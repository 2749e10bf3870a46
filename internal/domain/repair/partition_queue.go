package repair

import (
	"math"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

const (
	// After stallTimeout without a finished step, a further partition starts, so that one that waits for a timeout blocks no other.
	stallTimeout = 3 * time.Second
	// limitPollInterval separates the evaluations of the limit while a partition waits.
	limitPollInterval = 50 * time.Millisecond
)

// PartitionJob is work on several partitions, each of which is a sequence of steps.
type PartitionJob struct {
	// Placements is in the order of priority.
	Placements []ring.Placement
	// Deadline, unless it is zero, ends the job, but not before some step has succeeded.
	Deadline time.Time
	// IsUrgent, if set, selects the partitions that start at once.
	IsUrgent func(ring.Placement) bool
	// RunStep runs the next step of Placements[index] under the Pacer. An error ends the work on that partition.
	RunStep func(index int) (hasMore bool, err error)
}

// partitionQueue is one run of a PartitionJob.
type partitionQueue struct {
	PartitionJob
	pacer *Pacer
	m     *catalog.Map
	// startLock guards nextIndex. Its holder waits for finished.
	startLock    *sched.Semaphore
	nextIndex    int
	finished     sched.Signal
	runningCount atomic.Int32
	hasSucceeded atomic.Bool
	// progressTime is the Unix time in nanoseconds at which a partition last started or a step last ended.
	progressTime atomic.Int64
}

// RunPartitions finishes the partitions of job one after another, with only as many at once as the pace has steps. The
// pauses of a Pacer alone would admit ever more steps as these get slower. It returns the error of each partition.
func (p *Pacer) RunPartitions(m *catalog.Map, job PartitionJob) (hasSucceeded bool, errs []error) {
	q := &partitionQueue{PartitionJob: job, pacer: p, m: m, startLock: sched.NewSemaphore(p.runtime, 1), finished: p.runtime.NewSignal()}
	errs = make([]error, len(job.Placements))
	sched.ForEach(p.runtime, len(errs), StepConcurrency, func(int) {
		index := q.admitPartition()
		for hasMore := true; hasMore && errs[index] == nil && !q.isExpired(); {
			hasMore, errs[index] = job.RunStep(index)
			q.hasSucceeded.CompareAndSwap(false, errs[index] == nil)
			q.progressTime.Store(p.runtime.Now().UnixNano())
		}
		q.runningCount.Add(-1)
		q.finished.Notify()
	})
	return q.hasSucceeded.Load(), errs
}

func (q *partitionQueue) isExpired() bool {
	return q.hasSucceeded.Load() && !q.Deadline.IsZero() && !q.pacer.runtime.Now().Before(q.Deadline)
}

// admitPartition returns the index of the next partition, once that may start or the job has expired.
func (q *partitionQueue) admitPartition() int {
	runtime := q.pacer.runtime
	q.startLock.Acquire(1, time.Time{})
	defer q.startLock.Release(1)
	for !q.isExpired() && !q.mayStart(q.Placements[q.nextIndex]) {
		q.finished.Wait(runtime.Now().Add(limitPollInterval))
	}
	q.runningCount.Add(1)
	q.progressTime.Store(runtime.Now().UnixNano())
	q.nextIndex++
	return q.nextIndex - 1
}

// mayStart does not count the partitions that may be in a large transfer, which has its own pace.
func (q *partitionQueue) mayStart(placement ring.Placement) bool {
	p := q.pacer
	return q.runningCount.Load() == 0 || q.IsUrgent != nil && q.IsUrgent(placement) ||
		p.runtime.Now().UnixNano()-q.progressTime.Load() >= int64(stallTimeout) ||
		float64(q.runningCount.Load()-p.transferCount.Load()) < math.Ceil(p.computeConcurrency(p.selectPace(q.m, placement)))
}
