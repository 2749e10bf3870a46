package object

import "ringstore/internal/domain/object/machine"

// absentSelector selects no version.
var absentSelector = machine.AbsentSelector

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
	resolved, err := h.resolveSourceID(&value, id, absentSelector)
	// The read has advanced a catalog that lacked the import. A restored one may lack it for good, so the search comes first.
	if bucket := h.maps.Current().FindBucket(h.bucket.ID); err == nil && resolved == absentSelector && (bucket == nil || bucket.Import == nil) {
		return s, parseErr
	}
	return resolved, err
}
