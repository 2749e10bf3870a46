package storage

import (
	"bytes"
	"slices"
)

// LocateBlobs is WithPriority for a task that is about to read the blobs under keys. It finds them with one scan of the index,
// which costs a fraction of their lookups if they are adjacent. Blobs that lie close together on the disk share one read.
// ReadBlob of the view may return the state at this call, and is not safe for concurrent use.
func LocateBlobs(store Store, priority Priority, keys [][]byte) Store {
	store = WithPriority(store, priority)
	view, isDevice := store.(*deviceView)
	if !isDevice {
		return store
	}
	ranges := make([]KeyRange, 0, len(keys))
	for _, key := range slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal) {
		ranges = append(ranges, KeyRange{Lower: key, Upper: append(slices.Clip(key), 0)})
	}
	// After an error, each ReadBlob meets it again or succeeds.
	iterator, err := view.openIterator([]byte(blobKeyPrefix), makeBlobLimit(ranges))
	if err != nil {
		return store
	}
	located := &locatedView{deviceView: view, entries: make(map[string][]byte, len(ranges))}
	visitBlobEntries(iterator.indexIterator, ranges, func(_ *KeyRange, key, entry []byte) bool {
		located.entries[string(key)] = bytes.Clone(entry)
		return true
	})
	if iterator.Close() != nil {
		return store
	}
	located.reads = planReads(located.entries, max(minGapBytes, int64(view.handles.reads.getServiceTime()/gapTimePerByte)))
	return located
}

// locatedView holds the index entries of some blobs.
type locatedView struct {
	*deviceView
	entries map[string][]byte
	reads   map[string]*coalescedRead
	yielder stepYielder
}

func (v *locatedView) ReadBlob(key []byte, offset int, allocate func(size int) []byte) ([]byte, int, error) {
	v.yielder.countStep()
	if offset == 0 && allocate != nil {
		if header, size, isServed := v.readCoalesced(key, allocate); isServed {
			return header, size, nil
		}
	}
	return v.readBlob(key, v.entries[string(key)], offset, allocate, v.getRequest())
}
