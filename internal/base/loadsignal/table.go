package loadsignal

import (
	"maps"
	"sync"
	"sync/atomic"
)

// table holds one element for each ID that it has seen. Lookups take no lock. The zero value is empty.
type table[T any] struct {
	mutex    sync.Mutex
	snapshot atomic.Pointer[tableSnapshot[T]]
}

// tableSnapshot is immutable.
type tableSnapshot[T any] struct {
	elements map[uint32]*T
	// ids is in the order of insertion, so that a simulation seed replays.
	ids []uint32
}

// find returns nil for an unknown id.
func (t *table[T]) find(id uint32) *T {
	if snapshot := t.snapshot.Load(); snapshot != nil {
		return snapshot.elements[id]
	}
	return nil
}

func (t *table[T]) findOrAdd(id uint32) *T {
	if element := t.find(id); element != nil {
		return element
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if element := t.find(id); element != nil {
		return element
	}
	next := &tableSnapshot[T]{elements: map[uint32]*T{id: new(T)}}
	if previous := t.snapshot.Load(); previous != nil {
		maps.Copy(next.elements, previous.elements)
		next.ids = previous.ids
	}
	next.ids = append(next.ids, id)
	t.snapshot.Store(next)
	return next.elements[id]
}

func (t *table[T]) visitElements(visit func(id uint32, element *T) bool) {
	if snapshot := t.snapshot.Load(); snapshot != nil {
		for _, id := range snapshot.ids {
			if !visit(id, snapshot.elements[id]) {
				return
			}
		}
	}
}
