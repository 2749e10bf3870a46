package object

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
)

const (
	// mergeAttemptCount is the attempt from which a spill starts a new page, which no removal can conflict with.
	mergeAttemptCount = 4

	pagingLockCount   = 64
	pagingLockTimeout = 20 * time.Second
)

// commitWithPaging is commitBuffered that does the work on pages for which the Machine asks.
func (h *objectRequest) commitWithPaging(m *mutation) (machine.Result, error) {
	applied, err := h.commitBuffered(m)
	if isPagingRefusal(err) {
		applied, err = h.retryWithPaging(m, err)
	}
	h.spillIfRequested(applied)
	return applied, err
}

func isPagingRefusal(err error) bool {
	switch GetCode(err) {
	case machine.CodeNeedsPage, machine.CodeNeedsUploadPage, machine.CodeNeedsPromotion, machine.CodeNeedsSpill, machine.CodeNeedsTrashSpill:
		return true
	default:
		return false
	}
}

// retryWithPaging takes the lock of the key from the first attempt that writes a page.
func (h *objectRequest) retryWithPaging(m *mutation, refusal error) (applied machine.Result, err error) {
	lock, isLocked := h.getTenantLimits().pagingLocks[xxh3.HashString(string(h.key))%pagingLockCount], false
	defer func() {
		if isLocked {
			lock.Release(1)
		}
	}()
	for attempt := range maxAttemptCount {
		if attempt > 0 {
			conflictBackoff.Sleep(h.runtime, attempt-1)
		}
		code := GetCode(refusal)
		if failure, found := errors.AsType[*machine.Error](refusal); found && failure.ClusterTime != 0 && m.command.Edit != nil {
			m.command.Edit.CoordinatorTime = failure.ClusterTime
		}
		if writesPage := code == machine.CodeNeedsSpill || code == machine.CodeNeedsTrashSpill || m.command.Edit != nil; writesPage && !isLocked {
			isLocked = lock.Acquire(1, h.runtime.Now().Add(pagingLockTimeout))
			if !isLocked {
				return machine.Result{}, machine.NewError(CodeSlowDown, "other changes to old versions did not finish within timeout=%v", pagingLockTimeout)
			}
		}
		if err := h.resolveRefusal(m, code, attempt); err != nil {
			return machine.Result{}, err
		}
		applied, refusal = h.commitBuffered(m)
		if !isPagingRefusal(refusal) {
			return applied, refusal
		}
	}
	return machine.Result{}, machine.NewError(CodeSlowDown, "the pages of the key changed during each of %d attempts", maxAttemptCount)
}

func (h *objectRequest) resolveRefusal(m *mutation, code Code, attempt int) error {
	value, err := h.readValue()
	switch {
	case err != nil:
		return err
	case code == machine.CodeNeedsPage:
		return h.attachPagedVersion(m, &value)
	case code == machine.CodeNeedsPromotion:
		// Concurrent deletes may remove the candidates, so each attempt offers more.
		return h.attachPromotion(m, &value, machine.PromotedVersionsSize<<(2*attempt))
	case code == machine.CodeNeedsUploadPage:
		return h.attachPagedUpload(m, &value)
	case code == machine.CodeNeedsTrashSpill:
		return h.spillTrash(&value)
	case value.ArePartCountersFull():
		return h.foldPartCounters(&value)
	case value.CanSpill() && !value.AreUploadsFull():
		return h.spillVersions(&value, attempt < mergeAttemptCount)
	case value.CanSpillUploads():
		return h.spillUploads(&value, attempt < mergeAttemptCount)
	}
	return nil
}

// findPagedVersion returns nil if no page can hold the version that s selects. raw is the page that can.
func (h *objectRequest) findPagedVersion(value *machine.Value, s machine.Selector) (paged *machine.PagedVersion, raw []machine.Descriptor, err error) {
	pageIndex := value.FindPageIndex(s)
	if pageIndex < 0 {
		return nil, nil, nil
	}
	ref := &value.Pages[pageIndex]
	raw, err = h.readRawPage(*ref)
	paged = &machine.PagedVersion{PageID: ref.Blob.ID, Index: -1}
	if remaining := listRemainingDescriptors(ref, raw, s); len(remaining) > 0 {
		paged = &remaining[0]
	}
	return paged, raw, err
}

