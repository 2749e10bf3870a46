package storage

import (
	"bytes"
	"math"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	arenaChunkShift = 16
	arenaChunkBytes = 1 << arenaChunkShift
	// An entry is the address of its previous version (4), its key length (4), its value length (4), the key and the value.
	entryHeaderBytes = 12
	deletedLength    = math.MaxUint32

	minBufferSlotCount = 256
)

// entryAddress is the number of a chunk, from 1, and an offset in it. Later entries have higher addresses.
type entryAddress uint32

// allEntries as the end of a view includes the entries that are not published.
const allEntries = entryAddress(math.MaxUint32)

type bufferEntry struct {
	previous   entryAddress
	key, value []byte
	isDeleted  bool
}

// writeBuffer holds the changes of the index since its last flush, in place of Pebble's memtable. A write or a lookup
// costs one probe of a hash table instead of a search of a skip list (journal/storage/storage-write-buffer.md).
//
// It has one writer. Entries never change, and a reader sees those below the end that it has loaded, so lookups take no lock.
type writeBuffer struct {
	chunks atomic.Pointer[[][]byte]
	// slots is a table with linear probing. A slot holds the hash of a key above the address of its newest version.
	slots        atomic.Pointer[[]atomic.Uint64]
	publishedEnd atomic.Uint32
	byteCount    atomic.Int64

	// These fields belong to the writer.
	lastAddress entryAddress
	chunkOffset int
	keyCount    int
	newKeys     []newKey

	order keyOrder
	// evicted has the keys that the flush should not add to the valueCache.
	evicted hashSet
}

// hashSet has about 5% false positives at the keys of a full writeBuffer.
type hashSet [1 << 14]atomic.Uint64

func (s *hashSet) addHash(hash uint32)         { s[hash>>18].Or(1 << (hash % 64)) }
func (s *hashSet) mayContain(hash uint32) bool { return s[hash>>18].Load()&(1<<(hash%64)) != 0 }

func newWriteBuffer() *writeBuffer {
	b := &writeBuffer{chunkOffset: arenaChunkBytes}
	b.chunks.Store(new([][]byte{nil}))
	b.slots.Store(new(make([]atomic.Uint64, minBufferSlotCount)))
	b.order.buffer, b.order.groupsByPrefix = b, map[uint64]*keyGroup{}
	return b
}

func hashKey(key []byte) uint32 { return uint32(xxh3.Hash(key)) }

func (b *writeBuffer) readEntry(address entryAddress) bufferEntry {
	encoded := (*b.chunks.Load())[address>>arenaChunkShift][address%arenaChunkBytes:]
	keyEnd, valueLength := entryHeaderBytes+byteOrder.Uint32(encoded[4:]), byteOrder.Uint32(encoded[8:])
	entry := bufferEntry{previous: entryAddress(byteOrder.Uint32(encoded)), key: encoded[entryHeaderBytes:keyEnd:keyEnd]}
	entry.isDeleted = valueLength == deletedLength
	if !entry.isDeleted {
		entry.value = encoded[keyEnd:][:valueLength:valueLength]
	}
	return entry
}

// findSlot returns the slot of key and the address of its newest version, or a free slot and zero.
func (b *writeBuffer) findSlot(key []byte, hash uint32) (*atomic.Uint64, entryAddress) {
	slots := *b.slots.Load()
	for index := int(hash); ; index++ {
		slot := &slots[index&(len(slots)-1)]
		word := slot.Load()
		if word == 0 || uint32(word>>32) == hash && bytes.Equal(b.readEntry(entryAddress(word)).key, key) {
			return slot, entryAddress(word)
		}
	}
}

// addEntry copies a version of key, which readers see after publishEntries.
func (b *writeBuffer) addEntry(key, value []byte, isDeleted bool) {
	hash, size := hashKey(key), entryHeaderBytes+len(key)+len(value)
	slot, previous := b.findSlot(key, hash)
	chunks := *b.chunks.Load()
	if b.chunkOffset+size > arenaChunkBytes {
		chunks, b.chunkOffset = append(chunks, make([]byte, max(size, arenaChunkBytes))), 0
		b.chunks.Store(new(chunks))
		b.byteCount.Add(int64(max(size, arenaChunkBytes)))
	}
	valueLength := uint32(len(value))
	if isDeleted {
		valueLength = deletedLength
	}
	encoded := byteOrder.AppendUint32(chunks[len(chunks)-1][b.chunkOffset:b.chunkOffset], uint32(previous))
	encoded = byteOrder.AppendUint32(byteOrder.AppendUint32(encoded, uint32(len(key))), valueLength)
	_ = append(append(encoded, key...), value...)
	b.lastAddress = entryAddress((len(chunks)-1)<<arenaChunkShift | b.chunkOffset)
	b.chunkOffset += size
	slot.Store(uint64(hash)<<32 | uint64(b.lastAddress))
	if previous == 0 {
		b.newKeys = append(b.newKeys, newKey{prefix: computeKeyPrefix(key), address: b.lastAddress})
		b.keyCount++
		b.growSlots()
	}
}

// growSlots keeps at least half of the slots free. A reader of the previous table misses only entries after its end.
func (b *writeBuffer) growSlots() {
	previous := *b.slots.Load()
	if 2*b.keyCount <= len(previous) {
		return
	}
	slots := make([]atomic.Uint64, 2*len(previous))
	for i := range previous {
		if word := previous[i].Load(); word != 0 {
			index := int(word>>32) & (len(slots) - 1)
			for slots[index].Load() != 0 {
				index = (index + 1) & (len(slots) - 1)
			}
			slots[index].Store(word)
		}
	}
	b.slots.Store(new(slots))
}

// publishEntries makes all added entries visible at once.
func (b *writeBuffer) publishEntries() {
	if len(b.newKeys) > 0 {
		b.order.addKeys(b.newKeys)
		b.newKeys = b.newKeys[:0]
	}
	b.publishedEnd.Store(uint32(b.lastAddress) + 1)
}

// bufferView is the entries of a writeBuffer below end. The zero value is empty.
type bufferView struct {
	buffer *writeBuffer
	end    entryAddress
}

// getView returns the published entries. A nil writeBuffer has none.
func (b *writeBuffer) getView() bufferView {
	if b == nil {
		return bufferView{}
	}
	return bufferView{buffer: b, end: entryAddress(b.publishedEnd.Load())}
}

// findEntry returns the newest version of key in v.
func (v bufferView) findEntry(key []byte, hash uint32) (entry bufferEntry, isFound bool) {
	if v.end == 0 {
		return bufferEntry{}, false
	}
	for _, address := v.buffer.findSlot(key, hash); address != 0; address = entry.previous {
		entry = v.buffer.readEntry(address)
		if address < v.end {
			return entry, true
		}
	}
	return bufferEntry{}, false
}

// visitKeys visits the keys of v from pivot as keyOrder.visitKeys does.
// visit delays the writer, so it must be short. The keys stay valid.
func (v bufferView) visitKeys(pivot []byte, isDescending bool, visit func(key []byte) bool) {
	if v.end != 0 {
		v.buffer.order.visitKeys(pivot, isDescending, func(address entryAddress) bool {
			return address >= v.end || visit(v.buffer.readEntry(address).key)
		})
	}
}
