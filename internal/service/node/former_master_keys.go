package node

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/storage"
)

// formerMasterKeysKey holds the latest catalog.MasterKeyID of each recovery key except the newest, big-endian. Once the controllers
// have lost their master key, nothing else shows which recovery keys the objects need.
var formerMasterKeysKey = []byte{storage.PrefixNode, 'K'}

// masterKeyHistory has the latest catalog.MasterKeyID of each recovery key that the disks or the controllers have named.
type masterKeyHistory struct {
	mutex sync.Mutex
	ids   []uint64
}

func (h *masterKeyHistory) addKeys(ids ...uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ids = catalog.SelectLatestMasterKeys(slices.Concat(h.ids, ids)...)
}

// listFormerKeys omits the newest recovery key. The caller must not modify the result.
func (h *masterKeyHistory) listFormerKeys() []uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.ids[:max(len(h.ids)-1, 0)]
}

// addToBatch adds ids and the former keys of store to h, and makes batch store the former keys of h if they differ.
func (h *masterKeyHistory) addToBatch(batch *storage.Batch, store storage.Store, ids ...uint64) {
	stored, err := store.Get(formerMasterKeysKey)
	if err != nil {
		return // The device is offline, so batch fails.
	}
	for rest := stored; len(rest) >= 8; rest = rest[8:] {
		ids = append(ids, binary.BigEndian.Uint64(rest))
	}
	h.addKeys(ids...)
	var encoded []byte
	for _, id := range h.listFormerKeys() {
		encoded = binary.BigEndian.AppendUint64(encoded, id)
	}
	if len(encoded) > 0 && !bytes.Equal(encoded, stored) {
		batch.Set(formerMasterKeysKey, encoded)
	}
}