// attachPagedVersion adds its version to a Delete, Edit or Remove command, and to an Edit also the page after it.
func (h *objectRequest) attachPagedVersion(m *mutation, value *machine.Value) error {
	var s machine.Selector
	switch {
	case m.command.Delete != nil:
		if err := h.resolveRequestedID(value, &m.command, &m.command.Delete.Selector); err != nil {
			return err
		}
		s = m.command.Delete.Selector
	case m.command.Edit != nil:
		if err := h.resolveRequestedID(value, &m.command, &m.command.Edit.Selector); err != nil {
			return err
		}
		s = m.command.Edit.Selector
		if err := h.splitEditedPage(value, m.command.Edit); err != nil {
			return err
		}
	case m.command.Remove != nil:
		s = m.command.Remove.Selector
	}
	paged, raw, err := h.findPagedVersion(value, s)
	if err == nil && m.command.Edit == nil {
		paged, err = h.addPagedDuplicates(value, s, paged)
	}
	m.command.Page, m.data = paged, nil
	if err == nil && m.command.Edit != nil && paged != nil && paged.Version != nil {
		paged.Version = m.command.Edit.StartPagedLock(paged.Version)
		edited := slices.Clone(raw)
		edited[paged.Index] = *paged.Version
		m.command.Edit.ApplyTo(&edited[paged.Index].Attributes)
		m.data, m.blobRef = machine.Encode(&machine.Page{Versions: edited}), &paged.Replacement
	}
	return err
}

// attachPromotion offers the newest versions of the newest page, up to the one that reaches offeredSize bytes.
func (h *objectRequest) attachPromotion(m *mutation, value *machine.Value, offeredSize int) error {
	if len(value.Pages) == 0 {
		return nil
	}
	ref, offer := &value.Pages[0], &machine.Promotion{}
	raw, err := h.readRawPage(*ref)
	for index, size := 0, 0; index < len(raw) && size < min(offeredSize, machine.MergedPageSize); index++ {
		if !ref.IsRemoved(index) {
			offer.Candidates = append(offer.Candidates, machine.PagedVersion{PageID: ref.Blob.ID, Version: &raw[index], Index: index})
			size += raw[index].Msgsize()
		}
	}
	m.command.Promotion = offer
	return err
}

// spillIfRequested only logs a failure: the write has succeeded, and a later one spills again.
func (h *objectRequest) spillIfRequested(applied machine.Result) {
	if !applied.ShouldSpill {
		return
	}
	if err := h.resolveRefusal(nil, machine.CodeNeedsSpill, 0); err != nil {
		slog.Debug("spill failed", "key", h.key, "error", err)
	}
}

// spillVersions moves the oldest versions of the record to the newest page or, unless mayMerge, to a new one.
func (h *objectRequest) spillVersions(value *machine.Value, mayMerge bool) error {
	// A page that cannot be merged, such as a lost one, does not block a key that has room.
	if err := h.mergeVersionPages(value); err != nil && len(value.Pages) >= machine.MaxPageCount {
		return err
	}
	spilled := value.Versions[machine.KeptVersionCount:]
	if value.HasInsertedVersion() {
		err := h.spillInsertedVersions(value)
		spilled = slices.DeleteFunc(slices.Clone(spilled), func(version machine.Descriptor) bool { return value.IsPositionPaged(&version) })
		// An unreadable page blocks only the versions that belong in it.
		if err == nil || len(spilled) < 2 {
			return err
		}
	}
	// A page never spans the null version, so the versions on its two sides move separately.
	if index := machine.FindVersionIndex(spilled, machine.Selector{IsNull: true}); index == len(spilled)-1 {
		spilled = spilled[:index]
	} else {
		spilled = spilled[index+1:]
	}
	var merged *machine.PageRef
	if mayMerge && len(value.Pages) > 0 && !value.HasNullVersionBetween(value.Pages[0].Oldest, spilled[0].Timestamp) {
		merged = &value.Pages[0]
	}
	return h.commitSpill(machine.Command{Repage: &machine.RepageCommand{Spilled: spilled}}, merged)
}

// spillTrash moves a full trash from the record to the last trash page.
func (h *objectRequest) spillTrash(value *machine.Value) error {
	if !value.IsTrashFull() {
		return nil
	}
	var merged *machine.PageRef
	if len(value.TrashPages) > 0 {
		merged = &value.TrashPages[len(value.TrashPages)-1]
	}
	return h.commitSpill(machine.Command{RepageTrash: &machine.RepageCommand{Spilled: value.Trash}}, merged)
}

// commitSpill applies the Repage or RepageTrash of c. Its page replaces merged, if that is not nil and has room.
func (h *objectRequest) commitSpill(c machine.Command, merged *machine.PageRef) error {
	request := cmp.Or(c.Repage, c.RepageTrash)
	contents := request.Spilled
	if merged != nil && merged.HasRoom() {
		// An unreadable page stays as it is, so that the key still takes writes.
		if older, err := h.readPage(*merged); err == nil {
			request.Replaced, contents = []blob.ID{merged.Blob.ID}, slices.Concat(contents, older)
		}
	}
	request.Added = new(makePageRef(contents))
	return h.commitPage(&mutation{key: h.key, command: c, data: machine.Encode(&machine.Page{Versions: contents}), blobRef: &request.Added.Blob})
}

// commitPage treats a conflict as no error: another writer has changed the pages, and the caller's command is tried again.
func (h *objectRequest) commitPage(m *mutation) error {
	if _, err := h.commitBuffered(m); GetCode(err) != machine.CodeNeedsPage {
		return err
	}
	return nil
}
