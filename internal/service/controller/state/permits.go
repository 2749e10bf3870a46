package state

import (
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/guard"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	maxLeasesPerNode   = 64
	maxLeaseNameLength = 256
	// maxClusterTimeLag bounds the age of the cluster time at which a version enters the trash.
	maxClusterTimeLag = 10 * time.Second
)

// ListLeases returns the live leases of the daemons of node. The result is valid until the next Command.
func (s *State) ListLeases(node ring.NodeID) []controlapi.Lease { return s.persistent.Leases[node] }

// CheckLease returns an error with rpc.CodeConflict unless lease is live.
func (s *State) CheckLease(lease controlapi.Lease) error {
	if !slices.Contains(s.persistent.Leases[lease.Node], lease) {
		return rpc.Errorf(rpc.CodeConflict, "lease=%.140q of node_id=%d with token=%d has expired or is superseded",
			lease.Name, lease.Node, lease.Token)
	}
	return nil
}

func (t *transaction) acquireLease(name string) error {
	node := t.command.Node
	if err := t.CheckNode(node); err != nil {
		return err
	}
	if len(name) > maxLeaseNameLength {
		return rpc.Errorf(rpc.CodeInvalid, "lease name_length=%d exceeds %d", len(name), maxLeaseNameLength)
	}
	others := slices.DeleteFunc(t.persistent.Leases[node], func(lease controlapi.Lease) bool { return lease.Name == name })
	if len(others) >= maxLeasesPerNode {
		return rpc.Errorf(rpc.CodeOverloaded, "node_id=%d already has lease_count=%d", node, len(others))
	}
	t.persistent.LastLeaseToken++
	t.result.LeaseToken = t.persistent.LastLeaseToken
	t.persistent.Leases[node] = slices.Concat(others, []controlapi.Lease{{Node: node, Name: name, Token: t.result.LeaseToken}})
	return nil
}

func (t *transaction) grantPermit(request *controlapi.PermitRequest) error {
	err := t.checkPermit(request)
	if err == nil {
		err = t.chargeBreakers(request)
	}
	if err != nil {
		t.persistent.RefusedRemovalCount++
	}
	return err
}

func (s *State) checkPermit(request *controlapi.PermitRequest) error {
	if guard.ChecksRemovals && request.Epoch != s.current.Epoch {
		return s.refuseStale("request_epoch=%d current_epoch=%d", request.Epoch, s.current.Epoch)
	}
	isMirrored := len(request.Removals) == 1 && request.Removals[0].Class.IsMirrored()
	if err := s.CheckLease(request.Lease); guard.ChecksRemovals && err != nil && !isMirrored {
		return err
	}
	if s.current.AreRemovalsPaused {
		return rpc.Errorf(rpc.CodeConflict, "removals are paused")
	}
	isDestructive := slices.ContainsFunc(request.Removals, func(r controlapi.BucketRemoval) bool {
		return r.Class != controlapi.RemovalRedundant
	})
	if isDestructive && s.persistent.ClusterTime-request.ClusterTime > maxClusterTimeLag.Milliseconds() {
		return s.refuseStale("request_time_ms=%d cluster_time_ms=%d", request.ClusterTime, s.persistent.ClusterTime)
	}
	return applyEach(request.Removals, s.checkRemoval)
}

func (s *State) checkRemoval(removal controlapi.BucketRemoval) error {
	switch bucket := s.current.FindBucket(removal.Bucket); {
	case removal.Bucket == catalog.QueueBucket && removal.Class == controlapi.RemovalRedundant &&
		s.current.ClusterVersion.Permits(rpc.GateEvents):
	case bucket == nil:
		return rpc.Errorf(rpc.CodeInvalid, "bucket_id=%d does not exist", removal.Bucket)
	case removal.Class < controlapi.RemovalRedundant || removal.Class > controlapi.RemovalMirroredExpiry,
		removal.Class.IsMirrored() && !s.current.ClusterVersion.Permits(rpc.GateReplication),
		removal.Class >= controlapi.RemovalPacedOrphan && s.current.ClusterVersion < rpc.ClusterVersion3:
		return rpc.Errorf(rpc.CodeInvalid, "unknown removal_class=%d", removal.Class)
	case removal.Revision < bucket.Revision || removal.Revision > s.current.Revision:
		return s.refuseStale("bucket_id=%d request_revision=%d bucket_revision=%d", bucket.ID, removal.Revision, bucket.Revision)
	case guard.ChecksPurgeOrders && removal.Class == controlapi.RemovalPurge && !s.isPurgeDue(bucket):
		return rpc.Errorf(rpc.CodeConflict, "no purge is due for bucket_id=%d: state=%v purge_after_ms=%d cluster_time_ms=%d",
			bucket.ID, bucket.State, bucket.PurgeAfter, s.persistent.ClusterTime)
	case removal.Class.IsMirrored() && (bucket.Import.FindLink() == nil || !bucket.Import.AcceptsWrites()):
		return rpc.Errorf(rpc.CodeConflict, "bucket_id=%d accepts no changes of another site", bucket.ID)
	case removal.Class.IsExpiry() && bucket.State != catalog.BucketActive:
		return rpc.Errorf(rpc.CodeConflict, "nothing expires in bucket_id=%d with state=%v", bucket.ID, bucket.State)
	}
	return nil
}

func (s *State) refuseStale(format string, arguments ...any) error {
	return &rpc.Error{
		Code: rpc.CodeStaleMap, Message: "stale permit request: " + fmt.Sprintf(format, arguments...), Revision: uint64(s.current.Revision),
	}
}
