package controlapi

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file admin_messages.go -io=false -tests=false
//msgp:limit arrays:65536 maps:64

// AdminChange holds exactly one administrative operation. A new field needs a row in CheckGates.
type AdminChange struct {
	ID RequestID
	// Ticket is set by Client. Unless it is 0, the leader commits the change only if it is the latest ChangeReply.NextTicket, and no other
	// change has used it. So a request that was delayed cannot undo a change that followed its timeout. It does not enter the log.
	Ticket uint64 `msg:",omitempty"`
	// AuthorityProof is set by Client, and needed only by controllers without a catalog.
	AuthorityProof []byte `msg:",omitempty"`
	// Initialize fails with rpc.CodeConflict if the cluster is initialized. Its reply follows the
	// creation of the rings for which the spec has enough nodes.
	Initialize       *ClusterSpec      `msg:",omitempty"`
	ChangeMembership *MembershipChange `msg:",omitempty"`
	// ChangeSettings holds assignments of the form NAME=VALUE.
	ChangeSettings []string `msg:",omitempty"`
	// RevokeIdentity names a gateway or an administrator in the form ROLE-ID.
	RevokeIdentity string `msg:",omitempty"`

	CreateTenant    *TenantCreation    `msg:",omitempty"`
	CreateAccessKey *catalog.AccessKey `msg:",omitempty"`
	// RevokeAccessKey holds the ID of the key.
	RevokeAccessKey string       `msg:",omitempty"`
	SetQuota        *QuotaChange `msg:",omitempty"`
	// RootKeyID is set if a root key, and no administrator, requests CreateAccessKey or RevokeAccessKey. It needs rpc.GateCredentials.
	RootKeyID string `msg:",omitempty"`
	// SuspendTenant and ResumeTenant need rpc.GateCredentials.
	SuspendTenant catalog.TenantID `msg:",omitempty"`
	ResumeTenant  catalog.TenantID `msg:",omitempty"`

	AbortMoves *MoveAbort `msg:",omitempty"`
	// ResumeMoves lets the partitions that AbortMoves holds back move again.
	ResumeMoves bool `msg:",omitempty"`

	// PauseRemovals takes effect after all outstanding permits have returned or lapsed.
	PauseRemovals  bool          `msg:",omitempty"`
	ResumeRemovals bool          `msg:",omitempty"`
	ResetBreaker   *BreakerReset `msg:",omitempty"`

	OrderPurge *PurgeSelector `msg:",omitempty"`
	// CancelPurge makes purging buckets active again. Objects already removed stay in the trash.
	CancelPurge *PurgeSelector `msg:",omitempty"`

	// StepClusterTime advances cluster time by at most this much, and never past reference time.
	StepClusterTime time.Duration   `msg:",omitempty"`
	OrderRebuild    *RebuildRequest `msg:",omitempty"`

	// DeclareLost needs rpc.GateTrustedQuorum.
	DeclareLost *LossDeclaration `msg:",omitempty"`

	// PutTarget adds a target whose ID is 0, or replaces one. RemoveTarget holds a name. Both need rpc.GateEvents.
	PutTarget    *catalog.Target `msg:",omitempty"`
	RemoveTarget string          `msg:",omitempty"`

	// ReplacedQuota and ReplacedTarget hold the values from which the caller has derived SetQuota or PutTarget. If those are no longer
	// current, the change fails with rpc.CodeStaleMap.
	ReplacedQuota  *catalog.Quota  `msg:",omitempty"`
	ReplacedTarget *catalog.Target `msg:",omitempty"`

	ChangeImport *ImportChange `msg:",omitempty"`

	// ConfirmBuckets ends what a restore has suspended in these buckets.
	ConfirmBuckets []catalog.BucketID `msg:",omitempty"`
	// RecoverBucket needs rpc.GateBucketRecovery.
	RecoverBucket *BucketRecovery `msg:",omitempty"`
}

// BucketRecovery is the new catalog entry of a bucket that a restore has dropped.
type BucketRecovery struct {
	Bucket catalog.BucketID
	Name   string
	Tenant catalog.TenantID
	Policy ring.Policy
}

// TenantKeyChange holds one change that the root key RootKeyID requests through a gateway.
type TenantKeyChange struct {
	ID        RequestID
	RootKeyID string
	Create    *catalog.AccessKey `msg:",omitempty"`
	// Revoke holds the ID of the key.
	Revoke string `msg:",omitempty"`
}

// ClusterSpec describes a new cluster.
type ClusterSpec struct {
	Region         string
	PartitionCount int
	// Settings holds assignments of the form NAME=VALUE.
	Settings []string
	// Nodes are added after those that have joined with a token.
	Nodes []NodeSpec
	// ExcludedNodes names nodes that have joined by mistake. They are revoked.
	ExcludedNodes []string
	// NeedsNonce gives Nodes a catalog.Node.Nonce. Their certificates must then be issued after the initialization.
	NeedsNonce bool `msg:",omitempty"`
	// NeedsMasterKey makes the leader refuse the initialization unless a controller has one. The state machine ignores it.
	NeedsMasterKey bool `msg:",omitempty"`
}

// NodeAdmission is the join of a host that has shown a valid token.
type NodeAdmission struct {
	Node NodeSpec
	// IsExisting means that the host takes the identity of the member with the same name.
	IsExisting bool
	// IsRepeated means that the token has admitted this name before, so it may add no successor.
	IsRepeated bool
}

// NodeSpec describes a new node.
type NodeSpec struct {
	// ID is the one in the node's certificate. 0 selects the highest ID so far plus one.
	ID      ring.NodeID
	Name    string
	Zone    string
	Address string
	Devices []DeviceSpec
	// AwaitsApproval is set by the leader, for catalog.Device.AwaitsApproval.
	AwaitsApproval bool
	// Nonce is the catalog.Node.Nonce of a node that exists. It is 0 in a request.
	Nonce uint64 `json:"-" msg:",omitempty"`
}

