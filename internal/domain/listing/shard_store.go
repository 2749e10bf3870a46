package listing

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// shardStore reads and writes the records of a shard under one ballot.
type shardStore struct {
	runtime     sched.Runtime
	coordinator register.Coordinator
	key         shardKey
	partition   ring.PartitionID
}

func encodeState(message rpc.Message) *register.State {
	// The generated encoder of a struct of plain fields cannot fail.
	value, _ := message.MarshalMsg([]byte{table.FormatVersion})
	return &register.State{Value: value}
}

func decodeState(state *register.State, message rpc.Message) error {
	if len(state.Value) == 0 || state.Value[0] != table.FormatVersion {
		return table.MakeFormatError(state.Value)
	}
	if _, err := message.UnmarshalMsg(state.Value[1:]); err != nil {
		return rpc.Errorf(rpc.CodeCorrupt, "decode index record %.32x: %v", state.Value, err)
	}
	return nil
}

func makeMissingRecordError(key catalog.Key) error {
	return rpc.Errorf(rpc.CodeCorrupt, "key=%v is missing: the index of the bucket needs a rebuild", key)
}

// observeVersion returns a version at or above that of every earlier proposal, and below all later ones.
func (s shardStore) observeVersion() version.Version { return s.coordinator.Observe() }

func (s shardStore) modifyKeys(keys []catalog.Key, modify func(index int, current *register.Record) *register.State) error {
	return s.coordinator.Modify(keys, true, s.runtime.Now().Add(attemptTimeout), modify)
}

// putValues first tries without the reserve, because a full coordinator then yields to one with space.
// isFull reports whether that attempt lacked space.
func (s shardStore) putValues(keys []catalog.Key, values [][]byte, mayUseReserve bool) (isFull bool, err error) {
	put := func(index int, _ *register.Record) *register.State { return &register.State{Value: values[index]} }
	err = s.coordinator.Modify(keys, false, s.runtime.Now().Add(attemptTimeout), put)
	isFull = rpc.GetCode(err) == rpc.CodeNoSpace
	if isFull && mayUseReserve {
		err = s.modifyKeys(keys, put)
	}
	return isFull, err
}

// confirmBallot asks a quorum, and waits for no disk.
func (s shardStore) confirmBallot() error { return s.modifyKeys(nil, nil) }

// waitForReplica returns once the local replica holds every chosen record, or the ballot has ended.
func (s shardStore) waitForReplica() error {
	for ; ; s.runtime.Sleep(timerInterval) {
		if err := s.coordinator.Confirm(s.runtime.Now().Add(attemptTimeout)); rpc.GetCode(err) != rpc.CodeOverloaded ||
			!s.coordinator.IsCurrent() {
			return err
		}
	}
}

func (s shardStore) putIfAbsent(key catalog.Key, message rpc.Message) (wasAbsent bool, err error) {
	err = s.modifyKeys([]catalog.Key{key}, func(_ int, current *register.Record) *register.State {
		wasAbsent = !current.IsLive()
		if !wasAbsent {
			return nil
		}
		return encodeState(message)
	})
	return wasAbsent, err
}

// listLiveKeys returns the keys of the live local records in [lower, upper).
func (s shardStore) listLiveKeys(lower, upper catalog.Key) (keys []catalog.Key, err error) {
	err = s.coordinator.Iterate(lower, upper, func(key catalog.Key, state *register.State) (catalog.Key, bool) {
		if !state.IsTombstone {
			keys = append(keys, catalog.Key(strings.Clone(string(key))))
		}
		return "", true
	})
	return keys, err
}

// eraseKeys turns the records of keys into tombstones without a value.
func (s shardStore) eraseKeys(keys ...catalog.Key) error {
	for batch := range slices.Chunk(keys, register.MaxBatchSize) {
		if err := s.modifyKeys(batch, eraseLiveRecord); err != nil {
			return err
		}
	}
	return nil
}

func (s shardStore) erasePrefix(prefix catalog.Key) error {
	keys, err := s.listLiveKeys(prefix, prefix.PrefixEnd())
	if err != nil {
		return err
	}
	return s.eraseKeys(keys...)
}

func eraseLiveRecord(_ int, current *register.Record) *register.State {
	if !current.IsLive() {
		return nil
	}
	return &register.State{IsTombstone: true}
}

