package controlapi

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file status_messages.go -io=false -tests=false
//msgp:limit arrays:1048576 maps:64

// Status is the leader's view of the cluster. Revision is 0 before initialization.
type Status struct {
	ClusterID string           `json:"cluster_id"`
	LeaderID  uint32           `json:"leader_id"`
	Revision  catalog.Revision `json:"revision"`
	Epoch     ring.Epoch       `json:"ring_epoch"`
	// ClusterVersion is the active one. OutdatedProcesses keep a higher one, which the leader supports, from becoming active.
	ClusterVersion    uint8    `json:"cluster_version"`
	OutdatedProcesses []string `json:"outdated_processes,omitempty"`
	// AwaitsFirstBarrier means that the version is active, and that not all partitions of an earlier release are settled yet.
	AwaitsFirstBarrier bool `json:"awaits_first_barrier,omitempty" msg:",omitempty"`
	// MasterKeyID is empty until encryption is enabled. MasterKeyErrors names the controllers that fail to store the key.
	MasterKeyID     string   `json:"master_key_id" msg:",omitempty"`
	MissingKeyID    string   `json:"missing_master_key_id,omitempty" msg:",omitempty"`
	MasterKeyErrors []string `json:"master_key_errors,omitempty" msg:",omitempty"`
	// MissingFormerKeyIDs names the keys of earlier recovery keys that the disks have recorded and the controllers lack.
	MissingFormerKeyIDs []string `json:"missing_former_master_key_ids,omitempty" msg:",omitempty"`
	// ForkEvidence, unless it is empty, says which node holds a catalog that the controllers have lost.
	ForkEvidence string `json:"fork_evidence,omitempty"`
	// IsUnconfirmed means that the controllers may have been rolled back, and wait for MissingWitnessCount of SilentWitnesses.
	// Otherwise SilentWitnesses is empty, unless so many witnesses are down that no change is acknowledged.
	IsUnconfirmed       bool     `json:"catalog_unconfirmed,omitempty" msg:",omitempty"`
	SilentWitnesses     []string `json:"silent_witnesses,omitempty" msg:",omitempty"`
	MissingWitnessCount int      `json:"missing_witness_count,omitempty" msg:",omitempty"`
	// IsStateDisputed means that the controllers' states differ, and that no majority confirms the leader's.
	IsStateDisputed bool `json:"state_disputed"`
	// ClusterTime and ReferenceTime are in Unix milliseconds.
	ClusterTime   int64 `json:"cluster_time_ms"`
	ReferenceTime int64 `json:"reference_time_ms"`

	UpNodeCount int `json:"nodes_up"`
	// DownNodeCount omits removed nodes that are on no list.
	DownNodeCount int `json:"nodes_down"`
	// MovingPartitionCount counts the joint partitions and those that wait to move.
	MovingPartitionCount int `json:"moving_partitions"`
	JointPartitionCount  int `json:"joint_partitions"`
	// HasHeldMoves means that an abort holds moves back. HeldPartitionCount of them would start otherwise.
	HasHeldMoves       bool `json:"moves_held"`
	HeldPartitionCount int  `json:"held_partitions"`

	AreRemovalsPaused       bool               `json:"removals_paused"`
	RefusedRemovalCount     uint64             `json:"refused_removals"`
	IsClusterBreakerTripped bool               `json:"cluster_breaker_tripped"`
	TrippedTenants          []catalog.TenantID `json:"tripped_tenants"`

	Statistics  Statistics         `json:"statistics"`
	Redundancy  RedundancyStatus   `json:"redundancy"`
	Nodes       []NodeStatus       `json:"nodes"`
	Controllers []ControllerStatus `json:"controllers"`
	// ControllerSet is nil until the first change of the controllers.
	ControllerSet *catalog.ControllerSet `json:"-" msg:",omitempty"`
	// PendingNodes have joined and wait for the initialization.
	PendingNodes []NodeStatus `json:"pending_nodes,omitempty"`
}

