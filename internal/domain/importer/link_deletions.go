package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/machine"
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
	// terms goes with each deletion to the coordinator, which checks it at the commit.
	terms object.Permit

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
	// expiredWrite and unreplacedWrite are those of the KeyChanges.
	expiredWrite    machine.LatestWrite
	unreplacedWrite uint64
}

// newKeyDeletions orders the deletions by ID. Those of this store then remove a version before the delete marker that hides it.
func newKeyDeletions(t *keyTransfer, changes *KeyChanges) *keyDeletions {
	pending := slices.SortedStableFunc(slices.Values(changes.Deleted), func(a, b Deletion) int { return cmp.Compare(a.ID, b.ID) })
	write := machine.LatestWrite{Digest: changes.ExpiredWrite, ModifiedAt: changes.ExpiredWriteModifiedAt, UndeletedAt: changes.UndeletedAt}
	return &keyDeletions{keyTransfer: t, pending: pending, expiredWrite: write, unreplacedWrite: changes.UnreplacedWrite}
}

// classifyDeletion returns the zero value if deletion removes nothing. d.key must not be nil.
func (d *keyDeletions) classifyDeletion(deletion Deletion) controlapi.BucketRemoval {
	switch target := d.key.FindDeletionTarget(deletion.ID, deletion.Time); {
	case target == nil, d.key.IgnoresDeletion(object.SiteDeletion(deletion), d.expiredWrite):
		return controlapi.BucketRemoval{}
	case deletion.IsExpiry && target.IsDeleteMarker:
		// As at the primary, the expiry of a delete marker does not count an object a second time.
		return controlapi.BucketRemoval{Class: controlapi.RemovalMirroredExpiry}
	case deletion.IsExpiry:
		return controlapi.BucketRemoval{Class: controlapi.RemovalMirroredExpiry, ObjectCount: 1, ByteCount: uint64(target.Size)}
	default:
		return controlapi.BucketRemoval{Class: controlapi.RemovalMirroredDelete, ObjectCount: 1, ByteCount: uint64(target.Size)}
	}
}

// checkDeletion returns the refusal of a deletion that must wait. It is repeated until then, and must not count against a breaker
// each time.
func (d *keyDeletions) checkDeletion(deletion Deletion) error {
	if err := d.key.CheckDeletionLock(deletion.ID, deletion.Time); err != nil {
		return err
	}
	return d.key.CheckDeletionOrder(object.SiteDeletion(deletion), d.history, d.expiredWrite)
}

// checkMissedWrite defers all deletions, and the key with keyIndex in its message, if object.KeyImport.CheckMissedWrite fails.
func (d *keyDeletions) checkMissedWrite(keyIndex int) {
	if d.expiredWrite.Digest == 0 || d.bucket.Import.IsReplica() {
		return
	}
	var deletions []object.SiteDeletion
	for _, deletion := range d.pending {
		deletions = append(deletions, object.SiteDeletion(deletion))
	}
	var id object.VersionID
	err := d.retryStep(func() (err error) {
		id, err = d.key.CheckMissedWrite(d.expiredWrite, d.history, deletions)
		return err
	})
	if err != nil {
		d.reportFailedVersion(keyIndex, id, err)
		d.deferDeletions(errEarlierMarkerWaits)
	}
}

// applyDeletion changes nothing unless budget covers deletion.
func (d *keyDeletions) applyDeletion(deletion Deletion, budget *deletionBudget) (needsPermit bool, _ error) {
	if d.key.IgnoresDeletion(object.SiteDeletion(deletion), d.expiredWrite) {
		return false, nil
	}
	if err := d.checkDeletion(deletion); err != nil {
		return false, err
	}
	removal, now := d.classifyDeletion(deletion), d.environment.Runtime.BootNow()
	switch {
	case removal.Class == 0:
		return false, d.key.MirrorDeletion(object.SiteDeletion(deletion), d.unreplacedWrite, nil)
	case !now.Before(budget.deadline), removal.ObjectCount > 0 && !budget.reserveVersion(removal.Class, removal.ByteCount, now):
		return true, nil
	}
	err := d.key.MirrorDeletion(object.SiteDeletion(deletion), d.unreplacedWrite, &budget.terms)
	// After any other error the outcome may be unknown, and the version stays charged.
	refusals := []object.Code{object.CodeAccessDenied, object.CodeImportStale, object.CodePreconditionFailed}
	if removal.ObjectCount > 0 && slices.Contains(refusals, object.GetCode(err)) {
		budget.releaseVersion(removal.ByteCount)
	}
	return false, err
}

// applyDeletions stops at the first deletion that budget does not cover. d.key is then not nil. It reports and skips one that fails.
func (d *keyDeletions) applyDeletions(budget *deletionBudget) {
	for ; len(d.pending) > 0; d.pending = d.pending[1:] {
		deletion, needsPermit := d.pending[0], false
		err := d.retryStep(func() (err error) {
			needsPermit, err = d.applyDeletion(deletion, budget)
			return err
		})
		if err != nil {
			d.reportFailedDeletion(deletion.ID, err)
		} else if needsPermit {
			return
		}
	}
}

// deferDeletions reports all pending deletions as failed, so that the Sender repeats them.
func (d *keyDeletions) deferDeletions(cause error) {
	for _, deletion := range d.pending {
		d.reportFailedDeletion(deletion.ID, cause)
	}
	d.pending = nil
}

// planPermit returns the volume of the next deletions of keys[:keyCount] that have the class of the first one.
func planPermit(keys []*keyDeletions) (planned controlapi.BucketRemoval, keyCount int) {
	for index, key := range keys {
		for deletionIndex, deletion := range key.pending {
			removal := key.classifyDeletion(deletion)
			class, size := removal.Class, removal.ByteCount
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
			planned.ObjectCount, planned.ByteCount, keyCount = planned.ObjectCount+removal.ObjectCount, planned.ByteCount+size, index+1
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
		m := w.environment.Maps.Current()
		permit, err := w.requestPermit(m, planned)
		if code := rpc.GetCode(err); failureCount < maxAttemptCount && (code == rpc.CodeStaleMap || code == rpc.CodeOverloaded) {
			failureCount++
			retryBackoff.Sleep(w.environment.Runtime, failureCount)
			continue
		}
		if err != nil {
			err = fmt.Errorf("request a permit for version_count=%d: %w", planned.ObjectCount, err)
			for _, key := range keys {
				key.deferDeletions(err)
			}
			return
		}
		terms := w.Objects.MakePermit(m.Epoch, m.FindBucket(w.bucket.ID).Revision, permit.Deadline)
		budget := &deletionBudget{deadline: permit.Deadline, terms: terms, unused: planned}
		sched.ForEach(w.environment.Runtime, keyCount, maxChangedKeyConcurrency, func(index int) { keys[index].applyDeletions(budget) })
		w.Controller.ReturnPermit(permit)
		w.refundPermit(permit, budget.unused)
	}
}

// requestPermit has no lease. The revision of a catalog in which the run of w is current fences it instead.
func (w *worker) requestPermit(m *catalog.Map, planned controlapi.BucketRemoval) (controlapi.Permit, error) {
	maps := w.environment.Maps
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
