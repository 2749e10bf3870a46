package object

import (
	"slices"

	"ringstore/internal/domain/object/machine"
)

// findSourceVersion returns the imported version of inline and pages that stores id as its Source.ID, or the relocated copy
// with that ID, or nil.
func (h *objectRequest) findSourceVersion(inline []machine.Descriptor, pages []machine.PageRef, id VersionID) (*machine.Descriptor, error) {
	hasID := func(version machine.Descriptor) bool {
		return version.Attributes.Source != nil && version.Attributes.Source.ID == id || version.ReservedTimestamp != 0 && version.FormatID() == id
	}
	for versions := inline; ; pages = pages[1:] {
		if index := slices.IndexFunc(versions, hasID); index >= 0 {
			return &versions[index], nil
		}
		if len(pages) == 0 {
			return nil, nil
		}
		var err error
		if versions, err = h.readPage(pages[0]); err != nil {
			return nil, err
		}
	}
}

// resolveSourceID returns the Selector of the version in value that stores id as its Source.ID, and otherwise fallback. A DELETE must
// find a trashed version too, so that a restore leaves it deleted.
func (h *objectRequest) resolveSourceID(value *machine.Value, id VersionID, fallback machine.Selector) (machine.Selector, error) {
	version, err := h.findSourceVersion(value.Versions, value.Pages, id)
	if err == nil && version == nil {
		// A version that has returned may have the position of its ID, unlike its earlier copy in the trash.
		if version, err = h.findSelectedVersion(value, fallback); err == nil && version == nil {
			version, err = h.findSourceVersion(value.Trash, value.TrashPages, id)
		}
	}
	if err != nil || version == nil {
		return fallback, err
	}
	return version.MakeSelector(), nil
}

// findSelectedVersion returns nil if value lacks the version that s selects.
func (h *objectRequest) findSelectedVersion(value *machine.Value, s machine.Selector) (*machine.Descriptor, error) {
	if index := machine.FindVersionIndex(value.Versions, s); index >= 0 {
		return &value.Versions[index], nil
	}
	paged, _, err := h.findPagedVersion(value, s)
	if err != nil || paged == nil {
		return nil, err
	}
	return paged.Version, nil
}

// resolveRelocation returns s, the result of parseVersionID for id, unless an import has relocated that version in value.
func (h *objectRequest) resolveRelocation(value *machine.Value, id VersionID, s machine.Selector) (machine.Selector, error) {
	if value.CountRelocations() == 0 || s.Timestamp == 0 || machine.FindVersionIndex(value.Versions, s) >= 0 {
		return s, nil
	}
	return h.resolveSourceID(value, id, s)
}

// resolveRequestedID sets selected, which points into c, to the position that c.RequestedID has in value.
func (h *objectRequest) resolveRequestedID(value *machine.Value, c *machine.Command, selected *machine.Selector) (err error) {
	if c.RequestedID == "" || c.RelocationCount == value.CountRelocations() {
		return nil
	}
	s, err := machine.ParseVersionID(c.RequestedID)
	if err != nil {
		s = absentSelector
	}
	c.RelocationCount = value.CountRelocations()
	*selected, err = h.resolveRelocation(value, c.RequestedID, s)
	return err
}
