package register

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
)

//go:generate go tool msgp -file replica_layout.go -io=false -tests=false -unexported
//msgp:vartuple storedProgress replicaState deviceLoss

// The key-value space of a device holds, with big-endian integers:
//
//	'n' 'l'                       format(1) deviceLoss
//	'n' 'e'                       incarnation(4)
//	'n' 'p' partition(4)          format(1) storedProgress
//	'p' partition(4)              format(1) replicaState
//	'r' partition(4) key          format(1) Record History
//	'c' partition(4) version(20)  format(1) tombstone_time(8) key
//
// The change index 'c' has one entry for each record above the checkpoint and for each tombstone.
// tombstone_time is Record.WrittenAt for a tombstone and 0 otherwise.
const (
	formatVersion       = 1
	partitionPrefixSize = 5
	changeHeaderSize    = 9
	changeKeySize       = partitionPrefixSize + version.EncodedSize
)

// replicaState is the durable state of a replica apart from its records.
type replicaState struct {
	Promise       version.Ballot
	SealedThrough version.Version
	Markers       record.Markers
	Incarnations  []deviceIncarnation
	// ActiveIncarnation is the latest incarnation of the device that was activated as a voter of the partition.
	// A promise of an active replica raises it to that of the deviceLoss.
	ActiveIncarnation catalog.Incarnation
	// RepairedThrough is a checkpoint that the replica was entitled to commit, or zero. A change of Floor or
	// CompleteThrough clears it.
	RepairedThrough version.Version
	// The elements of ObsoleteRanges never change.
	ObsoleteRanges []record.VersionRange
	// The elements of SkippedKeys never change, and are above the floor.
	SkippedKeys []record.SkippedKey
}

// storedProgress is a recent copy of replica.progress and replica.accepted, which Incarnation of the device has written.
type storedProgress struct {
	Incarnation catalog.Incarnation
	Progress    progress
	Accepted    []versionSpan
}

// deviceLoss lists the partitions in which a device was a voter when it last started with an old or empty disk.
type deviceLoss struct {
	Incarnation catalog.Incarnation
	Partitions  []ring.PartitionID
}

var lossKey = []byte{storage.PrefixNode, 'l'}

// LostStartKey holds the big-endian incarnation of the latest start with Disk.HasLostData. It must be committed with that incarnation.
var LostStartKey = []byte{storage.PrefixNode, 'e'}

// ReadIncarnation returns the big-endian incarnation that store holds under key, or 0.
func ReadIncarnation(store storage.Store, key []byte) (incarnation catalog.Incarnation, err error) {
	encoded, err := store.Get(key)
	if err == nil && encoded != nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &incarnation)
	}
	return incarnation, err
}

func makePartitionPrefix(prefix byte, partition ring.PartitionID, suffixSize int) []byte {
	return appendPartitionPrefix(make([]byte, 0, partitionPrefixSize+suffixSize), prefix, partition)
}

func appendPartitionPrefix(destination []byte, prefix byte, partition ring.PartitionID) []byte {
	return binary.BigEndian.AppendUint32(append(destination, prefix), uint32(partition))
}

func parsePartition(storageKey []byte) ring.PartitionID {
	return ring.PartitionID(binary.BigEndian.Uint32(storageKey[1:]))
}

func makeRecordKey(partition ring.PartitionID, key catalog.Key) []byte {
	return appendRecordKey(make([]byte, 0, partitionPrefixSize+len(key)), partition, key)
}

func appendRecordKey(destination []byte, partition ring.PartitionID, key catalog.Key) []byte {
	return append(appendPartitionPrefix(destination, storage.PrefixRecord, partition), key...)
}

// makeRecordBounds treats an empty upper as the end of the partition.
func makeRecordBounds(partition ring.PartitionID, lower, upper catalog.Key) (lowerKey, upperKey []byte) {
	if upper == "" {
		return makeRecordKey(partition, lower), makeRecordKey(partition+1, "")
	}
	return makeRecordKey(partition, lower), makeRecordKey(partition, upper)
}

func makeChangeKey(partition ring.PartitionID, v version.Version) []byte {
	return appendChangeKey(make([]byte, 0, changeKeySize), partition, v)
}

func appendChangeKey(destination []byte, partition ring.PartitionID, v version.Version) []byte {
	return v.AppendOrdered(appendPartitionPrefix(destination, storage.PrefixChange, partition))
}

// encodedReplacement holds the keys and values with which a record replaces that of version held.
type encodedReplacement struct{ heldChangeKey, recordKey, record, changeKey, change []byte }

// encodeReplacement takes its memory from batch.
func encodeReplacement(
	batch *storage.Batch, partition ring.PartitionID, key catalog.Key, held version.Version, record *Record,
) (e encodedReplacement) {
	free := batch.Allocate(2*changeKeySize + partitionPrefixSize + changeHeaderSize + 2*len(key) + 1 + record.Msgsize())
	take := func(filled []byte) []byte {
		free = filled[len(filled):]
		return slices.Clip(filled)
	}
	e.heldChangeKey = take(appendChangeKey(free, partition, held))
	e.recordKey = take(appendRecordKey(free, partition, key))
	e.changeKey = take(appendChangeKey(free, partition, record.Version))
	e.change = take(appendChange(free, key, record))
	e.record = appendRecord(free, record)
	return e
}

