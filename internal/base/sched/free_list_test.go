package sched

import "testing"

func TestFreeListIsBoundedStack(t *testing.T) {
	var list FreeList[int]
	for value := range maxFreeCount + 1 {
		list.Put(&value)
	}
	for expected := maxFreeCount - 1; expected >= 0; expected-- {
		if object := list.Get(); object == nil || *object != expected {
			t.Fatalf("Get returned %v, expected a pointer to %d", object, expected)
		}
	}
	if object := list.Get(); object != nil {
		t.Errorf("Get on an empty list returned a pointer to %d", *object)
	}
}
