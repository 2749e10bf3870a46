package importer

import (
	"slices"
	"testing"

	"ringstore/internal/domain/object"
)

func TestOnlyHistoryAboveOneMessageIsDivided(t *testing.T) {
	long := make([]object.SourceVersion, maxMessageVersionCount+2)
	long[maxMessageVersionCount].IsExpiry, long[maxMessageVersionCount+1].ID = true, "current"
	messages := divideKeys([]KeyChanges{{Versions: long[:maxMessageVersionCount-1]}, {Versions: long[:2]}, {Versions: long}})
	var versionCounts, laterCounts []int
	for _, key := range slices.Concat(messages...) {
		versionCounts, laterCounts = append(versionCounts, len(key.Versions)), append(laterCounts, len(key.LaterWrite))
	}
	expectedCounts := []int{maxMessageVersionCount - 1, 2, maxMessageVersionCount, repeatedVersionCount + 2}
	if len(messages) != 4 || !slices.Equal(versionCounts, expectedCounts) || !slices.Equal(laterCounts, []int{0, 0, 1, 0}) ||
		messages[2][0].LaterWrite[0].ID != "current" {
		t.Fatalf("message_count=%d version_counts=%v later_counts=%v, expected a division of only the last key", len(messages), versionCounts, laterCounts)
	}
}

func TestHeadOfDividedHistoryNamesLaterExpiry(t *testing.T) {
	long := make([]object.SourceVersion, maxMessageVersionCount+1)
	long[maxMessageVersionCount].IsExpiry = true
	if later := divideKeys([]KeyChanges{{Versions: long}})[0][0].LaterWrite; !slices.Equal(later, long[maxMessageVersionCount:]) {
		t.Fatalf("later_write=%+v, expected the marker", later)
	}
}
