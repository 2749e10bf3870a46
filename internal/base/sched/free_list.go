package sched

import "sync"

// maxFreeCount bounds the memory that a FreeList keeps after a burst.
const maxFreeCount = 256

// FreeList holds objects for reuse. Unlike a sync.Pool it is deterministic, so its objects may contain a Signal.
// The zero value is empty, and safe for concurrent use.
type FreeList[T any] struct {
	mutex sync.Mutex
	// objects is a stack, because the last one is the most likely to be in the processor's cache.
	objects []*T
}

// Get returns the object that was put last, or nil.
func (l *FreeList[T]) Get() *T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.objects) - 1
	if last < 0 {
		return nil
	}
	object := l.objects[last]
	l.objects[last], l.objects = nil, l.objects[:last]
	return object
}

// Put takes the only reference to object.
func (l *FreeList[T]) Put(object *T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.objects) < maxFreeCount {
		l.objects = append(l.objects, object)
	}
}
