package state

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

// The amounts by which a restore raises the counters, past values that the lost controllers may
// have issued although no node reports them.
const (
	revisionGap    = 1 << 20
	epochGap       = 1 << 10
	entityIDGap    = MaxIDStep << 20
	incarnationGap = 1 << 10
	// leaseTokenShift derives the lease counter from the revision, which also exceeds the tokens
	// issued after an earlier restore of the same backup.
	leaseTokenShift = 20
)

// PrepareRestore returns the Command.Restore for a backup and the newest catalog that a node holds,
// or that of the backup. After a fork, branches holds the catalogs of all its sides. It changes backup.
// The Command must activate at least rpc.MinClusterVersion.
func PrepareRestore(backup *State, newest *catalog.Map, branches ...*catalog.Map) ([]byte, error) {
	snapshot, persistent := newest.Snapshot(), &backup.persistent
	earlierSurveys, backupTime := persistent.Surveys, persistent.ClusterTime
	snapshot.Revision = backup.selectRestoreRevision(newest.Revision)
	if backup.isUnconfirmed {
		backup.suspendOrders(snapshot)
	}
	backup.addMissingGap(snapshot)
	snapshot.Epoch = backup.selectRestoreEpoch(newest.Epoch)
	snapshot.SkippedEpochs = append(slices.Clip(snapshot.SkippedEpochs), catalog.EpochRange{After: newest.Epoch, Before: snapshot.Epoch})
	if backup.isUnconfirmed || newest.ClusterVersion.Permits(rpc.GateDiscardedRecords) {
		if err := discardOrderedPlacements(snapshot, newest); err != nil {
			return nil, err
		}
	}
	if !backup.isUnconfirmed {
		if err := renewUncommittedMoves(snapshot, newest); err != nil {
			return nil, err
		}
	}
	backup.addDroppedBuckets(snapshot, newest)
	snapshot.NodeIDFloor = max(snapshot.NodeIDFloor, uint32(backup.nodeIDFloor))
	snapshot.Hashes = nil
	backup.discardForeignPositions(newest)
	for index, device := range snapshot.Devices {
		snapshot.Devices[index] = backup.mergeStarts(device, branches, snapshot.Revision)
	}
	// An open order may have been carried out since, and would then permit a second loss.
	snapshot.RebuildOrders = append(slices.Clip(snapshot.RebuildOrders), cancelOpenOrders(newest)...)
	snapshot.AreRemovalsPaused = new(true)
	restored, err := catalog.NewMapFromSnapshot(snapshot)
	if err != nil {
		return nil, err
	}
	// The backup lacks the revocations that only newest reflects.
	for key := range backup.current.AllAccessKeys() {
		if restored.FindAccessKey(key.ID) == nil && !restored.IsTenantKeyID(key.ID) {
			persistent.RevokedKeys[key.ID] = true
		}
	}
	backup.raiseEntityIDs(snapshot)
	backup.current = restored

	for _, bucket := range snapshot.Buckets {
		persistent.ClusterTime = max(persistent.ClusterTime, bucket.StateSince)
	}
	backup.RaiseClusterTime(restored.GetLatestGapTime())
	for _, device := range snapshot.Devices {
		persistent.IncarnationFloor = max(persistent.IncarnationFloor, device.Incarnation)
		persistent.UnlistedEpochs[device.ID] = restored.Epoch
		// An incarnation that is newer than the backup may have voted.
		backup.recordPositions([]controlapi.DevicePosition{{Device: device.ID, Position: controlapi.Position{Incarnation: device.Incarnation}}})
	}
	persistent.IncarnationFloor += incarnationGap
	persistent.CachedResults, persistent.ForkEvidence = nil, ""
	persistent.discardOutdatedGrants(restored.Revision)
	persistent.Surveys = earlierSurveys.RetainComparisonTimes(restored, backupTime)
	backup.loadReplacedDisks()
	return backup.Snapshot().Encode(), nil
}

// discardOutdatedGrants ends the leases, allowances and evidence of an old state, which lost commands may have
// superseded, spent or refuted. revision is above all that the lost controllers have issued.
func (l *persistentState) discardOutdatedGrants(revision catalog.Revision) {
	l.endLeases(revision)
	l.Surveys = SurveyTable{}
	l.ReplacedDisks = nil
	clear(l.Purges)
	l.revokeAllowances()
}

func (l *persistentState) endLeases(revision catalog.Revision) {
	l.LastLeaseToken = max(l.LastLeaseToken, uint64(revision)<<leaseTokenShift)
	clear(l.Leases)
}

func (t *transaction) restore(encoded []byte) error {
	if t.IsInitialized() {
		return ErrInitialized
	}
	restored, err := Decode(encoded)
	if err != nil {
		return rpc.Errorf(rpc.CodeInvalid, "restore: %v", err)
	}
	*t.State = *restored
	// The new revision starts a chain that no other restore of this backup shares.
	t.editCatalog()
	if t.current.ClusterVersion == 0 {
		t.migrateFormat1()
	}
	t.activateVersion(t.command.ActivateVersion)
	if max(t.current.ClusterVersion, rpc.ClusterVersion(t.delta.ClusterVersion)).Permits(rpc.GateCatalogLineage) {
		// The ID of the request is random, so this does not depend on any clock.
		t.delta.Lineage = &catalog.Lineage{ID: max(1, computeDigest(t.command.ID, encoded)), Revision: t.delta.Revision}
	}
	t.restoreControllers(t.command.Controllers)
	t.resetWitnesses(t.command.Participants)
	return nil
}
