package object

import (
	"slices"

	"ringstore/internal/domain/object/machine"
)

// absentSelector selects no version.
var absentSelector = machine.Selector{Timestamp: 1}

// parseVersionID is machine.ParseVersionID that also accepts the IDs of imported versions, for which it reads the key.
// Such an ID never passes to another version, so the result stays valid.
func (h *objectRequest) parseVersionID(id VersionID) (machine.Selector, error) {
	s, parseErr := machine.ParseVersionID(id)
	if parseErr == nil || len(id) > machine.MaxVersionIDLength {
		return s, parseErr
	}
	value, err := h.readValue()
	if err != nil {
		return s, err
	}
	// A DELETE must find a trashed version too, so that a restore leaves it deleted.
	versions, pages := slices.Concat(value.Versions, value.Trash), slices.Concat(value.Pages, value.TrashPages)
	for ; err == nil; pages = pages[1:] {
		for index := range versions {
			if source := versions[index].Attributes.Source; source != nil && source.ID == id {
				return versions[index].MakeSelector(), nil
			}
		}
		if len(pages) == 0 {
			break
		}
		versions, err = h.readPage(pages[0])
	}
	// The read has advanced a catalog that lacked the import. A restored one may lack it for good, so the search comes first.
	if bucket := h.maps.Current().FindBucket(h.bucket.ID); err == nil && (bucket == nil || bucket.Import == nil) {
		return s, parseErr
	}
	return absentSelector, err
}
