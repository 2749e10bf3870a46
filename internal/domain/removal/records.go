package removal

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
)

// PlanRecords returns the evidence of job for one replica, or nil.
func (s *Server) PlanRecords(job jobs.Name, device ring.DeviceID, partition ring.PartitionID) (*register.RecordRemoval, error) {
	if job == JobFinishedBuckets {
		return s.Replicas.PlanBucketRemoval(device, partition)
	}
	return s.Replicas.PlanRecordRemoval(device, partition)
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
		// The planner selects a replica that fails here again. The log of d fits only the disk of its own incarnation.
		plan, err := r.PlanRecords(r.request.Plan.Job, d.ID, target.Partition)
		if err == nil && plan != nil && plan.Incarnation() == d.Incarnation && !d.Store.Status().IsOffline {
			plans, devices = append(plans, plan), append(devices, d)
			for _, key := range plan.Keys() {
				bucket := key.Bucket()
				// The controllers refuse a bucket that a restore has dropped. A checkpoint is the evidence, whichever bucket has the record.
				if r.m.IsBucketDropped(bucket) {
					bucket = catalog.QueueBucket
				}
				volumes.addObject(bucket, 0)
				recordCount++
			}
		}
	}
	r.addToResult(0, recordCount*jobs.RecordCost)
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
