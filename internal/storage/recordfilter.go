package storage

import (
	"bytes"
	"math/bits"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// A full filter has 2% false positives, and a new one, which is half full, 0.2%.
	keysPerFilterWord = 6
	bitsPerFilterKey  = 5
	minFilterKeyCount = 1 << 15
	// minRecordTableBytes is the size of a small record in a table. It estimates their number before a scan.
	minRecordTableBytes = 128
	// Each filterTriggerCount lookups of absent records justify a scan of filterScanKeyCount records, which costs about as much as
	// they do without a filter. So the work follows the requests, and not the number of stored records.
	filterTriggerCount = 1024
	filterScanKeyCount = 1 << 14
)

// bloomFilter keeps all bits of a key in one word, so a lookup touches one cache line.
type bloomFilter struct {
	words []atomic.Uint64
	// freeCount is the number of new keys after which the filter should be rebuilt.
	freeCount atomic.Int64
}

func (f *bloomFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := xxh3.Hash(key)
	for i := range bitsPerFilterKey {
		mask |= 1 << (hash >> (6 * i) & 63)
	}
	wordIndex, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[wordIndex], mask
}

func (f *bloomFilter) addKey(key []byte) {
	if word, mask := f.locateKey(key); word.Load()&mask != mask {
		word.Or(mask)
		f.freeCount.Add(-1)
	}
}

// mayContain returns true for a nil filter.
func (f *bloomFilter) mayContain(key []byte) bool {
	if f == nil {
		return true
	}
	word, mask := f.locateKey(key)
	return word.Load()&mask == mask
}

// recordFilter proves in memory that a record is absent, as that of every new object is. Pebble would
// open a table in each level and read a data block of the last (journal/storage/storage-density.md).
//
// Invariant: current holds every key with PrefixRecord that the index has, or that it is applying.
type recordFilter struct {
	// current and next are replaced under index.applyMutex. next is the filter that is being built.
	current atomic.Pointer[bloomFilter]
	next    *bloomFilter
	// partial is set while a filter is built.
	partial atomic.Pointer[partialFilter]
	// absentCount counts the lookups of absent records while current is missing or full. It is reset after a rebuild.
	absentCount atomic.Int64
	// stepSignal, unless it is nil, permits the next step of the rebuild in progress.
	stepSignal atomic.Pointer[chan struct{}]
	// scannedCount is the number of records that the last rebuild found.
	scannedCount int64
}

// partialFilter holds every record below upper.
type partialFilter struct {
	filter *bloomFilter
	upper  []byte
}

// mayContain returns true for a nil filter.
func (p *partialFilter) mayContain(key []byte) bool {
	return p == nil || bytes.Compare(key, p.upper) >= 0 || p.filter.mayContain(key)
}

func isRecordKey(key []byte) bool { return key[0] == PrefixRecord }

// addKeyLocked is called before the index applies a value for key.
func (r *recordFilter) addKeyLocked(key []byte) {
	for _, filter := range [...]*bloomFilter{r.current.Load(), r.next} {
		if filter != nil {
			filter.addKey(key)
		}
	}
}

// mayContain returns false only for an absent record.
func (r *recordFilter) mayContain(key []byte) bool {
	return r.current.Load().mayContain(key) && r.partial.Load().mayContain(key)
}

// countAbsentRecord starts or advances the rebuild of a missing or full filter.
func (i *index) countAbsentRecord() {
	r := &i.records
	filter := r.current.Load()
	needsRebuild := !i.options.ReadOnly && (filter == nil || filter.freeCount.Load() < 0)
	if !needsRebuild || r.absentCount.Add(1)%filterTriggerCount != 0 {
		return
	}
	signal := make(chan struct{}, 1)
	if r.stepSignal.CompareAndSwap(nil, &signal) && i.life.beginUse() {
		go func() {
			defer i.life.endUse()
			// The previous filter stays valid, and later lookups start the next attempt.
			_ = i.handleError(i.rebuildRecordFilter(func() bool { return i.life.waitForSignal(signal) }))
			r.absentCount.Store(0)
			r.stepSignal.Store(nil)
		}()
	} else if running := r.stepSignal.Load(); running != nil {
		notify(*running)
	}
}

// rebuildRecordFilter builds a filter for twice the stored records, within maxFilterBytes.
// The applier adds the keys of later frames, and the scan those of all earlier ones. It ends if waitForStep returns false.
func (i *index) rebuildRecordFilter(waitForStep func() bool) error {
	r := &i.records
	lower, upper := []byte{PrefixRecord}, []byte{PrefixRecord + 1}
	recordBytes, err := i.database.EstimateDiskUsage(lower, upper)
	if err != nil {
		return err
	}
	capacity := 2 * max(int64(recordBytes/minRecordTableBytes), r.scannedCount, minFilterKeyCount)
	filter := &bloomFilter{words: make([]atomic.Uint64, 1+min(capacity/keysPerFilterWord, i.limits.maxFilterBytes/8))}
	i.applyMutex.Lock()
	r.next = filter
	i.applyMutex.Unlock()

	var scannedCount int64
	var slicer timeSlicer
	for isPermitted := true; isPermitted; isPermitted = lower != nil && err == nil && waitForStep() {
		start := lower
		lower = nil
		err = i.scan(start, upper, func(key, _ []byte) bool {
			filter.addKey(key)
			scannedCount++
			if scannedCount%cursorKeyCount == 0 {
				slicer.yieldIfDue()
			}
			if scannedCount%filterScanKeyCount == 0 {
				lower = bytes.Clone(key)
			}
			return lower == nil
		})
		if err == nil && lower != nil {
			r.partial.Store(&partialFilter{filter, lower})
		}
	}
	filter.freeCount.Add(capacity)

	i.applyMutex.Lock()
	defer i.applyMutex.Unlock()
	// After a failed scan, the applier no longer adds keys to filter.
	r.partial.Store(nil)
	r.next = nil
	if lower == nil && err == nil {
		r.current.Store(filter)
		r.scannedCount = scannedCount
	}
	return err
}
