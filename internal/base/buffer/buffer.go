// Package buffer pools the byte slices that carry blob data.
package buffer

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minSizeShift = 12
	classCount   = 13
)

var pools [classCount]sync.Pool

// Buffer is a reference-counted byte slice. A Buffer that is never released is garbage collected.
// Retain and Release do nothing on a nil Buffer, which stands for memory that is not pooled.
type Buffer struct {
	// Data has the requested length and undefined contents.
	Data           []byte
	class          int
	referenceCount atomic.Int32
}

// getClassSize returns a power of two plus 1/64, which leaves room for block checksums.
func getClassSize(class int) int { return 65 << (minSizeShift + class - 6) }

func findClass(size int) int {
	class := max(bits.Len(uint(size))-1-minSizeShift, 0)
	if size > getClassSize(class) {
		class++
	}
	return class
}

// GetCapacity returns an upper bound of the memory of a Buffer of size bytes.
func GetCapacity(size int64) int64 { return int64(getClassSize(findClass(int(size)))) }

// Get returns a Buffer of size bytes with one reference.
func Get(size int) *Buffer {
	class := findClass(size)
	var b *Buffer
	if class >= classCount {
		b = &Buffer{Data: make([]byte, size), class: class}
	} else if pooled, isPooled := pools[class].Get().(*Buffer); isPooled {
		b = pooled
	} else {
		b = &Buffer{Data: make([]byte, getClassSize(class)), class: class}
	}
	b.Data = b.Data[:size]
	b.referenceCount.Store(1)
	return b
}

// Retain adds a reference.
func (b *Buffer) Retain() {
	if b != nil {
		b.referenceCount.Add(1)
	}
}

// Release drops a reference. The last one returns the memory to the pool.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count < 0:
		panic("buffer: Release without a reference")
	case count == 0 && b.class < classCount:
		pools[b.class].Put(b)
	}
}