// DeviceSpec describes a new device. Device IDs are issued in the order of the specs.
type DeviceSpec struct {
	Name   string
	Weight uint32
	Class  string `msg:",omitempty"`
}

// DeviceSelector names one device of a node, or all of them if Device is empty.
type DeviceSelector struct {
	Node   string
	Device string
}

// DeviceWeight gives the selected devices a weight.
type DeviceWeight struct {
	Selector DeviceSelector
	Weight   uint32
	// Class applies only to a new device. Its default is the class of a device that the same change removes from the node.
	Class string `msg:",omitempty"`
}

// DeviceClass gives the selected devices a class.
type DeviceClass struct {
	Selector DeviceSelector
	Class    string
}

// AnyClass is the spelling of an empty PolicyClass.Class in commands.
const AnyClass = "any"

// PolicyClass limits a policy to the devices of Class. An empty Class removes the limit.
type PolicyClass struct {
	Policy ring.Policy
	Class  string
}

// NodeAddress gives a node a new address.
type NodeAddress struct {
	Node    string
	Address string
}

// NodeZone moves a node into another zone.
type NodeZone struct {
	Node string
	Zone string
}

// MembershipChange is applied as a whole, in the order of its fields. To replace a node or a
// device, remove it and add its successor in one change. The successor may have the same name.
type MembershipChange struct {
	Remove   []DeviceSelector
	AddNodes []NodeSpec
	// AddDevices adds devices to existing nodes.
	AddDevices []DeviceWeight
	// Reweight also cancels the removal of a device that it selects, unless the name was reused.
	Reweight  []DeviceWeight
	Readdress []NodeAddress
	Rezone    []NodeZone
	// Approve names nodes that await approval, and lets them receive partitions.
	Approve []string
	// Revoke removes the named nodes and revokes their credentials without a drain. Reweight cancels both.
	Revoke []string
	// Reclassify, LimitPolicies and the classes of new devices need rpc.GateDeviceClasses.
	Reclassify    []DeviceClass `msg:",omitempty"`
	LimitPolicies []PolicyClass `msg:",omitempty"`
	// ReplaceNonces names nodes whose earlier certificates become invalid for good. It needs rpc.GateNonceReplacement.
	ReplaceNonces []string `msg:",omitempty"`
}

// Preview describes the moves that remain if a MembershipChange is applied.
type Preview struct {
	Policies []PolicyPreview `json:"policies"`
	Devices  []DevicePreview `json:"devices"`
}

// PolicyPreview counts the changes to one ring.
type PolicyPreview struct {
	Policy string `json:"policy"`
	// IsNew means that the change creates the ring.
	IsNew                bool `json:"is_new"`
	PartitionCount       int  `json:"partitions"`
	MovingPartitionCount int  `json:"moving_partitions"`
	MovingPositionCount  int  `json:"moving_positions"`
	// Members holds the devices that the ring should use after the change.
	Members []ring.DeviceID `json:"-" msg:",omitempty"`
}

// DevicePreview counts the list positions of a device, over all rings, before and after a change.
type DevicePreview struct {
	Node        string `json:"node"`
	Device      string `json:"device"`
	CountBefore int    `json:"positions_before"`
	CountAfter  int    `json:"positions_after"`
}

// TenantCreation adds a tenant with its first key.
type TenantCreation struct {
	Name string
	// AccessKey comes from GenerateAccessKey. Its Tenant is ignored.
	AccessKey catalog.AccessKey
}

// QuotaChange replaces the quota of exactly one bucket or one tenant.
type QuotaChange struct {
	Bucket catalog.BucketID
	Tenant catalog.TenantID
	Quota  catalog.Quota
}

// MoveAbort returns joint partitions to their old lists. They do not move again until ResumeMoves
// or the next membership change. With IsAll, no partition does.
type MoveAbort struct {
	IsAll      bool
	Partitions []ring.PartitionID
}

// BreakerReset closes the breaker of a tenant and clears its count. If Tenant is 0, it does so for the cluster's
// breaker and for every tripped one.
type BreakerReset struct {
	Tenant catalog.TenantID
	// Allowance is a number of further removals that count against neither breaker. It lets an
	// intended large purge finish.
	Allowance int64
}

// PurgeSelector names exactly one bucket or one tenant.
type PurgeSelector struct {
	Bucket catalog.BucketID
	Tenant catalog.TenantID
	// IsAllowed, in an order, means that the purge of these buckets counts against no breaker.
	IsAllowed bool
}

// MaxRebuildPartitionCount is the limit of RebuildRequest.Partitions.
const MaxRebuildPartitionCount = 4096

// RebuildRequest orders partitions to be rebuilt from a minority of their voters. It commits a ring epoch.
type RebuildRequest struct {
	// Partitions names current placements. An unfinished order for one of them is replaced.
	Partitions []PartitionEpoch
	// Reason is required. It is kept in the catalog.
	Reason string
	// DiscardedPartitions holds those of Partitions whose voters know a discarded placement. It needs rpc.GateDiscardedRecords.
	DiscardedPartitions []ring.PartitionID `msg:",omitempty"`
}

// LossDeclaration sets catalog.Device.IsDeclaredLost for all of Devices, or for none.
type LossDeclaration struct {
	Devices []ring.DeviceID
	// LostIncarnationSum is catalog.Map.SumLostIncarnations from before the caller checked that the other voters are intact.
	// The declaration fails with rpc.CodeConflict if a device has lost data since.
	LostIncarnationSum uint64
}
