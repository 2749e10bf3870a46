package object

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/register"
)

// maxPlannedVersionCount is the limit of versions, and of uploads, of one key in one plan. The next plan holds the rest.
const maxPlannedVersionCount = 1024

// removalConcurrency is the number of partitions in which ExecuteRemovals works at once.
const removalConcurrency = 32

// ErrNotAttempted means that a removal had no effect, because its permit had ended or an earlier one of its key had failed.
var ErrNotAttempted = machine.NewError(CodeSlowDown, "the update was not attempted after an earlier failure")

// MayBeTruncated reports whether the key of removals, a result of PlanRemovals, may have further due removals.
func MayBeTruncated(removals []Removal) bool { return len(removals) >= maxPlannedVersionCount }

// PlanRemovals returns the removals that are due for record, the chosen record of an object or part
// key, in the order in which to execute them. It changes nothing. Locked versions are left out.
func (s *Service) PlanRemovals(key catalog.Key, record *register.Record) ([]Removal, error) {
	if !record.IsLive() {
		return nil, nil
	}
	if key.Kind() == catalog.KindPart {
		if _, isClosed, err := s.openPartKey(key); err != nil || !isClosed {
			return nil, err
		}
		return []Removal{{Kind: ClearPart, Key: key}}, nil
	}
	h, err := s.openKey(key)
	if err != nil {
		return nil, err
	}
	planner := removalPlanner{objectRequest: h, clock: s.readClock()}
	if err := planner.value.DecodeRecord(record); err != nil {
		return nil, err
	}
	// The cutoff of a frozen trash is negative.
	cutoff := planner.clock.GetTrashCutoff(h.bucket.ID)
	if planner.value.IsTrashRetentionPending() && cutoff > 0 || planner.value.DropExpiredTrash(cutoff) || planner.value.HasOnlyObsoleteMark(h.bucket) {
		planner.removals = append(planner.removals, Removal{Kind: EmptyTrash, Key: key})
	}
	planner.isPurging = machine.IsPurgeDue(h.bucket, planner.clock.ClusterTime)
	if planner.isPurging || h.bucket.State == catalog.BucketActive && h.configuration.Lifecycle != nil {
		err = cmp.Or(planner.planUploads(), planner.planVersions())
	}
	return planner.removals, err
}

// openPartKey returns the objectRequest of the object of a part key, and whether its upload is closed.
func (s *Service) openPartKey(key catalog.Key) (h objectRequest, isClosed bool, err error) {
	if key.Kind() != catalog.KindPart {
		return h, false, machine.NewError(CodeInvalidArgument, "key=%v is not a part key", key)
	}
	if h, err = s.openKey(key.Owner()); err != nil {
		return h, false, err
	}
	id, _ := key.Part()
	if _, err = h.readUpload(id); GetCode(err) == CodeNoSuchUpload {
		return h, true, nil
	}
	return h, false, err
}

type removalPlanner struct {
	objectRequest
	value     machine.Value
	clock     machine.Clock
	isPurging bool

	removals []Removal
	// visitedCount and plannedCount count versions.
	visitedCount, plannedCount int
}

func (p *removalPlanner) planUploads() error {
	uploads, err := p.readAllUploads(&p.value)
	for index := 0; index < len(uploads) && len(p.removals) < maxPlannedVersionCount; index++ {
		upload := &uploads[index]
		check := p.clock.CheckUploadAge(p.configuration.Lifecycle, p.key.Name(), upload)
		removal := Removal{Kind: PurgeUpload, Key: p.key, Upload: upload.ID, Size: upload.PartByteCount}
		if !p.isPurging {
			removal.Kind, removal.RuleID, removal.DueAt = ExpireUpload, check.RuleID, check.DueAt.UnixMilli()
		}
		if p.isPurging || check.IsDue {
			p.removals = append(p.removals, removal)
		}
	}
	return err
}

// planVersions visits the pages from the oldest on, and the current version last.
func (p *removalPlanner) planVersions() error {
	for _, ref := range slices.Backward(p.value.Pages) {
		if p.plannedCount >= maxPlannedVersionCount {
			return nil
		}
		versions, err := p.readPage(ref)
		if err != nil {
			return err
		}
		newerCount := p.value.CountNewerVersions(ref.Newest)
		for index := range slices.Backward(versions) {
			p.planVersion(&versions[index], newerCount+index)
		}
	}
	for index := range slices.Backward(p.value.Versions) {
		version := &p.value.Versions[index]
		p.planVersion(version, p.value.CountNewerVersions(version.Timestamp))
	}
	return nil
}

