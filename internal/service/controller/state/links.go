package state

import (
	"fmt"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/transport/rpc"
)

const (
	// maxLinkBacklog is never reached, because a discarded event may be a deletion.
	maxLinkBacklog = 1_000_000_000_000_000
	linkBatchSize  = 256
)

func newLinkTargetError(name string) error {
	return rpc.Errorf(rpc.CodeConflict, "target=%q belongs to a replicated bucket: use `ringstore replication`", name)
}

// linkBucket returns a copy of bucket with the link of change. An earlier link keeps its queue.
func (t *transaction) linkBucket(bucket *catalog.Bucket, change *controlapi.ImportChange) (*catalog.Bucket, error) {
	existing, link := bucket.Import, *change.Start.Link
	name := fmt.Sprintf("replication-%s-%d", bucket.Name, bucket.ID)
	queue := t.current.FindTargetByName(name)
	switch {
	case !t.current.ClusterVersion.Permits(rpc.GateReplication):
		return nil, rpc.Errorf(rpc.CodeConflict, "replication needs cluster_version=%d, and %d is active: finish the upgrade",
			rpc.GateReplication, t.current.ClusterVersion)
	case link.ID == "":
		return nil, rpc.Errorf(rpc.CodeInvalid, "the link of bucket=%q has no ID", bucket.Name)
	case existing.IsOpen() && existing.Link == nil:
		return nil, rpc.Errorf(rpc.CodeConflict, "bucket=%q has an open import: finish it first", bucket.Name)
	case existing.IsOpen() && existing.Link.IsPrimary != link.IsPrimary:
		return nil, rpc.Errorf(rpc.CodeConflict, "bucket=%q is linked, and only a failover or a failback changes its role", bucket.Name)
	case queue != nil && queue.LinkedBucket != bucket.ID:
		return nil, rpc.Errorf(rpc.CodeConflict, "target=%q already exists", name)
	case queue == nil && len(t.current.ListActiveTargets()) >= maxTargetCount:
		return nil, rpc.Errorf(rpc.CodeInvalid, "the cluster has reached its limit of %d targets and links", maxTargetCount)
	}
	updated, err := t.startImport(bucket.WithImport(nil), change)
	if err != nil {
		return nil, err
	}
	delta := t.editCatalog()
	link.Target, link.CreatedAt = catalog.TargetID(delta.Revision), t.persistent.ClusterTime
	if t.current.ClusterVersion.Permits(rpc.GateSiteHistories) {
		link.MarkID = delta.Revision
	}
	if existing.IsOpen() && existing.Link.ID == link.ID {
		link.CreatedAt, link.MarkID, link.BeganAsReplica = existing.Link.CreatedAt, existing.Link.MarkID, existing.Link.BeganAsReplica
	}
	if existing.IsOpen() {
		link.TrippedAt = existing.Link.TrippedAt
	}
	if queue != nil {
		link.Target = queue.ID
	}
	// The progress record shares the shard of the queue, under another suffix.
	updated.Import.ID, updated.Import.Link = catalog.Revision(link.Target), &link
	delta.Targets = []*catalog.Target{{
		ID: link.Target, Name: name, Tenants: []catalog.TenantID{bucket.Tenant}, Endpoint: updated.Import.Endpoint,
		Credential: updated.Import.Credential, MaxBacklog: maxLinkBacklog, BatchSize: linkBatchSize, LinkedBucket: bucket.ID,
	}}
	return updated, nil
}

// setLinkMode returns a copy of bucket with a new run, which fences the writes of the previous one.
func (t *transaction) setLinkMode(bucket *catalog.Bucket, mode controlapi.LinkMode) (*catalog.Bucket, error) {
	switch {
	case bucket.Import.FindLink() == nil:
		return nil, rpc.Errorf(rpc.CodeNotFound, "bucket=%q is not replicated", bucket.Name)
	case bucket.Import.Run != mode.PreviousRun:
		return nil, rpc.Errorf(rpc.CodeConflict, "bucket=%q has run=%d, expected %d: repeat the command", bucket.Name, bucket.Import.Run,
			mode.PreviousRun)
	}
	updated, link := *bucket.Import, *bucket.Import.Link
	if link.IsPrimary != mode.IsPrimary {
		link.IsPrimary, link.TrippedAt = mode.IsPrimary, 0
		if mode.IsFailover && t.current.ClusterVersion.Permits(rpc.GateSiteHistories) {
			link.TrippedAt = t.current.FindTripTime(bucket)
		}
	}
	updated.Run, updated.IsPaused, updated.IsDryRun, updated.Link = t.current.Revision+1, mode.IsPaused, mode.IsDryRun, &link
	return bucket.WithImport(&updated), nil
}

// startBackfill ignores a site that accepts no changes, because it starts a run before it does so again.
func (t *transaction) startBackfill(id catalog.BucketID) {
	bucket := t.current.FindBucket(id)
	if bucket == nil || bucket.Import.FindLink() == nil || !bucket.Import.AcceptsWrites() {
		return
	}
	// The bucket has a link, and the run is the current one.
	updated, _ := t.setLinkMode(bucket, controlapi.LinkMode{PreviousRun: bucket.Import.Run, IsPrimary: bucket.Import.Link.IsPrimary})
	t.putBucket(updated)
}

// removeLinkTarget accepts a nil link.
func (t *transaction) removeLinkTarget(link *catalog.Link) {
	if link != nil && !t.current.IsTargetRemoved(link.Target) {
		delta := t.editCatalog()
		delta.Targets = append(delta.Targets, &catalog.Target{ID: link.Target, Name: t.current.FindTarget(link.Target).Name, IsRemoved: true})
	}
}
