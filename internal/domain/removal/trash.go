package removal

import (
	"bytes"
	"encoding/binary"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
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

// trashPlanner plans the entries of one queue whose retention has passed, oldest first.
type trashPlanner struct {
	*device
	queue trashQueue
	// cursor skips, until rewindAt, the entries that have been attempted.
	cursor   []byte
	rewindAt time.Time
}

func (p *trashPlanner) iterateDue(m *catalog.Map, visit func(key, value []byte) (bool, error)) error {
	retention := m.Settings.TrashRetention
	if p.queue == abandonedQueue {
		retention = 0
	}
	if p.queue == retiredQueue && p.IsUnderPressure() {
		p.pressureEndsAt = p.Runtime.Now().Add(pressureDuration)
		retention = p.getTrashRetention(m, p.queue)
	}
	if upper := p.queue.makeKey(m.TimeGaps.Subtract(p.Maps.ClusterTime(), retention).UnixMilli(), 0); bytes.Compare(p.cursor, upper) < 0 {
		return p.IterateValues(p.cursor, upper, visit)
	}
	return nil
}

func (p *trashPlanner) IsDue(m *catalog.Map) (isDue bool) {
	if p.Runtime.Now().After(p.rewindAt) {
		p.cursor, p.rewindAt = p.queue.makeKey(0, 0), p.Runtime.Now().Add(jobs.GetRetryDelay(m))
	}
	err := p.iterateDue(m, func(_, _ []byte) (bool, error) {
		isDue = true
		return false, nil
	})
	return isDue || err != nil
}

func (p *trashPlanner) FillPlan(m *catalog.Map, plan *PendingPlan) error {
	keys, indexes, nameCount := map[ring.PartitionID][][]byte{}, map[ring.PartitionID]int{}, 0
	plan.abandoned = map[blob.ID]bool{}
	plan.Finish = func(served *Outcome) error {
		batch := &storage.Batch{UsesReserve: true}
		for _, target := range plan.Targets {
			for _, key := range keys[target.Partition] {
				if !served.Unsettled[target.Partition] {
					batch.Delete(key)
				}
			}
		}
		return storage.CommitAndWait(p.Runtime, p.Store, batch)
	}
	return p.iterateDue(m, func(key, value []byte) (bool, error) {
		var entry Target
		p.cursor = append(bytes.Clone(key), 0)
		if err := jobs.DecodeValue(value, &entry); err != nil {
			return false, err
		}
		if placement, _ := m.FindPlacement(entry.Partition); !placement.IsJoint() {
			if keys[entry.Partition] == nil {
				indexes[entry.Partition], plan.Targets = len(plan.Targets), append(plan.Targets, Target{Device: p.ID, Partition: entry.Partition})
			}
			target := &plan.Targets[indexes[entry.Partition]]
			target.Blobs, keys[entry.Partition] = append(target.Blobs, entry.Blobs...), append(keys[entry.Partition], p.cursor[:len(key)])
		}
		for index := 0; p.queue == abandonedQueue && index < len(entry.Blobs); index++ {
			plan.abandoned[entry.Blobs[index].ID] = true
		}
		nameCount += len(entry.Blobs)
		return nameCount < PlanSize && len(plan.Targets) < PlanTargetCount, nil
	})
}
