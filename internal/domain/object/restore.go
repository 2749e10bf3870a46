package object

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// restoredPageCount is the number of pages that a restore does not exceed, even if they become larger than usual.
	restoredPageCount    = machine.MaxPageCount * 7 / 8
	pageWriteConcurrency = 8
)

// RestoreOutput accounts for every entry that was in the trash of a key.
type RestoreOutput struct {
	Restored []TrashedVersion
	// SupersededCount counts the entries that stay in the trash because of a client's later PUT or DELETE.
	SupersededCount int
	// DueCount counts the entries that stay because a lifecycle rule, such as DueRuleID, would expire them again at once.
	DueCount  int
	DueRuleID string
	// UnverifiedCount counts the entries that stay because format version 1 does not show whether a client has deleted them.
	UnverifiedCount int
	// HasUnverifiedMarker means that an expired version has returned below a current delete marker from before cluster version 3,
	// which an expiry may have added. For a record of format version 1, Service.HasUnverifiedMarker reports that instead.
	HasUnverifiedMarker bool
}

// RestoreCondition ties a restore to what its issuer has seen. The zero value sets no condition.
type RestoreCondition struct {
	// Digest is the result of ReadRestoreDigest.
	Digest [16]byte
	// Deadline is a reference time in Unix milliseconds.
	Deadline int64
	Scope    UndeleteScope
}

// UndeleteScope is machine.UndeleteScope.
type UndeleteScope = machine.UndeleteScope

// ReadRestoreDigest returns a digest of the versions and the trash of key.
func (s *Service) ReadRestoreDigest(key catalog.Key) (digest [16]byte, err error) {
	h, err := s.openKey(key)
	if err != nil {
		return digest, err
	}
	value, err := h.readValue()
	return value.ComputeRestoreDigest(), err
}

// Restore undoes, in one update, the expiries and purges in the trash of a key of an active bucket. It copies no
// object bytes, and removes nothing but the delete markers that those expiries added. If undeletes, it also restores
// what a client has deleted since. Only a node may call it.
func (s *Service) Restore(key catalog.Key, undeletes bool, condition RestoreCondition) (RestoreOutput, error) {
	for attempt := range maxAttemptCount {
		if attempt > 0 {
			conflictBackoff.Sleep(s.runtime, attempt-1)
		}
		h, err := s.openKey(key)
		if err != nil {
			return RestoreOutput{}, err
		}
		output, err := h.attemptRestore(undeletes, condition)
		if GetCode(err) != machine.CodeNeedsPage {
			return output, err
		}
	}
	return RestoreOutput{}, machine.NewError(CodeSlowDown, "key=%v changed during each of %d attempts", key, maxAttemptCount)
}

// attemptRestore returns codeNeedsPage after a conflict.
func (h *objectRequest) attemptRestore(undeletes bool, condition RestoreCondition) (RestoreOutput, error) {
	var value machine.Value
	read, err := h.records.Read(h.key, register.ReadOptions{WithHistory: true})
	err = cmp.Or(convertError(err, CodeServiceUnavailable), value.DecodeRecord(read.Record), machine.CheckBucketActive(h.bucket))
	if err != nil || !value.HasTrash() {
		return RestoreOutput{}, err
	}
	planner := machine.RestorePlanner{
		Value: &value, Undeletes: undeletes, Scope: condition.Scope, UnverifiedThrough: value.GetUnverifiedThrough(read.Record),
		FindDueRule: func(version *machine.Descriptor, newerCount int, isOnlyVersion bool) (string, bool) {
			return h.findDueRule(&value, version, newerCount, isOnlyVersion)
		},
		Link: h.configuration.Link,
	}
	var trashErr error
	planner.Versions, err = h.readAllVersions(value.Versions, value.Pages)
	planner.Trash, trashErr = h.readAllVersions(value.Trash, value.TrashPages)
	if err = cmp.Or(err, trashErr); err != nil {
		return RestoreOutput{}, err
	}
	machine.SortVersions(planner.Versions)
	machine.SortVersions(planner.Trash)
	plan := planner.PlanRestore()
	if len(plan.Restored) > 0 {
		if condition.Digest != [16]byte{} && condition.Digest != value.ComputeRestoreDigest() {
			return RestoreOutput{}, rpc.Errorf(rpc.CodeConflict, "key=%v has changed since the restore was requested", h.key)
		}
		if err := h.commitRestore(&planner, plan, condition.Deadline); err != nil {
			return RestoreOutput{}, err
		}
	}
	return RestoreOutput{
		Restored: describeTrash(plan.Restored), SupersededCount: len(plan.Superseded), DueCount: len(plan.Due), DueRuleID: plan.DueRuleID,
		UnverifiedCount: len(plan.Unverified), HasUnverifiedMarker: plan.HasUnverifiedMarker && !machine.HasFormatVersion1(read.Record),
	}, nil
}

