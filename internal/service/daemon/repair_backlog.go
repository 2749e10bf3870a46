package daemon

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

const (
	// maxBacklogSize bounds the memory for keys. Further objects are only counted, and a scan finds them.
	maxBacklogSize  = 16 << 20
	keyOverheadSize = 48
	// rescanDelayFactor slows the retries that need a scan.
	rescanDelayFactor = 16
)

// repairBackoff paces the attempts on an unfinished partition.
var repairBackoff = sched.Backoff{Initial: 2 * time.Second, Max: 30 * time.Minute}

// backlog holds the unfinished scans and the incomplete objects of one policy. The node stores the
// cursors and counts. The keys are only in memory.
type backlog struct {
	node   repair.Client
	policy ring.Policy
	// writer is the Progress.Writer of the saves. It is 0 in all entries in memory.
	writer uint64
	// exchangeLock orders the requests to the node, so that an older entry never replaces a newer one.
	exchangeLock *sched.Semaphore
	// token, which exchangeLock guards, is that of the last load, or 0 if a load is due.
	token uint64
	// saveSequence, which exchangeLock guards too, orders the saves.
	saveSequence uint64

	mutex   sync.Mutex
	entries map[ring.PartitionID]*backlogEntry
	// unsettled holds the partitions that may be unfinished or differ from their stored Progress.
	unsettled map[ring.PartitionID]struct{}
	keysSize  int
	// clock counts the results that have been recorded.
	clock uint64
	// incarnationSum is that of the node's devices at the last load.
	incarnationSum uint64
}

type backlogEntry struct {
	// Progress.Incomplete counts keys and the objects that did not fit.
	repair.Progress
	// stored is the Progress that the node is known to hold, or nil.
	stored *repair.Progress
	keys   map[catalog.Key]recordedHealth
	// beforeScan holds the counts from before the current scan, which stay valid until it ends.
	beforeScan repair.Counts
	// confirmedBeforeScan is beforeScan.Degraded without the unconfirmed objects.
	confirmedBeforeScan int64
	// isCancelable means that only outages or a survey require the current scan: it replaces no count or other scan.
	isCancelable bool
	// isRestarted means that the scan has started after the last beginAttempt, whose page is then not part of it.
	isRestarted bool

	// availability is the digest at the last attempt, or 0 if an attempt is due at once.
	availability uint64
	attemptedAt  time.Time
	retryCount   int
	// slowDigest is the digestIncarnations of an attempt that has met a slow device, or 0. Such a device is suspected or marked down
	// again and again, and each attempt adds to its load. So a change of the availability then only caps the delay.
	slowDigest uint64
}

type recordedHealth struct {
	health        repair.Health
	isUnconfirmed bool
	// recordedAt is a value of backlog.clock.
	recordedAt uint64
}

// attempt holds the conditions under which an inspection began.
type attempt struct{ availability, clock uint64 }

func newBacklog(node repair.Client, policy ring.Policy) *backlog {
	return &backlog{
		node: node, policy: policy, writer: node.Environment.Runtime.Uint64() | 1,
		exchangeLock: sched.NewSemaphore(node.Environment.Runtime, 1),
		entries:      map[ring.PartitionID]*backlogEntry{}, unsettled: map[ring.PartitionID]struct{}{},
	}
}

func (e *backlogEntry) isUnfinished() bool {
	return e.Cursor != "" || e.Incomplete != (repair.Counts{})
}

func (e *backlogEntry) hasAllKeys() bool {
	return e.Incomplete.Misplaced+e.Incomplete.Degraded+e.Incomplete.Lost == int64(len(e.keys))
}

func (e *backlogEntry) makeProgress() repair.Progress {
	progress := e.Progress
	progress.Incomplete = mergeCounts(e.Incomplete, e.beforeScan)
	progress.UnconfirmedCount = progress.Incomplete.Degraded - max(e.Incomplete.Degraded-e.UnconfirmedCount, e.confirmedBeforeScan)
	return progress
}

func mergeCounts(a, b repair.Counts) repair.Counts {
	return repair.Counts{Misplaced: max(a.Misplaced, b.Misplaced), Degraded: max(a.Degraded, b.Degraded), Lost: max(a.Lost, b.Lost)}
}

