package machine

import (
	"slices"

	"ringstore/internal/transport/rpc"
)

// The fourth release could store a version twice, by a restore of the trash after a backfill had fetched it again. Clients see the
// first descriptor. The others are its duplicates, and leave with it.

// IsSameVersion reports whether d and other have one version ID.
func (d *Descriptor) IsSameVersion(other *Descriptor) bool {
	source, otherSource := d.Attributes.Source, other.Attributes.Source
	return d.MakeSelector() == other.MakeSelector() || source != nil && otherSource != nil && source.ID != "" && source.ID == otherSource.ID
}

// MayHoldDescriptor reports whether the page can hold a descriptor with timestamp. A promotion lowers Newest to just below the
// promoted version, also if a duplicate of that remains.
func (r *PageRef) MayHoldDescriptor(timestamp int64) bool {
	return r.Oldest <= timestamp && timestamp <= r.Newest+1
}

// removeDuplicates leaves target valid, because each duplicate follows it.
func (u *update) removeDuplicates(target location, bypassGovernance bool) error {
	version, value := target.version, &u.value
	if version.IsNull {
		return nil
	}
	for index := len(value.Versions) - 1; !target.isPaged && index > target.index; index-- {
		if duplicate := &value.Versions[index]; duplicate.IsSameVersion(version) {
			if err := u.releaseDescriptor(duplicate, bypassGovernance); err != nil {
				return err
			}
			value.Versions = slices.Delete(value.Versions, index, index+1)
		}
	}
	if u.command.Page != nil {
		return u.removePagedDuplicates(version, bypassGovernance)
	}
	if u.bucket.Import != nil && len(value.Pages) > 0 && value.Pages[0].MayHoldDescriptor(version.Timestamp) {
		return u.newNeedsPageError()
	}
	return nil
}

func (u *update) removePagedDuplicates(version *Descriptor, bypassGovernance bool) error {
	paged := u.command.Page
	for _, duplicate := range paged.Duplicates {
		pageIndex := slices.IndexFunc(u.value.Pages, func(ref PageRef) bool { return ref.Blob.ID == duplicate.PageID })
		switch {
		case pageIndex < 0:
			return u.newNeedsPageError()
		case duplicate.Version == nil || !duplicate.Version.IsSameVersion(version) || !u.value.Pages[pageIndex].hasIndex(duplicate.Index) ||
			duplicate.PageID == paged.PageID && duplicate.Index == paged.Index:
			return rpc.Errorf(rpc.CodeInvalid, "command for key=%v carries index=%d, which is no duplicate", u.input.Key, duplicate.Index)
		case u.value.Pages[pageIndex].IsRemoved(duplicate.Index):
			continue
		}
		if err := u.releaseDescriptor(duplicate.Version, bypassGovernance); err != nil {
			return err
		}
		u.removeFromPage(pageIndex, &duplicate)
	}
	return nil
}
