package listing

import (
	"bytes"
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

// maxTailSize is the size up to which the next commit extends a log record instead of adding one.
const maxTailSize = 1 << 10

// logRecords describes the records of the log that the next compaction erases.
type logRecords struct {
	slots     []int
	byteCount int
	// tail is the payload of the last of slots if a commit may extend it, and otherwise nil.
	tail []byte
}

// encodeLog returns the payloads of the records for updates. The first starts with tail.
func encodeLog(tail []byte, updates []update) (payloads [][]byte) {
	writer := blockWriter{encoded: slices.Clone(tail)}
	for _, change := range updates {
		if !writer.hasCapacity(len(change.Name)+len(change.Value), maxPayloadSize) {
			payloads, writer = append(payloads, writer.encoded), blockWriter{}
		}
		writer.appendEntry([]byte(change.Name), change.Value)
	}
	return append(payloads, writer.encoded)
}

// appendLog writes updates and returns previous with their records. After an error any of them may be stored.
func (s *shard) appendLog(previous logRecords, updates []update, mayUseReserve bool) (next logRecords, isFull bool, err error) {
	values, keptCount := encodeLog(previous.tail, updates), len(previous.slots)-min(len(previous.tail), 1)
	next = logRecords{slots: previous.slots, byteCount: previous.byteCount - len(previous.tail)}
	if last := values[len(values)-1]; len(last) < maxTailSize {
		next.tail = last
	}
	s.mutex.Lock()
	for slot := 0; len(next.slots) < keptCount+len(values); slot++ {
		slot = s.log.usedSlots.findFreeSlot(slot)
		next.slots = append(next.slots, slot)
	}
	s.mutex.Unlock()
	keys, stamp := s.key.makeSlotKeys(logTag, next.slots[keptCount:]), s.observeVersion()
	for index, payload := range values {
		values[index], next.byteCount = encodeSlotValue(stamp, payload), next.byteCount+len(payload)
	}
	for len(keys) > 0 && err == nil {
		count := countBatch(len(keys), func(index int) int { return len(values[index]) })
		isFull, err = s.putValues(keys[:count], values[:count], mayUseReserve)
		keys, values = keys[count:], values[count:]
	}
	return next, isFull, err
}

// replayLog reads the local log records whose stamps are at least start. records also has the older ones.
func (s shardStore) replayLog(start version.Version) (replayed memtable, records logRecords, err error) {
	var values [][]byte
	var decodeErr error
	prefix := s.key.makeKey(logTag, "")
	err = s.coordinator.Iterate(prefix, prefix.PrefixEnd(), func(key catalog.Key, state *register.State) (catalog.Key, bool) {
		if !state.IsTombstone {
			records.slots, values = append(records.slots, parseSlotKey(key)), append(values, bytes.Clone(state.Value))
		}
		return "", true
	})
	// The order of the values is that of their stamps.
	slices.SortFunc(values, bytes.Compare)
	replayed = makeMemtable(0)
	for _, value := range values {
		var reader blockReader
		var stamp version.Version
		var payload []byte
		if stamp, payload, decodeErr = decodeSlotValue(value); decodeErr == nil && !stamp.Less(start) {
			records.byteCount += len(payload)
			for decodeErr = reader.reset(payload); reader.value != nil; decodeErr = reader.advance() {
				replayed.insertEntry(string(reader.name), reader.value)
			}
		}
		err = cmp.Or(err, decodeErr)
	}
	return replayed, records, err
}
