package controlapi

import (
	"cmp"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file node_messages.go -io=false -tests=false
//msgp:limit arrays:1048576 maps:64
//msgp:vartuple Position DevicePosition DeviceHeartbeat PeerProbe LeaderTime Heartbeat HeartbeatReply PartitionEpoch BucketObjectCount

// Position is how far a device's log is durable. It is zero for an empty disk.
type Position struct {
	Incarnation catalog.Incarnation
	Sequence    uint64
}

// Compare orders positions by incarnation, then by sequence.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Incarnation, other.Incarnation), cmp.Compare(p.Sequence, other.Sequence))
}

// DevicePosition is the Position of one device.
type DevicePosition struct {
	Device   ring.DeviceID
	Position Position
}

// StartRequest reports what a node found on its disks.
type StartRequest struct {
	ID      RequestID
	Devices []DevicePosition
	// Known, unless it is empty, holds the incarnation of each of Devices in the catalog of the caller.
	Known []catalog.Incarnation
	// Stopped holds the devices on whose disks the previous incarnation has recorded its stop.
	Stopped []ring.DeviceID
	// Damaged holds the devices that know that they have lost data, whatever their positions are.
	Damaged []ring.DeviceID
	// Witnessed is as in a Heartbeat.
	Witnessed []DevicePosition
	// MasterKey is the highest catalog.MasterKeyID on the disks. It is 0 unless rpc.GateEncryption has been active.
	MasterKey uint64 `msg:",omitempty"`
}

// PositionAnnouncement gives another node the durable positions of the caller's devices.
type PositionAnnouncement struct{ Devices []DevicePosition }

// StartedDevice is the controller's answer for one device.
type StartedDevice struct {
	Incarnation catalog.Incarnation
	// HasLostData means that the disk is old or empty. Device.LostIncarnation is then Incarnation.
	HasLostData bool
	// IsFirst means that no incarnation of the device was ever confirmed, so it has never voted.
	IsFirst bool
}

// StartReply answers a StartRequest.
type StartReply struct {
	// Revision contains the new incarnations.
	Revision catalog.Revision
	// Devices is in the order of the request.
	Devices []StartedDevice
	// MasterKeys has the latest catalog.MasterKeyID of each recovery key that the controllers have, for the disks to record.
	MasterKeys []uint64 `msg:",omitempty"`
}

// ConfirmRequest reports the positions of devices that have persisted their new incarnations.
type ConfirmRequest struct{ Devices []DevicePosition }

// DeviceHeartbeat is the state of one device.
type DeviceHeartbeat struct {
	Device ring.DeviceID
	// Position must be durable: a disk that later starts below it is treated as old.
	Position      Position
	UsedBytes     int64
	CapacityBytes int64
	IsOffline     bool
	// CorruptCopyCount counts the copies that reads have found corrupt since the device started.
	CorruptCopyCount int64
	// AuditedAt and IsAuditOverdue are those of DeviceStatus.
	AuditedAt      int64
	IsAuditOverdue bool
	// DiscardedPartitions holds, in order, the partitions of the device's replicas that Statistics.DiscardedEpochCount counts. It only
	// affects the order of moves, so it needs no cluster version: an earlier release skips it.
	DiscardedPartitions []ring.PartitionID
	// ConfirmedMoves holds, in order, the moves from before the restore at Heartbeat.RestoreEpoch in which the device is an active
	// voter and knows no discarded placement. It is empty before rpc.ClusterVersion3.
	ConfirmedMoves []ring.PartitionID
	// EmptiedMoves holds, in order, the partitions in which the device has lost data, and which either move or do not list it.
	EmptiedMoves []ring.PartitionID `msg:",omitempty"`
}

// Statistics holds a node's gauges. Status sums them over the nodes that are up.
type Statistics struct {
	RecoveringPartitionCount int64 `json:"recovering_partitions"`
	DegradedObjectCount      int64 `json:"degraded_objects"`
	LostObjectCount          int64 `json:"lost_objects"`
	// ScanningPartitionCount counts the partitions whose degraded objects repair has not all found yet.
	ScanningPartitionCount int64 `json:"scanning_partitions"`
	// DiscardedEpochCount counts the recovering replicas that have promised a ballot of a placement that a restore has discarded.
	DiscardedEpochCount int64 `json:"-" msg:",omitempty"`
	// RinglessReplicaCount counts the replicas of a ring that the restored catalog lacks.
	RinglessReplicaCount int64 `json:"-" msg:",omitempty"`
	// PartialReplicaCount counts the replicas that have recovered without a key that they had lost.
	PartialReplicaCount int64 `json:"-" msg:",omitempty"`
	// UndecidedKeyCount counts the keys whose coordinators wait for a silent device.
	UndecidedKeyCount int64             `json:"-" msg:",omitempty"`
	Transitions       TransitionBacklog `json:"transitions"`
}

// TransitionBacklog is an estimate of the versions whose transitions are due.
type TransitionBacklog struct {
	VersionCount int64 `json:"versions" msg:",omitempty"`
	// ByteCount is the size of those that are still replicated.
	ByteCount int64 `json:"bytes" msg:",omitempty"`
	// RemainingSeconds follows from the recent rate of the slowest node that has finished a copy. It is 0 if none has.
	RemainingSeconds int64 `json:"remaining_seconds" msg:",omitempty"`
}

