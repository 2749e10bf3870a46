package state

import (
	"iter"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

// AdoptClusterTime precedes the PrepareRestore of selected. It raises the cluster time of the backup s to the latest of offers.
//
// selected has the time gaps only through the cluster times that were read with it or with one of its predecessors. A later
// time is from another history, which may have reached it by a step, so the difference becomes a gap.
func (s *State) AdoptClusterTime(selected *catalog.Map, offers iter.Seq[controlapi.PollRequest]) {
	coveredTime := selected.GetLatestGapTime()
	for bucket := range selected.AllBuckets() {
		coveredTime = max(coveredTime, bucket.StateSince)
	}
	coverTime := func(revision catalog.Revision, hash uint64, clusterTime int64) {
		if revision == selected.Revision && hash == selected.Hash() || selected.CanVerify(revision) && selected.Contains(revision, hash) {
			coveredTime = max(coveredTime, clusterTime)
		}
	}
	coverTime(s.current.Revision, s.current.Hash(), s.persistent.ClusterTime)
	for offer := range offers {
		if offer.Fingerprint == selected.Fingerprint() {
			coverTime(offer.Revision, offer.Hash, offer.GetLatestClusterTime())
			s.RaiseClusterTime(offer.GetLatestClusterTime())
		}
	}
	s.missingGap = catalog.TimeGap{Start: coveredTime, End: s.persistent.ClusterTime}
}

// addMissingGap edits snapshot, which has the revision of the restore.
func (s *State) addMissingGap(snapshot *catalog.Delta) {
	gap := s.missingGap
	if gap.End <= gap.Start {
		return
	}
	snapshot.TimeGaps = catalog.TimeGaps(snapshot.TimeGaps).WithGap(gap)
	for index, bucket := range snapshot.Buckets {
		if extended := extendPurgeGrace(bucket, gap); extended != nil {
			extended.Revision, snapshot.Buckets[index] = snapshot.Revision, extended
		}
	}
}
