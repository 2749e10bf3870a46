package rpc

// fifo is a growable ring buffer. The zero value is empty.
type fifo[T any] struct {
	// items has a length of zero or a power of two.
	items        []T
	head, length int
}

func (f *fifo[T]) push(item T) {
	if f.length == len(f.items) {
		grown := make([]T, max(2*f.length, 4))
		copy(grown[copy(grown, f.items[f.head:]):], f.items[:f.head])
		f.items, f.head = grown, 0
	}
	f.items[(f.head+f.length)&(len(f.items)-1)] = item
	f.length++
}

// pop requires length > 0.
func (f *fifo[T]) pop() (item T) {
	item, f.items[f.head] = f.items[f.head], item
	f.head = (f.head + 1) & (len(f.items) - 1)
	f.length--
	return item
}