func appendChange(destination []byte, key catalog.Key, record *Record) []byte {
	var tombstoneTime uint64
	if record.State.IsTombstone {
		tombstoneTime = uint64(max(record.WrittenAt, 1))
	}
	return append(binary.BigEndian.AppendUint64(append(destination, formatVersion), tombstoneTime), key...)
}

func decodeChange(value []byte) (key catalog.Key, tombstoneTime int64, err error) {
	if len(value) <= changeHeaderSize || value[0] != formatVersion {
		return "", 0, makeFormatError("change", value)
	}
	return catalog.Key(value[changeHeaderSize:]), int64(binary.BigEndian.Uint64(value[1:])), nil
}

// appendRecord stores the history last, so that a probe need not decode it.
func appendRecord(destination []byte, record *Record) []byte {
	head := *record
	head.History = nil
	// Marshalling into memory cannot fail.
	encoded, _ := head.MarshalMsg(append(destination, formatVersion))
	encoded, _ = record.History.MarshalMsg(encoded)
	return encoded
}

// decodeHead fills record, whose ProbeBlob and Attached may offer memory, and returns the encoded history.
func decodeHead(record *Record, encoded []byte) (history []byte, err error) {
	if len(encoded) == 0 || encoded[0] != formatVersion {
		return nil, makeFormatError("record", encoded)
	}
	history, err = record.UnmarshalMsg(encoded[1:])
	if err != nil {
		return nil, fmt.Errorf("decode record: %w", err)
	}
	return history, nil
}

// decodeRecord returns a record that aliases encoded, or nil if encoded is nil.
func decodeRecord(encoded []byte, withHistory bool) (*Record, error) {
	if encoded == nil {
		return nil, nil
	}
	// The record of a small object is one allocation.
	allocated := &struct {
		record    Record
		probeBlob blob.ID
		attached  [1]blob.ID
	}{}
	record := &allocated.record
	record.State.ProbeBlob, record.Attached = &allocated.probeBlob, allocated.attached[:0]
	history, err := decodeHead(record, encoded)
	if err != nil {
		return nil, err
	}
	if len(record.Attached) == 0 {
		record.Attached = nil
	}
	if withHistory {
		record.History = &History{}
		if _, err := record.History.UnmarshalMsg(history); err != nil {
			return nil, fmt.Errorf("decode the history of a record: %w", err)
		}
	}
	return record, nil
}

// inspectRecord validates encoded, which is nil for an absent key. It allocates nothing unless withHistory is set.
// held aliases encoded. probeBlob is State.ProbeBlob, or zero.
func inspectRecord(encoded []byte, withHistory bool) (held heldRecord, probeBlob blob.ID, err error) {
	if encoded == nil {
		return heldRecord{}, blob.ID{}, nil
	}
	var attached [1]blob.ID
	record := Record{State: State{ProbeBlob: &probeBlob}, Attached: attached[:0]}
	history, err := decodeHead(&record, encoded)
	if err == nil && withHistory {
		_, err = new(History).UnmarshalMsg(history)
	} else {
		encoded = encoded[:len(encoded)-len(history)]
	}
	if err != nil {
		return heldRecord{}, blob.ID{}, err
	}
	return heldRecord{
		Version: record.Version, Encoded: encoded, HasHistory: withHistory, IsTombstone: record.State.IsTombstone,
	}, probeBlob, nil
}

// decode returns nil for an absent key.
func (h heldRecord) decode() (*Record, error) {
	if h.Version.IsZero() {
		return nil, nil
	}
	// A version without a record must not read as an absent key.
	if len(h.Encoded) == 0 {
		return nil, makeFormatError("record", h.Encoded)
	}
	return decodeRecord(h.Encoded, h.HasHistory)
}

func encodeState(state msgp.Marshaler) []byte {
	encoded, _ := state.MarshalMsg([]byte{formatVersion})
	return encoded
}

func decodeState(kind string, encoded []byte, state msgp.Unmarshaler) error {
	if len(encoded) == 0 || encoded[0] != formatVersion {
		return makeFormatError(kind, encoded)
	}
	_, err := state.UnmarshalMsg(encoded[1:])
	return err
}

func makeFormatError(kind string, encoded []byte) error {
	return fmt.Errorf("%s of %d bytes starts with %x, expected format_version=%d", kind, len(encoded),
		encoded[:min(len(encoded), 1)], formatVersion)
}

// seekStore calls visit for the keys in [lower, upper) until it returns false or an error. visit
// may return a later key to skip to.
func seekStore(store storage.Store, lower, upper []byte, visit func(key, value []byte) (skipTo []byte, proceed bool, err error)) error {
	iterator, err := store.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	for proceed := iterator.SeekGE(lower); proceed && err == nil; {
		var skipTo []byte
		skipTo, proceed, err = visit(iterator.Key(), iterator.Value())
		if skipTo != nil {
			proceed = proceed && iterator.SeekGE(skipTo)
		} else {
			proceed = proceed && iterator.Next()
		}
	}
	return errors.Join(err, iterator.Close())
}

// iterateStore is seekStore without skipping.
func iterateStore(store storage.Store, lower, upper []byte, visit func(key, value []byte) (bool, error)) error {
	return seekStore(store, lower, upper, func(key, value []byte) ([]byte, bool, error) {
		proceed, err := visit(key, value)
		return nil, proceed, err
	})
}
