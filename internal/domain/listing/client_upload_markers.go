package listing

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/domain/object"
)

// maxMarkerLead is the limit by which the time in an upload marker is ahead of the gateway's clock.
const maxMarkerLead = 365 * 24 * time.Hour

// selectUploadsAfter returns the first limit uploads of open that follow marker, which is an upload's marker or its ID.
func selectUploadsAfter(open []object.UploadInfo, marker string, limit int, now time.Time) (selected []object.UploadInfo) {
	markers, indexes := make([]string, len(open)), make([]int, len(open))
	upperBound := object.FormatUploadTime(now.Add(maxMarkerLead))
	for index := range open {
		markers[index], indexes[index] = open[index].FormatMarker(), index
		upperBound = max(upperBound, markers[index])
		if open[index].UploadID == marker {
			marker = markers[index]
		}
	}
	if marker > upperBound {
		// This is the random ID of a closed upload of an earlier release. It has no position, and no upload may be omitted.
		marker = ""
	}
	indexes = slices.DeleteFunc(indexes, func(index int) bool { return markers[index] <= marker })
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(markers[a], markers[b]) })
	for _, index := range indexes[:min(len(indexes), limit)] {
		selected = append(selected, open[index])
	}
	return selected
}
