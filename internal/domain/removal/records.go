package removal

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// recordCost is the number of bytes that the throttle charges for one local record.
const recordCost = 512

// planRecords returns the evidence of job for one replica, or nil.
func (d *device) planRecords(job Job, partition ring.PartitionID) (*register.RecordRemoval, error) {
	if job == JobFinishedBuckets {
		return d.Replicas.PlanBucketRemoval(d.id, partition)
	}
	return d.Replicas.PlanRecordRemoval(d.id, partition)
}

// removeRecords removes the records that a checkpoint covers and that their replica no longer needs.
func (r *removal) removeRecords() error {
	var plans []*register.RecordRemoval
	var devices []*device
	recordCount, volumes := 0, bucketVolumes{}
	for _, target := range r.request.Plan.Targets {
		d, _, err := r.checkTarget(target)
		if err != nil || recordCount >= maxCandidateCount {
			continue
		}
		// The planner selects a replica that fails here again.
		if plan, err := d.planRecords(r.request.Plan.Job, target.Partition); err == nil && plan != nil {
			plans, devices = append(plans, plan), append(devices, d)
			for _, key := range plan.Keys() {
				volumes.addObject(key.Bucket(), 0)
				recordCount++
			}
		}
	}
	r.addToResult(0, recordCount*recordCost)
	return r.withPermit(controlapi.RemovalRedundant, volumes, func(permit controlapi.Permit) error {
		return r.commitEach(len(plans), func(index int) error { return r.commitRecordRemoval(devices[index], plans[index], permit) })
	})
}

// commitRecordRemoval removes the records of plan and logs them, in one batch.
func (r *removal) commitRecordRemoval(d *device, plan *register.RecordRemoval, permit controlapi.Permit) error {
	var entries []Entry
	plan.AppendLog = func(batch *storage.Batch, keys []catalog.Key) {
		entry := r.completeEntry(Entry{
			Action: ActionRemoved, Reason: Reason(plan.Reason), Device: plan.Device, Partition: plan.Placement.Partition, Version: plan.Checkpoint,
		})
		for _, key := range keys {
			entry.Key = key
			entries = append(entries, entry)
		}
		d.appendLog(batch, entries)
	}
	removedCount, err := r.Replicas.ExecuteRecordRemoval(plan, func() error { return r.checkCommit(permit) })
	if err == nil {
		r.countEntries(entries)
		r.addToResult(removedCount, 0)
	}
	return err
}

// replicaQueue holds the replicas that a pass has still to visit.
type replicaQueue struct {
	*device
	partitions []ring.PartitionID
	// hasSkipped means that the pass has left records in a replica.
	hasSkipped bool
	retryAt    time.Time
}

// fillPlan visits a replica that has filled a batch again, for as long as its removals succeed.
func (q *replicaQueue) fillPlan(m *catalog.Map, plan *pendingPlan) error {
	var unfinished []ring.PartitionID
	q.retryAt = q.Runtime.Now().Add(getRetryDelay(m))
	plan.finish = func(served *removal) error {
		q.hasSkipped = q.hasSkipped || len(served.unsettled) > 0
		if served.result.RemovedCount > 0 {
			q.partitions = append(q.partitions, unfinished...)
		}
		return nil
	}
	for recordCount := 0; len(q.partitions) > 0 && recordCount < planSize && len(plan.Targets) < planTargetCount; recordCount++ {
		partition := q.partitions[0]
		q.partitions, plan.Cost = q.partitions[1:], plan.Cost+evidenceCost
		switch found, err := q.planRecords(plan.Job, partition); {
		case err != nil:
			q.hasSkipped = true
			if rpc.GetCode(err) != rpc.CodeConflict {
				return err
			}
		case found != nil:
			count := len(found.Keys())
			plan.Targets, recordCount = append(plan.Targets, Target{Device: q.id, Partition: partition}), recordCount+count
			if count == register.MaxBatchSize {
				unfinished = append(unfinished, partition)
			}
		}
	}
	return nil
}

// recordsPlanner plans tombstones and surplus records.
type recordsPlanner struct{ replicaQueue }

func newRecordsPlanner(d *device) planner { return &recordsPlanner{replicaQueue{device: d}} }

// isDue starts a pass, unless one is in progress.
func (p *recordsPlanner) isDue(*catalog.Map) bool {
	if len(p.partitions) == 0 && p.Runtime.Now().After(p.retryAt) {
		// The only error is an unknown device.
		p.partitions, _ = p.Replicas.ListRemovalCandidates(p.id)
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

func newFinishedBucketsPlanner(d *device) planner {
	return &finishedBucketsPlanner{replicaQueue: replicaQueue{device: d}}
}

// isDue starts a pass, unless one is in progress.
func (p *finishedBucketsPlanner) isDue(m *catalog.Map) bool {
	now, settleTime := p.Maps.ClusterTime(), 4*getRetryDelay(m)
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
		p.partitions, _ = p.Replicas.ListHeldPartitions(p.id)
	}
	return len(p.partitions) > 0
}
