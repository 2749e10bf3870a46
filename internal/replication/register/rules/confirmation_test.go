package rules

import (
	"testing"

	"ringstore/internal/replication/version"
)

func TestIsOutdated(t *testing.T) {
	makeHeld := func(sequence, checkpoint uint64, isTombstone bool) HeldVersion {
		return HeldVersion{version.Version{Sequence: sequence}, isTombstone, version.Version{Sequence: checkpoint}}
	}
	for _, test := range []struct {
		name         string
		local, other HeldVersion
		expected     bool
	}{
		{"older record", makeHeld(1, 5, false), makeHeld(5, 5, false), true},
		{"lost record", makeHeld(0, 5, true), makeHeld(2, 6, false), true},
		{"lost tombstone", makeHeld(1, 5, false), makeHeld(2, 5, true), true},
		{"same record", makeHeld(2, 5, false), makeHeld(2, 5, false), false},
		{"reclaimed tombstone", makeHeld(0, 5, true), makeHeld(2, 5, true), false},
		{"void record", makeHeld(0, 5, true), makeHeld(2, 3, false), false},
		{"proposal above the checkpoint", makeHeld(1, 5, false), makeHeld(6, 5, false), false},
	} {
		if actual := IsOutdated(test.local, test.other); actual != test.expected {
			t.Errorf("%s: is_outdated=%t, expected %t", test.name, actual, test.expected)
		}
	}
}