func (p *removalPlanner) planVersion(version *machine.Descriptor, newerCount int) {
	isLocked, isCurrent := p.clock.CheckLock(version, false) != nil, newerCount == 0
	removal := Removal{Kind: PurgeVersion, Key: p.key, Size: version.Size}
	var isDue bool
	if p.isPurging {
		isDue = !isLocked && (!isCurrent || p.plannedCount == p.visitedCount)
	} else {
		check := p.clock.CheckExpiry(p.configuration.Lifecycle, p.key.Name(), &p.value, version, newerCount)
		// The expiry of a locked current version only adds a delete marker.
		isDue = check.IsDue && (!isLocked || isCurrent)
		removal.Kind, removal.RuleID, removal.DueAt = ExpireVersion, check.RuleID, check.DueAt.UnixMilli()
		removal.Stage = p.clock.FindExpiryStage(p.configuration, &p.value, version, newerCount)
	}
	p.visitedCount++
	if isDue && p.plannedCount < maxPlannedVersionCount {
		removal.VersionID = machine.FormatVersionID(version.Timestamp, version.Nonce)
		p.removals = append(p.removals, removal)
		p.plannedCount++
	}
}

// MakePermit returns the terms of a permit that the controllers have granted until deadline, a result of BootNow.
func (s *Service) MakePermit(epoch ring.Epoch, bucketRevision catalog.Revision, deadline time.Time) Permit {
	// The reference time is read first, so a pause between the two clocks shortens the permit.
	referenceTime := s.maps.ReferenceTime()
	expiresAt := referenceTime.Add(deadline.Sub(s.runtime.BootNow()))
	return Permit{Epoch: epoch, Revision: bucketRevision, ExpiresAt: expiresAt.UnixMilli(), ClusterTime: s.maps.ClusterTime().UnixMilli()}
}

// ExecuteRemovals applies removals, and returns the error of each. Those of one partition share their rounds, and those of one key keep
// their order. The coordinator checks the permit and evaluates the bucket state, the rule, the lock and the exact version of each again.
// checkPermit precedes each request, and after its error the remaining removals get ErrNotAttempted. Only a node may call ExecuteRemovals.
//
// After an error whose Code has a 4xx status, the removal was refused and had no effect.
func (s *Service) ExecuteRemovals(removals []Removal, permit Permit, checkPermit func() error) []error {
	batched := make([]batchedMutation, len(removals))
	for index := range removals {
		batched[index].m.key = removals[index].Key
	}
	s.commitBatches(batched, removalConcurrency, batchSteps{
		prepare: func(index int) (objectRequest, mutation, error) { return s.prepareRemoval(&removals[index], permit) },
		checkRound: func() error {
			if checkPermit() != nil {
				return ErrNotAttempted
			}
			return nil
		},
	})
	errs := make([]error, len(removals))
	for index := range batched {
		errs[index] = batched[index].err
	}
	return errs
}

// ExecuteRemoval is ExecuteRemovals for one removal, whose permit only the coordinator checks.
func (s *Service) ExecuteRemoval(removal Removal, permit Permit) error {
	return s.ExecuteRemovals([]Removal{removal}, permit, func() error { return nil })[0]
}

func (s *Service) prepareRemoval(removal *Removal, permit Permit) (h objectRequest, m mutation, err error) {
	request := &machine.RemoveCommand{Kind: removal.Kind, Upload: removal.Upload, Permit: permit, Size: removal.Size, DueAt: removal.DueAt}
	request.Stage = removal.Stage
	switch {
	case removal.Kind == ClearPart:
		var isClosed bool
		if h, isClosed, err = s.openPartKey(removal.Key); err == nil && !isClosed {
			err = machine.NewError(CodePreconditionFailed, "the upload of key=%v is open", removal.Key)
		}
	case removal.Kind == ReleaseAnchor && removal.Key.Kind() == catalog.KindAnchor:
		h, err = s.openKey(removal.Key.ObjectKey())
		h.key = removal.Key
	default:
		h, err = s.openKey(removal.Key)
	}
	if err == nil && (removal.Kind == ExpireVersion || removal.Kind == PurgeVersion) {
		request.Selector, err = parseExactVersionID(removal.VersionID)
	}
	return h, mutation{key: removal.Key, command: machine.Command{Remove: request}}, err
}

func parseExactVersionID(id VersionID) (machine.Selector, error) {
	if id == "" || id == NullVersion {
		return machine.Selector{}, machine.NewError(CodeInvalidArgument, "version_id=%q names no exact version", id)
	}
	return machine.ParseVersionID(id)
}
