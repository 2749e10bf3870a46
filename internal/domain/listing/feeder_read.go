package listing

import (
	"log/slog"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

// maxReaderCount is the limit of partitions whose records a Feeder reads at a time.
const maxReaderCount = 64

// recordReader turns the records of objects into entries.
type recordReader struct {
	records register.Records
	// summarize decodes the state of an object key.
	summarize func(state register.State) (object.Summary, error)
}

// encodeRecord returns nil for a record that cannot be decoded, which no retry would change.
func (r recordReader) encodeRecord(published register.Entry) table.Entry {
	summary, err := r.summarize(published.Record.State)
	if err != nil {
		slog.Error("record cannot be indexed", "key", published.Key, "version", published.Record.Version, "error", err)
		return nil
	}
	return table.MakeEntry(published.Record.Version, summary)
}

// scheduleReadLocked arranges for unread to receive the latest record of its key.
func (f *Feeder) scheduleReadLocked(unread *change) {
	origin := f.sources[unread.partition]
	origin.unread, unread.stream = append(origin.unread, unread), nil
	if origin.isReadScheduled {
		return
	}
	origin.isReadScheduled, f.readQueue = true, append(f.readQueue, unread.partition)
	if f.readerCount < maxReaderCount {
		f.readerCount++
		f.Runtime.Go(f.runReader)
	}
}

// runReader reads one batch of each partition in turn until the read queue is empty.
func (f *Feeder) runReader() {
	for {
		partition, batch := f.takeUnread()
		if batch == nil {
			return
		}
		undecidedKeys, err := f.readValues(f.Environment, partition, batch, register.ReadOptions{WithUndecided: true})
		if err != nil || len(undecidedKeys) > 0 {
			f.Runtime.Sleep(sched.Jitter(f.Runtime, retryBackoff.Max/4))
		}
		f.finishRead(partition, batch, err == nil, undecidedKeys)
	}
}

// takeUnread returns no changes if the reader must end.
func (f *Feeder) takeUnread() (ring.PartitionID, []*change) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.readQueue) == 0 || f.isClosed {
		f.readerCount--
		return 0, nil
	}
	partition := f.readQueue[0]
	origin := f.sources[partition]
	batch := origin.unread[:min(len(origin.unread), register.MaxBatchSize)]
	f.readQueue, origin.unread = f.readQueue[1:], origin.unread[len(batch):]
	for _, unread := range batch {
		delete(f.unreadKeys, unread.key)
	}
	return partition, batch
}

// findMinSource returns a version above those of the writes that the latest rebuild of partition may have lost, and below those of all
// later writes. The entry of a record that was read under m has at least that source version, and so supersedes that of a lost write.
func findMinSource(m *catalog.Map, partition ring.PartitionID) version.Version {
	if order := m.FindLatestRebuildOrder(partition); order != nil {
		return version.Version{Ballot: version.Ballot{Epoch: order.Epoch}}
	}
	return version.Version{}
}

// readValues replaces the value of each change. It is nil afterwards if the key needs no entry.
// It does not modify the changes of undecidedKeys.
func (r recordReader) readValues(
	environment catalog.Environment, partition ring.PartitionID, batch []*change, options register.ReadOptions,
) (undecidedKeys []catalog.Key, _ error) {
	keys := make([]catalog.Key, len(batch))
	for index, unread := range batch {
		keys[index] = unread.key
	}
	slices.Sort(keys)
	since, minSource := environment.Runtime.Now(), findMinSource(environment.Maps.Current(), partition)
	results, err := r.records.ReadBatch(partition, slices.Compact(keys), options)
	if err != nil {
		return nil, err
	}
	values := make(map[catalog.Key]table.Entry, len(results))
	for _, result := range results {
		if result.IsUndecided {
			undecidedKeys = append(undecidedKeys, result.Key)
		} else if result.Record != nil {
			values[result.Key] = r.encodeRecord(result)
		}
	}
	for _, unread := range batch {
		if slices.Contains(undecidedKeys, unread.key) {
			continue
		}
		value, exists := values[unread.key]
		if !exists && unread.value != nil {
			// The key was deleted after that version, and its tombstone has been reclaimed.
			value = table.MakeTombstone(unread.value.Source())
		} else if unread.value != nil {
			// Only a partition that was rebuilt from a minority returns to an older record.
			value = value.RaiseSource(unread.value.Source())
		}
		unread.value, unread.since = value.RaiseSource(minSource), since
	}
	return undecidedKeys, nil
}

// finishRead returns batch to the streams, which schedule another read if this one failed, and for undecidedKeys.
func (f *Feeder) finishRead(partition ring.PartitionID, batch []*change, isRead bool, undecidedKeys []catalog.Key) {
	f.mutex.Lock()
	defer f.unlockAndNotify()
	if origin := f.sources[partition]; len(origin.unread) > 0 {
		f.readQueue = append(f.readQueue, partition)
	} else {
		origin.unread, origin.isReadScheduled = nil, false
	}
	var remaining []*change
	for _, read := range batch {
		if isRead && read.value == nil && !slices.Contains(undecidedKeys, read.key) {
			f.finishChangesLocked(read)
		} else {
			remaining = append(remaining, read)
		}
	}
	f.dispatchChangesLocked(remaining)
}