// IsHalted reports whether the leader refuses changes, permits and requests for its catalog.
func (s *Status) IsHalted() bool { return s.ForkEvidence != "" || s.IsStateDisputed || s.IsUnconfirmed }

// ControllerStatus is the state of one controller at the leader's latest probe.
type ControllerStatus struct {
	ID          uint32 `json:"id"`
	Address     string `json:"address"`
	IsReachable bool   `json:"reachable"`
	// IsVoter means that the controller has caught up since it started.
	IsVoter bool `json:"voter"`
	// HasClockSkew means that its wall clock is over an hour from the controllers' median, so it may
	// refuse valid certificates, and it gives up leadership.
	HasClockSkew bool `json:"clock_skew"`
	// IsForeign means that its data directory belongs to another Raft group, such as the one before a restore.
	IsForeign bool `json:"foreign"`
}

// NodeStatus is the state of one node.
type NodeStatus struct {
	ID        ring.NodeID `json:"id"`
	Name      string      `json:"name"`
	Zone      string      `json:"zone"`
	Address   string      `json:"address"`
	IsDown    bool        `json:"down"`
	IsRevoked bool        `json:"revoked"`
	// IsUnreachable means that the node is down although it sends heartbeats: its peers cannot reach Address.
	IsUnreachable bool `json:"unreachable"`
	// UnreachablePeers names the nodes that are up, but do not answer the probes of this one.
	UnreachablePeers []string `json:"unreachable_peers,omitempty"`
	AwaitsApproval   bool     `json:"awaits_approval"`
	// Slowness is that of the latest heartbeat, unless the node is down.
	Slowness []Slowness `json:"slowness,omitempty" msg:",omitempty"`
	// HasHeartbeat means that this leader has had a heartbeat since the node last started. Without
	// one, Statistics and the usage of the devices are unknown and zero.
	HasHeartbeat bool `json:"has_heartbeat"`
	// HeartbeatAge is the time since the leader received it.
	HeartbeatAge      time.Duration    `json:"heartbeat_age_ns"`
	Repair            RepairState      `json:"repair"`
	Revision          catalog.Revision `json:"revision"`
	IsSafeToSwitchOff bool             `json:"safe_to_switch_off"`
	Statistics        Statistics       `json:"statistics"`
	Devices           []DeviceStatus   `json:"devices"`
}

// DeviceStatus is the state of one device.
type DeviceStatus struct {
	ID          ring.DeviceID       `json:"id"`
	Name        string              `json:"name"`
	Weight      uint32              `json:"weight"`
	Class       string              `json:"class" msg:",omitempty"`
	Incarnation catalog.Incarnation `json:"incarnation"`
	IsOffline   bool                `json:"offline"`
	IsOut       bool                `json:"out"`
	IsRemoved   bool                `json:"removed"`
	IsDrained   bool                `json:"drained"`
	// IsDeclaredLost is that of catalog.Device.
	IsDeclaredLost bool `json:"declared_lost" msg:",omitempty"`
	// PartitionCount is the number of placements that list the device.
	PartitionCount int   `json:"partitions"`
	UsedBytes      int64 `json:"used_bytes"`
	CapacityBytes  int64 `json:"capacity_bytes"`
	// CorruptCopyCount counts the copies that reads have found corrupt since the device started.
	CorruptCopyCount int64 `json:"corrupt_copies"`
	// AuditedAt is the cluster time, in Unix milliseconds, at which the last audit of all copies ended, or 0.
	AuditedAt int64 `json:"audited_at_ms"`
	// IsAuditOverdue means that no audit has ended for audit-period.
	IsAuditOverdue bool `json:"audit_overdue"`
}

// NeedsAudit reports whether the audit is overdue on a device that the cluster relies on and can read.
func (d DeviceStatus) NeedsAudit() bool { return d.IsAuditOverdue && !d.IsOffline && !d.IsEmptied() }

// IsEmptied reports whether the device takes no new data, so that its space is not the cluster's capacity.
func (d DeviceStatus) IsEmptied() bool { return d.IsDrained || d.IsRemoved && d.PartitionCount == 0 }
