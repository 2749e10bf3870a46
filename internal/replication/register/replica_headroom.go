package register

import (
	"sync"
	"time"

	"ringstore/internal/replication/version"
)

// headroomLeaseTimeout ends the lease of a replica whose checkpoint is blocked, or whose tombstones were replaced.
const headroomLeaseTimeout = 2 * pressureTombstoneRetention

// headroomLease selects the one replica of a device whose copies may set storage.Batch.PrecedesReclamation.
//
// A checkpoint needs all records that its partition has missed. If all partitions shared that space, it could run out before any
// had them. The lease passes on once the holder has freed what it had stored when another replica began to wait. Later copies
// do not extend it, because continuous deletes would do so forever.
type headroomLease struct {
	mutex  sync.Mutex
	holder *replica
	// runningCount is the number of batches of the holder that are in progress.
	runningCount int
	// highestCopy and highestTombstone are the highest versions that the holder has stored under the lease.
	highestCopy, highestTombstone version.Version
	expiresAt                     time.Time
	// hasWaiter means that the lease has been refused to another replica.
	hasWaiter bool
}

// tryAcquire reports whether r holds the lease. If so, the caller must call recordCopies.
func (l *headroomLease) tryAcquire(r *replica) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := r.device.runtime.Now()
	if l.holder != r && l.holder != nil && l.isNeededLocked(now) {
		l.hasWaiter = true
		return false
	}
	if l.holder != r || l.runningCount == 0 && !now.Before(l.expiresAt) {
		l.holder, l.highestCopy, l.highestTombstone, l.hasWaiter = r, version.Version{}, version.Version{}, false
	}
	l.runningCount++
	return true
}

func (l *headroomLease) isNeededLocked(now time.Time) bool {
	held := l.holder.visible.Load().markers
	isFreed := !held.CompleteThrough.Less(l.highestCopy) && !held.ReclaimedThrough.Less(l.highestTombstone)
	return l.runningCount > 0 || !isFreed && now.Before(l.expiresAt)
}

// recordCopies ends a batch of the holder, which has ended at now.
func (l *headroomLease) recordCopies(entries []Entry, areStored bool, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	if !areStored || l.hasWaiter && !l.highestCopy.IsZero() {
		return
	}
	l.expiresAt = now.Add(headroomLeaseTimeout)
	for _, entry := range entries {
		l.highestCopy = version.Max(l.highestCopy, entry.Record.Version)
		if entry.Record.State.IsTombstone {
			l.highestTombstone = version.Max(l.highestTombstone, entry.Record.Version)
		}
	}
}
