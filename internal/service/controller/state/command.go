package state

import (
	"errors"
	"fmt"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file command.go -io=false -tests=false
//msgp:vartuple TenantObjectCount

const commandFormatVersion = 2

// Command is one entry of the replicated log. It holds at most one operation, with every clock
// reading and random value that the operation needs.
type Command struct {
	// ID, unless it is zero, makes a repetition return the first Result.
	ID controlapi.RequestID
	// Term is the Raft term in which the leader decided on the command, or 0 for any term.
	Term uint64
	// Node is the calling node, or the node of the calling daemon.
	Node ring.NodeID
	// Administrator is the caller of Administer, in the form ROLE-ID.
	Administrator string `msg:",omitempty"`
	// ReferenceTime is in Unix milliseconds.
	ReferenceTime int64
	// SkippedIDCount is random, so that rolled-back controllers do not give a new bucket or tenant the ID of a lost one.
	SkippedIDCount uint32 `msg:",omitempty"`
	// MemberNonce is the Nonce of each node and device that the command adds. It needs rpc.GateMemberIdentity.
	MemberNonce uint64 `msg:",omitempty"`

	Initialize   *Initialization            `msg:",omitempty"`
	Administer   *controlapi.AdminChange    `msg:",omitempty"`
	AdmitNode    *controlapi.NodeAdmission  `msg:",omitempty"`
	ChangeBucket *controlapi.BucketChange   `msg:",omitempty"`
	Start        *Start                     `msg:",omitempty"`
	Confirm      *controlapi.ConfirmRequest `msg:",omitempty"`
	Report       *Report                    `msg:",omitempty"`
	Surveys      []controlapi.SurveyReport  `msg:",omitempty"`
	AcquireLease *controlapi.LeaseRequest   `msg:",omitempty"`
	Permit       *controlapi.PermitRequest  `msg:",omitempty"`
	Tick         *Tick                      `msg:",omitempty"`
	Epoch        *EpochChange               `msg:",omitempty"`
	// Announce precedes the Epoch that commits moves. It needs rpc.GateCommitAnnouncement.
	Announce *catalog.CommitAnnouncement `msg:",omitempty"`
	// PromisedEpoch is a ring.Epoch that a disk has promised, and that a restore has not passed. It needs rpc.GatePromisedEpoch.
	PromisedEpoch uint32 `msg:",omitempty"`
	// Controllers holds the new addresses, and the version of the set that they replace. With Restore, it is the set of the Raft group.
	Controllers *catalog.ControllerSet `msg:",omitempty"`
	// Traffic needs rpc.GateTrafficAccounting.
	Traffic *controlapi.TrafficReport `msg:",omitempty"`
	// Rotate needs rpc.GateEncryption.
	Rotate *Rotation `msg:",omitempty"`
	// Fork is the catalog of Node, which the leader has not found in its history.
	Fork *HeldCatalog `msg:",omitempty"`
	// SeenClusterTime is a cluster time that Node has received, and that the leader has found to be above its own.
	SeenClusterTime int64 `msg:",omitempty"`
	// ActivateVersion is an rpc.ClusterVersion that all processes support. With Initialize, it is the cluster's first version.
	// With Restore, it becomes active in the same revision.
	ActivateVersion uint8 `msg:",omitempty"`
	// BarrierRevision is a catalog.Revision through which the leader has settled every partition.
	BarrierRevision uint64 `msg:",omitempty"`
	// ResumeHistory records that the witnesses have confirmed the catalog of controllers that may have been rolled back.
	ResumeHistory bool `msg:",omitempty"`
	// ComputeDigest makes each controller hash its state. It is not for State.Apply.
	ComputeDigest bool `msg:",omitempty"`
	// Restore holds an encoded State, which replaces one that is not initialized.
	Restore []byte `msg:",omitempty"`
	// Participants holds the nodes that have offered their catalog to the Restore.
	Participants []ring.NodeID `msg:",omitempty"`
}

// HeldCatalog identifies the catalog that a process holds.
type HeldCatalog struct {
	Revision catalog.Revision
	Hash     uint64
}

// Initialization creates the catalog.
type Initialization struct {
	Spec       controlapi.ClusterSpec
	ClusterID  string
	HashSecret [2]uint64
	// MasterKey is a catalog.MasterKeyID, or 0 for a cluster without encryption.
	MasterKey uint64 `msg:",omitempty"`
}

// Rotation makes MasterKey current, and takes the sealed secrets of AccessKeys and Targets.
type Rotation struct {
	MasterKey  catalog.MasterKeyID
	AccessKeys []*catalog.AccessKey
	Targets    []*catalog.Target `msg:",omitempty"`
	// Imports holds buckets of which only the credential of the import counts.
	Imports []*catalog.Bucket `msg:",omitempty"`
	// LostKeys has keys that an administrator has declared lost. It needs rpc.GateLostMasterKey.
	LostKeys []catalog.MasterKeyID `msg:",omitempty"`
}

// Start issues incarnations.
type Start struct {
	// Found holds the positions on the disks.
	Found []controlapi.DevicePosition
	// Observed holds reported positions, of any devices, that no Tick may have recorded yet.
	Observed []controlapi.DevicePosition
	// Known, Stopped and Damaged are those of the controlapi.StartRequest.
	Known            []catalog.Incarnation
	Stopped, Damaged []ring.DeviceID
}

// Report is the part of a controlapi.Report that is replicated.
type Report struct {
	FinishedRebuilds    []controlapi.PartitionEpoch
	Drained             []controlapi.DrainReport
	Purged              []controlapi.PurgeReport
	HasObjectCounts     bool
	ObjectCounts        []TenantObjectCount
	RefusedRemovalCount uint32
	// BucketCounts, which holds only changed counts, and Refund are set from rpc.ClusterVersion3.
	BucketCounts []controlapi.BucketObjectCount `msg:",omitempty"`
	Refund       *controlapi.PermitRefund       `msg:",omitempty"`
	// Backfill is set from rpc.GateReplication.
	Backfill catalog.BucketID `msg:",omitempty"`
	// Evidence is set from rpc.GateBucketEvidence.
	Evidence *controlapi.EvidenceReport `msg:",omitempty"`
}

// TenantObjectCount is the number of objects of one tenant that one node has counted.
type TenantObjectCount struct {
	Tenant           catalog.TenantID
	Count, ByteCount int64
}

// Tick records what the leader has observed since the previous Tick.
type Tick struct {
	// ClusterTime is in Unix milliseconds. A value below the current one is ignored.
	ClusterTime int64
	// Slew is the amount by which ClusterTime has gained on the leader's monotonic clock. It may be negative.
	Slew      time.Duration
	Positions []controlapi.DevicePosition `msg:",omitempty"`
	DownNodes []ring.NodeID               `msg:",omitempty"`
	UpNodes   []ring.NodeID               `msg:",omitempty"`
	// UnreachableNodes send heartbeats, but answer no probe of their peers.
	UnreachableNodes []ring.NodeID      `msg:",omitempty"`
	OfflineDevices   []ring.DeviceID    `msg:",omitempty"`
	OnlineDevices    []ring.DeviceID    `msg:",omitempty"`
	ExpiredLeases    []controlapi.Lease `msg:",omitempty"`
	// OverdueDevices have been down for node-out-after by the leader's monotonic clock, which also runs
	// while wrong wall clocks stop cluster time.
	OverdueDevices []ring.DeviceID `msg:",omitempty"`
	// WitnessedRevision and ReturnedNodes shorten Witnesses.Former and Witnesses.Absent.
	WitnessedRevision catalog.Revision `msg:",omitempty"`
	ReturnedNodes     []ring.NodeID    `msg:",omitempty"`
}

// EpochChange is one batch of ring changes.
type EpochChange struct {
	// Epoch must directly follow the current ring epoch.
	Epoch       ring.Epoch
	NewRings    []*ring.Ring
	RingChanges []catalog.RingChanges
}

// Encode returns a format version byte followed by the MessagePack form of c.
func (c *Command) Encode() ([]byte, error) { return c.MarshalMsg([]byte{commandFormatVersion}) }

// DecodeCommand is the inverse of Command.Encode.
func DecodeCommand(encoded []byte) (*Command, error) {
	if len(encoded) == 0 {
		return nil, errors.New("decode command: the input is empty")
	}
	if encoded[0] != commandFormatVersion {
		return nil, fmt.Errorf("decode command: unknown format_version=%d", encoded[0])
	}
	command := new(Command)
	_, err := command.UnmarshalMsg(encoded[1:])
	return command, err
}
