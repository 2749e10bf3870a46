package repair

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// A key is PrefixNode, progressTag and the big-endian partition. A value is progressFormatVersion and
// an encoded Progress. In version 1 that ends after Incomplete.
const (
	progressTag           = 'r'
	progressFormatVersion = 2
)

// progressStore keeps every Progress that is not empty on all disks of the node.
type progressStore struct {
	runtime sched.Runtime
	disks   ring.DeviceTable[register.Disk]

	// With requestLock, a save ends before a load or is refused, so no load misses a delayed save.
	requestLock *sched.Semaphore
	// sequences, which requestLock guards, holds that of the latest save of each policy since its load.
	sequences map[ring.Policy]uint64

	mutex          sync.Mutex
	tokens         map[ring.Policy]uint64
	entries        map[ring.PartitionID]Progress
	statistics     controlapi.Statistics
	misplacedCount int64
}

func loadProgressStore(runtime sched.Runtime, disks []register.Disk) (*progressStore, error) {
	p := &progressStore{runtime: runtime, entries: map[ring.PartitionID]Progress{}}
	p.requestLock, p.tokens, p.sequences = sched.NewSemaphore(runtime, 1), map[ring.Policy]uint64{}, map[ring.Policy]uint64{}
	for _, disk := range disks {
		if err := p.addDisk(disk); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *progressStore) addDisk(disk register.Disk) error {
	if err := p.loadEntries(disk.Store); err != nil {
		return fmt.Errorf("load repair progress: device=%d: %w", disk.ID, err)
	}
	p.disks.SetValue(disk.ID, disk)
	return nil
}

func (p *progressStore) loadEntries(store storage.Store) (err error) {
	iterator, err := store.NewIterator([]byte{storage.PrefixNode, progressTag}, []byte{storage.PrefixNode, progressTag + 1})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.SeekGE([]byte{storage.PrefixNode, progressTag}); isValid; isValid = iterator.Next() {
		var entry Progress
		value := iterator.Value()
		if value[0] < 1 || value[0] > progressFormatVersion {
			return fmt.Errorf("unknown format_version=%d", value[0])
		}
		if _, err := entry.UnmarshalMsg(value[1:]); err != nil {
			return err
		}
		p.mergeEntry(entry)
	}
	return nil
}

// mergeEntry makes the daemon load the progress again if entry changes it.
func (p *progressStore) mergeEntry(entry Progress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// If the disks disagree, an entry with incomplete objects wins, and causes a scan.
	if held := p.entries[entry.Partition]; held.Incomplete == (Counts{}) && held != entry {
		p.setEntryLocked(entry)
		delete(p.tokens, entry.Partition.Policy())
	}
}

func (p *Progress) isEmpty() bool { return *p == Progress{Partition: p.Partition, Writer: p.Writer} }

// countScans omits a scan for a survey: the controllers count its partition, unless the survey is periodic.
// Unconfirmed objects count as a scan, because their health is not known yet.
func (p *Progress) countScans() int64 {
	if p.UnconfirmedCount == 0 && (p.Cursor == "" || p.SurveyDigest != 0) {
		return 0
	}
	return 1
}

func (p *progressStore) setEntry(entry Progress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setEntryLocked(entry)
}

func (p *progressStore) setEntryLocked(entry Progress) {
	previous := p.entries[entry.Partition]
	p.statistics.Add(controlapi.Statistics{
		DegradedObjectCount:    entry.Incomplete.Degraded - entry.UnconfirmedCount - (previous.Incomplete.Degraded - previous.UnconfirmedCount),
		LostObjectCount:        entry.Incomplete.Lost - previous.Incomplete.Lost,
		ScanningPartitionCount: entry.countScans() - previous.countScans(),
	})
	p.misplacedCount += entry.Incomplete.Misplaced - previous.Incomplete.Misplaced
	p.entries[entry.Partition] = entry
	if entry.isEmpty() {
		delete(p.entries, entry.Partition)
	}
}

// saveEntries succeeds if one disk has stored entries.
func (p *progressStore) saveEntries(entries []Progress, token, sequence uint64) error {
	p.requestLock.Acquire(1, time.Time{})
	defer p.requestLock.Release(1)
	batch := storage.Batch{UsesReserve: true}
	for _, entry := range entries {
		if err := p.checkToken(entry.Partition.Policy(), token); err != nil {
			return err
		}
		if sequence <= p.sequences[entry.Partition.Policy()] {
			return nil
		}
		key := binary.BigEndian.AppendUint32([]byte{storage.PrefixNode, progressTag}, uint32(entry.Partition))
		if entry.isEmpty() {
			batch.Delete(key)
			continue
		}
		value, err := entry.MarshalMsg([]byte{progressFormatVersion})
		if err != nil {
			return err
		}
		batch.Set(key, value)
	}
	if err := p.commitToDisks(batch); err != nil {
		return fmt.Errorf("save repair progress: %w", err)
	}
	for _, entry := range entries {
		p.setEntry(entry)
		p.sequences[entry.Partition.Policy()] = sequence
	}
	return nil
}

func (p *progressStore) listEntries(request *loadRequest) (*progressList, error) {
	p.requestLock.Acquire(1, time.Time{})
	defer p.requestLock.Release(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	page := &progressList{Token: p.runtime.Uint64() | 1}
	p.tokens[request.Lower.Policy()] = page.Token
	delete(p.sequences, request.Lower.Policy())
	for _, partition := range slices.Sorted(maps.Keys(p.entries)) {
		if partition >= request.Lower && partition.Policy() == request.Lower.Policy() && len(page.Entries) < maxListLength {
			page.Entries = append(page.Entries, p.entries[partition])
		}
	}
	return page, nil
}

func (p *progressStore) getStatistics() controlapi.Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.statistics
}

func (p *progressStore) getMisplacedCount() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.misplacedCount
}

func (p *progressStore) checkToken(policy ring.Policy, token uint64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if token == 0 || token != p.tokens[policy] {
		return rpc.Errorf(rpc.CodeConflict, "token=%x is not that of the latest load of the progress of policy=%d", token, policy)
	}
	return nil
}
