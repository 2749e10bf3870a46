package controlapi

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// gatedUse says whether a change uses what gate adds.
type gatedUse struct {
	isUsed bool
	gate   rpc.Gate
	name   string
}

func checkGatedUses(version rpc.ClusterVersion, uses ...gatedUse) error {
	for _, use := range uses {
		if use.isUsed && !version.Permits(use.gate) {
			return rpc.Errorf(rpc.CodeConflict, "%s needs cluster_version=%d, but %d is active: upgrade every process", use.name, use.gate, version)
		}
	}
	return nil
}

// CheckGates refuses a change that uses a field which version does not permit. A controller of an earlier release ignores such a field,
// in a request and in its log. So Client checks before the call, and the leader before the append.
func (c *AdminChange) CheckGates(version rpc.ClusterVersion) error {
	key := c.CreateAccessKey
	if c.CreateTenant != nil {
		key = &c.CreateTenant.AccessKey
	}
	revoked, _ := catalog.ParseRevocableIdentity(c.RevokeIdentity) // The state machine refuses an invalid identity.
	err := checkGatedUses(version,
		gatedUse{c.SetQuota != nil && c.SetQuota.Quota.LimitsRate(), rpc.GateRateLimits, "a rate limit"},
		gatedUse{key != nil && (key.Label != "" || key.ExpiresAt != 0 || key.WebIdentity != nil), rpc.GateCredentials,
			"a label, expiry or web identity of a key"},
		gatedUse{c.RootKeyID != "", rpc.GateCredentials, "the management of keys by a root key"},
		gatedUse{c.SuspendTenant != 0 || c.ResumeTenant != 0, rpc.GateCredentials, "the suspension of a tenant"},
		gatedUse{revoked.Role == rpc.RoleObserver, rpc.GateCredentials, "the revocation of an observer"},
		gatedUse{c.DeclareLost != nil, rpc.GateTrustedQuorum, "the declaration of a lost device"},
		gatedUse{c.PutTarget != nil || c.RemoveTarget != "", rpc.GateEvents, "a target"},
		gatedUse{len(c.ConfirmBuckets) > 0, rpc.GateRestoreConfirmation, "the confirmation of a restore"},
		gatedUse{c.RecoverBucket != nil, rpc.GateBucketRecovery, "the recovery of a bucket"},
		gatedUse{c.OrderRebuild != nil && len(c.OrderRebuild.DiscardedPartitions) > 0, rpc.GateDiscardedRecords, "a rebuild from all devices"},
		gatedUse{c.ChangeImport != nil, rpc.GateImport, "an import or link"},
		gatedUse{c.ReplacedQuota != nil || c.ReplacedTarget != nil, rpc.GateConditionalChange, "a conditional change"},
	)
	if c.ChangeMembership != nil {
		err = cmp.Or(err, c.ChangeMembership.CheckGates(version))
	}
	if c.Initialize != nil {
		err = cmp.Or(err, (&MembershipChange{AddNodes: c.Initialize.Nodes}).CheckGates(version))
	}
	return err
}

// CheckGates is the part of AdminChange.CheckGates for the membership.
func (c *MembershipChange) CheckGates(version rpc.ClusterVersion) error {
	hasClasses := len(c.Reclassify)+len(c.LimitPolicies) > 0 ||
		slices.ContainsFunc(c.AddDevices, func(device DeviceWeight) bool { return device.Class != "" })
	hasSites := slices.ContainsFunc(c.Rezone, func(node NodeZone) bool { return ring.GetSite(node.Zone) != node.Zone })
	for _, node := range c.AddNodes {
		hasSites = hasSites || ring.GetSite(node.Zone) != node.Zone
		hasClasses = hasClasses || slices.ContainsFunc(node.Devices, func(device DeviceSpec) bool { return device.Class != "" })
	}
	return checkGatedUses(version,
		gatedUse{len(c.ReplaceNonces) > 0, rpc.GateNonceReplacement, "the replacement of a node's certificates"},
		gatedUse{hasClasses, rpc.GateDeviceClasses, "a device class"}, gatedUse{hasSites, rpc.GateSites, "a zone of the form SITE/RACK"})
}

// checkActiveVersion applies checkGates to the active cluster version. It asks the leader only if the lowest version does not pass.
func (c *Client) checkActiveVersion(checkGates func(rpc.ClusterVersion) error) error {
	if checkGates(rpc.BaseClusterVersion) == nil {
		return nil
	}
	status, err := c.GetStatus()
	// Controllers without a catalog refuse the change themselves.
	if err != nil || status.Revision == 0 {
		return err
	}
	return checkGates(rpc.ClusterVersion(status.ClusterVersion))
}
