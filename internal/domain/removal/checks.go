package removal

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// Each function of this file is one safety check, and performs no I/O.

func checkLeaseOwner(lease controlapi.Lease, node ring.NodeID) error {
	if lease.Node != node {
		return rpc.Errorf(rpc.CodeForbidden, "the lease with token=%d belongs to node_id=%d, not %d", lease.Token, lease.Node, node)
	}
	return nil
}

// checkRequestEpoch refuses a plan from another ring epoch than that of the evidence.
func checkRequestEpoch(m *catalog.Map, epoch ring.Epoch) error {
	if guard.ChecksRemovals && epoch != m.Epoch {
		return makeEpochError("request", m, epoch)
	}
	return nil
}

// checkCommitEpoch keeps a device that has confirmed a copy at a newer epoch from executing an older removal.
func checkCommitEpoch(m *catalog.Map, epoch ring.Epoch) error {
	if guard.ChecksRemovals && epoch != m.Epoch {
		return makeEpochError("permit", m, epoch)
	}
	return nil
}

func checkPermitIsLive(permit controlapi.Permit, now time.Time) error {
	if !now.Before(permit.Deadline) {
		return rpc.Errorf(rpc.CodeConflict, "the permit lapsed %v before the commit", now.Sub(permit.Deadline))
	}
	return nil
}

func checkNotPaused(m *catalog.Map) error {
	if m.AreRemovalsPaused {
		return rpc.Errorf(rpc.CodeConflict, "removals are paused at revision=%d", m.Revision)
	}
	return nil
}

func checkNotJoint(placement ring.Placement) error {
	if guard.ChecksRemovals && placement.IsJoint() {
		return rpc.Errorf(rpc.CodeConflict, "partition=%v is moving at epoch=%d", placement.Partition, placement.Epoch)
	}
	return nil
}

// checkOwner requires an object or anchor key of a known bucket that hashes to partition.
func checkOwner(m *catalog.Map, partition ring.PartitionID, owner catalog.Key) error {
	if !owner.OwnsBlobs() {
		return rpc.Errorf(rpc.CodeInvalid, "owner=%v is not an object key or an anchor key", owner)
	}
	return m.CheckKey(catalog.Route{Partition: partition}, owner, catalog.Access{})
}

// isOwnerDropped holds for the objects of a bucket that a restore has dropped. Their copies stay.
func isOwnerDropped(m *catalog.Map, owner catalog.Key) bool {
	return owner.OwnsBlobs() && m.IsBucketDropped(owner.Bucket())
}

// CheckPurgeIsDue requires a purge order whose grace period has passed.
func CheckPurgeIsDue(bucket *catalog.Bucket, clusterTime time.Time) error {
	if guard.ChecksPurgeOrders && (bucket.State != catalog.BucketPurging || clusterTime.UnixMilli() < bucket.PurgeAfter) {
		return rpc.Errorf(rpc.CodeConflict, "no purge of bucket_id=%d is due: state=%v purge_after_ms=%d", bucket.ID,
			bucket.State, bucket.PurgeAfter)
	}
	return nil
}

// checkPrimariesConfirm requires its own live copy, with the digest of the record, from every primary.
func checkPrimariesConfirm(status *blob.Status) error {
	if guard.ChecksRemovals && !status.IsComplete() {
		return rpc.Errorf(rpc.CodeConflict, "not every primary confirms its copy at placement_epoch=%d: silent_devices=%v",
			status.Placement.Epoch, status.SilentDevices)
	}
	return nil
}

// checkReplacementsVerified requires a successful read of every copy that replaces a surplus one.
func checkReplacementsVerified(verifiedCount, requiredCount int) error {
	if guard.ChecksRemovals && verifiedCount < requiredCount {
		return rpc.Errorf(rpc.CodeConflict, "verified_count=%d of required_count=%d replacing copies match their digest",
			verifiedCount, requiredCount)
	}
	return nil
}

// checkAllFragmentsExist requires all 12 live fragments on distinct devices of the list, before they replace replicas.
func checkAllFragmentsExist(status *blob.Status) error {
	if guard.ChecksTransitions && !status.IsFullyRedundant() {
		return rpc.Errorf(rpc.CodeConflict, "blob=%x lacks fragments at placement_epoch=%d: silent_devices=%v",
			status.Ref.ID, status.Placement.Epoch, status.SilentDevices)
	}
	return nil
}

// checkInventoryIsRecent refuses a node that was paused between the inventory of the fragments and its permit.
func checkInventoryIsRecent(deadline, now time.Time) error {
	if now.After(deadline) {
		message := fmt.Sprintf("the inventory of the fragments lapsed %v before the commit", now.Sub(deadline))
		return &object.Error{Code: object.CodePreconditionFailed, Message: message}
	}
	return nil
}

// isMisplaced reports whether device is not the primary for fragment. Only such a copy can be surplus.
func isMisplaced(placement ring.Placement, device ring.DeviceID, fragment uint8) bool {
	return FindOwnFragment(placement, device) != int(fragment)
}

// FindOwnFragment returns the fragment for which device is a primary, or -1.
func FindOwnFragment(placement ring.Placement, device ring.DeviceID) int {
	position := slices.Index(placement.BlobPrimaries(), device)
	if position < 0 {
		return -1
	}
	return int(blob.GetPositionFragment(placement.Partition.Policy(), position))
}

// isGarbage holds only for a chosen record that excludes the blob. An absent key proves nothing.
func isGarbage(verdict object.Verdict) bool { return verdict == object.Garbage }

// isExclusionFinal reports whether no rebuild of partition can have replaced the chosen record of version excludedBy with an older one.
func isExclusionFinal(m *catalog.Map, partition ring.PartitionID, excludedBy version.Version) bool {
	return !slices.ContainsFunc(m.RebuildOrders, func(order *catalog.RebuildOrder) bool {
		return order.Partition == partition && (order.Epoch > excludedBy.Ballot.Epoch || !order.IsFinished)
	})
}

// isEvidenceCurrent is false after a restore of the catalog, which may have lost a RebuildOrder or a move, and until an
// administrator has confirmed that restore for the bucket of owner.
func isEvidenceCurrent(m *catalog.Map, partition ring.PartitionID, owner catalog.Key, stored storedEvidence) bool {
	return stored.lineageID == m.Lineage.ID && m.FindBucket(owner.Bucket()).Unconfirmed == nil && isExclusionFinal(m, partition, stored.excludedBy)
}

// isBucketFinished judges by ID, so a bucket that reuses the name is not affected.
func isBucketFinished(m *catalog.Map, owner catalog.Key) bool {
	return m.FindBucket(owner.Bucket()).IsFinished()
}

func hasRetentionPassed(m *catalog.Map, trashedAt int64, retention time.Duration, clusterTime time.Time) bool {
	return trashedAt <= m.TimeGaps.Subtract(clusterTime, retention).UnixMilli()
}

// isCopyUnchanged reports whether no put has replaced a copy since its evidence was collected.
func isCopyUnchanged(seen, current *blob.Header, hasPendingPut bool) bool {
	return !hasPendingPut && current.TrashedAt == seen.TrashedAt
}

// IsPartitionPurged decides a report that lets the controller finish the bucket, and so free all its blobs.
// A locked or trashed version keeps its record live.
func IsPartitionPurged(isScanComplete, hasLiveRecord bool) bool {
	return isScanComplete && !hasLiveRecord
}
