package rpc

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCallTableFindsOnlyOutstandingCalls(t *testing.T) {
	const maxCount = 300
	// The IDs wrap around during the test. Each call's deadline is its step.
	table, random := callTable{lastID: math.MaxUint32 - 1000}, rand.New(rand.NewPCG(1, 2))
	var outstanding, ended []call
	for step := range instant(10000) {
		if len(outstanding) == 0 || random.IntN(100) < 55 {
			id, err := table.add(call{deadline: step}, maxCount)
			if (err != nil) != (len(outstanding) == maxCount) {
				t.Fatalf("step=%d call_count=%d error=%v", step, len(outstanding), err)
			} else if err == nil {
				outstanding = append(outstanding, call{id: id, deadline: step})
			}
			continue
		}
		index := random.IntN(len(outstanding))
		expected := outstanding[index]
		if removed, found := table.remove(expected.id); !found || removed.deadline != expected.deadline {
			t.Fatalf("step=%d id=%d: found=%t deadline=%d, expected %d", step, expected.id, found, removed.deadline, expected.deadline)
		}
		outstanding, ended = slices.Delete(outstanding, index, index+1), append(ended, expected)
	}
	for _, late := range ended {
		if _, found := table.remove(late.id); found {
			t.Fatalf("a late reply with id=%d completed another call", late.id)
		}
	}
	if count := len(slices.Collect(table.visitCalls)); count != len(outstanding) {
		t.Errorf("call_count=%d, expected %d", count, len(outstanding))
	}
}
