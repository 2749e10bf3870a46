package listing

import (
	"slices"
	"sort"
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
)

// directory lists the blocks of a shard in name order. Block i holds the names from its First up to
// that of block i+1, and block 0 also all lower ones. Only usageCache changes.
type directory struct {
	// blocks has one element without entries if the shard has no block.
	blocks                []blockReference
	entryCount, byteCount int
	// memoryBytes is the estimated memory of the directory.
	memoryBytes int
	usageCache  []atomic.Pointer[cachedUsage]
}

func newDirectory(blocks []blockReference) *directory {
	if len(blocks) == 0 {
		blocks = make([]blockReference, 1)
	}
	d := &directory{blocks: blocks, usageCache: make([]atomic.Pointer[cachedUsage], len(blocks))}
	for index := range blocks {
		d.entryCount, d.byteCount = d.entryCount+blocks[index].EntryCount, d.byteCount+blocks[index].ByteCount
		d.memoryBytes += 2*table.ItemOverhead + len(blocks[index].First)*(1+len(blocks[index].Prefixes))
	}
	return d
}

func (d *directory) findIndex(name string) int {
	return max(sort.Search(len(d.blocks), func(index int) bool { return d.blocks[index].First > name })-1, 0)
}

func (d *directory) getUpper(index int) string {
	if index+1 < len(d.blocks) {
		return d.blocks[index+1].First
	}
	return table.EndOfNames
}

// findSplitName returns the start of the block at the median entry, or of a later one if more than
// maxMovedCount entries would follow. The directory has at least two blocks.
func (d *directory) findSplitName(maxMovedCount int) string {
	index := len(d.blocks) - 1
	for movedCount := d.blocks[index].EntryCount; index > 1; index-- {
		movedCount += d.blocks[index-1].EntryCount
		if movedCount > min(d.entryCount/2, maxMovedCount) {
			break
		}
	}
	return d.blocks[index].First
}

// countEntriesBelow counts the entries of the blocks that start below name.
func (d *directory) countEntriesBelow(name string) (entryCount int) {
	for index := 0; index < len(d.blocks) && d.blocks[index].First < name; index++ {
		entryCount += d.blocks[index].EntryCount
	}
	return entryCount
}

// encodeDirectory returns the payloads of the records of a directory, which form one sequence of bytes.
func encodeDirectory(blocks []blockReference) [][]byte {
	var encoded []byte
	for index := range blocks {
		// The generated encoder of a struct of plain fields cannot fail.
		encoded, _ = blocks[index].MarshalMsg(encoded)
	}
	return slices.Collect(slices.Chunk(encoded, maxPayloadSize))
}

func (k shardKey) makeDirectoryKeys(stored compactedState) []catalog.Key {
	keys := make([]catalog.Key, stored.DirectoryRecordCount)
	for index := range keys {
		keys[index] = k.makeSlotKey(directoryTag, stored.DirectorySlot+2*index)
	}
	return keys
}

func (s shardStore) readDirectory(stored compactedState) (*directory, error) {
	var encoded []byte
	var err error
	for _, key := range s.key.makeDirectoryKeys(stored) {
		if encoded, err = s.appendPayload(encoded, key, stored.LogStart); err != nil {
			return nil, err
		}
	}
	var blocks []blockReference
	for rest := encoded; len(rest) > 0; {
		var block blockReference
		if rest, err = block.UnmarshalMsg(rest); err != nil {
			return nil, table.MakeFormatError(encoded)
		}
		blocks = append(blocks, block)
	}
	return newDirectory(blocks), nil
}
