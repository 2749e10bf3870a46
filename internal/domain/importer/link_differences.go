package importer

import (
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
			current := e.key.ListOtherVersions(history)
			e.ids = slices.DeleteFunc(e.ids, func(id object.VersionID) bool { return !slices.Contains(current, id) })
		}
		return err
	})
}

// reportExtraVersions follows the last key of a batch. At a replica it omits the versions whose deletions were only in flight.
func (w *worker) reportExtraVersions() error {
	keys, delays := w.extraKeys, []time.Duration{0}
	if w.bucket.Import.IsReplica() {
		delays = append(delays, deletionLagTimeout)
	}
	for _, delay := range delays {
		if len(keys) == 0 {
			return nil
		}
		w.environment.Runtime.Sleep(delay)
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

// classifyDeletedVersion replaces cause, the CodeImportDeleted of a listed version at a replica. No client of a replica deletes, so the
// primary has deleted the version since the listing, or the sites differ.
func (t *keyTransfer) classifyDeletedVersion(version object.SourceVersion, cause error) error {
	history, err := t.listHistory(t.name)
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(history, func(listed object.SourceVersion) bool { return listed.ID == version.ID }):
		return ErrVanished
	}
	return fmt.Errorf("%w: %s", errMissing, cause.Error())
}
