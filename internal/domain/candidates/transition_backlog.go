package candidates

import (
	"math"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
)

// rateWindow is the time constant of the mean rate of transitions.
const rateWindow = 10 * time.Minute

// backlogKey names the records of one bucket in one partition.
type backlogKey struct {
	bucket    catalog.BucketID
	partition ring.PartitionID
}

// backlogEntry is an estimate of the due transitions of a backlogKey.
type backlogEntry struct {
	backlogKey
	// device is the local one whose scan has found them.
	device                  ring.DeviceID
	versionCount, byteCount int64
}

// transitionBacklog holds what the scans of removal.JobExpiry have found due, and no transition has started yet. It is
// safe for concurrent use.
type transitionBacklog struct {
	mutex sync.Mutex
	// queue holds the elements of entries in the order of their service.
	queue   []*backlogEntry
	entries map[backlogKey]*backlogEntry
	// started holds the sizes of the transitions in progress.
	started map[object.Removal]int64
	// recentBytes and recentTime are sums with an exponential decay, as of recordedAt. They omit the time without a backlog.
	recentBytes, recentTime float64
	recordedAt              time.Time
}

func identifyTransition(t *object.Transition) object.Removal {
	return object.Removal{Key: t.Key, VersionID: t.VersionID}
}

func (b *transitionBacklog) initializeLocked() {
	if b.entries == nil {
		b.entries, b.started = map[backlogKey]*backlogEntry{}, map[object.Removal]int64{}
	}
}

// countTransitions adds those of due that have not started to entry.
func (b *transitionBacklog) countTransitions(entry *backlogEntry, due []*object.Transition) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, t := range due {
		if _, isStarted := b.started[identifyTransition(t)]; !isStarted {
			entry.versionCount, entry.byteCount = entry.versionCount+1, entry.byteCount+t.CopySize()
		}
	}
}

// setEntry replaces the earlier estimate.
func (b *transitionBacklog) setEntry(entry backlogEntry, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.initializeLocked()
	b.advanceRateLocked(now)
	if earlier := b.entries[entry.backlogKey]; earlier != nil {
		*earlier = entry
	} else if entry.versionCount > 0 {
		b.entries[entry.backlogKey], b.queue = &entry, append(b.queue, &entry)
	}
}

// peekEntry also returns the number of entries.
func (b *transitionBacklog) peekEntry() (first backlogEntry, entryCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.queue) == 0 {
		return first, 0
	}
	return *b.queue[0], len(b.queue)
}

// popEntry removes the first entry or, if isPostponed, makes it the last.
func (b *transitionBacklog) popEntry(isPostponed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	first := b.queue[0]
	b.queue = b.queue[1:]
	if isPostponed {
		b.queue = append(b.queue, first)
	} else {
		delete(b.entries, first.backlogKey)
	}
}

// startTransition moves t out of the first entry. It returns false if the version is already in transition.
func (b *transitionBacklog) startTransition(t *object.Transition) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, isStarted := b.started[identifyTransition(t)]; isStarted {
		return false
	}
	first := b.queue[0]
	first.versionCount, first.byteCount = max(first.versionCount-1, 0), max(first.byteCount-t.CopySize(), 0)
	b.started[identifyTransition(t)] = t.CopySize()
	return true
}

func (b *transitionBacklog) finishTransition(t *removal.Transition, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceRateLocked(now)
	delete(b.started, identifyTransition(t.Transition))
	if t.IsCommitted {
		b.recentBytes += float64(t.CopySize())
	}
}

// returnTransition adds a version that is still due after its transition has failed to the entry from which it had started.
func (b *transitionBacklog) returnTransition(origin backlogEntry, byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := b.entries[origin.backlogKey]
	if entry == nil {
		entry = &backlogEntry{backlogKey: origin.backlogKey, device: origin.device}
		b.entries[origin.backlogKey], b.queue = entry, append(b.queue, entry)
	}
	entry.versionCount, entry.byteCount = entry.versionCount+1, entry.byteCount+byteCount
}

func (b *transitionBacklog) advanceRateLocked(now time.Time) {
	if len(b.queue)+len(b.started) > 0 {
		decay := math.Exp(-max(now.Sub(b.recordedAt), 0).Seconds() / rateWindow.Seconds())
		b.recentBytes, b.recentTime = b.recentBytes*decay, b.recentTime*decay+(1-decay)*rateWindow.Seconds()
	}
	b.recordedAt = now
}

func (b *transitionBacklog) summarize(now time.Time) (total controlapi.TransitionBacklog) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advanceRateLocked(now)
	for _, entry := range b.queue {
		total.VersionCount, total.ByteCount = total.VersionCount+entry.versionCount, total.ByteCount+entry.byteCount
	}
	for _, size := range b.started {
		total.VersionCount, total.ByteCount = total.VersionCount+1, total.ByteCount+size
	}
	if b.recentBytes >= 1 {
		total.RemainingSeconds = int64(math.Ceil(min(float64(total.ByteCount)*b.recentTime/b.recentBytes, math.MaxInt32)))
	}
	return total
}

// SummarizeTransitions returns the backlog of the node. It never waits for I/O.
func (s *Server) SummarizeTransitions() controlapi.TransitionBacklog {
	return s.transitions.summarize(s.Runtime.Now())
}
