package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

// A permit is refused as a whole, so each covers a small part of the default minimums of the breakers.
const (
	maxPermitVersionCount = 256
	maxPermitByteCount    = 8 << 30
)

var errRemovalsStopped = errors.New("mirrored deletes wait while removals are paused or a circuit breaker is tripped")

// deletionBudget is the unused part of a permit. Its zero value permits nothing.
type deletionBudget struct {
	// deadline is controlapi.Permit.Deadline.
	deadline time.Time

	mutex  sync.Mutex
	unused controlapi.BucketRemoval
}

// reserveVersion reports whether b covers a version of size bytes, and subtracts it if so. now is a result of BootNow.
func (b *deletionBudget) reserveVersion(class controlapi.RemovalClass, size uint64, now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if class != b.unused.Class || b.unused.ObjectCount == 0 || b.unused.ByteCount < size || !now.Before(b.deadline) {
		return false
	}
	b.unused.ObjectCount--
	b.unused.ByteCount -= size
	return true
}

// releaseVersion undoes reserveVersion.
func (b *deletionBudget) releaseVersion(size uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unused.ObjectCount++
	b.unused.ByteCount += size
}

// keyDeletions holds the deletions of one key that are not applied yet, in order.
type keyDeletions struct {
	*keyTransfer
	pending []Deletion
}

// classifyDeletion returns class 0 if deletion counts against no breaker. d.key must not be nil.
func (d *keyDeletions) classifyDeletion(deletion Deletion) (class controlapi.RemovalClass, size uint64) {
	switch target := d.key.FindDeletionTarget(deletion.ID, deletion.Time); {
	// As at the primary, the expiry of a delete marker does not count an object a second time.
	case target == nil, deletion.IsExpiry && target.IsDeleteMarker:
		return 0, 0
	case deletion.IsExpiry:
		return controlapi.RemovalMirroredExpiry, uint64(target.Size)
	default:
		return controlapi.RemovalMirroredDelete, uint64(target.Size)
	}
}

// applyDeletions stops at the first deletion that budget does not cover. d.key is then not nil. It reports and skips one that fails.
func (d *keyDeletions) applyDeletions(budget *deletionBudget) {
	for ; len(d.pending) > 0; d.pending = d.pending[1:] {
		deletion, needsPermit := d.pending[0], false
		err := d.retryStep(func() error {
			// A locked version is repeated until its lock ends, and must not count against a breaker each time.
			if err := d.key.CheckDeletionLock(deletion.ID, deletion.Time); err != nil {
				return err
			}
			class, size := d.classifyDeletion(deletion)
			needsPermit = class != 0 && !budget.reserveVersion(class, size, d.environment.Runtime.BootNow())
			if needsPermit {
				return nil
			}
			err := d.key.MirrorDeletion(deletion.ID, deletion.Time)
			// After any other error the outcome may be unknown, and the version stays charged.
			if code := object.GetCode(err); class != 0 && (code == object.CodeAccessDenied || code == object.CodeImportStale) {
				budget.releaseVersion(size)
			}
			return err
		})
		if err != nil {
			d.reportFailedDeletion(deletion.ID, err)
		} else if needsPermit {
			return
		}
	}
}

// planPermit returns the volume of the next deletions of keys[:keyCount] that have the class of the first one.
func planPermit(keys []*keyDeletions) (planned controlapi.BucketRemoval, keyCount int) {
	for index, key := range keys {
		for deletionIndex, deletion := range key.pending {
			class, size := key.classifyDeletion(deletion)
			// applyDeletions has checked the lock of the first.
			if class == 0 || deletionIndex > 0 && key.key.CheckDeletionLock(deletion.ID, deletion.Time) != nil {
				continue
			}
			if planned.ObjectCount == maxPermitVersionCount || planned.ObjectCount > 0 && planned.ByteCount+size > maxPermitByteCount {
				return planned, keyCount
			}
			planned.Class = cmp.Or(planned.Class, class)
			if class != planned.Class {
				break
			}
			planned.ObjectCount, planned.ByteCount, keyCount = planned.ObjectCount+1, planned.ByteCount+size, index+1
		}
	}
	return planned, keyCount
}

// applyPermittedDeletions applies the rest of keys, which applyDeletions has left for a permit. It reports those that get none.
func (w *worker) applyPermittedDeletions(keys []*keyDeletions) {
	for failureCount := 0; ; {
		keys = slices.DeleteFunc(keys, func(key *keyDeletions) bool { return len(key.pending) == 0 })
		if len(keys) == 0 {
			return
		}
		planned, keyCount := planPermit(keys)
		planned.Bucket = w.bucket.ID
		permit, err := w.requestPermit(planned)
		if code := rpc.GetCode(err); failureCount < maxAttemptCount && (code == rpc.CodeStaleMap || code == rpc.CodeOverloaded) {
			failureCount++
			retryBackoff.Sleep(w.environment.Runtime, failureCount)
			continue
		}
		if err != nil {
			err = fmt.Errorf("request a permit for version_count=%d: %w", planned.ObjectCount, err)
			for _, key := range keys {
				for _, deletion := range key.pending {
					key.reportFailedDeletion(deletion.ID, err)
				}
			}
			return
		}
		budget := &deletionBudget{deadline: permit.Deadline, unused: planned}
		sched.ForEach(w.environment.Runtime, keyCount, maxChangedKeyConcurrency, func(index int) { keys[index].applyDeletions(budget) })
		w.Controller.ReturnPermit(permit)
		w.refundPermit(permit, budget.unused)
	}
}

// requestPermit has no lease. The revision of a catalog in which the run of w is current fences it instead.
func (w *worker) requestPermit(planned controlapi.BucketRemoval) (controlapi.Permit, error) {
	maps := w.environment.Maps
	m := maps.Current()
	// checkActive follows the read of m, and a run that has ended never becomes current again.
	if err := w.checkActive(); err != nil {
		return controlapi.Permit{}, err
	}
	if m.AreRemovalsPaused || m.IsTrashFrozen(w.bucket) {
		// Each repetition of the message would otherwise count as a refused removal.
		return controlapi.Permit{}, errRemovalsStopped
	}
	planned.Revision = m.Revision
	permit, err := w.Controller.RequestPermit(controlapi.PermitRequest{
		Epoch: m.Epoch, Removals: []controlapi.BucketRemoval{planned}, ClusterTime: maps.ClusterTime().UnixMilli(),
	})
	w.environment.LearnFromError(rpc.Peer{}, err)
	if code := rpc.GetCode(err); err != nil && code != rpc.CodeStaleMap && code != rpc.CodeConflict {
		// A request that has timed out may have been granted.
		w.refundPermit(permit, planned)
	}
	return permit, err
}

func (w *worker) refundPermit(permit controlapi.Permit, unused controlapi.BucketRemoval) {
	if unused.ObjectCount > 0 {
		// Without the refund a breaker only trips earlier.
		_ = w.Controller.Report(controlapi.Report{Refund: &controlapi.PermitRefund{ID: permit.ID, Unused: []controlapi.BucketRemoval{unused}}})
	}
}
