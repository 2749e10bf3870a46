package state

import (
	"maps"
	"math"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// selectMissingEvidence returns nil if the catalog reflects all of report, which may be nil.
func (s *State) selectMissingEvidence(report *controlapi.EvidenceReport) *controlapi.EvidenceReport {
	if report == nil || !s.current.ClusterVersion.Permits(rpc.GateBucketEvidence) {
		return nil
	}
	missing := slices.DeleteFunc(slices.Clone(report.Evidence), func(evidence catalog.BucketEvidence) bool {
		return !evidence.IsMissingFromMap(s.current)
	})
	reduced := &controlapi.EvidenceReport{Evidence: missing, VersioningDocument: report.VersioningDocument}
	if s.isBucketUnknown(report.UnknownBucket) {
		reduced.UnknownBucket = report.UnknownBucket
	} else if len(missing) == 0 {
		return nil
	}
	return reduced
}

// isBucketUnknown reports whether only a history that a restore has discarded can have issued id, and no restore has skipped it.
func (s *State) isBucketUnknown(id uint64) bool {
	return id > uint64(s.persistent.LastBucket) && id <= math.MaxInt64 && s.current.GetRestoreEpoch() > 0 &&
		s.current.ClusterVersion.Permits(rpc.GateUnknownBuckets)
}

// addVersioning returns bucket with document, which may be nil, unless it has a catalog.VersioningDocument.
func addVersioning(bucket *catalog.Bucket, document []byte) *catalog.Bucket {
	if document == nil {
		return bucket
	}
	documents := map[string][]byte{catalog.VersioningDocument: document}
	maps.Copy(documents, bucket.Configurations)
	bucket = new(*bucket)
	bucket.Configurations = documents
	return bucket
}

// adoptEvidence repeats the changes that a restore has lost.
func (t *transaction) adoptEvidence(report *controlapi.EvidenceReport) {
	if t.isBucketUnknown(report.UnknownBucket) {
		// The gap covers later buckets without records. The revision publishes it.
		t.persistent.LastBucket = catalog.BucketID(report.UnknownBucket + minEntityIDGap)
		t.editCatalog()
	}
	updated := map[catalog.BucketID]*catalog.Bucket{}
	for _, evidence := range report.Evidence {
		if evidence.IsFinished && evidence.IsMissingFromMap(t.current) {
			delta := t.editCatalog()
			delta.FinishedDroppedBuckets = append(delta.FinishedDroppedBuckets, evidence.Bucket)
		}
		if evidence.ImportID == 0 && !evidence.IsFinished && t.current.IsBucketDropped(evidence.Bucket) && evidence.IsMissingFromMap(t.current) {
			delta := t.editCatalog()
			versioning := catalog.DroppedVersioning{Bucket: evidence.Bucket, Document: report.VersioningDocument}
			delta.DroppedVersionings = append(delta.DroppedVersionings, versioning)
		}
		bucket, found := updated[evidence.Bucket]
		if !found {
			bucket = t.current.FindBucket(evidence.Bucket)
		}
		switch {
		case !evidence.IsMissingFrom(bucket):
			continue
		case evidence.ImportID == 0:
			bucket = addVersioning(bucket, report.VersioningDocument)
		default:
			bucket = endImport(bucket, min(evidence.ImportState, catalog.ImportFinished))
			if bucket.Import.State == catalog.ImportFinished {
				t.removeLinkTarget(bucket.Import.Link)
			}
		}
		updated[bucket.ID] = bucket
	}
	for _, id := range slices.Sorted(maps.Keys(updated)) {
		t.putBucket(updated[id])
	}
}
