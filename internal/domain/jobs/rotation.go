package jobs

import (
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

// Schedule tells when there is work.
type Schedule interface {
	// IsDue makes no request.
	IsDue(m *catalog.Map) bool
}

// Rotation holds the members of one job, usually one for each device, and selects them in round-robin order.
// Its lock keeps the calls to them from overlapping.
type Rotation[Member Schedule] struct {
	runtime sched.Runtime
	name    Name
	lock    *sched.Semaphore
	members []Member
	disks   []*Disk
	// lastIndex is that of the member that was selected last.
	lastIndex int
}

// NewRotation returns a Rotation without members.
func NewRotation[Member Schedule](runtime sched.Runtime, name Name) *Rotation[Member] {
	return &Rotation[Member]{runtime: runtime, name: name, lock: sched.NewSemaphore(runtime, 1)}
}

// AddMember adds a member that is never due while disk is offline. disk may be nil.
func (r *Rotation[Member]) AddMember(disk *Disk, member Member) {
	r.members, r.disks = append(r.members, member), append(r.disks, disk)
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
	return r.findDueIndex(m) >= 0
}

// SelectDueMember returns the next member that is due. The caller holds the lock.
func (r *Rotation[Member]) SelectDueMember(m *catalog.Map) (member Member, isDue bool) {
	index := r.findDueIndex(m)
	if index < 0 {
		return member, false
	}
	r.lastIndex = index
	return r.members[index], true
}

func (r *Rotation[Member]) findDueIndex(m *catalog.Map) int {
	for offset := range r.members {
		index := (r.lastIndex + 1 + offset) % len(r.members)
		if disk := r.disks[index]; r.members[index].IsDue(m) && (disk == nil || !disk.Store.Status().IsOffline) {
			return index
		}
	}
	return -1
}
