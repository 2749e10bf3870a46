package storage

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

const (
	// maxUngroupedCount keys are added to their groups together, which finds the tree in the processor's cache.
	maxUngroupedCount = 128
	// maxUnsortedCount bounds the time for which one group is sorted.
	maxUnsortedCount = 1024
	minGroupCapacity = 16
)

// newKey is the first version of a key in a writeBuffer.
type newKey struct {
	prefix  uint64
	address entryAddress
}

// computeKeyPrefix returns the first 8 bytes of key, padded with zeros.
func computeKeyPrefix(key []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], key)
	return byteOrder.Uint64(prefix[:])
}

// keyGroup holds the keys with one prefix, which are mostly those of one partition. The first sortedCount are in order.
type keyGroup struct {
	addresses   []entryAddress
	sortedCount int
}

// keyOrder orders the keys of a writeBuffer. Comparing two keys misses the processor's cache, so it sorts a group
// only when an iterator or a flush reaches it.
type keyOrder struct {
	buffer *writeBuffer

	mutex sync.Mutex
	// groupsByPrefix holds the same as groups, and misses the processor's cache less often.
	groups         btree.Map[uint64, *keyGroup]
	groupsByPrefix map[uint64]*keyGroup
	ungrouped      []newKey
	// unsorted is scratch space.
	unsorted []addressedKey
}

type addressedKey struct {
	key     []byte
	address entryAddress
}

func (o *keyOrder) addKeys(keys []newKey) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.ungrouped = append(o.ungrouped, keys...)
	if len(o.ungrouped) >= maxUngroupedCount {
		o.groupKeysLocked()
	}
}

func (o *keyOrder) groupKeysLocked() {
	for _, key := range o.ungrouped {
		group := o.groupsByPrefix[key.prefix]
		if group == nil {
			group = &keyGroup{addresses: make([]entryAddress, 0, minGroupCapacity)}
			o.groupsByPrefix[key.prefix] = group
			o.groups.Set(key.prefix, group)
		}
		group.addresses = append(group.addresses, key.address)
		if len(group.addresses)-group.sortedCount >= maxUnsortedCount {
			o.sortGroupLocked(group)
		}
	}
	o.ungrouped = o.ungrouped[:0]
}

func (o *keyOrder) compareKey(address entryAddress, key []byte) int {
	return bytes.Compare(o.buffer.readEntry(address).key, key)
}

// sortGroupLocked sorts the new keys, and merges them into the others from the end.
func (o *keyOrder) sortGroupLocked(group *keyGroup) {
	// These reads are independent, so the processor overlaps their cache misses.
	o.unsorted = o.unsorted[:0]
	for _, address := range group.addresses[group.sortedCount:] {
		o.unsorted = append(o.unsorted, addressedKey{key: o.buffer.readEntry(address).key, address: address})
	}
	slices.SortFunc(o.unsorted, func(first, second addressedKey) int { return bytes.Compare(first.key, second.key) })
	end := group.sortedCount
	for index, added := range slices.Backward(o.unsorted) {
		start, _ := slices.BinarySearchFunc(group.addresses[:end], added.key, o.compareKey)
		copy(group.addresses[start+index+1:], group.addresses[start:end])
		group.addresses[start+index], end = added.address, start
	}
	group.sortedCount = len(group.addresses)
}

// visitKeys visits the keys from pivot upwards, or those below pivot downwards, until visit returns false. A nil pivot is unbounded.
func (o *keyOrder) visitKeys(pivot []byte, isDescending bool, visit func(entryAddress) bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.groupKeysLocked()
	pivotPrefix, step := computeKeyPrefix(pivot), 1
	visitGroup := func(prefix uint64, group *keyGroup) bool {
		o.sortGroupLocked(group)
		index := 0
		if prefix == pivotPrefix && pivot != nil {
			index, _ = slices.BinarySearchFunc(group.addresses, pivot, o.compareKey)
		} else if isDescending {
			index = len(group.addresses)
		}
		for index += min(step, 0); index >= 0 && index < len(group.addresses); index += step {
			if !visit(group.addresses[index]) {
				return false
			}
		}
		return true
	}
	if !isDescending {
		o.groups.Ascend(pivotPrefix, visitGroup)
		return
	}
	step = -1
	if pivot == nil {
		pivotPrefix = math.MaxUint64
	}
	o.groups.Descend(pivotPrefix, visitGroup)
}
