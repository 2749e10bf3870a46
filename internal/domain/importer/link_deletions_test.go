package importer

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/event"
)

func TestBudgetCoversOnlyItsPermit(t *testing.T) {
	const class = controlapi.RemovalMirroredDelete
	now := time.Unix(1000, 0)
	budget := deletionBudget{deadline: now.Add(time.Second), unused: controlapi.BucketRemoval{Class: class, ObjectCount: 2, ByteCount: 10}}
	for index, step := range []struct {
		class    controlapi.RemovalClass
		size     uint64
		now      time.Time
		expected bool
	}{
		{controlapi.RemovalMirroredExpiry, 0, now, false}, {class, 0, budget.deadline, false}, {class, 6, now, true}, {class, 5, now, false},
		{class, 4, now, true}, {class, 0, now, false},
	} {
		if actual := budget.reserveVersion(step.class, step.size, step.now); actual != step.expected {
			t.Errorf("step=%d reserved=%t, expected %t", index, actual, step.expected)
		}
	}
}

func TestDeletionsKeepTheirCauseAndLatestTime(t *testing.T) {
	keys := groupEvents([]event.Event{
		{Type: event.Expired, Time: 1, Version: event.Version{ID: "first"}},
		{Type: event.Deleted, Time: 2, Version: event.Version{ID: "second"}},
		{Type: event.Deleted, Time: 3, Version: event.Version{ID: "first"}},
		{Type: event.Expired, Time: 4, Version: event.Version{ID: "third"}},
	})
	expected := []Deletion{{ID: "first", Time: 3}, {ID: "second", Time: 2}, {ID: "third", Time: 4, IsExpiry: true}}
	if len(keys) != 1 || !slices.Equal(keys[0].Deleted, expected) {
		t.Errorf("keys=%+v, expected deletions=%+v", keys, expected)
	}
}
