package jobs

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
)

// After storage.PrefixJobs, a device holds, with big-endian integers:
//
//	'd' log(1)                           format(1) time of the newest dropped removal.Entry
//	'l' log(1) 0xff offset(8)            format(1) removal.Entry...
//	'p' job                              format(1) Progress
//	'q' blob_storage_key                 format(1) blob.quarantinedCopy, which package blob writes
//	't' queue(1) trashed_at(8) random(8) format(1) removal.Target
//
// Earlier releases wrote numbered slots, which stay until removal.JobLog drops them:
//
//	'h' log(1) slot(4)                   format(1) next_sequence
//	'l' log(1) slot(4)                   format(1) removal.Entry...
const (
	FormatVersion = 1

	LogDroppedTag = 'd'
	LogHeadTag    = 'h'
	LogTag        = 'l'
	progressTag   = 'p'
	TrashTag      = 't'
)

// The costs of the steps. The daemon charges them to its byte limit as bytes, and to the node's budget by EstimateCPUTime.
const (
	// RecordCost is that of one local record.
	RecordCost = 512
	// ReadCost is that of one read of a record from other nodes.
	ReadCost = 1 << 10
	// UpdateCost is that of one update of a record.
	UpdateCost = 32 << 10
)

// EstimateCPUTime converts the cost of a step that reads no contents of blobs.
func EstimateCPUTime(cost int) time.Duration { return time.Duration(cost) * 25 * time.Nanosecond }

// Disk is a device with the state that the jobs store on it.
type Disk struct{ register.Disk }

// IsUnderPressure reports whether the disk is nearly full.
func (d *Disk) IsUnderPressure() bool { return d.Store.Status().IsUnderDiskPressure }

// MakeKey returns the key with tag and suffix.
func MakeKey(tag byte, suffix ...byte) []byte {
	return append([]byte{storage.PrefixJobs, tag}, suffix...)
}

// EncodeValue returns FormatVersion followed by value.
func EncodeValue(value msgp.MarshalSizer) []byte {
	// Marshalling into memory cannot fail.
	encoded, _ := value.MarshalMsg(append(make([]byte, 0, 1+value.Msgsize()), FormatVersion))
	return encoded
}

// RemoveFormatVersion refuses any version but FormatVersion.
func RemoveFormatVersion(encoded []byte) ([]byte, error) {
	if encoded[0] != FormatVersion {
		return nil, fmt.Errorf("unknown format_version=%d, expected %d", encoded[0], FormatVersion)
	}
	return encoded[1:], nil
}

// DecodeValue is the inverse of EncodeValue.
func DecodeValue(encoded []byte, value msgp.Unmarshaler) error {
	body, err := RemoveFormatVersion(encoded)
	if err == nil {
		_, err = value.UnmarshalMsg(body)
	}
	return err
}

// IterateValues calls visit for the keys in [lower, upper) until it returns false or an error.
func (d *Disk) IterateValues(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := d.Store.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	for proceed := iterator.SeekGE(lower); proceed; proceed = proceed && err == nil && iterator.Next() {
		proceed, err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// LoadProgress returns the zero Progress, which starts job over, if it cannot read one.
func (d *Disk) LoadProgress(job Name) (stored Progress) {
	encoded, err := d.Store.Get(MakeKey(progressTag, []byte(job)...))
	if encoded != nil {
		err = DecodeValue(encoded, &stored)
	}
	if err != nil {
		slog.Warn("the job starts without its stored progress", "job", job, "device", d.ID, "error", err)
	}
	return stored
}

// SaveProgress neither waits nor fails, because a lost update only repeats work.
func (d *Disk) SaveProgress(job Name, current Progress) {
	batch := &storage.Batch{UsesReserve: true}
	batch.Set(MakeKey(progressTag, []byte(job)...), EncodeValue(&current))
	_ = storage.WithPriority(d.Store, storage.PriorityMaintenance).Commit(batch, func(error) {})
}

// RotatePartitions returns ascending partitions in cyclic order from first. A pass that starts where an
// interrupted one ended reaches every partition, however often the node restarts.
func RotatePartitions(partitions []ring.PartitionID, first ring.PartitionID) []ring.PartitionID {
	index, _ := slices.BinarySearch(partitions, first)
	return slices.Concat(partitions[index:], partitions[:index])
}

// CopyIterator lists the local copies of partitions, one page at a time.
type CopyIterator struct {
	// Partitions holds those that remain, the current one first.
	Partitions []ring.PartitionID
	cursor     []byte
}

// ReadPage skips the rest of a partition after an error. Unless names is empty, it selects the blobs, as blob.Query.Blobs does.
func (c *CopyIterator) ReadPage(d *Disk, names []blob.Name) (ring.PartitionID, []blob.CopyInfo, error) {
	partition := c.Partitions[0]
	page, err := d.Blobs.ListPage(partition, blob.Query{Blobs: names, Verify: true}, c.cursor)
	c.cursor = page.NextCursor
	if err != nil || len(c.cursor) == 0 {
		c.SkipPartition()
	}
	return partition, page.Copies, err
}

// SkipPartition advances to the start of the next partition.
func (c *CopyIterator) SkipPartition() { c.Partitions, c.cursor = c.Partitions[1:], nil }
