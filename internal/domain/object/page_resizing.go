package object

import (
	"errors"

	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// Deletions and concurrent spills leave pages sparse. From mergePageCount pages on, each spill first merges two adjacent
// ones. So a key reaches maxPageCount only once its pages hold mergedPageSize bytes on average.
const mergePageCount = machine.MaxPageCount * 3 / 4

// selectPagePair returns the first index of the smallest pair of adjacent pages for which mayMerge holds, or -1 if no merge is due.
func selectPagePair(pages []machine.PageRef, mayMerge func(index int) bool) int {
	selected, selectedSize := -1, 2*machine.MergedPageSize
	for index := 0; len(pages) >= mergePageCount && index+1 < len(pages); index++ {
		if size := pages[index].EstimateRemainingSize() + pages[index+1].EstimateRemainingSize(); size < selectedSize && mayMerge(index) {
			selected, selectedSize = index, size
		}
	}
	return selected
}

// mergeVersionPages spares the newest page, which the following spill of the same value may replace.
func (h *objectRequest) mergeVersionPages(value *machine.Value) error {
	index := selectPagePair(value.Pages, func(index int) bool {
		return index > 0 && !value.HasNullVersionBetween(value.Pages[index+1].Oldest, value.Pages[index].Newest)
	})
	if index < 0 {
		return nil
	}
	pair := value.Pages[index : index+2]
	contents, err := h.readAllVersions(nil, pair)
	if err != nil {
		return err
	}
	request := &machine.RepageCommand{Replaced: []blob.ID{pair[0].Blob.ID, pair[1].Blob.ID}, Added: new(makePageRef(contents))}
	return h.commitPage(&mutation{key: h.key, command: machine.Command{Repage: request}, data: machine.Encode(&machine.Page{Versions: contents}), blobRef: &request.Added.Blob})
}

// mergeUploadPages is mergeVersionPages for uploads. It reports whether a merge was due.
func (h *objectRequest) mergeUploadPages(value *machine.Value) (wasDue bool, err error) {
	pages := make([]machine.PageRef, len(value.UploadPages))
	for index := range pages {
		pages[index] = value.UploadPages[index].Page
	}
	index := selectPagePair(pages, func(index int) bool { return index+2 < len(pages) })
	if index < 0 {
		return false, nil
	}
	contents, err := h.readAllUploads(&machine.Value{UploadPages: value.UploadPages[index : index+2]})
	if err != nil {
		return true, err
	}
	request := &machine.RepageUploadsCommand{Replaced: &pages[index], Following: &pages[index+1]}
	m := &mutation{key: h.key, command: machine.Command{RepageUploads: request}, data: machine.Encode(&machine.UploadPage{Uploads: contents}), blobRef: &request.Added}
	return true, h.commitPage(m)
}

// commitCreateUpload merges pages of a key that is at its limit, where no spill takes place.
func (h *objectRequest) commitCreateUpload(m *mutation) (machine.Result, error) {
	for attempt := 1; ; attempt++ {
		applied, refusal := h.commitWithPaging(m)
		if GetCode(refusal) != CodeInvalidRequest {
			return applied, refusal
		}
		value, err := h.readValue()
		if err != nil {
			return machine.Result{}, err
		}
		switch wasDue, err := h.mergeUploadPages(&value); {
		case err != nil:
			return machine.Result{}, err
		case !wasDue, attempt == maxAttemptCount && len(value.UploadPages) < machine.MaxPageCount:
			return machine.Result{}, refusal
		case attempt == maxAttemptCount:
			return machine.Result{}, machine.NewError(CodeSlowDown, "the pages of the key changed during each of %d attempts", maxAttemptCount)
		}
	}
}

// maxEditedPageSize is the size from which a page is split before an edit, because each edit writes its whole page.
const maxEditedPageSize = 2 * machine.MergedPageSize

// splitEditedPage replaces value by the result of the split, if one was due.
func (h *objectRequest) splitEditedPage(value *machine.Value, edit *machine.EditCommand) error {
	index := value.FindPageIndex(edit.Selector)
	if index < 0 || value.Pages[index].Blob.Size < maxEditedPageSize {
		return nil
	}
	versions, err := h.readPage(value.Pages[index])
	if err != nil {
		return err
	}
	// A page just above the limit is halved. Earlier releases have left much larger ones.
	pages := splitIntoPages(versions, max(machine.MergedPageSize, min(len(machine.Encode(&machine.Page{Versions: versions})), 3*machine.MergedPageSize)/2))
	if len(value.Pages)-1+len(pages) > machine.MaxPageCount {
		return checkEditAddsNoBytes(versions, edit)
	}
	if err = h.commitSplit(value.Pages[index].Blob.ID, pages); err == nil {
		*value, err = h.readValue()
	}
	return err
}

// checkEditAddsNoBytes accepts every change of a lock, whose estimated size is constant.
func checkEditAddsNoBytes(versions []machine.Descriptor, edit *machine.EditCommand) error {
	if index := machine.FindVersionIndex(versions, edit.Selector); index >= 0 {
		edited := versions[index].Attributes
		edit.ApplyTo(&edited)
		if edited.Msgsize() > versions[index].Attributes.Msgsize() {
			return machine.NewError(CodeInvalidRequest, "the key has reached its limit of %d pages of versions", machine.MaxPageCount)
		}
	}
	return nil
}

// commitSplit treats a conflict as no error, like commitPage.
func (h *objectRequest) commitSplit(replaced blob.ID, pages [][]machine.Descriptor) error {
	write, err := h.beginWrite(h.key, blob.Buffered)
	if err != nil {
		return err
	}
	refs, uploads, err := h.storePages(write, pages)
	if err != nil {
		return convertError(err, CodeSlowDown)
	}
	request := &machine.RepageCommand{Replaced: []blob.ID{replaced}, Added: &refs[0], Following: refs[1:]}
	m := &mutation{key: h.key, command: machine.Command{Repage: request}, blobRef: &request.Added.Blob}
	for _, ref := range request.Following {
		m.referenced = append(m.referenced, ref.Blob)
	}
	encoded, commitErr := h.sendCommand(write, m, uploads[0])
	if _, err = decodeResult(encoded, commitErr); errors.Is(commitErr, register.ErrBlobFenced) || GetCode(err) == machine.CodeNeedsPage {
		return nil
	}
	return err
}
