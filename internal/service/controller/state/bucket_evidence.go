package state

import (
	"maps"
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
	if len(missing) == 0 {
		return nil
	}
	return &controlapi.EvidenceReport{Evidence: missing, VersioningDocument: report.VersioningDocument}
}

// adoptEvidence repeats the changes that a restore has lost.
func (t *transaction) adoptEvidence(report *controlapi.EvidenceReport) {
	updated := map[catalog.BucketID]*catalog.Bucket{}
	for _, evidence := range report.Evidence {
		if evidence.IsFinished && evidence.IsMissingFromMap(t.current) {
			delta := t.editCatalog()
			delta.FinishedDroppedBuckets = append(delta.FinishedDroppedBuckets, evidence.Bucket)
		}
		bucket, found := updated[evidence.Bucket]
		if !found {
			bucket = t.current.FindBucket(evidence.Bucket)
		}
		switch {
		case !evidence.IsMissingFrom(bucket):
			continue
		case evidence.ImportID == 0:
			bucket = new(*bucket)
			documents := map[string][]byte{catalog.VersioningDocument: report.VersioningDocument}
			maps.Copy(documents, bucket.Configurations)
			bucket.Configurations = documents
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
