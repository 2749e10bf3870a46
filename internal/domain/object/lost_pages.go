package object

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
)

// PageInfo is what the record of a key knows of one page.
type PageInfo struct {
	Blob blob.Ref
	// Contents is "versions", "trashed versions" or "uploads", and EntryCount their number.
	Contents   string
	EntryCount int
	ByteCount  int64
}

// ListPages reads only the record of key.
func (s *Service) ListPages(key catalog.Key) (pages []PageInfo, err error) {
	h, err := s.openKey(key)
	if err != nil {
		return nil, err
	}
	value, err := h.readValue()
	addPages := func(contents string, refs ...pageRef) {
		for _, ref := range refs {
			pages = append(pages, PageInfo{Blob: ref.Blob, Contents: contents, EntryCount: ref.VersionCount, ByteCount: ref.ByteCount})
		}
	}
	addPages("versions", value.Pages...)
	addPages("trashed versions", value.TrashPages...)
	for _, ref := range value.UploadPages {
		addPages("uploads", ref.Page)
	}
	return pages, err
}

// DropPages removes all or none of the pages with ids from the record of key, and so everything that they describe, locked or not.
// deadline is a reference time in Unix milliseconds. Only package removal calls it, with evidence that the pages are lost.
func (s *Service) DropPages(key catalog.Key, ids []blob.ID, deadline int64) error {
	h, err := s.openKey(key)
	if err == nil {
		_, err = h.commitBuffered(&mutation{key: key, command: command{DropLost: &dropLostCommand{Pages: ids, Deadline: deadline}}})
	}
	return err
}

func (u *update) dropLostPages() error {
	request, value := u.command.DropLost, &u.value
	if now := u.input.ReferenceTime.UnixMilli(); now >= request.Deadline {
		return newError(CodePreconditionFailed, "the evidence has lapsed: deadline=%d reference_time=%d", request.Deadline, now)
	}
	if u.input.Map.AreRemovalsPaused {
		return newError(CodePreconditionFailed, "removals are paused at revision=%d", u.input.Map.Revision)
	}
	countPages := func() int { return len(value.Pages) + len(value.TrashPages) + len(value.UploadPages) }
	expectedCount := countPages() - len(request.Pages)
	isDropped := func(ref pageRef) bool { return slices.Contains(request.Pages, ref.Blob.ID) }
	value.Pages, value.TrashPages = slices.DeleteFunc(value.Pages, isDropped), slices.DeleteFunc(value.TrashPages, isDropped)
	value.UploadPages = slices.DeleteFunc(value.UploadPages, func(ref uploadPageRef) bool { return isDropped(ref.Page) })
	if countPages() != expectedCount {
		return newError(CodePreconditionFailed, "key=%v no longer has all of the pages", u.input.Key)
	}
	u.freesSpace = true
	return nil
}
