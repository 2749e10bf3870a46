package listing

import (
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/replication/version"
)

// blockBuilder divides ascending entries into blocks, and collects their directory.
type blockBuilder struct {
	// logStart is the stamp of the blocks. It is above the log records that they include and at or below all later ones.
	// No other compaction that writes a record has the same.
	logStart      version.Version
	maxEntryCount int
	// storeBlock must not retain payload.
	storeBlock func(slot int, payload []byte)
	blocks     []blockReference
	// usedSlots has the slots of the old and the new blocks.
	usedSlots slotSet

	// open describes the block in writer.
	open   blockReference
	writer table.BlockWriter
}

func (b *blockBuilder) hasCapacity(entryCount, byteCount int) bool {
	return b.open.EntryCount+entryCount <= b.maxEntryCount && b.writer.HasCapacity(byteCount, maxBlockSize)
}

func (b *blockBuilder) appendEntry(name []byte, value table.Entry) (skipTo string) {
	if !b.hasCapacity(1, len(name)+len(value)) {
		b.closeBlock()
	}
	b.open.EntryCount++
	if b.open.EntryCount == 1 {
		b.open.First = string(name)
	}
	b.open.Views |= value.Views()
	b.open.Usage.Add(decodeUsage(value), 1)
	b.writer.AppendEntry(name, value)
	return ""
}

func (b *blockBuilder) closeBlock() {
	if b.open.EntryCount == 0 {
		return
	}
	b.open.Slot, b.open.Stamp, b.open.ByteCount = b.usedSlots.findFreeSlot(0), b.logStart, len(b.writer.Encoded)
	b.usedSlots.markSlots(true, b.open.Slot)
	b.open.Prefixes = table.SummarizePrefixes(b.writer.Encoded, b.writer.LastName, b.open.Views)
	b.blocks = append(b.blocks, b.open)
	b.storeBlock(b.open.Slot, b.writer.Encoded)
	b.open, b.writer.Encoded = blockReference{}, b.writer.Encoded[:0]
}
