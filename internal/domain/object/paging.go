package object

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringstore/internal/replication/blob"
)

const (
	// mergeAttemptCount is the attempt from which a spill starts a new page, which no removal can conflict with.
	mergeAttemptCount = 4

	pagingLockCount   = 64
	pagingLockTimeout = 20 * time.Second
)

// commitWithPaging is commitBuffered that does the work on pages for which the Machine asks.
func (h *objectRequest) commitWithPaging(m *mutation) (result, error) {
	applied, err := h.commitBuffered(m)
	if isPagingRefusal(err) {
		applied, err = h.retryWithPaging(m, err)
	}
	h.spillIfRequested(applied)
	return applied, err
}

func isPagingRefusal(err error) bool {
	switch GetCode(err) {
	case codeNeedsPage, codeNeedsUploadPage, codeNeedsPromotion, codeNeedsSpill, codeNeedsTrashSpill:
		return true
	default:
		return false
	}
}

// retryWithPaging takes the lock of the key from the first attempt that writes a page.
func (h *objectRequest) retryWithPaging(m *mutation, refusal error) (applied result, err error) {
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
		if writesPage := code == codeNeedsSpill || code == codeNeedsTrashSpill || m.command.Edit != nil; writesPage && !isLocked {
			isLocked = lock.Acquire(1, h.runtime.Now().Add(pagingLockTimeout))
			if !isLocked {
				return result{}, newError(CodeSlowDown, "other changes to old versions did not finish within timeout=%v", pagingLockTimeout)
			}
		}
		if err := h.resolveRefusal(m, code, attempt); err != nil {
			return result{}, err
		}
		applied, refusal = h.commitBuffered(m)
		if !isPagingRefusal(refusal) {
			return applied, refusal
		}
	}
	return result{}, newError(CodeSlowDown, "the pages of the key changed during each of %d attempts", maxAttemptCount)
}

func (h *objectRequest) resolveRefusal(m *mutation, code Code, attempt int) error {
	value, err := h.readValue()
	switch {
	case err != nil:
		return err
	case code == codeNeedsPage:
		return h.attachPagedVersion(m, &value)
	case code == codeNeedsPromotion:
		// Concurrent deletes may remove the candidates, so each attempt offers more.
		return h.attachPromotion(m, &value, promotedVersionsSize<<(2*attempt))
	case code == codeNeedsUploadPage:
		return h.attachPagedUpload(m, &value)
	case code == codeNeedsTrashSpill:
		return h.spillTrash(&value)
	case value.arePartCountersFull():
		return h.foldPartCounters(&value)
	case value.canSpill() && !value.areUploadsFull():
		return h.spillVersions(&value, attempt < mergeAttemptCount)
	case value.canSpillUploads():
		return h.spillUploads(&value, attempt < mergeAttemptCount)
	}
	return nil
}

// findPagedVersion returns nil if no page can hold the version that s selects. raw is the page that can.
func (h *objectRequest) findPagedVersion(value *objectValue, s selector) (paged *pagedVersion, raw []descriptor, err error) {
	pageIndex := value.findPageIndex(s)
	if pageIndex < 0 {
		return nil, nil, nil
	}
	ref := &value.Pages[pageIndex]
	raw, err = h.readRawPage(*ref)
	paged = &pagedVersion{PageID: ref.Blob.ID, Index: findVersionIndex(raw, s)}
	if paged.Index >= 0 && !ref.isRemoved(paged.Index) {
		paged.Version = &raw[paged.Index]
	}
	return paged, raw, err
}

// attachPagedVersion adds its version to a Delete, Edit or Remove command, and to an Edit also the page after it.
func (h *objectRequest) attachPagedVersion(m *mutation, value *objectValue) error {
	var s selector
	switch {
	case m.command.Delete != nil:
		s = m.command.Delete.Selector
	case m.command.Edit != nil:
		s = m.command.Edit.Selector
		if err := h.splitEditedPage(value, m.command.Edit); err != nil {
			return err
		}
	case m.command.Remove != nil:
		s = m.command.Remove.Selector
	}
	paged, raw, err := h.findPagedVersion(value, s)
	m.command.Page, m.data = paged, nil
	if err == nil && m.command.Edit != nil && paged != nil && paged.Version != nil {
		edited := slices.Clone(raw)
		m.command.Edit.applyTo(&edited[paged.Index].Attributes)
		m.data, m.blobRef = encode(&page{edited}), &paged.Replacement
	}
	return err
}