func (b *backlog) getProgress(partition ring.PartitionID) repair.Progress {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if entry := b.entries[partition]; entry != nil {
		return entry.makeProgress()
	}
	return repair.Progress{Partition: partition}
}

// editEntry calls edit under b.mutex.
func (b *backlog) editEntry(partition ring.PartitionID, edit func(entry *backlogEntry)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.entries[partition] == nil {
		empty := repair.Progress{Partition: partition}
		b.entries[partition] = &backlogEntry{Progress: empty, stored: &empty}
	}
	b.unsettled[partition] = struct{}{}
	edit(b.entries[partition])
}

// load precedes every other method. It fetches the stored entries at first, after a failed save, and after
// each restart of the node, whose disks may be old or empty. An entry in memory then replaces the stored one,
// unless another daemon has left that unfinished.
func (b *backlog) load() error {
	b.exchangeLock.Acquire(1, time.Time{})
	defer b.exchangeLock.Release(1)
	var incarnationSum uint64
	for _, device := range b.node.Environment.Maps.Current().ListNodeDevices(b.node.Node) {
		incarnationSum += uint64(device.Incarnation)
	}
	if b.token != 0 && incarnationSum == b.incarnationSum {
		return nil
	}
	stored, token, err := b.node.LoadProgress(b.policy)
	if err != nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.token, b.incarnationSum = token, incarnationSum
	for partition, entry := range b.entries {
		entry.stored, b.unsettled[partition] = &repair.Progress{Partition: partition}, struct{}{}
	}
	for _, progress := range stored {
		isForeign := progress.Writer != b.writer
		progress.Writer = 0
		entry, loaded := b.entries[progress.Partition], &backlogEntry{Progress: progress}
		if entry == nil {
			b.entries[progress.Partition], b.unsettled[progress.Partition] = loaded, struct{}{}
		} else if isForeign && loaded.isUnfinished() {
			// Neither daemon knows the keys of the other, so only a new scan finds all of them.
			entry.Incomplete, entry.availability = mergeCounts(entry.Incomplete, progress.Incomplete), 0
			b.startScanLocked(entry)
		}
		if isForeign && progress.IsComparisonDue {
			b.entries[progress.Partition].IsComparisonDue = true
		}
		b.entries[progress.Partition].stored = &progress
	}
	return nil
}

// exchangeSurveys calls the controllers through the node, without delaying a save.
func (b *backlog) exchangeSurveys(exchange controlapi.SurveyExchange) ([]controlapi.Survey, error) {
	b.exchangeLock.Acquire(1, time.Time{})
	token := b.token
	b.exchangeLock.Release(1)
	surveys, err := b.node.ExchangeSurveys(b.policy, token, exchange)
	b.exchangeLock.Acquire(1, time.Time{})
	defer b.exchangeLock.Release(1)
	if rpc.GetCode(err) == rpc.CodeConflict && b.token == token {
		b.token = 0
	}
	return surveys, err
}

// save returns once the node has stored every change made before the call.
func (b *backlog) save() error {
	b.exchangeLock.Acquire(1, time.Time{})
	defer b.exchangeLock.Release(1)
	return b.saveLocked()
}

// saveBeforeCheckpoint is save, but sends the counts of partition also if they have not changed, because a substitute
// may have replaced the stored ones.
func (b *backlog) saveBeforeCheckpoint(partition ring.PartitionID) error {
	b.exchangeLock.Acquire(1, time.Time{})
	defer b.exchangeLock.Release(1)
	if b.getProgress(partition).Incomplete != (repair.Counts{}) {
		b.editEntry(partition, func(entry *backlogEntry) { entry.stored = nil })
	}
	return b.saveLocked()
}

// saveLocked requires exchangeLock.
func (b *backlog) saveLocked() error {
	changed := b.collectChanges()
	signed := slices.Clone(changed)
	for index := range signed {
		signed[index].Writer = b.writer
	}
	if err := b.node.SaveProgress(signed, b.token, &b.saveSequence); err != nil {
		b.token = 0
		return err
	}
	for _, progress := range changed {
		b.editEntry(progress.Partition, func(entry *backlogEntry) { entry.stored = &progress })
	}
	return nil
}

