package object

import (
	"sync"
	"sync/atomic"

	"ringstore/internal/domain/object/machine"
	"ringstore/internal/transport/rpc"
)

// VersionReservation fixes the version ID of a Copy before its commit, for a response whose headers cannot wait. Before
// rpc.GateRelocatedCopy, the copy then gets CodeSlowDown if its key has received a newer version. It is safe for concurrent use.
type VersionReservation struct {
	mutex sync.Mutex
	// selector is nil until ReserveVersionID has succeeded.
	selector     *machine.Selector
	isCommitting bool
	// startedAt is the time of the start of the transfer in Unix microseconds, or 0 before it.
	startedAt atomic.Int64
	// preparedValue is nil unless PrepareReservation has read the key.
	preparedValue *machine.Value
}

// PrepareReservation may precede Copy and ReserveVersionID, which then waits for no node. After a failure that reads the key itself.
func (s *Service) PrepareReservation(input *CopyInput) {
	h, err := s.openTarget(Target{Bucket: input.Bucket, Name: input.Name})
	// Without the gate, a version that follows this read would fail the copy.
	if err != nil || !s.maps.Current().ClusterVersion.Permits(rpc.GateRelocatedCopy) {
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

// ReserveVersionID returns the ID that the Copy of input will have if it succeeds, or "" for the null version and for a busy key.
// It may run concurrently with that Copy.
// isReserved is false if the key cannot be read, or if the commit has begun and assigns the ID.
func (s *Service) ReserveVersionID(input *CopyInput) (id VersionID, isReserved bool) {
	if !s.maps.Current().ClusterVersion.Permits(rpc.GateReservedVersionID) {
		return "", true
	}
	// The Authorizer belongs to the task of the Copy.
	h, err := s.openTarget(Target{Bucket: input.Bucket, Name: input.Name})
	if err != nil {
		return "", false
	}
	selector, isBusy := &machine.Selector{IsNull: true}, false
	value, err := input.Reservation.readValue(&h)
	if err != nil {
		return "", false
	}
	if value.InferVersioning(h.configuration) == VersioningEnabled {
		startedAt := input.Reservation.startedAt.Load()
		isBusy = startedAt != 0 && value.LastTimestamp > startedAt && !s.maps.Current().ClusterVersion.Permits(rpc.GateRelocatedCopy)
		selector = &machine.Selector{Timestamp: max(s.estimateTimestamp(), value.LastTimestamp+1), Nonce: uint32(s.runtime.Uint64())}
		id = machine.FormatVersionID(selector.Timestamp, selector.Nonce)
	}
	r := input.Reservation
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isCommitting && !selector.IsNull {
		return "", false
	}
	if isBusy {
		// The next version of the key would void the reservation of every attempt.
		return "", true
	}
	r.selector = selector
	return id, true
}

// estimateTimestamp returns the timestamp of a version that is written now.
func (s *Service) estimateTimestamp() int64 {
	return max(s.maps.ReferenceTime().UnixMicro(), s.maps.ProjectedClusterTime().UnixMicro())
}

// startTransfer precedes each attempt of the Copy. It accepts a nil r.
func (r *VersionReservation) startTransfer(timestamp int64) {
	if r != nil {
		r.startedAt.CompareAndSwap(0, timestamp)
		r.setCommitting(false)
	}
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
