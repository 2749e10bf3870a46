package repair

import (
	"cmp"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage"
)

// laggingDiskTimeout is how long a save that one disk has stored waits for the others.
const laggingDiskTimeout = time.Second

// commitToDisks queues batch on every disk, and succeeds if one has stored it.
func (p *progressStore) commitToDisks(batch storage.Batch) error {
	disks := p.disks.ListValues()
	if len(disks) == 0 {
		return storage.ErrOffline
	}
	var decided, finished sched.Event
	var mutex sync.Mutex
	var firstErr error
	remainingCount, isStored := len(disks), false
	finishCommit := func(err error) {
		mutex.Lock()
		defer mutex.Unlock()
		remainingCount, isStored, firstErr = remainingCount-1, isStored || err == nil, cmp.Or(firstErr, err)
		if isStored || remainingCount == 0 {
			decided.Set()
		}
		if remainingCount == 0 {
			finished.Set()
		}
	}
	for _, disk := range disks {
		if err := disk.Store.Commit(new(batch), finishCommit); err != nil {
			finishCommit(err)
		}
	}
	decided.Wait(p.runtime, time.Time{})
	finished.Wait(p.runtime, p.runtime.Now().Add(laggingDiskTimeout))
	mutex.Lock()
	defer mutex.Unlock()
	if isStored {
		return nil
	}
	return firstErr
}
