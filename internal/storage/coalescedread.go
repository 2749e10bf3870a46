package storage

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/base/buffer"
)

const (
	// maxCoalescedBytes holds four fragments with their checksums. A hard disk reads it in 30 ms, for which a client may wait.
	maxCoalescedBytes = 4<<20 + 256<<10
	// A read includes a gap of minGapBytes, or of what a disk transfers in the time of one client read at gapTimePerByte.
	minGapBytes    = 16 << 10
	gapTimePerByte = 10 * time.Nanosecond
)

type locatedBlob struct {
	key     string
	address location
}

// coalescedRead covers blobs that lie close together in one file, in physical order.
type coalescedRead struct {
	blobs      []locatedBlob
	start, end int64
	// memory holds the range from the first read of one of blobs until that of the last.
	memory      *buffer.Buffer
	unreadCount int
}

// planReads returns the read of each key that shares one with another key, or lies in a container.
func planReads(entries map[string][]byte, maxGapBytes int64) map[string]*coalescedRead {
	blobs := make([]locatedBlob, 0, len(entries))
	for key, entry := range entries {
		if address := decodeLocation(entry); !address.isInline {
			blobs = append(blobs, locatedBlob{key: key, address: address})
		}
	}
	slices.SortFunc(blobs, func(a, b locatedBlob) int {
		return cmp.Or(cmp.Compare(a.address.id, b.address.id), cmp.Compare(a.address.offset, b.address.offset))
	})
	reads := map[string]*coalescedRead{}
	for len(blobs) > 0 {
		first := blobs[0].address
		start, end, count := int64(first.offset), int64(first.offset)+int64(first.size), 1
		for ; count < len(blobs); count++ {
			next := blobs[count].address
			nextEnd := int64(next.offset) + int64(next.size)
			if next.fileName != first.fileName || int64(next.offset)-end > maxGapBytes || nextEnd-start > maxCoalescedBytes {
				break
			}
			end = nextEnd
		}
		if count > 1 || first.isContainer {
			read := &coalescedRead{blobs: blobs[:count], start: start, end: end, unreadCount: count}
			for _, member := range read.blobs {
				reads[member.key] = read
			}
		}
		blobs = blobs[count:]
	}
	return reads
}

// loadRange fills read.memory, unless the read fails or one of its blobs is not, or no longer, at its location in the file.
func (v *locatedView) loadRange(read *coalescedRead) {
	if v.watchdog.admitRead() != nil || !v.life.beginUse() {
		return
	}
	defer v.life.endUse()
	var handle *fileHandle
	for _, member := range read.blobs {
		source, err := v.openBlob([]byte(member.key), v.entries[member.key], true, v.priority)
		defer source.release()
		if err != nil || source.handle == nil || source.address != member.address {
			return
		}
		handle = source.handle
	}
	memory := buffer.Get(int(read.end - read.start))
	if v.readRange(read, handle, memory.Data) != nil || slices.ContainsFunc(read.blobs, v.hasMoved) {
		memory.Release()
		return
	}
	read.memory = memory
}

// readRange bypasses the page cache for a container. The cache would read it in pieces, with seeks of clients between them.
func (v *locatedView) readRange(read *coalescedRead, handle *fileHandle, data []byte) error {
	name := read.blobs[0].address.fileName
	if !name.isContainer {
		return handle.readAt(data, read.start, v.priority)
	}
	file, err := v.openUncached(v.paths.getFilePath(name), v.priority)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(data, read.start)
	return err
}

// readCoalesced serves key from the read that it shares. Unless isServed, it has not called allocate.
func (v *locatedView) readCoalesced(key []byte, allocate func(size int) []byte) (header []byte, size int, isServed bool) {
	read := v.reads[string(key)]
	if read == nil {
		return nil, 0, false
	}
	delete(v.reads, string(key))
	if read.unreadCount == len(read.blobs) {
		v.loadRange(read)
	}
	read.unreadCount--
	if read.memory == nil {
		return nil, 0, false
	}
	address, _, header := splitBlobEntry(v.entries[string(key)])
	copy(allocate(int(address.size)), read.memory.Data[int64(address.offset)-read.start:][:address.size])
	if read.unreadCount == 0 {
		read.memory.Release()
	}
	return header, int(address.size), true
}

func (v *locatedView) hasMoved(member locatedBlob) bool {
	return v.confirmLocation([]byte(member.key), member.address) != nil
}