func (h *objectRequest) findDueRule(value *machine.Value, version *machine.Descriptor, newerCount int, isOnlyVersion bool) (ruleID string, isDue bool) {
	subject := value.NoncurrentBound.ApplyTo(version.MakeLifecycleVersion(h.key.Name(), newerCount, isOnlyVersion), version)
	rules := h.configuration.Lifecycle
	if h.configuration.Link != nil {
		// The suspended rules of a replica stand for those of its primary, which keeps the same versions in its trash.
		rules = h.configuration.StoredLifecycle
	}
	check := h.readClock().CheckVersionAge(rules, subject)
	return check.RuleID, check.IsDue
}

// commitRestore writes all pages of the key anew.
func (h *objectRequest) commitRestore(planner *machine.RestorePlanner, plan *machine.RestorePlan, deadline int64) error {
	request := &machine.RestoreCommand{Digest: planner.Value.ComputeRestoreDigest(), Versions: plan.Versions, Deadline: deadline}
	planner.DescribeUndoneMarkers(plan, request)
	request.Trash = slices.Concat(plan.Superseded, plan.Due, plan.Unverified)
	var pages, trashPages [][]machine.Descriptor
	if len(plan.Versions) > machine.SpillVersionCount || len(plan.Versions) > machine.KeptVersionCount && machine.SumSizes(plan.Versions) > machine.SpillVersionsSize {
		request.Versions = slices.Clone(plan.Versions[:machine.KeptVersionCount])
		older := plan.Versions[machine.KeptVersionCount:]
		pageSize := choosePageSize(older)
		if index := machine.FindVersionIndex(older, machine.Selector{IsNull: true}); index >= 0 {
			request.Versions, pages, older = append(request.Versions, older[index]), splitIntoPages(older[:index], pageSize), older[index+1:]
		}
		pages = append(pages, splitIntoPages(older, pageSize)...)
	}
	if machine.SumSizes(request.Trash) >= machine.MaxRecordTrashSize {
		// An added marker precedes the null version that it replaced, so that it never stays in the trash for longer.
		slices.SortFunc(request.Trash, func(a, b machine.Descriptor) int {
			return cmp.Or(cmp.Compare(a.TrashedAt, b.TrashedAt), cmp.Compare(b.Timestamp, a.Timestamp))
		})
		request.Trash, trashPages = nil, splitIntoPages(request.Trash, choosePageSize(request.Trash))
	}
	write, err := h.beginWrite(h.key, blob.Buffered)
	if err != nil {
		return err
	}
	refs, uploads, err := h.storePages(write, slices.Concat(pages, trashPages))
	if err != nil {
		return convertError(err, CodeSlowDown)
	}
	request.Pages, request.TrashPages = refs[:len(pages)], refs[len(pages):]
	m := &mutation{key: h.key, command: machine.Command{Restore: request}}
	var firstUpload *blob.Upload
	if len(uploads) > 0 {
		// The fence that the coordinator checks for the first page covers all, because they share their origin.
		firstUpload, m.blobRef = uploads[0], &refs[0].Blob
		for _, upload := range uploads[1:] {
			m.referenced = append(m.referenced, upload.Ref)
		}
	}
	encoded, err := h.sendCommand(write, m, firstUpload)
	if errors.Is(err, register.ErrBlobFenced) {
		return &Error{Code: machine.CodeNeedsPage}
	}
	_, err = decodeResult(encoded, err)
	return err
}

// storePages stores the first page as the blob of write, and the others under random IDs with the same origin.
func (h *objectRequest) storePages(write register.Write, pages [][]machine.Descriptor) ([]machine.PageRef, []*blob.Upload, error) {
	refs, uploads := make([]machine.PageRef, len(pages)), make([]*blob.Upload, len(pages))
	err := sched.TryEach(h.runtime, len(pages), pageWriteConcurrency, func(index int) (err error) {
		id := write.ID
		if index > 0 {
			id = h.generateBlobID()
		}
		uploads[index], err = h.blobs.StoreBytes(h.key, id, write.Origin, machine.Encode(&machine.Page{Versions: pages[index]}))
		if err == nil {
			refs[index] = makePageRef(pages[index])
			refs[index].Blob = uploads[index].Ref
		}
		return err
	})
	return refs, uploads, err
}

func (s *Service) generateBlobID() (id blob.ID) {
	binary.BigEndian.PutUint64(id[:], s.runtime.Uint64())
	binary.BigEndian.PutUint64(id[8:], s.runtime.Uint64())
	return id
}

func choosePageSize(versions []machine.Descriptor) int {
	return max(machine.MergedPageSize, len(machine.Encode(&machine.Page{Versions: versions}))/restoredPageCount)
}

// splitIntoPages ends each page with the version that brings it to pageSize bytes.
func splitIntoPages(versions []machine.Descriptor, pageSize int) (pages [][]machine.Descriptor) {
	start, size := 0, 0
	for index := range versions {
		size += len(machine.Encode(&versions[index]))
		if size >= pageSize || index == len(versions)-1 {
			pages, start, size = append(pages, versions[start:index+1]), index+1, 0
		}
	}
	return pages
}
