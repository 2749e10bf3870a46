package repair

import (
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

// WithPartialObjects returns an Inspector whose memory does not grow with the copies of one key. It passes an object with many
// blobs to visit in several parts, of which all but the last have IsPartial.
func (i *Inspector) WithPartialObjects() *Inspector {
	splitting := *i
	splitting.splitsObjects = true
	return &splitting
}

// visitParts surveys and visits the blobs of last, the final object of references, until maxBatchBlobCount remain.
// It removes those blobs from last, and returns the other references.
func (i *Inspector) visitParts(
	placement ring.Placement, last *Object, references []blob.Reference, depth Depth, visit func([]Object),
) ([]blob.Reference, error) {
	for i.splitsObjects && len(last.Blobs) > maxBatchBlobCount {
		start := len(references) - maxBatchBlobCount
		part := []Object{{Key: last.Key, Record: last.Record, Blobs: i.inspectBlobs(placement, references[start:], depth), IsPartial: true}}
		if _, err := i.dropRetiredBlobs(placement.Partition, part); err != nil {
			return nil, err
		}
		visit(part)
		last.partialHealth = max(last.partialHealth, part[0].ComputeHealth(i.environment.Maps.Current()))
		references, last.Blobs = references[:start], last.Blobs[maxBatchBlobCount:]
	}
	return references, nil
}

func (i *Inspector) inspectBlobs(placement ring.Placement, references []blob.Reference, depth Depth) []*blob.Status {
	statuses := i.surveyBlobs(placement, references, blob.SurveyOptions(depth))
	for _, status := range statuses {
		i.blobs.ProbeCorruptExtents(status)
	}
	return statuses
}
