package stream

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

// WrapFeed returns a register.Feed that passes each record to both f and the Feed of newIndexFeed. That Feed must read the keys
// of PublishKeys with ReadBatch of its argument, which passes the records to f. So events cost no read of their own.
func (f *Feeder) WrapFeed(records register.Records, newIndexFeed func(register.Records) register.Feed) register.Feed {
	return jointFeed{Feed: newIndexFeed(publishingRecords{Records: records, feeder: f}), feeder: f}
}

type publishingRecords struct {
	register.Records
	feeder *Feeder
}

func (r publishingRecords) ReadBatch(partition ring.PartitionID, keys []catalog.Key, options register.ReadOptions) ([]register.Entry, error) {
	entries, err := r.Records.ReadBatch(partition, keys, options)
	for index := 0; err == nil && index < len(entries); index++ {
		r.feeder.publishOutbox(partition, entries[index])
	}
	return entries, err
}

// jointFeed lets no client wait for a queue, and refuses no write for one.
type jointFeed struct {
	register.Feed
	feeder *Feeder
}

func (j jointFeed) PublishRecord(partition ring.PartitionID, entry register.Entry, since time.Time, done func(isOverloaded bool)) {
	j.feeder.publishOutbox(partition, entry)
	j.Feed.PublishRecord(partition, entry, since, done)
}

func (j jointFeed) WaitUntilFed(partition ring.PartitionID, deadline time.Time) (isFed, hasDropped bool) {
	return j.WaitUntilTargetFed(partition, 0, deadline)
}

// WaitUntilTargetFed waits for the index first, because its reads publish events. A target of 0 stands for all.
func (j jointFeed) WaitUntilTargetFed(partition ring.PartitionID, target catalog.TargetID, deadline time.Time) (isFed, hasDropped bool) {
	isFed, hasDropped = j.Feed.WaitUntilFed(partition, deadline)
	if !isFed {
		return false, hasDropped
	}
	isQueued, hasDroppedEvents := j.feeder.waitUntilQueued(partition, target, deadline)
	return isQueued, hasDropped || hasDroppedEvents
}

func (j jointFeed) HasDropped(partition ring.PartitionID) bool {
	return j.Feed.HasDropped(partition) || j.feeder.hasDropped(partition)
}
