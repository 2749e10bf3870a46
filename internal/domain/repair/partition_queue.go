package repair

import (
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

// PartitionJob is work on several partitions, each of which is a sequence of steps.
type PartitionJob struct {
	// Placements is in the order of priority.
	Placements []ring.Placement
	// Deadline ends the job, but not before some step has succeeded.
	Deadline time.Time
	// IsUrgent selects the partitions that wait for no budget.
	IsUrgent func(ring.Placement) bool
	// RunStep runs the next step of Placements[index]. An error ends the work on that partition.
	RunStep func(index int, isUrgent bool) (hasMore bool, err error)
}

// partitionQueue is one run of a PartitionJob.
type partitionQueue struct {
	PartitionJob
	runtime      sched.Runtime
	errs         []error
	results      *sched.Queue[stepResult]
	hasSucceeded atomic.Bool
	// ready holds, in ascending order, the indexes of the partitions that have a next step and none in progress.
	ready        []int
	runningCount int
}

type stepResult struct {
	index   int
	hasMore bool
}

// RunPartitions gives each step that the budget admits to the first partition that has none in progress. So partitions finish
// one after another, and one that stalls blocks no other. It returns the error of each partition.
func (r *StepRunner) RunPartitions(m *catalog.Map, job PartitionJob) (hasSucceeded bool, errs []error) {
	q := &partitionQueue{
		PartitionJob: job, runtime: r.runtime, errs: make([]error, len(job.Placements)), results: sched.NewQueue[stepResult](r.runtime),
	}
	for index := range job.Placements {
		q.ready = append(q.ready, index)
	}
	for q.waitUntilStartable() {
		position := slices.IndexFunc(q.ready, func(index int) bool { return job.IsUrgent(job.Placements[index]) })
		if position < 0 {
			r.WaitForStep(ComputeUrgency(m, job.Placements[q.ready[0]]))
			q.collectResults()
		}
		q.startStep(max(position, 0), position >= 0)
	}
	return q.hasSucceeded.Load(), q.errs
}

func (q *partitionQueue) isExpired() bool {
	return q.hasSucceeded.Load() && !q.runtime.Now().Before(q.Deadline)
}

// waitUntilStartable returns false once the job has ended.
func (q *partitionQueue) waitUntilStartable() bool {
	q.collectResults()
	for len(q.ready) == 0 || q.runningCount == StepConcurrency || q.isExpired() {
		if q.runningCount == 0 {
			return false
		}
		q.receiveResult(time.Time{})
	}
	return true
}

func (q *partitionQueue) collectResults() {
	for hasResult := true; hasResult && q.runningCount > 0; {
		hasResult = q.receiveResult(q.runtime.Now())
	}
}

func (q *partitionQueue) receiveResult(deadline time.Time) bool {
	result, isReceived := q.results.Pop(deadline)
	if isReceived {
		q.runningCount--
	}
	if result.hasMore {
		position, _ := slices.BinarySearch(q.ready, result.index)
		q.ready = slices.Insert(q.ready, position, result.index)
	}
	return isReceived
}

// startStep lets an urgent partition continue on its task, because the caller may wait for the budget of another.
func (q *partitionQueue) startStep(position int, isUrgent bool) {
	index := q.ready[position]
	q.ready, q.runningCount = slices.Delete(q.ready, position, position+1), q.runningCount+1
	q.runtime.Go(func() {
		hasMore := q.runStep(index, isUrgent)
		for hasMore && !q.isExpired() && q.IsUrgent(q.Placements[index]) {
			hasMore = q.runStep(index, true)
		}
		q.results.Push(stepResult{index: index, hasMore: hasMore})
	})
}

func (q *partitionQueue) runStep(index int, isUrgent bool) (hasMore bool) {
	hasMore, q.errs[index] = q.RunStep(index, isUrgent)
	q.hasSucceeded.CompareAndSwap(false, q.errs[index] == nil)
	return hasMore && q.errs[index] == nil
}
