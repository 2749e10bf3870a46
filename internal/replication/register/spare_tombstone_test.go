package register

import (
	"testing"

	"ringstore/internal/replication/version"
)

func TestOnlyTombstoneThatNoDeleteOfARecordNeedsIsSpare(t *testing.T) {
	t.Parallel()
	earlier := makeVersion(1, 1)
	for _, testCase := range []struct {
		name              string
		predecessor, held version.Version
		isPrimary         bool
		isSpare           bool
	}{
		{name: "holder", predecessor: earlier, held: earlier, isPrimary: true},
		{name: "primary that has missed the record", predecessor: earlier, isPrimary: true, isSpare: true},
		{name: "handoff", predecessor: earlier},
		{name: "absent key at a handoff", isSpare: true},
	} {
		p := proposal{Record: &Record{State: State{IsTombstone: true}}, Predecessor: &testCase.predecessor}
		if isSpare := isSpareTombstone(p, heldRecord{Version: testCase.held}, testCase.isPrimary); isSpare != testCase.isSpare {
			t.Errorf("%s: is_spare=%t, expected %t", testCase.name, isSpare, testCase.isSpare)
		}
	}
}
