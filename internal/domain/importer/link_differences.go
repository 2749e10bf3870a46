package importer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/domain/object"
)

// deletionLagTimeout is the time for which a run at a replica waits for the deletion of a version that the primary lacks.
const deletionLagTimeout = 10 * time.Second

// extraVersions holds the versions of a key that the bucket has, and that a listing of the source lacks.
type extraVersions struct {
	*keyTransfer
	ids []object.VersionID
}

// noteExtraVersions leaves ids to reportExtraVersions, because one listing proves no absence.
func (t *keyTransfer) noteExtraVersions(ids []object.VersionID) {
	t.stateMutex.Lock()
	defer t.stateMutex.Unlock()
	if len(ids) > 0 {
		t.extraKeys = append(t.extraKeys, &extraVersions{t, ids})
	}
}

// compareAgain reads the key here before it lists the source, so that no version that has arrived since remains in e.
func (e *extraVersions) compareAgain() error {
	e.key = nil
	return e.retryStep(func() error {
		history, err := e.listHistory(e.name)
		if err == nil {
			e.history = history
			current := e.key.ListOtherVersions(history)
			e.ids = slices.DeleteFunc(e.ids, func(id object.VersionID) bool { return !slices.Contains(current, id) })
		}
		return err
	})
}

// fetchDeletions returns the deletions of e.ids for which the source has evidence.
func (e *extraVersions) fetchDeletions() *keyDeletions {
	var changes KeyChanges
	for _, id := range e.ids {
		// After any other result the version remains a finding.
		_, err := e.source.ReadMetadata(e.name, object.SourceVersion{ID: id})
		if deleted, found := errors.AsType[*DeletedError](err); found {
			changes.Deleted = append(changes.Deleted, Deletion{ID: id, Time: deleted.Time, IsExpiry: deleted.IsExpiry})
		}
	}
	return newKeyDeletions(e.keyTransfer, &changes)
}

// repeatLostDeletions applies the deletes and expiries whose events a gap has discarded. Each that fails is a finding, and leaves keys.
func (w *worker) repeatLostDeletions(keys []*extraVersions) {
	remaining := make([]*keyDeletions, len(keys))
	sched.ForEach(w.environment.Runtime, len(keys), maxKeyConcurrency, func(index int) {
		remaining[index] = keys[index].fetchDeletions()
		remaining[index].applyDeletions(&deletionBudget{})
	})
	w.applyPermittedDeletions(remaining)
	for _, key := range keys {
		key.ids = slices.DeleteFunc(key.ids, func(id object.VersionID) bool {
			return slices.Contains(w.failedDeletions, change{key.name, string(id)})
		})
	}
}

// reportExtraVersions follows the last key of a batch. At a replica it omits the versions whose deletions were in flight or lost.
func (w *worker) reportExtraVersions() error {
	keys, imported := w.extraKeys, w.bucket.Import
	steps := []func(){func() {}}
	if imported.IsReplica() && !imported.IsDryRun {
		steps = append(steps, func() { w.repeatLostDeletions(keys) })
	}
	if imported.IsReplica() {
		steps = append(steps, func() { w.environment.Runtime.Sleep(deletionLagTimeout) })
	}
	for _, step := range steps {
		if len(keys) == 0 {
			return nil
		}
		step()
		err := sched.TryEach(w.environment.Runtime, len(keys), maxKeyConcurrency, func(index int) error { return keys[index].compareAgain() })
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(keys, func(key *extraVersions) bool { return len(key.ids) == 0 })
	}
	for _, key := range keys {
		for _, id := range key.ids {
			w.addFinding(kindExtra, key.name, id, nil)
		}
	}
	return nil
}

// classifyDeletedVersion replaces cause, the refusal of a listed version that a replica has removed. No client of a replica deletes, so the
// primary has deleted the version since the listing, or the sites differ.
func (t *keyTransfer) classifyDeletedVersion(version object.SourceVersion, cause error) error {
	history, err := t.listHistory(t.name)
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(history, func(listed object.SourceVersion) bool { return listed.ID == version.ID }):
		return ErrVanished
	case errors.Is(cause, errMissing):
		return cause
	}
	return fmt.Errorf("%w: %s: delete it at the primary too, or restore the trash here", errMissing, cause.Error())
}
