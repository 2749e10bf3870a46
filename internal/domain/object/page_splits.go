package object

import (
	"errors"

	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// maxEditedPageSize is the size from which a page is split before an edit, because each edit writes its whole page.
const maxEditedPageSize = 2 * mergedPageSize

// splitEditedPage replaces value by the result of the split, if one was due.
func (h *objectRequest) splitEditedPage(value *objectValue, edit *editCommand) error {
	index := value.findPageIndex(edit.Selector)
	if index < 0 || value.Pages[index].Blob.Size < maxEditedPageSize {
		return nil
	}
	versions, err := h.readPage(value.Pages[index])
	if err != nil {
		return err
	}
	// A page just above the limit is halved. Earlier releases have left much larger ones.
	pages := splitIntoPages(versions, max(mergedPageSize, min(len(encode(&page{versions})), 3*mergedPageSize)/2))
	if len(value.Pages)-1+len(pages) > maxPageCount {
		return checkEditAddsNoBytes(versions, edit)
	}
	if err = h.commitSplit(value.Pages[index].Blob.ID, pages); err == nil {
		*value, err = h.readValue()
	}
	return err
}

// checkEditAddsNoBytes accepts every change of a lock, whose estimated size is constant.
func checkEditAddsNoBytes(versions []descriptor, edit *editCommand) error {
	if index := findVersionIndex(versions, edit.Selector); index >= 0 {
		edited := versions[index].Attributes
		edit.applyTo(&edited)
		if edited.Msgsize() > versions[index].Attributes.Msgsize() {
			return newError(CodeInvalidRequest, "the key has reached its limit of %d pages of versions", maxPageCount)
		}
	}
	return nil
}

// commitSplit treats a conflict as no error, like commitPage.
func (h *objectRequest) commitSplit(replaced blob.ID, pages [][]descriptor) error {
	write, err := h.beginWrite(h.key, blob.Buffered)
	if err != nil {
		return err
	}
	refs, uploads, err := h.storePages(write, pages)
	if err != nil {
		return convertError(err, CodeSlowDown)
	}
	request := &repageCommand{Replaced: []blob.ID{replaced}, Added: &refs[0], Following: refs[1:]}
	m := &mutation{key: h.key, command: command{Repage: request}, blobRef: &request.Added.Blob}
	for _, ref := range request.Following {
		m.referenced = append(m.referenced, ref.Blob)
	}
	encoded, commitErr := h.sendCommand(write, m, uploads[0])
	if _, err = decodeResult(encoded, commitErr); errors.Is(commitErr, register.ErrBlobFenced) || GetCode(err) == codeNeedsPage {
		return nil
	}
	return err
}
