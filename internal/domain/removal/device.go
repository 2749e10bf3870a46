package removal

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
)

// After storage.PrefixFence, a device holds, with big-endian integers:
//
//	'd' log(1)                           format(1) time of the newest dropped Entry
//	'l' log(1) 0xff offset(8)            format(1) Entry...
//	'p' job                              format(1) progress
//	'q' blob_storage_key                 format(1) quarantinedCopy
//	't' queue(1) trashed_at(8) random(8) format(1) Target
//
// Earlier releases wrote numbered slots, which stay until JobLog drops them:
//
//	'h' log(1) slot(4)                   format(1) next_sequence
//	'l' log(1) slot(4)                   format(1) Entry...
const (
	formatVersion = 1

	logDroppedTag = 'd'
	logHeadTag    = 'h'
	logTag        = 'l'
	progressTag   = 'p'
	quarantineTag = 'q'
	trashTag      = 't'
)

// device is the state of the removals on one disk.
type device struct {
	*Server
	id     ring.DeviceID
	isNew  bool
	store  storage.Store
	copies *blob.Device
	log    removalLog
	// These queues hold the retired blobs that coordinators have named.
	garbage, urgentGarbage nameQueue
	marks                  [ring.PolicyCount]*markedPartitions
	// pressureEndsAt belongs to JobTrash.
	pressureEndsAt time.Time
}

func (s *Server) openDevice(disk register.Disk) (*device, error) {
	d := &device{Server: s, id: disk.ID, isNew: disk.IsNew, store: disk.Store, copies: disk.Blobs}
	for policy := range d.marks {
		d.marks[policy] = newMarkedPartitions(d, ring.Policy(policy))
	}
	d.copies.OnPut = func(partition ring.PartitionID, fragment uint8) {
		if placement, found := s.Maps.Current().FindPlacement(partition); found && findOwnFragment(placement, d.id) != int(fragment) {
			d.markPartition(partition)
		}
	}
	return d, d.loadLog()
}

func (s *Server) areBlobPrimariesReachable(m *catalog.Map, placement ring.Placement) bool {
	return !slices.ContainsFunc(placement.BlobPrimaries(), func(id ring.DeviceID) bool { return !s.IsReachable(m, id) })
}

func (d *device) isUnderPressure() bool { return d.store.Status().IsUnderDiskPressure }

func makeKey(tag byte, suffix ...byte) []byte {
	return append([]byte{storage.PrefixFence, tag}, suffix...)
}

func encodeValue(value msgp.MarshalSizer) []byte {
	// Marshalling into memory cannot fail.
	encoded, _ := value.MarshalMsg(append(make([]byte, 0, 1+value.Msgsize()), formatVersion))
	return encoded
}

func removeFormatVersion(encoded []byte) ([]byte, error) {
	if encoded[0] != formatVersion {
		return nil, fmt.Errorf("unknown format_version=%d, expected %d", encoded[0], formatVersion)
	}
	return encoded[1:], nil
}

func decodeValue(encoded []byte, value msgp.Unmarshaler) error {
	body, err := removeFormatVersion(encoded)
	if err == nil {
		_, err = value.UnmarshalMsg(body)
	}
	return err
}

// iterateValues calls visit for the keys in [lower, upper) until it returns false or an error.
func (d *device) iterateValues(lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	iterator, err := d.store.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	for proceed := iterator.SeekGE(lower); proceed; proceed = proceed && err == nil && iterator.Next() {
		proceed, err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// loadProgress returns the zero progress, which starts job over, if it cannot read one.
func (d *device) loadProgress(job Job) (stored progress) {
	encoded, err := d.store.Get(makeKey(progressTag, []byte(job)...))
	if encoded != nil {
		err = decodeValue(encoded, &stored)
	}
	if err != nil {
		slog.Warn("the job starts without its stored progress", "job", job, "device", d.id, "error", err)
	}
	return stored
}

// saveProgress neither waits nor fails, because a lost update only repeats work.
func (d *device) saveProgress(job Job, current progress) {
	batch := &storage.Batch{UsesReserve: true}
	batch.Set(makeKey(progressTag, []byte(job)...), encodeValue(&current))
	_ = d.store.Commit(batch, func(error) {})
}

// rotatePartitions returns ascending partitions in cyclic order from first. A pass that starts where an
// interrupted one ended reaches every partition, however often the node restarts.
func rotatePartitions(partitions []ring.PartitionID, first ring.PartitionID) []ring.PartitionID {
	index, _ := slices.BinarySearch(partitions, first)
	return slices.Concat(partitions[index:], partitions[:index])
}

// getRetryDelay returns the time after which a job attempts its failed candidates again.
func getRetryDelay(m *catalog.Map) time.Duration {
	return max(m.Settings.CheckpointInterval, time.Second)
}
