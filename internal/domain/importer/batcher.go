package importer

import (
	"slices"
)

// A batch ends with the key that reaches one of these bounds.
const (
	maxBatchKeyCount     = 128
	maxBatchVersionCount = 512
	maxBatchByteCount    = 128 << 20
)

// batcher cuts a listing into batches of whole keys.
type batcher struct {
	maxKeyCount int
	current     batch
	// versionCount and byteCount cover current.
	versionCount int
	byteCount    int64
	// lastVersionCount counts the versions of the last key of current.
	lastVersionCount int
}

// addEntry returns the batch that precedes entry, if that batch is complete.
func (b *batcher) addEntry(entry Entry) (complete *batch) {
	keys := b.current.Keys
	if len(keys) == 0 && entry.Name == b.current.After {
		// Some stores repeat the key of the marker.
		return nil
	}
	if len(keys) == 0 || keys[len(keys)-1].Name != entry.Name {
		if len(keys) >= b.maxKeyCount || b.versionCount >= maxBatchVersionCount || b.byteCount >= maxBatchByteCount {
			complete = b.finishBatch(keys[len(keys)-1].Name)
		}
		b.current.Keys, b.lastVersionCount = append(b.current.Keys, keyHistory{Name: entry.Name}), 0
	}
	b.versionCount, b.lastVersionCount, b.byteCount = b.versionCount+1, b.lastVersionCount+1, b.byteCount+entry.Version.Size
	key := &b.current.Keys[len(b.current.Keys)-1]
	key.Versions = append(key.Versions, entry.Version)
	if b.lastVersionCount > maxBatchVersionCount {
		key.Versions = nil
	}
	return complete
}

// finishBatch takes an empty through after the end of the listing.
func (b *batcher) finishBatch(through string) *batch {
	complete := b.current
	complete.Through = through
	for _, key := range complete.Keys {
		slices.Reverse(key.Versions)
	}
	b.restartAfter(through)
	return &complete
}

// restartAfter discards the current batch, and returns the marker from which to list.
func (b *batcher) restartAfter(name string) Marker {
	*b = batcher{maxKeyCount: b.maxKeyCount, current: batch{After: name}}
	return Marker{Name: name}
}
