package object

import (
	"sync"

	"ringstore/internal/domain/object/machine"
	"ringstore/internal/transport/rpc"
)

// VersionReservation fixes the version ID of a Copy before its commit, for a response whose headers cannot wait. The copy
// then gets CodeSlowDown if its key has received a newer version. It is safe for concurrent use.
type VersionReservation struct {
	mutex sync.Mutex
	// selector is nil until ReserveVersionID has succeeded.
	selector     *machine.Selector
	isCommitting bool
}

// ReserveVersionID returns the ID that the Copy of input will have if it succeeds, or "" for the null version. It may run
// concurrently with that Copy. isReserved is false if the key cannot be read, or if the commit has begun and assigns the ID.
func (s *Service) ReserveVersionID(input *CopyInput) (id VersionID, isReserved bool) {
	if !s.maps.Current().ClusterVersion.Permits(rpc.GateReservedVersionID) {
		return "", true
	}
	// The Authorizer belongs to the task of the Copy.
	h, err := s.openTarget(Target{Bucket: input.Bucket, Name: input.Name})
	if err != nil {
		return "", false
	}
	selector := &machine.Selector{IsNull: true}
	if h.configuration.Versioning == VersioningEnabled {
		value, err := h.readValue()
		if err != nil {
			return "", false
		}
		now := max(s.maps.ReferenceTime().UnixMicro(), s.maps.ProjectedClusterTime().UnixMicro())
		selector = &machine.Selector{Timestamp: max(now, value.LastTimestamp+1), Nonce: uint32(s.runtime.Uint64())}
		id = machine.FormatVersionID(selector.Timestamp, selector.Nonce)
	}
	r := input.Reservation
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isCommitting && !selector.IsNull {
		return "", false
	}
	r.selector = selector
	return id, true
}

// setCommitting returns the reserved selector, or nil. It accepts a nil r.
func (r *VersionReservation) setCommitting(isCommitting bool) *machine.Selector {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isCommitting = isCommitting
	return r.selector
}