// Add adds every gauge of other to s.
func (s *Statistics) Add(other Statistics) {
	s.RecoveringPartitionCount += other.RecoveringPartitionCount
	s.DegradedObjectCount += other.DegradedObjectCount
	s.LostObjectCount += other.LostObjectCount
	s.ScanningPartitionCount += other.ScanningPartitionCount
	s.DiscardedEpochCount += other.DiscardedEpochCount
	s.RinglessReplicaCount += other.RinglessReplicaCount
	s.PartialReplicaCount += other.PartialReplicaCount
	s.UndecidedKeyCount += other.UndecidedKeyCount
	s.Transitions.VersionCount += other.Transitions.VersionCount
	s.Transitions.ByteCount += other.Transitions.ByteCount
	s.Transitions.RemainingSeconds = max(s.Transitions.RemainingSeconds, other.Transitions.RemainingSeconds)
}

// PeerProbe is the result of a node's recent probes of another.
type PeerProbe struct {
	Node ring.NodeID
	// FailingFor is the time for which every probe has failed, or 0 if the latest one was answered.
	FailingFor time.Duration
}

// LeaderTime is a reading of the monotonic clock of one leader.
type LeaderTime struct {
	// ElectedAt, in Unix nanoseconds, identifies the leader.
	ElectedAt int64
	Elapsed   time.Duration
}

// Heartbeat is sent by every node once a second.
type Heartbeat struct {
	// Revision is the one that the node has persisted. The Follower sets it.
	Revision   catalog.Revision
	Devices    []DeviceHeartbeat
	Statistics Statistics
	Probes     []PeerProbe
	Repair     RepairState
	// CollectedAt precedes the collection of the other fields. The Follower sets it.
	CollectedAt LeaderTime
	// Witnessed holds the positions that other nodes have announced to this one.
	Witnessed []DevicePosition
	// RestoreEpoch is that of the catalog to which each DeviceHeartbeat.ConfirmedMoves refers.
	RestoreEpoch ring.Epoch
	// PromisedEpoch is the highest ring.Epoch of a replica's promise, if that is above the one of a restored catalog, and otherwise 0.
	PromisedEpoch uint32 `msg:",omitempty"`
	// FormerMasterKeys has the latest catalog.MasterKeyID of each earlier recovery key that the disks have recorded.
	FormerMasterKeys []uint64 `msg:",omitempty"`
	// Slowness needs rpc.GateVersion6.
	Slowness []Slowness
}

// Slowness describes a node or device that has stayed much slower than its peers.
type Slowness struct {
	// Device is 0 for the node.
	Device ring.DeviceID `json:"device,omitempty"`
	// Cause is "cpu", "disk" or "network".
	Cause string `json:"cause"`
	// Level is a loadsignal.Level.
	Level uint8 `json:"level"`
	// Delay was the last excessive one, when three quarters of the peers had at most PeerDelay.
	Delay     time.Duration `json:"delay_ns"`
	PeerDelay time.Duration `json:"peer_delay_ns"`
}

// MaxDiscardedPartitionCount bounds DeviceHeartbeat.DiscardedPartitions and DeviceHeartbeat.EmptiedMoves.
const MaxDiscardedPartitionCount = 1 << 16

// HeartbeatReply grants a CatalogLease, which counts once the node has Revision.
type HeartbeatReply struct {
	Revision catalog.Revision
	// CatalogLeaseDuration runs from before the Heartbeat was sent.
	CatalogLeaseDuration time.Duration
	Time                 LeaderTime
}

// PartitionEpoch names one placement of a partition.
type PartitionEpoch struct {
	Partition ring.PartitionID
	Epoch     ring.Epoch
}

// Report holds facts that a node has established; any of its fields may be set. An entry that is
// stale, or that names a partition of which the node is not a primary, is ignored: the node reports
// again for as long as its Map shows that the entry is needed.
type Report struct {
	ID RequestID
	// FinishedMoves names joint placements whose new list is complete. The next batched ring epoch
	// commits them.
	FinishedMoves []PartitionEpoch `msg:",omitempty"`
	// FinishedRebuilds names the placements of rebuild orders that have been carried out.
	FinishedRebuilds []PartitionEpoch `msg:",omitempty"`
	Drained          []DrainReport    `msg:",omitempty"`
	Purged           []PurgeReport    `msg:",omitempty"`
	ObjectCounts     *ObjectCounts    `msg:",omitempty"`
	// RefusedRemovalCount is the number of removal requests that the node has refused since its last
	// report, without those for which the controller refused the permit.
	RefusedRemovalCount uint32 `msg:",omitempty"`
	// Refund requires rpc.ClusterVersion3.
	Refund *PermitRefund `msg:",omitempty"`
	// Backfill, unless it is 0, is a linked bucket whose other site has lost events. It requires rpc.GateReplication.
	Backfill catalog.BucketID `msg:",omitempty"`
	// Evidence requires rpc.GateBucketEvidence.
	Evidence *EvidenceReport `msg:",omitempty"`
}

// DrainReport states that a device of the node holds nothing that the cluster needs at a ring epoch.
type DrainReport struct {
	Device ring.DeviceID
	Epoch  ring.Epoch
}

// PurgeReport states that partitions hold no object of a purging bucket.
type PurgeReport struct {
	Bucket catalog.BucketID
	// Revision is that of the bucket's entry, which identifies the purge order.
	Revision   catalog.Revision
	Partitions []PartitionEpoch
}

// ObjectCounts holds the counts from which the breakers' limits follow. Each replaces the earlier count of its
// bucket. Before rpc.ClusterVersion3, they replace those of the node, and the controller sums all nodes.
type ObjectCounts struct{ Buckets []BucketObjectCount }

// BucketObjectCount is the number and size of the versions and uploads of one bucket.
type BucketObjectCount struct {
	Bucket           catalog.BucketID
	Count, ByteCount uint64
	// ColdClassCount is the share of Count that has a cold storage class. The leader ignores it before rpc.GateColdClassCounts.
	ColdClassCount uint64
}
