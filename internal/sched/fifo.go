package sched

// FIFO is a growable ring buffer. The zero value is empty.
type FIFO[T any] struct {
	// items has a length of zero or a power of two.
	items        []T
	head, length int
}

// Push appends item.
func (f *FIFO[T]) Push(item T) {
	if f.length == len(f.items) {
		grown := make([]T, max(2*f.length, 4))
		copy(grown[copy(grown, f.items[f.head:]):], f.items[:f.head])
		f.items, f.head = grown, 0
	}
	f.items[(f.head+f.length)&(len(f.items)-1)] = item
	f.length++
}

// Len returns the number of items.
func (f *FIFO[T]) Len() int { return f.length }

// Cap returns the number of items for which memory is allocated.
func (f *FIFO[T]) Cap() int { return len(f.items) }

// Pop removes the oldest item. It requires Len() > 0.
func (f *FIFO[T]) Pop() (item T) {
	item, f.items[f.head] = f.items[f.head], item
	f.head = (f.head + 1) & (len(f.items) - 1)
	f.length--
	return item
}
