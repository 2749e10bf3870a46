package repair

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

// maxSmallPartitionSize is the number of object bytes up to which the node copies a partition of one page during its verification.
// The requests of a separate pass would cost more than these copies do.
const maxSmallPartitionSize = 4 << 20

// CopyPage gives the new primaries of a joint placement their copies of the next page of objects, without a survey of the
// other primaries. It proves nothing: the node's verification surveys all of them. Unless isCopied, the caller
// repairs the page after InspectPage, and next is not valid. With skipsSmall, it leaves a small partition to the node.
func (i *Inspector) CopyPage(
	placement ring.Placement, cursor catalog.Key, limiter Limiter, skipsSmall bool,
) (next catalog.Key, copyCount int, isCopied bool) {
	entries, next, err := i.records.EstimateScan(placement, cursor, PageLength)
	if err != nil {
		return "", 0, false
	}
	skipsSmall = skipsSmall && cursor == FirstCursor && next == ""
	for entries = i.selectLiveObjects(entries); len(entries) > 0; {
		objects, references := i.listPrefix(entries)
		if skipsSmall && len(objects) == len(entries) && sumSizes(references) <= maxSmallPartitionSize {
			break
		}
		if len(references) > 2*maxBatchBlobCount {
			// InspectPage divides such an object.
			return "", copyCount, false
		}
		skipsSmall = false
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

func sumSizes(references []blob.Reference) (size uint64) {
	for _, reference := range references {
		size += reference.Ref.Size
	}
	return size
}

func distributeStatuses(objects []Object, statuses []*blob.Status) {
	for _, surveyed := range objects {
		statuses = statuses[copy(surveyed.Blobs, statuses):]
	}
}
