package repair

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// CopyPage gives the new primaries of a joint placement their copies of the next page of objects, without a survey of the
// other primaries. It proves nothing: the node's verification surveys all of them. Unless isCopied, the caller
// repairs the page after InspectPage, and next is not valid.
func (i *Inspector) CopyPage(
	placement ring.Placement, cursor catalog.Key, limiter Limiter,
) (next catalog.Key, copyCount int, isCopied bool) {
	entries, next, err := i.records.Scan(placement.Partition, cursor, "", PageLength, register.ReadOptions{})
	if err != nil {
		return "", 0, false
	}
	for entries = selectLiveObjects(entries); len(entries) > 0; {
		objects, references := i.listPrefix(entries)
		statuses, isEstimated := i.blobs.EstimateMove(placement, references, surveyTimeout)
		if !isEstimated {
			return "", copyCount, false
		}
		distributeStatuses(objects, statuses)
		count, err := i.RepairObjects(objects, false, limiter)
		copyCount, entries = copyCount+count, entries[len(objects):]
		if err != nil {
			return "", copyCount, false
		}
	}
	return next, copyCount, true
}

func distributeStatuses(objects []Object, statuses []*blob.Status) {
	for _, surveyed := range objects {
		statuses = statuses[copy(surveyed.Blobs, statuses):]
	}
}