// attachPromotion offers the newest versions of the newest page, up to the one that reaches offeredSize bytes.
func (h *objectRequest) attachPromotion(m *mutation, value *objectValue, offeredSize int) error {
	if len(value.Pages) == 0 {
		return nil
	}
	ref, offer := &value.Pages[0], &promotion{}
	raw, err := h.readRawPage(*ref)
	for index, size := 0, 0; index < len(raw) && size < min(offeredSize, mergedPageSize); index++ {
		if !ref.isRemoved(index) {
			offer.Candidates = append(offer.Candidates, pagedVersion{PageID: ref.Blob.ID, Version: &raw[index], Index: index})
			size += raw[index].Msgsize()
		}
	}
	m.command.Promotion = offer
	return err
}

// spillIfRequested only logs a failure: the write has succeeded, and a later one spills again.
func (h *objectRequest) spillIfRequested(applied result) {
	if !applied.ShouldSpill {
		return
	}
	if err := h.resolveRefusal(nil, codeNeedsSpill, 0); err != nil {
		slog.Debug("spill failed", "key", h.key, "error", err)
	}
}

// spillVersions moves the oldest versions of the record to the newest page or, unless mayMerge, to a new one.
func (h *objectRequest) spillVersions(value *objectValue, mayMerge bool) error {
	// A page that cannot be merged, such as a lost one, does not block a key that has room.
	if err := h.mergeVersionPages(value); err != nil && len(value.Pages) >= maxPageCount {
		return err
	}
	// A page never spans the null version, so the versions on its two sides move separately.
	spilled := value.Versions[keptVersionCount:]
	if index := findVersionIndex(spilled, selector{IsNull: true}); index == len(spilled)-1 {
		spilled = spilled[:index]
	} else {
		spilled = spilled[index+1:]
	}
	var merged *pageRef
	if mayMerge && len(value.Pages) > 0 && !value.hasNullVersionBetween(value.Pages[0].Oldest, spilled[0].Timestamp) {
		merged = &value.Pages[0]
	}
	return h.commitSpill(command{Repage: &repageCommand{Spilled: spilled}}, merged)
}

// spillTrash moves a full trash from the record to the last trash page.
func (h *objectRequest) spillTrash(value *objectValue) error {
	if !value.isTrashFull() {
		return nil
	}
	var merged *pageRef
	if len(value.TrashPages) > 0 {
		merged = &value.TrashPages[len(value.TrashPages)-1]
	}
	return h.commitSpill(command{RepageTrash: &repageCommand{Spilled: value.Trash}}, merged)
}

// hasRoom reports whether the remaining elements are estimated to occupy less than mergedPageSize bytes.
func (r *pageRef) hasRoom() bool {
	return r.estimateRemainingSize() < mergedPageSize
}

// commitSpill applies the Repage or RepageTrash of c. Its page replaces merged, if that is not nil and has room.
func (h *objectRequest) commitSpill(c command, merged *pageRef) error {
	request := cmp.Or(c.Repage, c.RepageTrash)
	contents := request.Spilled
	if merged != nil && merged.hasRoom() {
		// An unreadable page stays as it is, so that the key still takes writes.
		if older, err := h.readPage(*merged); err == nil {
			request.Replaced, contents = []blob.ID{merged.Blob.ID}, slices.Concat(contents, older)
		}
	}
	request.Added = new(makePageRef(contents))
	return h.commitPage(&mutation{key: h.key, command: c, data: encode(&page{contents}), blobRef: &request.Added.Blob})
}

// commitPage treats a conflict as no error: another writer has changed the pages, and the caller's command is tried again.
func (h *objectRequest) commitPage(m *mutation) error {
	if _, err := h.commitBuffered(m); GetCode(err) != codeNeedsPage {
		return err
	}
	return nil
}
