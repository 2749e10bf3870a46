package removal

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

const (
	// maxInventoryAge, plus the time that the size of a version explains, bounds the age of the last inventory of its fragments at the commit.
	maxInventoryAge = jobs.QueryTimeout + controlapi.PermitDuration
	// verifiedPartCount is the number of parts that one request reads on each device.
	verifiedPartCount = 4
)

// Transition is an object.Transition with the evidence for the removal of its replicas. Only the node that has copied the bytes holds it.
type Transition struct {
	*object.Transition
	// isVerified means that the holders have read all 12 fragments of each extent, and that those match their digests.
	isVerified bool
	// IsCommitted and IsFenced end the transition.
	IsCommitted, IsFenced bool
}

// PrepareTransition copies the bytes of t, and verifies the copies. It removes nothing, and may be repeated after an error.
func (s *Server) PrepareTransition(t *Transition, throttle blob.Throttle) error {
	t.isVerified = false
	if err := s.Objects.CopyTransition(t.Transition, throttle); err != nil {
		return err
	}
	for refs := range slices.Chunk(t.ListCopies(), verifiedPartCount) {
		size := 0
		for _, ref := range refs {
			size += int(ref.Size)
		}
		release := throttle.AcquirePiece(size)
		err := s.surveyFragments(s.Maps.Current(), t.Key, refs, blob.SurveyOptions{PageTimeout: verifyTimeout, Verify: true})
		release()
		if err != nil {
			// Repair cannot add the missing fragments to devices that have filled during the copy.
			return cmp.Or(t.CheckSpace(s.Blobs.NewSpaceSurvey(), 0), err)
		}
	}
	t.isVerified = true
	return nil
}

// surveyFragments requires all fragments of refs, which are anchored blobs of key, under the placement of m.
func (s *Server) surveyFragments(m *catalog.Map, key catalog.Key, refs []blob.Ref, options blob.SurveyOptions) error {
	placement, err := m.Locate(refs[0].ResolveOwner(key))
	if err != nil {
		return err
	}
	references := make([]blob.Reference, len(refs))
	for index, ref := range refs {
		references[index] = blob.Reference{Owner: key, Ref: ref}
	}
	for _, status := range s.Blobs.NewBackgroundClient().Survey(placement, references, options) {
		err = cmp.Or(err, checkAllFragmentsExist(status))
	}
	return err
}

// transitionID selects the Transition of an object.Removal.
type transitionID struct {
	key     catalog.Key
	version object.VersionID
}

// confirmedTransition has had an inventory of its fragments at the epoch of the request.
type confirmedTransition struct {
	*Transition
	// evidenceDeadline is on the BootNow clock.
	evidenceDeadline time.Time
}

// commitTransitions serves the transitions of the pending plan. Those of the request only stand for them in the daemon's counts.
func (r *removal) commitTransitions() error {
	transitions := slices.DeleteFunc(slices.Clone(r.prepared), func(t *Transition) bool {
		keys := []catalog.Key{t.Key}
		if copies := t.ListCopies(); len(copies) > 0 {
			keys = append(keys, copies[0].ResolveOwner(t.Key))
		}
		return !t.isVerified || r.checkPartitionsAreStable(keys...) != nil
	})
	// executeBatch applies adjacent removals of one key in order, so that they do not rewrite one page concurrently.
	slices.SortStableFunc(transitions, func(a, b *Transition) int { return cmp.Compare(a.Key, b.Key) })
	startedAt, errs := r.Runtime.BootNow(), make([]error, len(transitions))
	sched.ForEach(r.Runtime, len(transitions), commitConcurrency, func(index int) {
		if copies := transitions[index].ListCopies(); len(copies) > 0 {
			errs[index] = r.surveyFragments(r.m, transitions[index].Key, copies, blob.SurveyOptions{PageTimeout: jobs.QueryTimeout})
		}
	})
	evidenceDeadline := startedAt.Add(maxInventoryAge)
	for _, t := range transitions {
		evidenceDeadline = evidenceDeadline.Add(register.ComputeMaxCheckDuration(t.ListCopies()))
	}
	var batches []versionBatch
	r.confirmed = map[transitionID]confirmedTransition{}
	for index, t := range transitions {
		if errs[index] != nil {
			r.recordRefusal(r.makeVersionEntry(t.Removal), errs[index])
			continue
		}
		r.confirmed[transitionID{t.Key, t.VersionID}] = confirmedTransition{t, evidenceDeadline}
		batches = addToBatch(batches, t.Removal, controlapi.RemovalRedundant)
	}
	r.executeBatches(batches)
	return nil
}

// commitTransition runs under the permit whose terms it receives.
func (r *removal) commitTransition(planned object.Removal, terms object.Permit) error {
	t := r.confirmed[transitionID{planned.Key, planned.VersionID}]
	if err := checkInventoryIsRecent(t.evidenceDeadline, r.Runtime.BootNow()); err != nil {
		return err
	}
	err := r.Objects.CommitTransition(t.Transition.Transition, terms)
	t.IsCommitted, t.IsFenced = err == nil, errors.Is(err, object.ErrTransitionFenced)
	return err
}
