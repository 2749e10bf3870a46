package object

import (
	"sync"

	"ringstore/internal/domain/object/machine"
)

// VersionReservation fixes the version ID of a Copy before its commit, for a response whose headers cannot wait.
// It is safe for concurrent use.
type VersionReservation struct {
	mutex sync.Mutex
	// selector is nil until ReserveVersionID has succeeded.
	selector     *machine.Selector
	isCommitting bool
	// preparedValue is nil unless PrepareReservation has read the key.
	preparedValue *machine.Value
}

// PrepareReservation may precede Copy and ReserveVersionID, which then waits for no node. After a failure that reads the key itself.
func (s *Service) PrepareReservation(input *CopyInput) {
	h, err := s.openTarget(Target{Bucket: input.Bucket, Name: input.Name})
	if err != nil {
		return
	}
	if value, err := h.readValue(); err == nil {
		input.Reservation.preparedValue = &value
	}
}

// readValue returns the value of the key of h at some time since the start of the request.
func (r *VersionReservation) readValue(h *objectRequest) (machine.Value, error) {
	if r.preparedValue != nil {
		return *r.preparedValue, nil
	}
	return h.readValue()
}

// ReserveVersionID returns the ID that the Copy of input will have if it succeeds, or "" for the null version.
// It may run concurrently with that Copy.
// isReserved is false if the key cannot be read, or if the commit has begun and assigns the ID.
func (s *Service) ReserveVersionID(input *CopyInput) (id VersionID, isReserved bool) {
	// The Authorizer belongs to the task of the Copy.
	h, err := s.openTarget(Target{Bucket: input.Bucket, Name: input.Name})
	if err != nil {
		return "", false
	}
	selector := &machine.Selector{IsNull: true}
	value, err := input.Reservation.readValue(&h)
	if err != nil {
		return "", false
	}
	if value.InferVersioning(h.configuration) == VersioningEnabled {
		selector = &machine.Selector{Timestamp: max(s.estimateTimestamp(), value.LastTimestamp+1), Nonce: uint32(s.runtime.Uint64())}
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

// estimateTimestamp returns the timestamp of a version that is written now.
func (s *Service) estimateTimestamp() int64 {
	return max(s.maps.ReferenceTime().UnixMicro(), s.maps.ProjectedClusterTime().UnixMicro())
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
