package object

import (
	"slices"

	"ringstore/internal/domain/object/machine"
	"ringstore/internal/replication/blob"
)

// FinishWrites follows the last PutVersion. It moves the inserted versions to their pages, because a rule that keeps a number of
// versions cannot count those above one that lies within a page.
func (k *KeyImport) FinishWrites() error {
	k.AbortStaleUploads()
	if !k.hasAddedNoncurrent && !k.value.HasInsertedVersion() {
		return nil
	}
	for range machine.MaxPageCount {
		value, err := k.request.readValue()
		if err != nil || !value.HasInsertedVersion() {
			return err
		}
		if err := k.request.spillInsertedVersions(&value); err != nil {
			return err
		}
	}
	return machine.NewError(CodeSlowDown, "the pages of the key changed during each of %d attempts", machine.MaxPageCount)
}

// spillInsertedVersions moves the oldest version of the record to a page, with those that belong in the same one. It requires
// machine.Value.HasInsertedVersion.
func (h *objectRequest) spillInsertedVersions(value *machine.Value) error {
	inserted := slices.DeleteFunc(slices.Clone(value.Versions), func(version machine.Descriptor) bool { return !value.IsPositionPaged(&version) })
	oldest := inserted[len(inserted)-1]
	if index := value.FindPageIndex(oldest.MakeSelector()); index >= 0 && value.Pages[index].Blob.Size >= maxEditedPageSize {
		if err := h.splitEditedPage(value, &machine.EditCommand{Selector: oldest.MakeSelector()}); err != nil {
			return err
		}
	}
	// The page at index covers a position, or is the next one below it.
	findIndex := func(timestamp int64) int {
		return slices.IndexFunc(value.Pages, func(ref machine.PageRef) bool { return ref.Oldest <= timestamp })
	}
	index := findIndex(oldest.Timestamp)
	request := &machine.RepageCommand{Spilled: slices.DeleteFunc(inserted, func(version machine.Descriptor) bool {
		return findIndex(version.Timestamp) != index || value.HasNullVersionBetween(oldest.Timestamp, version.Timestamp)
	})}
	contents := request.Spilled
	if index >= 0 {
		ref := value.Pages[index]
		if oldest.Timestamp <= ref.Newest || ref.HasRoom() && !value.HasNullVersionBetween(ref.Oldest, oldest.Timestamp) {
			paged, err := h.readPage(ref)
			if err != nil {
				return err
			}
			request.Replaced, contents = []blob.ID{ref.Blob.ID}, slices.Concat(contents, paged)
			machine.SortVersions(contents)
		}
	}
	request.Added = new(makePageRef(contents))
	data := machine.Encode(&machine.Page{Versions: contents})
	return h.commitPage(&mutation{key: h.key, command: machine.Command{Repage: request}, data: data, blobRef: &request.Added.Blob})
}

// splitPageAt makes room for a null version with timestamp, which no page may span.
func (h *objectRequest) splitPageAt(timestamp int64) error {
	value, err := h.readValue()
	index := value.FindPageIndex(machine.Selector{Timestamp: timestamp})
	if err != nil || index < 0 {
		return err
	}
	versions, err := h.readPage(value.Pages[index])
	if err != nil {
		return err
	}
	pages := [][]machine.Descriptor{versions}
	if newerCount := slices.IndexFunc(versions, func(version machine.Descriptor) bool { return version.Timestamp < timestamp }); newerCount > 0 {
		pages = [][]machine.Descriptor{versions[:newerCount], versions[newerCount:]}
	}
	return h.commitSplit(value.Pages[index].Blob.ID, pages)
}
