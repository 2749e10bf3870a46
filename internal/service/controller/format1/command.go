package format1

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file command.go -io=false -tests=false -unexported
//msgp:limit arrays:16777216
//msgp:vartuple position devicePosition partitionEpoch tenantObjectCount lease bucketRemoval permitRequest

type requestID [16]byte

type command struct {
	ID            requestID
	Term          uint64
	Node          ring.NodeID
	ReferenceTime int64

	Initialize   *initialization
	Administer   *adminChange
	AdmitNode    *nodeAdmission
	ChangeBucket *struct {
		Create    *bucketCreation
		Configure *bucketConfiguration
		SetState  *bucketTransition
	}
	Start        *start
	Confirm      *struct{ Devices []devicePosition }
	Report       *report
	AcquireLease *struct{ Name string }
	Permit       *permitRequest
	Tick         *tick
	Epoch        *epochChange
	Restore      []byte
}

type initialization struct {
	Spec struct {
		Region                  string
		PartitionCount          int
		Settings, ExcludedNodes []string
		Nodes                   []nodeSpec
	}
	ClusterID  string
	HashSecret [2]uint64
}

type adminChange struct {
	ChangeMembership                           *membershipChange
	ChangeSettings                             []string
	RevokeIdentity, RevokeAccessKey            string
	CreateTenant                               *tenantCreation
	CreateAccessKey                            *catalog.AccessKey
	SetQuota                                   *quotaChange
	AbortMoves                                 *moveAbort
	ResumeMoves, PauseRemovals, ResumeRemovals bool
	ResetBreaker                               *breakerReset
	OrderPurge, CancelPurge                    *purgeSelector
	StepClusterTime                            time.Duration
	OrderRebuild                               *rebuildRequest
}

type nodeAdmission struct {
	Node                   nodeSpec
	IsExisting, IsRepeated bool
}

type nodeSpec struct {
	ID                  ring.NodeID
	Name, Zone, Address string
	Devices             []deviceSpec
}

type deviceSpec struct {
	Name   string
	Weight uint32
}

type deviceSelector struct{ Node, Device string }

type deviceWeight struct {
	Selector deviceSelector
	Weight   uint32
}

type nodeAddress struct{ Node, Address string }

type membershipChange struct {
	Remove               []deviceSelector
	AddNodes             []nodeSpec
	AddDevices, Reweight []deviceWeight
	Readdress            []nodeAddress
	Revoke               []string
}

type tenantCreation struct {
	Name      string
	AccessKey catalog.AccessKey
}

type quotaChange struct {
	Bucket catalog.BucketID
	Tenant catalog.TenantID
	Quota  catalog.Quota
}

type moveAbort struct {
	IsAll      bool
	Partitions []ring.PartitionID
}

type breakerReset struct {
	Tenant    catalog.TenantID
	Allowance int64
}

type purgeSelector struct {
	Bucket catalog.BucketID
	Tenant catalog.TenantID
}

type rebuildRequest struct {
	Partition ring.PartitionID
	Epoch     ring.Epoch
	Reason    string
}

type bucketCreation struct {
	Tenant         catalog.TenantID
	Name           string
	Policy         ring.Policy
	Configurations map[string][]byte
}

type bucketConfiguration struct {
	Bucket     catalog.BucketID
	IfRevision catalog.Revision
	Name       string
	Document   []byte
}

type bucketTransition struct {
	Bucket     catalog.BucketID
	IfRevision catalog.Revision
	State      catalog.BucketState
}

type position struct {
	Incarnation catalog.Incarnation
	Sequence    uint64
}

type devicePosition struct {
	Device   ring.DeviceID
	Position position
}

type start struct {
	Found, Observed []devicePosition
	Known           []catalog.Incarnation
}

type partitionEpoch struct {
	Partition ring.PartitionID
	Epoch     ring.Epoch
}

type report struct {
	FinishedRebuilds []partitionEpoch
	Drained          []struct {
		Device ring.DeviceID
		Epoch  ring.Epoch
	}
	Purged              []purgeReport
	HasObjectCounts     bool
	ObjectCounts        []tenantObjectCount
	RefusedRemovalCount uint32
}

type purgeReport struct {
	Bucket     catalog.BucketID
	Revision   catalog.Revision
	Partitions []partitionEpoch
}

type tenantObjectCount struct {
	Tenant catalog.TenantID
	Count  int64
}

type lease struct {
	Node  ring.NodeID
	Name  string
	Token uint64
}

type bucketRemoval struct {
	Bucket      catalog.BucketID
	Revision    catalog.Revision
	Class       uint8
	ObjectCount uint32
}

type permitRequest struct {
	ID       requestID
	Epoch    ring.Epoch
	Lease    lease
	Removals []bucketRemoval
}

type tick struct {
	ClusterTime                                   int64
	Positions                                     []devicePosition
	DownNodes, UpNodes                            []ring.NodeID
	OfflineDevices, OnlineDevices, OverdueDevices []ring.DeviceID
	ExpiredLeases                                 []lease
}

type epochChange struct {
	Epoch       ring.Epoch
	NewRings    []*ring.Ring
	RingChanges []catalog.RingChanges
}
