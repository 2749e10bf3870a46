package candidates

import (
	"slices"
	"testing"

	"ringstore/internal/replication/blob"
)

func TestSelectionKeepsNamesUntilALimit(t *testing.T) {
	selectNames := func(first, count int) (selected selection) {
		for index := range count {
			selected.names = append(selected.names, blob.Name{Owner: "owner", ID: blob.ID{byte(first + index), byte((first + index) >> 8)}})
		}
		return selected
	}
	for name, testCase := range map[string]struct {
		added                  selection
		maxSize, expectedCount int
	}{
		"overlapping names": {selectNames(5, 10), maxQueueSize, 15},
		"too many names":    {selectNames(0, 2*blob.MaxQueryLength), maxQueueSize, 0},
		"no memory":         {selectNames(5, 10), 100, 0},
		"all blobs":         {allCopies, maxQueueSize, 0},
	} {
		selected := selection{names: []blob.Name{}}
		selected.addSelection(selectNames(0, 10), maxQueueSize)
		selected.addSelection(testCase.added, testCase.maxSize)
		selected.addSelection(selectNames(0, 1), maxQueueSize)
		if len(selected.names) != testCase.expectedCount || !slices.IsSortedFunc(selected.names, blob.CompareNames) ||
			selected.nameSize != measureNames(selected.names...) || selected.includesOwnCopies != testCase.added.includesOwnCopies {
			t.Errorf("%s: selection=%+v, expected %d ascending names", name, selected, testCase.expectedCount)
		}
	}
}
