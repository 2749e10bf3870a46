package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
)

// observeEvaluation records the clock of a coordinator that evaluates a command of o. Earlier readings take precedence.
func (h *history) observeEvaluation(o *operation, input register.Input) {
	now := input.ClusterTime.UnixMilli()
	o.evaluatedAt = min(cmp.Or(o.evaluatedAt, now), now)
	if o.kind != kindDeleteVersion {
		return
	}
	o.latestReferenceTime = max(o.latestReferenceTime, input.ReferenceTime.UnixMilli())
	for _, other := range h.operations[o.key] {
		if other.added.id == o.versionID {
			lockTime := now - input.Map.TimeGaps.SumSince(time.UnixMilli(other.evaluatedAt)).Milliseconds()
			// A retention also lasts until the controllers' clocks, which can go back, have reached its date.
			o.lockTime = min(cmp.Or(o.lockTime, lockTime), lockTime, input.ReferenceTime.UnixMilli())
		}
	}
}

// hasRefusalCause judges those of statelessCodes that need a cause outside the model of a key.
func (h *history) hasRefusalCause(o *operation) bool {
	switch o.code {
	case object.CodeNoSuchBucket:
		return slices.ContainsFunc(h.controllers.listRevisions(o.revision), func(m *catalog.Map) bool {
			bucket := m.FindBucket(o.key.Bucket())
			return bucket == nil || bucket.IsFinished() || bucket.State == catalog.BucketPurging
		})
	case object.CodeInvalidArgument:
		return o.kind == kindPut && o.added.retainUntil != 0 && o.added.retainUntil <= h.getClusterTime()
	case object.CodeInvalidPart:
		return slices.ContainsFunc(o.parts, func(named object.CompletedPart) bool { return h.isPartReplaced(o, named) })
	default:
		return true
	}
}

// isPartReplaced reports whether the last part that was chosen under the number of named, in the upload of complete, is another.
func (h *history) isPartReplaced(complete *operation, named object.CompletedPart) bool {
	last, lastChosenAt := named, int64(0)
	for _, o := range h.operations[complete.key] {
		if o.kind == kindUploadPart && o.uploadID == complete.uploadID && o.parts[0].Number == named.Number && o.chosenAt > lastChosenAt {
			last, lastChosenAt = o.parts[0], o.chosenAt
		}
	}
	return last.ETag != named.ETag
}

// recordCopySource adds the read of a finished copy to the history of its source.
func (h *history) recordCopySource(o *operation, source catalog.Key) {
	if o.hasUnknownOutcome() || slices.Contains(statelessCodes, o.code) {
		return
	}
	read := &operation{kind: kindCopySource, key: source, calledAt: o.calledAt, returnedAt: o.returnedAt, code: o.code}
	for _, other := range h.operations[source] {
		if other.added.etag != "" && bytes.Equal(h.contents[other.added.etag], h.contents[o.added.etag]) {
			read.sourceETags = append(read.sourceETags, other.added.etag)
		}
	}
	h.operations[source] = append(h.operations[source], read)
	if source == o.key {
		o.sourceETags = read.sourceETags
	}
}