// modifyHeader stores the result of change, unless it is the stored header, and returns it.
func (s shardStore) modifyHeader(change func(stored header) header) (header, error) {
	var next header
	var decodeErr error
	err := s.modifyKeys([]catalog.Key{s.key.makeHeaderKey()}, func(_ int, current *register.Record) *register.State {
		stored := header{Next: boundary{Name: table.EndOfNames}}
		if decodeErr = nil; current.IsLive() {
			decodeErr = decodeState(&current.State, &stored)
		} else if s.key.id != rootShard {
			decodeErr = makeMissingRecordError(s.key.makeHeaderKey())
		}
		next = change(stored)
		if decodeErr != nil || next == stored {
			return nil
		}
		return encodeState(&next)
	})
	return next, cmp.Or(err, decodeErr)
}

// readBoundaries returns at most maxListLength boundaries above the name after.
func (s shardStore) readBoundaries(after string) ([]boundary, error) {
	var boundaries []boundary
	var decodeErr error
	err := s.coordinator.Iterate(s.key.makeKey(boundaryTag, after).Next(), s.key.makeKey(boundaryTag, table.EndOfNames),
		func(_ catalog.Key, state *register.State) (catalog.Key, bool) {
			if !state.IsTombstone {
				var stored boundary
				decodeErr = decodeState(state, &stored)
				boundaries = append(boundaries, stored)
			}
			return "", decodeErr == nil && len(boundaries) < maxListLength
		})
	return boundaries, cmp.Or(err, decodeErr)
}

// Log records, blocks and directories are stored in numbered slots, which are reused, so that the
// tombstones of erased records do not accumulate. The value of a slot is
//
//	format(1) stamp(20) payload
//
// The stamp is the version that the commit or compaction observed before its first write.
const (
	payloadOffset  = 1 + version.EncodedSize
	maxPayloadSize = register.MaxValueSize - payloadOffset
	slotNumberSize = 4
	// maxEntrySize lets a record hold any one entry with its name.
	maxEntrySize = maxPayloadSize - catalog.MaxNameLength - table.MaxEntryOverhead
)

func (k shardKey) makeSlotKey(tag string, slot int) catalog.Key {
	return k.makeKey(tag, string(binary.BigEndian.AppendUint32(nil, uint32(slot))))
}

func (k shardKey) makeSlotKeys(tag string, slots []int) []catalog.Key {
	keys := make([]catalog.Key, len(slots))
	for index, slot := range slots {
		keys[index] = k.makeSlotKey(tag, slot)
	}
	return keys
}

func parseSlotKey(key catalog.Key) int {
	return int(binary.BigEndian.Uint32([]byte(key[len(key)-slotNumberSize:])))
}

func encodeSlotValue(stamp version.Version, payload []byte) []byte {
	return append(stamp.AppendOrdered(append(make([]byte, 0, payloadOffset+len(payload)), table.FormatVersion)), payload...)
}

func decodeSlotValue(value []byte) (stamp version.Version, payload []byte, err error) {
	if len(value) < payloadOffset || value[0] != table.FormatVersion {
		return stamp, nil, table.MakeFormatError(value)
	}
	return version.ParseOrdered(value[1:]), value[payloadOffset:], nil
}

// appendPayload appends the payload of the local record of key, which must have expectedStamp, to buffer.
func (s shardStore) appendPayload(buffer []byte, key catalog.Key, expectedStamp version.Version) ([]byte, error) {
	isFound := false
	err := s.coordinator.Iterate(key, key.Next(), func(_ catalog.Key, state *register.State) (catalog.Key, bool) {
		stamp, payload, err := decodeSlotValue(state.Value)
		buffer, isFound = append(buffer, payload...), err == nil && stamp == expectedStamp
		return "", false
	})
	if !isFound {
		err = cmp.Or(err, makeMissingRecordError(key))
	}
	return buffer, err
}

// slotSet marks the slots that are in use.
type slotSet []bool

func (s *slotSet) markSlots(isUsed bool, slots ...int) {
	for _, slot := range slots {
		*s = append(*s, make(slotSet, max(slot+1-len(*s), 0))...)
		(*s)[slot] = isUsed
	}
}

// findFreeSlot returns the lowest unused slot at or above slot.
func (s slotSet) findFreeSlot(slot int) int {
	for slot < len(s) && s[slot] {
		slot++
	}
	return slot
}
