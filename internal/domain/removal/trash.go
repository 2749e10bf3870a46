package removal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/blob"
	"ringstore/internal/storage"
)

const (
	// pressureTrashRetention lets a GET that began before an overwrite read the first extents.
	pressureTrashRetention = 5 * time.Second
	// pressureDuration is how long a device counts as under pressure after it last was, so that a Plan
	// that pressure made due is still due at its Request.
	pressureDuration = 30 * time.Second
	// trashWindowSize bounds the stored bytes of the entries that a trashPlanner holds in memory.
	trashWindowSize = 2 << 20
)

// trashQueue is an index of trashed blobs by time. Each entry is committed with the headers that it names.
type trashQueue uint8

const (
	// retiredQueue is emptied early under disk pressure, and retainedQueue never is.
	retiredQueue trashQueue = iota
	retainedQueue
	// abandonedQueue holds blobs that no client has ever been able to read, so it has no retention.
	abandonedQueue
	trashQueueCount
)

func (q trashQueue) makeKey(trashedAt int64, suffix uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(jobs.MakeKey(jobs.TrashTag, byte(q)), uint64(max(trashedAt, 0))),
		suffix)
}

func parseTrashedAt(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[len(key)-16:])) }

// getTrashRetention is called only under the lock of JobTrash.
func (d *device) getTrashRetention(m *catalog.Map, queue trashQueue) time.Duration {
	if queue == abandonedQueue {
		return 0
	}
	if queue == retiredQueue && d.Runtime.Now().Before(d.pressureEndsAt) {
		return min(m.Settings.TrashRetention, pressureTrashRetention)
	}
	return m.Settings.TrashRetention
}

// trashPlanner plans the entries of one queue whose retention has passed. It reads them oldest first, in windows, and
// plans each window by partition, so that many blobs share one read of records.
type trashPlanner struct {
	*device
	queue trashQueue
	// cursor skips, until rewindAt, the entries that have been read.
	cursor   []byte
	rewindAt time.Time
	// window holds the entries that have been read and not planned, ordered by partition.
	window []trashEntry
	// windowTrashedAt is the TrashedAt of the oldest entry that the window has had, or 0 while no entry is due.
	windowTrashedAt atomic.Int64
}

type trashEntry struct {
	trashValue
	key []byte
}

// selectRetention returns the retention of the queue, and the further time for which its oldest entry waits for others.
func (p *trashPlanner) selectRetention(m *catalog.Map) (retention, deferral time.Duration) {
	switch {
	case p.queue == abandonedQueue:
		return 0, 0
	case !p.IsUnderPressure():
		return m.Settings.TrashRetention, m.Settings.GetTrashDeferral()
	case p.queue == retiredQueue:
		p.pressureEndsAt = p.Runtime.Now().Add(pressureDuration)
	}
	return p.getTrashRetention(m, p.queue), 0
}

// iterateEntries visits the entries after the cursor that have reached minAge.
func (p *trashPlanner) iterateEntries(m *catalog.Map, minAge time.Duration, visit func(key, value []byte) (bool, error)) error {
	if upper := p.queue.makeKey(m.TimeGaps.Subtract(p.Maps.ClusterTime(), minAge).UnixMilli(), 0); bytes.Compare(p.cursor, upper) < 0 {
		return p.IterateValues(p.cursor, upper, visit)
	}
	return nil
}

func (p *trashPlanner) IsDue(m *catalog.Map) (isDue bool) {
	retention, deferral := p.selectRetention(m)
	if len(p.window) > 0 {
		return true
	}
	if p.Runtime.Now().After(p.rewindAt) {
		p.cursor, p.rewindAt = p.queue.makeKey(0, 0), p.Runtime.Now().Add(jobs.GetRetryDelay(m))
	}
	err := p.iterateEntries(m, retention+deferral, func(_, _ []byte) (bool, error) {
		isDue = true
		return false, nil
	})
	if !isDue {
		p.windowTrashedAt.Store(0)
	}
	return isDue || err != nil
}

// MeasureBacklog tells the node's budget how late the queue is. It reaches 1 when the trash holds twice what it should.
func (p *trashPlanner) MeasureBacklog(m *catalog.Map) float64 {
	trashedAt, expectedAge := p.windowTrashedAt.Load(), m.Settings.TrashRetention+m.Settings.GetTrashDeferral()
	if trashedAt == 0 {
		return 0
	}
	delay := p.Maps.ClusterTime().Sub(time.UnixMilli(trashedAt)) - expectedAge
	return min(max(delay.Seconds()/max(expectedAge, time.Minute).Seconds(), 0), 1)
}

// readWindow keeps the entries that precede an error.
func (p *trashPlanner) readWindow(m *catalog.Map) error {
	retention, _ := p.selectRetention(m)
	size := 0
	err := p.iterateEntries(m, retention, func(key, value []byte) (bool, error) {
		p.cursor = append(bytes.Clone(key), 0)
		entry := trashEntry{key: p.cursor[:len(key)]}
		if err := jobs.DecodeValue(value, &entry.trashValue); err != nil {
			return false, err
		}
		p.window, size = append(p.window, entry), size+len(key)+len(value)
		return size < trashWindowSize, nil
	})
	if len(p.window) > 0 {
		p.windowTrashedAt.Store(parseTrashedAt(p.window[0].key))
	}
	slices.SortStableFunc(p.window, func(a, b trashEntry) int { return cmp.Compare(a.Partition, b.Partition) })
	return err
}

func (p *trashPlanner) FillPlan(m *catalog.Map, plan *PendingPlan) (err error) {
	if len(p.window) == 0 {
		err = p.readWindow(m)
	}
	var planned []trashEntry
	plan.abandoned, plan.evidence = map[blob.ID]bool{}, map[blob.Name]storedEvidence{}
	for nameCount := 0; len(p.window) > 0 && nameCount < PlanSize && len(plan.Targets) < PlanTargetCount; p.window = p.window[1:] {
		entry := p.window[0]
		if placement, found := m.FindPlacement(entry.Partition); !found || placement.IsJoint() {
			continue
		}
		if len(planned) == 0 || planned[len(planned)-1].Partition != entry.Partition {
			plan.Targets = append(plan.Targets, Target{Device: p.ID, Partition: entry.Partition})
		}
		target := &plan.Targets[len(plan.Targets)-1]
		target.Blobs, planned, nameCount = append(target.Blobs, entry.Blobs...), append(planned, entry), nameCount+len(entry.Blobs)
		entry.addEvidence(plan.evidence, p.queue)
		for index := 0; p.queue == abandonedQueue && index < len(entry.Blobs); index++ {
			plan.abandoned[entry.Blobs[index].ID] = true
		}
	}
	if len(p.window) == 0 {
		p.window = nil
	}
	plan.Finish = func(served *Outcome) error {
		batch := &storage.Batch{UsesReserve: true}
		for _, entry := range planned {
			if !served.Unsettled[entry.Partition] {
				batch.Delete(entry.key)
			}
		}
		return storage.CommitAndWait(p.Runtime, storage.WithPriority(p.Store, storage.PriorityMaintenance), batch)
	}
	return err
}
