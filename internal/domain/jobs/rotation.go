package jobs

import (
	"slices"
	"sync"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// Schedule tells when there is work.
type Schedule interface {
	// IsDue makes no request.
	IsDue(m *catalog.Map) bool
}

// BacklogMeter is a Schedule whose backlog raises the floor of its job's class in the budget.
type BacklogMeter interface {
	// MeasureBacklog returns 0 for work that is on schedule, and up to 1 for work that will soon be lost or fill a disk.
	// It never blocks, and may run during a step.
	MeasureBacklog(m *catalog.Map) float64
}

// Rotation holds the members of one job, usually one for each device, and selects them in round-robin order.
// Its lock keeps the calls to them from overlapping.
type Rotation[Member Schedule] struct {
	runtime sched.Runtime
	name    Name
	lock    *sched.Semaphore
	// lastIndex is that of the member that was selected last.
	lastIndex int

	// entriesMutex guards entries, whose elements never change. lock is held for too long to guard them.
	entriesMutex sync.Mutex
	entries      []rotationEntry[Member]
}

type rotationEntry[Member Schedule] struct {
	member Member
	disk   *Disk
}

// NewRotation returns a Rotation without members.
func NewRotation[Member Schedule](runtime sched.Runtime, name Name) *Rotation[Member] {
	return &Rotation[Member]{runtime: runtime, name: name, lock: sched.NewSemaphore(runtime, 1)}
}

// AddMember adds a member that is never due while disk is offline. disk may be nil.
func (r *Rotation[Member]) AddMember(disk *Disk, member Member) {
	r.entriesMutex.Lock()
	defer r.entriesMutex.Unlock()
	r.entries = append(r.entries, rotationEntry[Member]{member: member, disk: disk})
}

// RemoveMembers removes the members of a device.
func (r *Rotation[Member]) RemoveMembers(id ring.DeviceID) {
	r.entriesMutex.Lock()
	defer r.entriesMutex.Unlock()
	r.entries = slices.DeleteFunc(slices.Clone(r.entries), func(e rotationEntry[Member]) bool { return e.disk != nil && e.disk.ID == id })
}

// Lock waits for up to QueryTimeout.
func (r *Rotation[Member]) Lock() error {
	if !r.lock.Acquire(1, r.runtime.Now().Add(QueryTimeout)) {
		return rpc.Errorf(rpc.CodeConflict, "an earlier request of job=%s is in progress", r.name)
	}
	return nil
}

// Unlock releases the lock.
func (r *Rotation[Member]) Unlock() { r.lock.Release(1) }

// IsDue reports whether the lock is free and a member is due.
func (r *Rotation[Member]) IsDue(m *catalog.Map) bool {
	if !r.lock.Acquire(1, r.runtime.Now()) {
		return false
	}
	defer r.Unlock()
	_, index := r.findDueMember(m)
	return index >= 0
}

// MeasureBacklog implements BacklogMeter with the highest backlog of a member. Collection on a disk under pressure has the
// highest possible one.
func (r *Rotation[Member]) MeasureBacklog(m *catalog.Map) (backlog float64) {
	for _, entry := range r.listEntries() {
		if entry.disk != nil && r.name.SelectClass() == budget.Collection && entry.disk.IsUnderPressure() {
			return 1
		}
		if meter, hasBacklog := any(entry.member).(BacklogMeter); hasBacklog {
			backlog = max(backlog, meter.MeasureBacklog(m))
		}
	}
	return backlog
}

func (r *Rotation[Member]) listEntries() []rotationEntry[Member] {
	r.entriesMutex.Lock()
	defer r.entriesMutex.Unlock()
	return r.entries
}

// SelectDueMember returns the next member that is due. The caller holds the lock.
func (r *Rotation[Member]) SelectDueMember(m *catalog.Map) (member Member, isDue bool) {
	member, index := r.findDueMember(m)
	if index >= 0 {
		r.lastIndex = index
	}
	return member, index >= 0
}

// findDueMember returns index -1 if no member is due.
func (r *Rotation[Member]) findDueMember(m *catalog.Map) (member Member, index int) {
	entries := r.listEntries()
	for offset := range entries {
		index = (r.lastIndex + 1 + offset) % len(entries)
		if entry := entries[index]; entry.member.IsDue(m) && (entry.disk == nil || !entry.disk.Store.Status().IsOffline) {
			return entry.member, index
		}
	}
	return member, -1
}
