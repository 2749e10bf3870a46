package removal

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// No successor of a chosen record references a blob that the record excludes. So the evidence that has moved garbage to the trash
// also frees it, unless a rebuild or a restore may have made an older record current. It is stored in the batch of that move.

// storedEvidence is what the trash entry of a blob says.
type storedEvidence struct {
	reason     Reason
	excludedBy version.Version
	lineageID  uint64
	// trashedAt tells the copies of the entry from those that were stored and trashed again.
	trashedAt int64
}

// addToTrashValue appends c, which i moves to the trash, to value.
func (i *inspection) addToTrashValue(value *trashValue, c *candidate) {
	var excludedBy version.Version
	// The blob of an anchor also depends on the record of its object, whose partition can be rebuilt by itself.
	isExcluded := (c.reason == ReasonGarbage || c.reason == ReasonAbandoned) && c.Owner.Kind() != catalog.KindAnchor
	if isExcluded && isExclusionFinal(i.m, i.placement.Partition, c.recordVersion) {
		excludedBy = c.recordVersion
	}
	value.Blobs, value.ExcludedBy = append(value.Blobs, c.Name), append(value.ExcludedBy, excludedBy)
}

func (i *inspection) encodeTrashValue(value *trashValue) []byte {
	if !i.m.ClusterVersion.Permits(rpc.GateVersion6) {
		return jobs.EncodeValue(&Target{Device: i.device.ID, Partition: i.placement.Partition, Blobs: value.Blobs})
	}
	value.Device, value.Partition, value.LineageID = i.device.ID, i.placement.Partition, i.m.Lineage.ID
	return jobs.EncodeValue(value)
}

// addEvidence adds what e, an entry of queue, says about its blobs to evidence.
func (e *trashEntry) addEvidence(evidence map[blob.Name]storedEvidence, queue trashQueue) {
	stored := storedEvidence{reason: ReasonGarbage, lineageID: e.LineageID, trashedAt: parseTrashedAt(e.key)}
	if queue == abandonedQueue {
		stored.reason = ReasonAbandoned
	}
	for index := range min(len(e.Blobs), len(e.ExcludedBy)) {
		if !e.ExcludedBy[index].IsZero() {
			stored.excludedBy = e.ExcludedBy[index]
			evidence[e.Blobs[index]] = stored
		}
	}
}

// applyStoredEvidence settles those of candidates, which are in the trash, whose evidence still holds.
func (i *inspection) applyStoredEvidence(candidates []*candidate) {
	for _, c := range candidates {
		stored, found := i.evidence[c.Name]
		if found && stored.trashedAt == c.headers[0].TrashedAt && isEvidenceCurrent(i.m, i.placement.Partition, c.Owner, stored) {
			c.finding, c.reason, c.recordVersion = findingRemove, stored.reason, stored.excludedBy
			i.addToResult(0, jobs.RecordCost)
		}
	}
}
