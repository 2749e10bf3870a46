package state

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	defaultRegion   = "us-east-1"
	maxReasonLength = 1024
)

func (t *transaction) initialize(initialization *Initialization) error {
	spec := initialization.Spec
	if t.IsInitialized() {
		return ErrInitialized
	}
	if spec.PartitionCount < 1 || spec.PartitionCount > ring.MaxPartitionCount {
		return rpc.Errorf(rpc.CodeInvalid, "partition_count=%d is not between 1 and %d", spec.PartitionCount, ring.MaxPartitionCount)
	}
	region := cmp.Or(spec.Region, defaultRegion)
	t.editCatalog().Identity = &catalog.Identity{ClusterID: initialization.ClusterID, Region: region, HashSecret: initialization.HashSecret}
	t.delta.MasterKey = initialization.MasterKey
	members := &controlapi.MembershipChange{AddNodes: slices.Concat(t.persistent.PendingNodes, spec.Nodes), Revoke: spec.ExcludedNodes}
	if err := cmp.Or(checkName("region", region), t.changeSettings(spec.Settings), t.changeMembership(members)); err != nil {
		return err
	}
	t.publishInitialNonces()
	t.persistent.PendingNodes = nil
	t.persistent.PartitionCount, t.persistent.ClusterTime = spec.PartitionCount, t.command.ReferenceTime
	for _, node := range t.delta.Nodes {
		node.DownSince = t.persistent.ClusterTime
	}
	return nil
}

func (t *transaction) administer(change *controlapi.AdminChange) error {
	if change.RootKeyID != "" {
		return t.changeTenantKey(change)
	}
	return executeSelected(
		bindOperation(change.ChangeMembership, t.changeMembership),
		operation{len(change.ChangeSettings) > 0, func() error { return t.changeSettings(change.ChangeSettings) }},
		bindOperation(change.RevokeIdentity, t.revokeIdentity),
		bindOperation(change.CreateTenant, t.createTenant),
		bindOperation(change.CreateAccessKey, t.createAccessKey),
		bindOperation(change.RevokeAccessKey, t.revokeAccessKey),
		bindOperation(change.SetQuota, t.setQuota),
		operation{change.SuspendTenant != 0, func() error { return t.setTenantSuspended(change.SuspendTenant, true) }},
		operation{change.ResumeTenant != 0, func() error { return t.setTenantSuspended(change.ResumeTenant, false) }},
		bindOperation(change.AbortMoves, t.abortMoves),
		operation{change.ResumeMoves, t.resumeMoves},
		bindOperation(change.PauseRemovals, t.setRemovalsPaused),
		operation{change.ResumeRemovals, func() error { return t.setRemovalsPaused(false) }},
		bindOperation(change.ResetBreaker, t.resetBreaker),
		bindOperation(change.OrderPurge, t.orderPurge),
		bindOperation(change.CancelPurge, t.cancelPurge),
		bindOperation(change.StepClusterTime, t.stepClusterTime),
		bindOperation(change.OrderRebuild, t.orderRebuild),
		bindOperation(change.DeclareLost, t.declareLost),
		bindOperation(change.PutTarget, t.putTarget),
		bindOperation(change.RemoveTarget, t.removeTarget),
		bindOperation(change.ChangeImport, t.changeImport),
		operation{len(change.ConfirmBuckets) > 0, func() error { return t.confirmBuckets(change.ConfirmBuckets) }},
		bindOperation(change.RecoverBucket, t.recoverBucket),
	)
}

func (t *transaction) changeSettings(assignments []string) error {
	settings, err := t.current.Settings.WithAssignments(assignments)
	t.editCatalog().Settings = &settings
	return err
}

func (t *transaction) revokeIdentity(identity string) error {
	peer, err := catalog.ParseRevocableIdentity(identity)
	if err == nil && peer.Role == rpc.RoleObserver {
		err = catalog.CheckCredentialsGate(t.current.ClusterVersion)
	}
	if err != nil {
		return err
	}
	t.editCatalog().RevokedIdentities = []string{identity}
	t.result.IsRestricting = true
	return nil
}

func (t *transaction) setRemovalsPaused(isPaused bool) error {
	t.editCatalog().AreRemovalsPaused = &isPaused
	return nil
}
