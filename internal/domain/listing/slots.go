package listing

import (
	"cmp"
	"encoding/binary"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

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
	return append(stamp.AppendOrdered(append(make([]byte, 0, payloadOffset+len(payload)), formatVersion)), payload...)
}

func decodeSlotValue(value []byte) (stamp version.Version, payload []byte, err error) {
	if len(value) < payloadOffset || value[0] != formatVersion {
		return stamp, nil, makeFormatError(value)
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