func (b *backlog) collectChanges() (changed []repair.Progress) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, partition := range slices.Sorted(maps.Keys(b.unsettled)) {
		entry := b.entries[partition]
		if progress := entry.makeProgress(); entry.stored == nil || *entry.stored != progress {
			changed, entry.stored = append(changed, progress), nil
		} else if !entry.isUnfinished() {
			delete(b.unsettled, partition)
			entry.keys, entry.slowDigest = nil, 0
			if entry.FaultDigest == 0 && entry.SurveyDigest == 0 && !entry.IsComparisonDue {
				delete(b.entries, partition)
			}
		}
	}
	return changed
}

func (b *backlog) makeAttempt(availability uint64) attempt {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return attempt{availability, b.clock}
}

func (b *backlog) containsKey(partition ring.PartitionID, key catalog.Key) (isKnown bool) {
	b.editEntry(partition, func(entry *backlogEntry) { _, isKnown = entry.keys[key] })
	return isKnown
}

// recordHealth notes the result of a repair. It keeps a key that another job has found incomplete since
// the inspection began, because that job may have read a later record.
func (b *backlog) recordHealth(partition ring.PartitionID, key catalog.Key, health repair.Health, isUnconfirmed bool, began attempt) {
	b.editEntry(partition, func(entry *backlogEntry) {
		if health == repair.Complete && entry.keys[key].recordedAt > began.clock {
			return
		}
		if !entry.isUnfinished() {
			entry.availability, entry.attemptedAt, entry.retryCount = began.availability, b.node.Environment.Runtime.Now(), 0
		} else if health != repair.Complete && began.availability != entry.availability {
			entry.availability = 0
		}
		b.setHealthLocked(entry, key, health, isUnconfirmed)
	})
}

// recordCorruption makes an attempt due, unless the report is repeated and key is already known to be incomplete.
func (b *backlog) recordCorruption(partition ring.PartitionID, key catalog.Key, isFirstReport bool) (isNew bool) {
	b.editEntry(partition, func(entry *backlogEntry) {
		if isFirstReport {
			entry.availability = 0
		}
		if _, isKnown := entry.keys[key]; !isKnown && entry.hasAllKeys() {
			b.setHealthLocked(entry, key, repair.Degraded, false)
			entry.availability, isNew = 0, true
		}
	})
	return isNew
}

func (b *backlog) setHealthLocked(entry *backlogEntry, key catalog.Key, health repair.Health, isUnconfirmed bool) {
	if previous, isKnown := entry.keys[key]; isKnown {
		entry.Incomplete.AddObjects(previous.health, -1)
		if previous.isUnconfirmed {
			entry.UnconfirmedCount--
		}
		delete(entry.keys, key)
		b.keysSize -= len(key) + keyOverheadSize
	}
	entry.Incomplete.AddObjects(health, 1)
	if isUnconfirmed {
		entry.UnconfirmedCount++
	}
	if health == repair.Complete || b.keysSize >= maxBacklogSize {
		return
	}
	if entry.keys == nil {
		entry.keys = map[catalog.Key]recordedHealth{}
	}
	b.clock++
	entry.keys[key] = recordedHealth{health, isUnconfirmed, b.clock}
	b.keysSize += len(key) + keyOverheadSize
}

// requireScan starts a scan unless the latest one has the same faultDigest.
func (b *backlog) requireScan(partition ring.PartitionID, faultDigest uint64) {
	b.editEntry(partition, func(entry *backlogEntry) {
		if entry.FaultDigest != faultDigest {
			entry.FaultDigest = faultDigest
			b.startCancelableScanLocked(entry)
		}
	})
}

// setSurveyDigest starts a scan unless surveyDigest is 0 or that of the latest scan.
func (b *backlog) setSurveyDigest(partition ring.PartitionID, surveyDigest uint64) {
	if b.getProgress(partition).SurveyDigest == surveyDigest {
		return
	}
	b.editEntry(partition, func(entry *backlogEntry) {
		entry.SurveyDigest = surveyDigest
		if surveyDigest != 0 {
			b.startCancelableScanLocked(entry)
		}
	})
}

// retainSurveys ends the surveys of the partitions that are not in isOwned.
func (b *backlog) retainSurveys(isOwned map[ring.PartitionID]bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for partition, entry := range b.entries {
		if entry.SurveyDigest != 0 && !isOwned[partition] {
			entry.SurveyDigest, b.unsettled[partition] = 0, struct{}{}
		}
	}
}

