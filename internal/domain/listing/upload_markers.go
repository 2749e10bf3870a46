package listing

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

// maxMarkerLead is the limit by which the time in an upload marker is ahead of the gateway's clock.
const maxMarkerLead = 365 * 24 * time.Hour

// selectUploads is selectUploadsAfter, but keeps the order of open while a gateway that lists in that order may serve the next page.
func (c *Client) selectUploads(open []object.UploadInfo, marker string, limit int) []object.UploadInfo {
	if c.Maps.Current().ClusterVersion >= rpc.ClusterVersion3 {
		return selectUploadsAfter(open, marker, limit, c.Runtime.Now())
	}
	open = open[1+slices.IndexFunc(open, func(upload object.UploadInfo) bool { return upload.UploadID == marker }):]
	return open[:min(len(open), limit)]
}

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

// formatUploadMarker returns the ID of upload while some gateway may accept no other marker.
func (c *Client) formatUploadMarker(upload *object.UploadInfo) string {
	if c.Maps.Current().ClusterVersion < rpc.ClusterVersion3 {
		return upload.UploadID
	}
	return upload.FormatMarker()
}
