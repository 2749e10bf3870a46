package removal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

const (
	// VersionBatchSize is the number of updates under one permit.
	VersionBatchSize = 256
	// batchedUpdateCost is the jobs.UpdateCost of a removal that shares its rounds.
	batchedUpdateCost = jobs.UpdateCost / 4
	// scheduledDayCount is the number of lifecycle days after its due time in which an expiry is on schedule.
	scheduledDayCount = 2
)

// versionBatch holds removals of one bucket and class, so that a tripped breaker stops no other tenant.
type versionBatch struct {
	bucket   catalog.BucketID
	class    controlapi.RemovalClass
	removals []object.Removal
}

// ClassifyKind returns 0 for an unknown kind, and for one whose evidence the coordinator cannot collect.
func ClassifyKind(kind object.RemovalKind) controlapi.RemovalClass {
	switch kind {
	case object.ExpireVersion, object.ExpireUpload:
		return controlapi.RemovalExpiry
	case object.PurgeVersion, object.PurgeUpload:
		return controlapi.RemovalPurge
	case object.ClearPart:
		return controlapi.RemovalRedundant
	case object.EmptyTrash:
		return controlapi.RemovalTrash
	}
	return 0
}

// classifyRemoval tells a rule's daily work from a backlog, such as a new rule finds. The coordinator refuses a
// removal whose DueAt, Size or Stage would mislead the breakers.
func (r *removal) classifyRemoval(planned object.Removal) controlapi.RemovalClass {
	class := ClassifyKind(planned.Kind)
	if class != controlapi.RemovalExpiry || r.clusterTime.Sub(time.UnixMilli(planned.DueAt)) >= scheduledDayCount*r.m.Settings.LifecycleDay {
		return class
	}
	switch {
	case planned.Kind != object.ExpireVersion:
	case planned.Stage == object.StageAddMarker:
		return controlapi.RemovalScheduledMarker
	case planned.Stage == object.StageRemoveHiddenVersion:
		return controlapi.RemovalScheduledHiddenVersion
	case planned.Stage == object.StageRemoveMarker:
		return controlapi.RemovalTrash
	}
	return controlapi.RemovalScheduledExpiry
}

// removeVersions issues updates. Their evidence and commit are in package object, at the coordinator.
func (r *removal) removeVersions() error {
	var batches []versionBatch
	for _, planned := range r.request.Plan.Versions {
		if err := r.checkVersion(planned); err != nil {
			r.recordRefusal(Entry{Reason: Reason(planned.Kind.String()), Key: planned.Key}, err)
			continue
		}
		batches = addToBatch(batches, planned, r.classifyRemoval(planned))
	}
	r.executeBatches(batches)
	return nil
}

func addToBatch(batches []versionBatch, planned object.Removal, class controlapi.RemovalClass) []versionBatch {
	bucket := planned.Key.Bucket()
	index := slices.IndexFunc(batches, func(b versionBatch) bool {
		return b.bucket == bucket && b.class == class && len(b.removals) < VersionBatchSize
	})
	if index < 0 {
		index, batches = len(batches), append(batches, versionBatch{bucket: bucket, class: class})
	}
	batches[index].removals = append(batches[index].removals, planned)
	return batches
}

// executeBatches requests one permit for each batch.
func (r *removal) executeBatches(batches []versionBatch) {
	for _, batch := range batches {
		if isRefused := r.failedBuckets[batch.bucket]; isRefused {
			continue
		}
		volumes := bucketVolumes{}
		for _, planned := range batch.removals {
			volumes.addObject(batch.bucket, planned.Size)
		}
		err := r.withPermit(batch.class, volumes, func(permit controlapi.Permit) error {
			return r.executeLoggedBatch(batch, permit)
		})
		if err != nil {
			r.failedBuckets[batch.bucket] = rpc.GetCode(err) == rpc.CodeConflict
		}
	}
}

func (r *removal) checkVersion(planned object.Removal) error {
	placement, err := r.m.Locate(planned.Key)
	if err != nil {
		return err
	}
	switch ClassifyKind(planned.Kind) {
	case 0:
		return rpc.Errorf(rpc.CodeInvalid, "unknown kind=%v", planned.Kind)
	case controlapi.RemovalPurge:
		err = CheckPurgeIsDue(r.m.FindBucket(planned.Key.Bucket()), r.Maps.ClusterTime())
	}
	if err = cmp.Or(err, checkOwner(r.m, placement.Partition, planned.Key.Owner()), checkNotJoint(placement)); err != nil {
		r.failedBuckets[planned.Key.Bucket()] = false
	}
	return err
}