func (b *backlog) startCancelableScanLocked(entry *backlogEntry) {
	isCancelable := (entry.Cursor == "" || entry.isCancelable) && entry.Incomplete == (repair.Counts{})
	b.startScanLocked(entry)
	entry.isCancelable = isCancelable
	entry.availability = 0
}

// cancelScan ends a scan whose outages have all ended, unless a survey needs it. The incomplete objects that it has found remain.
func (b *backlog) cancelScan(partition ring.PartitionID) {
	b.editEntry(partition, func(entry *backlogEntry) {
		if entry.isCancelable && entry.Cursor != "" && entry.SurveyDigest == 0 {
			entry.Cursor, entry.FaultDigest = "", 0
		}
	})
}

func (b *backlog) startScanLocked(entry *backlogEntry) {
	progress := entry.makeProgress()
	entry.beforeScan, entry.isCancelable, entry.isRestarted = progress.Incomplete, false, true
	entry.confirmedBeforeScan, entry.UnconfirmedCount = progress.Incomplete.Degraded-progress.UnconfirmedCount, 0
	for key := range entry.keys {
		b.keysSize -= len(key) + keyOverheadSize
	}
	entry.Cursor, entry.Incomplete, entry.keys = repair.FirstCursor, repair.Counts{}, nil
}

func (b *backlog) listUnfinished() []ring.PartitionID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.unsettled)), func(partition ring.PartitionID) bool {
		return !b.entries[partition].isUnfinished()
	})
}

// retryPolicy delays the retries of known incomplete objects. It never delays a scan in progress.
type retryPolicy struct {
	minDelay time.Duration
	// delaysAvailabilityChange applies minDelay also after a change of the availability, such as the start of a move.
	delaysAvailabilityChange bool
}

// isDue reports whether availability has changed since the last attempt, or its retry delay has passed.
func (b *backlog) isDue(partition ring.PartitionID, availability uint64, policy retryPolicy) (isDue bool) {
	b.editEntry(partition, func(entry *backlogEntry) {
		delay, hasChanged := repairBackoff.Delay(entry.retryCount), availability != entry.availability
		elapsed, isNewScan := b.node.Environment.Runtime.Now().Sub(entry.attemptedAt), entry.Cursor != "" && entry.availability == 0
		if entry.slowDigest != 0 && !isNewScan && elapsed < repairBackoff.Delay(min(entry.retryCount, maxSlowRetryCount)) {
			hasChanged = false
		}
		if entry.Cursor == "" {
			if !entry.hasAllKeys() {
				delay *= rescanDelayFactor
			}
			if hasChanged && policy.delaysAvailabilityChange && entry.availability != 0 {
				delay, hasChanged = 0, false
			}
			delay = max(delay, policy.minDelay)
		}
		isDue = hasChanged || elapsed >= delay
	})
	return isDue
}

// beginAttempt returns the cursor of the scan, or else the keys to retry, and schedules the next retry.
func (b *backlog) beginAttempt(partition ring.PartitionID, availability uint64) (cursor catalog.Key, keys []catalog.Key) {
	b.editEntry(partition, func(entry *backlogEntry) {
		switch hasChanged := availability != entry.availability; {
		case hasChanged && entry.slowDigest != 0:
			entry.retryCount = min(entry.retryCount+1, maxSlowRetryCount)
		case hasChanged:
			entry.retryCount = 0
		case !entry.attemptedAt.IsZero():
			entry.retryCount++
		}
		entry.availability, entry.attemptedAt = availability, b.node.Environment.Runtime.Now()
		if entry.Cursor == "" && !entry.hasAllKeys() {
			b.startScanLocked(entry)
		}
		entry.isRestarted = false
		cursor = entry.Cursor
		if cursor == "" {
			keys = slices.Sorted(maps.Keys(entry.keys))
		}
	})
	return cursor, keys
}

// advanceScan makes the page at next, if there is one, due at once.
func (b *backlog) advanceScan(partition ring.PartitionID, next catalog.Key) {
	b.editEntry(partition, func(entry *backlogEntry) {
		if entry.isRestarted {
			return
		}
		entry.Cursor = next
		if next == "" {
			entry.beforeScan, entry.confirmedBeforeScan = repair.Counts{}, 0
		} else {
			entry.attemptedAt = time.Time{}
		}
	})
}
