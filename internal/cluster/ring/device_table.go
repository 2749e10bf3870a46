package ring

import (
	"slices"
	"sync"
	"sync/atomic"
)

// DeviceTable holds one value for each device that a node serves, in order of insertion. Readers take no lock, and
// the slices that they get never change. The zero value is empty.
type DeviceTable[Value any] struct {
	writeMutex sync.Mutex
	snapshot   atomic.Pointer[deviceSnapshot[Value]]
}

type deviceSnapshot[Value any] struct {
	ids    List
	values []Value
}

func (t *DeviceTable[Value]) loadSnapshot() deviceSnapshot[Value] {
	if snapshot := t.snapshot.Load(); snapshot != nil {
		return *snapshot
	}
	return deviceSnapshot[Value]{}
}

// ListIDs returns the devices. The caller must not modify the result.
func (t *DeviceTable[Value]) ListIDs() List { return t.loadSnapshot().ids }

// ListValues returns the values. The caller must not modify the result.
func (t *DeviceTable[Value]) ListValues() []Value { return t.loadSnapshot().values }

// FindValue returns the zero Value if the table lacks id.
func (t *DeviceTable[Value]) FindValue(id DeviceID) (value Value) {
	snapshot := t.loadSnapshot()
	if index := slices.Index(snapshot.ids, id); index >= 0 {
		return snapshot.values[index]
	}
	return value
}

// SetValue adds id, or replaces its value.
func (t *DeviceTable[Value]) SetValue(id DeviceID, value Value) {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	next, _ := t.copyWithout(id)
	next.ids, next.values = append(next.ids, id), append(next.values, value)
	t.snapshot.Store(next)
}

// RemoveValue returns the removed value, or the zero Value if the table lacks id.
func (t *DeviceTable[Value]) RemoveValue(id DeviceID) Value {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	next, removed := t.copyWithout(id)
	t.snapshot.Store(next)
	return removed
}

func (t *DeviceTable[Value]) copyWithout(id DeviceID) (next *deviceSnapshot[Value], omitted Value) {
	current := t.loadSnapshot()
	next = &deviceSnapshot[Value]{ids: slices.Clone(current.ids), values: slices.Clone(current.values)}
	if index := slices.Index(next.ids, id); index >= 0 {
		omitted = next.values[index]
		next.ids, next.values = slices.Delete(next.ids, index, index+1), slices.Delete(next.values, index, index+1)
	}
	return next, omitted
}
