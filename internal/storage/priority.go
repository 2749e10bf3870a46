package storage

// Priority orders the I/O of one device. A lower value goes first.
type Priority uint8

// The priorities. A Store has PriorityClient.
const (
	// PriorityClient waits only for the reads of other clients.
	PriorityClient Priority = iota
	// PriorityUrgent is for the repair of data that has no margin left, and for freeing space under disk pressure.
	PriorityUrgent
	// PriorityRepair is for other repairs and for moves.
	PriorityRepair
	// PriorityMaintenance is for compaction, audit, removals and bookkeeping.
	PriorityMaintenance
	priorityCount
)

// WithPriority returns a view of store whose I/O has priority, without an allocation. A Store that has no
// scheduler is its own view. An unknown priority stands for PriorityMaintenance.
//
// Below PriorityClient, ReadBlob and PrepareBlobs block until the disk has spare capacity, so call them only from a task
// that may block. Commit still never blocks and keeps the order of all batches, but while clients write, the batch
// waits for one of theirs for up to maxCommitDelays[priority], and shares its disk write.
func WithPriority(store Store, priority Priority) Store {
	switch store := store.(type) {
	case *Device:
		return &store.views[min(priority, PriorityMaintenance)]
	case *deviceView:
		return WithPriority(store.Device, priority)
	}
	return store
}

// Request describes the request for which a view reads.
type Request struct {
	Priority Priority
	// Tenant selects the queue of a read with PriorityClient. A busy disk serves these queues round-robin.
	Tenant uint64
	// ID, unless it is zero, names the request for CancelReads.
	ID uint64
	// IsSequential is a hint that the other blobs of the run will be read too. A hard disk then reads them with the same seek.
	IsSequential bool
	// run is the range of the file to prefetch. readBlob sets it.
	run byteRange
}

// WithRequest is WithPriority for the reads of request.
func WithRequest(store Store, request Request) Store {
	store = WithPriority(store, request.Priority)
	if view, isDevice := store.(*deviceView); isDevice {
		return &deviceView{
			Device: view.Device, priority: view.priority, tenant: request.Tenant, requestID: request.ID, isSequential: request.IsSequential,
		}
	}
	return store
}

// deviceView is a Device with the fields of a Request.
type deviceView struct {
	*Device
	priority          Priority
	tenant, requestID uint64
	isSequential      bool
}

func (v *deviceView) getRequest() Request {
	return Request{Priority: v.priority, Tenant: v.tenant, ID: v.requestID, IsSequential: v.isSequential}
}

func (v *deviceView) ReadBlob(key []byte, offset int, allocate func(size int) []byte) ([]byte, int, error) {
	return v.readBlob(key, nil, offset, allocate, v.getRequest())
}

func (v *deviceView) PrepareBlobs(batch *Batch) error { return v.prepareBlobs(batch, v.priority) }

func (v *deviceView) Commit(batch *Batch, done func(error)) error {
	return v.committer.commit(batch, v.priority, done)
}
