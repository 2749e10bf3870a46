package candidates

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// replicaQueue holds the replicas that a pass has still to visit.
type replicaQueue struct {
	*device
	partitions []ring.PartitionID
	// hasSkipped means that the pass has left records in a replica.
	hasSkipped bool
	retryAt    time.Time
}

// FillPlan visits a replica that has filled a batch again, for as long as its removals succeed.
func (q *replicaQueue) FillPlan(m *catalog.Map, plan *removal.PendingPlan) error {
	var unfinished []ring.PartitionID
	q.retryAt = q.Runtime.Now().Add(jobs.GetRetryDelay(m))
	plan.Finish = func(served *removal.Outcome) error {
		q.hasSkipped = q.hasSkipped || len(served.Unsettled) > 0
		if served.RemovedCount > 0 {
			q.partitions = append(q.partitions, unfinished...)
		}
		return nil
	}
	for recordCount := 0; len(q.partitions) > 0 && recordCount < removal.PlanSize &&
		len(plan.Targets) < removal.PlanTargetCount; recordCount++ {
		partition := q.partitions[0]
		q.partitions, plan.Cost = q.partitions[1:], plan.Cost+jobs.ReadCost
		switch found, err := q.removals.PlanRecords(plan.Job, q.ID, partition); {
		case err != nil:
			q.hasSkipped = true
			if rpc.GetCode(err) != rpc.CodeConflict {
				return err
			}
		case found != nil:
			count := len(found.Keys())
			plan.Targets, recordCount = append(plan.Targets, removal.Target{Device: q.ID, Partition: partition}), recordCount+count
			if count == register.MaxBatchSize {
				unfinished = append(unfinished, partition)
			}
		}
	}
	return nil
}

// recordsPlanner plans tombstones and surplus records.
type recordsPlanner struct{ replicaQueue }

func newRecordsPlanner(d *device) removal.Planner { return &recordsPlanner{replicaQueue{device: d}} }

// IsDue starts a pass, unless one is in progress.
func (p *recordsPlanner) IsDue(*catalog.Map) bool {
	if len(p.partitions) == 0 && p.Runtime.Now().After(p.retryAt) {
		// The only error is an unknown device.
		p.partitions, _ = p.Replicas.ListRemovalCandidates(p.ID)
	}
	return len(p.partitions) > 0
}

// finishedBucketsPlanner plans the records of deleted and purged buckets. One pass covers all buckets that
// have been finished for long enough to be below a checkpoint.
type finishedBucketsPlanner struct {
	replicaQueue
	// coveredCount is the number of such buckets at startedAt, which is a cluster time.
	coveredCount int
	startedAt    time.Time
}

func newFinishedBucketsPlanner(d *device) removal.Planner {
	return &finishedBucketsPlanner{replicaQueue: replicaQueue{device: d}}
}

// IsDue starts a pass, unless one is in progress.
func (p *finishedBucketsPlanner) IsDue(m *catalog.Map) bool {
	now, settleTime := p.Maps.ClusterTime(), 4*jobs.GetRetryDelay(m)+m.Settings.GetCheckpointDeferral()
	if len(p.partitions) > 0 || now.Sub(p.startedAt) < settleTime {
		return len(p.partitions) > 0
	}
	finishedCount := 0
	for bucket := range m.AllBuckets() {
		if bucket.IsFinished() && now.Sub(time.UnixMilli(bucket.StateSince)) >= settleTime {
			finishedCount++
		}
	}
	if finishedCount > p.coveredCount || finishedCount > 0 && (p.hasSkipped || now.Sub(p.startedAt) >= getSweepInterval(m, 0)) {
		p.coveredCount, p.startedAt, p.hasSkipped = finishedCount, now, false
		// The only error is an unknown device.
		p.partitions, _ = p.Replicas.ListHeldPartitions(p.ID)
	}
	return len(p.partitions) > 0
}
