package state

import (
	"fmt"

	"ringstore/internal/transport/rpc"
)

// extendChain gives the delta of the transaction its hashes, and the first cluster version if there is none.
func (t *transaction) extendChain() {
	if t.current.ClusterVersion == 0 {
		t.delta.ClusterVersion = max(uint8(rpc.BaseClusterVersion), t.command.ActivateVersion, t.delta.ClusterVersion)
	}
	if t.command.Initialize != nil && rpc.ClusterVersion(t.delta.ClusterVersion).Permits(rpc.GateSettlementBarrier) {
		t.delta.BarrierRevision = uint64(t.delta.Revision)
	}
	t.publishDroppedBuckets()
	previous := t.current.Hash()
	// The time tells apart two histories that repeat a change. The hash 0 means none.
	hash := max(1, computeDigest(previous, t.command.ReferenceTime, t.delta))
	t.delta.Hashes = []uint64{hash}
	if previous != 0 {
		t.delta.Hashes = []uint64{previous, hash}
	}
}

// CheckHistory returns an error once a node has shown a catalog that this state never had. The controllers have
// then lost acknowledged changes, and would issue their IDs, epochs and incarnations again. Only a restore ends that.
func (s *State) CheckHistory() error {
	if s.persistent.ForkEvidence != "" {
		return rpc.Errorf(rpc.CodeUnavailable, "the controllers have lost state and must be restored: %s", s.persistent.ForkEvidence)
	}
	return nil
}

func (t *transaction) recordFork(held *HeldCatalog) {
	if node := t.current.FindNode(t.command.Node); !t.current.Contains(held.Revision, held.Hash) {
		holder := fmt.Sprintf("node_id=%d", t.command.Node)
		if node != nil {
			holder = fmt.Sprintf("node=%q", node.Name)
		}
		t.persistent.ForkEvidence = fmt.Sprintf("%s holds a catalog revision=%d that is not in the history of controller_revision=%d",
			holder, held.Revision, t.current.Revision)
	}
}

// recoverClusterTime repairs a rollback that has lost no catalog revision, and so only changes of the persistent state. The
// step is a time gap, because a process may have stamped something with the older time.
func (t *transaction) recoverClusterTime(seenTime int64) {
	if size := seenTime - t.persistent.ClusterTime; size > 0 {
		earlierSurveys := t.persistent.Surveys
		t.persistent.ClusterTime = seenTime
		t.recordTimeGap(size)
		t.persistent.discardOutdatedGrants(t.delta.Revision)
		if t.current.ClusterVersion.Permits(rpc.GateComparisonTimes) {
			t.persistent.Surveys = earlierSurveys.RetainComparisonTimes(t.current, seenTime-size)
		}
		t.loadReplacedDisks()
		t.chargeLostRemovals()
	}
}

// publishDroppedBuckets lets the other processes tell the bucket IDs that a restore has skipped from those of newer buckets.
func (t *transaction) publishDroppedBuckets() {
	version, last := max(t.current.ClusterVersion, rpc.ClusterVersion(t.delta.ClusterVersion)), t.persistent.LastBucket
	if version >= rpc.ClusterVersion3 && len(t.delta.Buckets) == 0 && last > t.current.LastDroppedBucket && t.current.FindBucket(last) == nil {
		t.delta.LastDroppedBucket = uint64(last)
	}
}

func (t *transaction) activateVersion(version uint8) {
	if rpc.ClusterVersion(version) > t.current.ClusterVersion {
		t.editCatalog().ClusterVersion = version
		if rpc.ClusterVersion(version) >= rpc.ClusterVersion3 {
			t.recordEarlierRestore()
		}
	}
}

func (t *transaction) recordBarrierRevision(revision uint64) {
	if t.current.BarrierRevision == 0 {
		t.editCatalog().BarrierRevision = revision
	}
}

// RaiseClusterTime makes cluster time at least clusterTime, which other processes have seen, before a restore.
func (s *State) RaiseClusterTime(clusterTime int64) {
	s.persistent.ClusterTime = max(s.persistent.ClusterTime, clusterTime)
}