// executeLoggedBatch logs each removal as ActionUnknown before it starts, and then with its outcome.
func (r *removal) executeLoggedBatch(batch versionBatch, permit controlapi.Permit) error {
	entries := make([]Entry, len(batch.removals))
	for index, planned := range batch.removals {
		entries[index] = r.completeEntry(r.makeVersionEntry(planned))
		entries[index].Action = ActionUnknown
	}
	intent, err := r.writeIntent(entries)
	if err != nil {
		return err
	}
	firstIndex := len(r.entries)
	// After a failure, handleRemove stores the outcomes on another device.
	r.executeBatch(batch, permit)
	if intent.replaceEntries(r.entries[firstIndex:]) == nil {
		r.entries = r.entries[:firstIndex]
	}
	return nil
}

// executeBatch records the outcome of each removal that it has attempted.
func (r *removal) executeBatch(batch versionBatch, permit controlapi.Permit) {
	terms := r.Objects.MakePermit(r.request.Epoch, r.m.FindBucket(batch.bucket).Revision, permit.Deadline)
	var refusal atomic.Pointer[error]
	checkPermit := func() error {
		err := r.checkCommit(permit)
		if err != nil {
			refusal.Store(&err)
		}
		return err
	}
	var errs []error
	if r.request.Plan.Job == JobTransition {
		errs = r.executeTransitions(batch.removals, terms, checkPermit)
	} else {
		errs = r.Objects.ExecuteRemovals(batch.removals, terms, checkPermit)
	}
	cause := refusal.Load()
	for index, err := range errs {
		planned := batch.removals[index]
		if err != nil {
			r.failedBuckets[batch.bucket] = false
		}
		if !errors.Is(err, object.ErrNotAttempted) {
			r.recordOutcome(planned, err)
		} else if cause != nil {
			// One entry stands for all that the permit has stopped.
			r.recordRefusal(r.makeVersionEntry(planned), *cause)
			cause = nil
		}
	}
	r.addToResult(0, r.computeCost(batch.removals))
}

// computeCost charges the rounds of an update once for each run of removals that has shared them.
func (r *removal) computeCost(removals []object.Removal) (cost int) {
	if r.request.Plan.Job == JobTransition || !r.m.ClusterVersion.Permits(rpc.GateVersion6) {
		return len(removals) * jobs.UpdateCost
	}
	var previous ring.PartitionID
	for index := range removals {
		// The key has been located before.
		placement, _ := r.m.Locate(removals[index].Key)
		if index == 0 || placement.Partition != previous {
			cost += jobs.UpdateCost - batchedUpdateCost
		}
		cost, previous = cost+batchedUpdateCost, placement.Partition
	}
	return cost
}

// executeTransitions applies the transitions of one key in order, and those of different keys concurrently.
func (r *removal) executeTransitions(transitions []object.Removal, terms object.Permit, checkPermit func() error) []error {
	var starts []int
	for index := range transitions {
		if index == 0 || transitions[index].Key != transitions[index-1].Key {
			starts = append(starts, index)
		}
	}
	errs := slices.Repeat([]error{object.ErrNotAttempted}, len(transitions))
	// errs holds the failure.
	_ = sched.TryEach(r.Runtime, len(starts), commitConcurrency, func(run int) (err error) {
		for index := starts[run]; err == nil && index < len(transitions) && transitions[index].Key == transitions[starts[run]].Key; index++ {
			if err = checkPermit(); err == nil {
				err = r.commitTransition(transitions[index], terms)
				errs[index] = err
			}
		}
		return err
	})
	return errs
}

func (r *removal) makeVersionEntry(planned object.Removal) Entry {
	revision := r.m.FindBucket(planned.Key.Bucket()).Revision
	entry := Entry{
		Action: ActionRemoved, Reason: Reason(planned.Kind.String()), Key: planned.Key, Detail: fmt.Sprintf("bucket_revision=%d", revision),
	}
	switch planned.Kind {
	case object.ExpireVersion, object.PurgeVersion:
		entry.Action, entry.Detail = ActionTrashed, fmt.Sprintf("version_id=%s size=%d %s", planned.VersionID, planned.Size, entry.Detail)
	case object.TransitionVersion:
		entry.Detail = fmt.Sprintf("version_id=%s size=%d %s", planned.VersionID, planned.Size, entry.Detail)
	case object.ExpireUpload, object.PurgeUpload:
		entry.Detail = fmt.Sprintf("upload_id=%s %s", object.FormatUploadID(planned.Upload), entry.Detail)
	}
	if planned.RuleID != "" {
		entry.Detail += fmt.Sprintf(" rule_id=%q", planned.RuleID)
	}
	return entry
}

// recordOutcome logs planned, and charges it to the permit unless err shows that it had no effect.
func (r *removal) recordOutcome(planned object.Removal, err error) {
	entry := r.makeVersionEntry(planned)
	if code := object.GetCode(err); code != "" && code.HTTPStatus() < 500 {
		r.recordRefusal(entry, err)
		return
	}
	if object.GetCode(err) != object.CodeSlowDown {
		r.markUsed(planned.Key.Bucket(), planned.Size)
	}
	if err != nil {
		entry.Action, entry.Detail = ActionUnknown, entry.Detail+": "+err.Error()
	}
	r.addEntry(entry)
}
