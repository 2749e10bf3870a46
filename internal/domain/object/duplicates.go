package object

import (
	"cmp"
	"slices"

	"ringstore/internal/domain/object/machine"
)

// listRemainingDescriptors returns the elements of raw, the page of ref, that s selects and that are not removed.
func listRemainingDescriptors(ref *machine.PageRef, raw []machine.Descriptor, s machine.Selector) (remaining []machine.PagedVersion) {
	for index := range raw {
		if raw[index].MakeSelector() == s && !ref.IsRemoved(index) {
			remaining = append(remaining, machine.PagedVersion{PageID: ref.Blob.ID, Version: &raw[index], Index: index})
		}
	}
	return remaining
}

// addPagedDuplicates completes paged, the result of findPagedVersion for s, for a removal.
func (h *objectRequest) addPagedDuplicates(value *machine.Value, s machine.Selector, paged *machine.PagedVersion) (*machine.PagedVersion, error) {
	if h.bucket.Import == nil {
		return paged, nil
	}
	for index := range value.Pages {
		ref := &value.Pages[index]
		if !ref.MayHoldDescriptor(s.Timestamp) {
			continue
		}
		raw, err := h.readRawPage(*ref)
		if err != nil {
			return nil, err
		}
		paged = cmp.Or(paged, &machine.PagedVersion{})
		for _, found := range listRemainingDescriptors(ref, raw, s) {
			if found.PageID != paged.PageID || found.Index != paged.Index {
				paged.Duplicates = append(paged.Duplicates, found)
			}
		}
	}
	return paged, nil
}

// omitDuplicates keeps the first of adjacent descriptors of one version.
func omitDuplicates(versions []machine.Descriptor) []machine.Descriptor {
	return slices.CompactFunc(versions, func(a, b machine.Descriptor) bool { return a.IsSameVersion(&b) })
}
