package catalog

import (
	"strconv"

	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file entities.go -io=false -tests=false

// Revision counts the changes to the Map.
type Revision uint64

// BucketID identifies a bucket. IDs are positive, ascend with random gaps, and are never reused.
type BucketID uint64

// TenantID identifies a tenant. IDs start at 1 and are never reused.
type TenantID uint64

// String returns the owner ID that S3 clients see.
func (id TenantID) String() string { return strconv.FormatUint(uint64(id), 10) }

// Incarnation numbers the starts of a device, from 1.
type Incarnation uint32

// Node is a member process that serves devices.
type Node struct {
	ID      ring.NodeID
	Name    string
	Zone    string
	Address string
	// IsDown means that the controller has missed the node's heartbeats, or that IsUnreachable is set.
	IsDown bool
	// IsUnreachable means that the node sends heartbeats, but answers no probe of its peers.
	IsUnreachable bool
	// DownSince is the cluster time, in Unix milliseconds, at which IsDown was set.
	DownSince int64
	// IsRevoked means that no process accepts the credentials of the node or of its daemon.
	IsRevoked bool
	// Nonce is random, and is in the certificates of the node and of its daemon. It distinguishes the nodes to which restored controllers
	// have issued one ID. It is 0 for the initial nodes of a development cluster, and for those from before rpc.GateMemberIdentity.
	Nonce uint64 `msg:",omitempty"`
}

// Device is a disk of a node.
type Device struct {
	ID     ring.DeviceID
	Node   ring.NodeID
	Name   string
	Weight uint32
	// Class is the kind of the disk, such as "ssd", or empty. It needs rpc.GateDeviceClasses.
	Class string `msg:",omitempty"`
	// Nonce is like Node.Nonce, and is in the identity file of the disk.
	Nonce uint64 `msg:",omitempty"`
	// Incarnation is the latest one that the controller has issued.
	Incarnation Incarnation
	// LostIncarnation is the latest incarnation that started with an old or empty disk or that a declaration of loss issued, or 0.
	LostIncarnation Incarnation
	// UncleanIncarnation is the latest incarnation whose disk did not show that the previous process had stopped on it, or
	// 0. That disk may be a copy, and that process may still run. UncleanRevision is the revision that issued it.
	UncleanIncarnation Incarnation
	UncleanRevision    Revision
	// IsOffline means that the node runs but cannot use the disk.
	IsOffline bool
	// IsOut means that the controller moves partitions away because the device has stayed down.
	IsOut bool
	// IsRemoved means that an administrator has ordered the device out of the rings.
	IsRemoved bool
	// AwaitsApproval means that the device would cause far more moves than its weight explains, so it
	// receives no partition until an administrator agrees.
	AwaitsApproval bool
	// IsDrained means that the device should hold nothing, is on no list, and has reported that it
	// holds no copy that the cluster needs.
	IsDrained bool
	// OfflineSince is the cluster time, in Unix milliseconds, at which IsOffline was set.
	OfflineSince int64
	// ReturnedDisk is nil unless the latest start with a loss was that of a disk that had been replaced.
	ReturnedDisk *ReturnedDisk `msg:",omitempty"`
	// IsDeclaredLost means that an administrator has declared the disk lost, so no recovery waits for it. Incarnation is then
	// LostIncarnation and belongs to no process, and IsOffline is set. The next start clears it. It needs rpc.GateTrustedQuorum.
	IsDeclaredLost bool `msg:",omitempty"`
	// Replaced is nil unless an empty or old disk has started in place of another. It needs rpc.GateReplacedDiskList.
	Replaced *ReplacedDisks `msg:",omitempty"`
}

// ReplacedDisks holds, oldest first, the disks of a device whose return is recognized.
type ReplacedDisks struct{ Disks []ReplacedDisk }

// ReplacedDisk holds the last reported position of a disk, and the values for its ReturnedDisk.
type ReplacedDisk struct {
	Incarnation, LostIncarnation Incarnation
	Sequence                     uint64
	Epoch                        ring.Epoch
}

// ReturnedDisk describes a disk that lacks only what its replacements have acknowledged. It needs cluster version 3.
type ReturnedDisk struct {
	// StartIncarnation is that of the return. The description is void unless it is Device.LostIncarnation.
	StartIncarnation Incarnation
	// LastIncarnation and LostIncarnation are those of the device before the first replacement.
	LastIncarnation, LostIncarnation Incarnation
	// Epoch is the ring epoch at which the first replacement started.
	Epoch ring.Epoch
}

// GetSurveyIncarnation returns the lowest incarnation whose receipts and inventories still describe the disk.
func (d *Device) GetSurveyIncarnation() Incarnation {
	return max(d.LostIncarnation, d.UncleanIncarnation)
}

// IsAssignable reports whether the rings should give the device partitions.
func (d *Device) IsAssignable() bool { return d.IsInService() && !d.IsOut }

// IsInService reports whether the administrator expects the device to hold partitions.
func (d *Device) IsInService() bool { return d.Weight > 0 && !d.IsRemoved && !d.AwaitsApproval }

// IsDraining reports whether the controller waits for a drain report of d.
func (d *Device) IsDraining() bool { return !d.IsAssignable() && !d.IsDrained }

// Tenant owns buckets and access keys.
type Tenant struct {
	ID   TenantID
	Name string
	// Revision is that of the last restricting change to the tenant or its keys.
	Revision Revision
	// CreationRevision is 0 for a tenant that catalog format 1 created.
	CreationRevision Revision
	// IsPurging means that an administrator has ordered all of its buckets purged. It creates no more.
	IsPurging bool
	Quota     Quota
	// IsSuspended makes gateways refuse all of its access keys. It needs rpc.GateCredentials.
	IsSuspended bool `msg:",omitempty"`
}

// Quota limits the usage of a tenant or bucket. A field that is 0 sets no limit.
type Quota struct {
	MaxByteCount   int64
	MaxObjectCount int64
	// The rate limits cover all gateways together, and need rpc.GateRateLimits.
	MaxRequestsPerSecond int64 `msg:",omitempty"`
	MaxBytesPerSecond    int64 `msg:",omitempty"`
}

// MinBytesPerSecond is the lowest bandwidth limit. Below it, a few concurrent transfers would reach the timeouts of clients.
const MinBytesPerSecond = 1_000_000

// LimitsStorage reports whether q limits the stored bytes or objects.
func (q Quota) LimitsStorage() bool { return q.MaxByteCount != 0 || q.MaxObjectCount != 0 }

// LimitsRate reports whether q limits the requests or bytes per second.
func (q Quota) LimitsRate() bool { return q.MaxRequestsPerSecond != 0 || q.MaxBytesPerSecond != 0 }

// AccessKey is an S3 credential.
type AccessKey struct {
	ID     string
	Secret string
	Tenant TenantID
	// IsRoot lets the key read and change the policy of a bucket of Tenant even if that denies it.
	IsRoot bool
	// IsReadOnly limits the key to the operations that change nothing.
	IsReadOnly bool
	// IsAppendOnly limits the key to those, and to the creation of objects that do not exist.
	IsAppendOnly bool
	// Buckets, unless it is empty, holds the only buckets that the key may use. It then creates none.
	Buckets []BucketID
	// Prefixes, unless it is empty, holds the prefixes of the only objects in Buckets that the key may use or list.
	Prefixes []string
	// MayConfigure lets a key with Buckets configure and delete them.
	MayConfigure bool
	// MayBypassLocks lets a key with Buckets bypass governance retention and lift legal holds.
	MayBypassLocks bool
	// SealedSecret, unless it is nil, replaces Secret. It needs rpc.GateEncryption.
	SealedSecret *SealedSecret `msg:",omitempty"`

	// The remaining fields need rpc.GateCredentials.
	Label string `msg:",omitempty"`
	// CreatedAt and ExpiresAt are in Unix milliseconds, or 0. Gateways compare ExpiresAt with their wall clock, because cluster time can stop.
	CreatedAt int64 `msg:",omitempty"`
	ExpiresAt int64 `msg:",omitempty"`
	// WebIdentity, unless it is nil, lets the holder of a matching ID token obtain temporary credentials of this key.
	WebIdentity *WebIdentity `msg:",omitempty"`
}

// WebIdentity selects ID tokens of an OpenID Connect provider by their claims iss, aud and sub.
type WebIdentity struct {
	Issuer   string
	Audience string
	// Subject may contain the wildcards * and ?.
	Subject string
}

// BucketState is the stage of a bucket's life. The values are part of the disk format.
type BucketState uint8

// The bucket states.
const (
	// BucketActive serves requests.
	BucketActive BucketState = iota
	// BucketDeleting refuses client writes while DeleteBucket checks that it is empty.
	BucketDeleting
	// BucketDeleted was found empty. Its name is free.
	BucketDeleted
	// BucketPurging refuses clients by an administrator's order.
	BucketPurging
	// BucketPurged has had all of its objects removed. Its name is free.
	BucketPurged
)

func (s BucketState) String() string {
	if s > BucketPurged {
		return "invalid"
	}
	return [...]string{"active", "deleting", "deleted", "purging", "purged"}[s]
}

// Bucket is the catalog entry of a bucket. The entry of a deleted or purged bucket stays permanently.
type Bucket struct {
	ID     BucketID
	Name   string
	Tenant TenantID
	Policy ring.Policy
	State  BucketState
	// CreatedAt is in Unix milliseconds.
	CreatedAt int64
	// Revision is that of the last change to the entry.
	Revision Revision
	// Configurations holds encoded documents, such as lifecycle rules, by name. The package that
	// defines a document validates and interprets it.
	Configurations map[string][]byte
	// StateSince is the cluster time, in Unix milliseconds, at which State last changed.
	StateSince int64
	// PurgeAfter is the cluster time, in Unix milliseconds, at which the grace period of a purge ends.
	PurgeAfter int64
	Quota      Quota
	// Import is nil unless the bucket has ever had one. It needs rpc.GateImport.
	Import *Import `msg:",omitempty"`
	// Unconfirmed is set from the restore of a catalog that may be outdated until an administrator confirms the bucket.
	Unconfirmed *UnconfirmedOrders `msg:",omitempty"`
	// HasSequencerPrefix puts ID before the sequencers of its events, so that they exceed those of earlier buckets of its name. It
	// never changes, and needs rpc.GateEventDetails.
	HasSequencerPrefix bool `msg:",omitempty"`
	// RecoveredEpoch is 0 unless a restore had dropped the bucket. It then is the ring.Epoch of a restore since which its listing
	// index must have been rebuilt. It needs rpc.GateBucketRecovery.
	RecoveredEpoch uint32 `msg:",omitempty"`
}

// UnconfirmedOrders names the orders of a bucket that a restore has suspended, because the lost controllers may have withdrawn them.
type UnconfirmedOrders struct {
	// HasLifecycle suspends the LifecycleDocument.
	HasLifecycle bool
	// HasPurge means that the restore has canceled a purge order.
	HasPurge bool
	// HasImport keeps the open Import paused, and its link from sending. ResumesImport means that it was not paused before.
	HasImport, ResumesImport bool
	// HasVersioning means that the VersioningDocument is that of the backup, so a suspension of versioning may have ended.
	HasVersioning bool `msg:",omitempty"`
}

// IsFinished reports whether the bucket is deleted or purged. Neither state ever changes.
func (b *Bucket) IsFinished() bool { return b.State == BucketDeleted || b.State == BucketPurged }

// RebuildOrder is an administrator's consent to rebuild a partition from a minority of its voters.
// The entry stays permanently, as an audit record.
type RebuildOrder struct {
	// Revision is the one that added the order. With Partition, it identifies the order.
	Revision  Revision
	Partition ring.PartitionID
	// Epoch is the placement epoch that the order started, and the only one at which it is valid.
	Epoch ring.Epoch
	// OrderedAt is in Unix milliseconds of cluster time.
	OrderedAt int64
	Reason    string
	// IsFinished means that the partition was rebuilt, or that a later order or a restore has followed, so this one permits nothing more.
	IsFinished bool
	// LastBucket is the highest bucket ID at the time of the order, or 0 before rpc.ClusterVersion3.
	// The listing indexes of the buckets through it need a rebuild.
	LastBucket BucketID `msg:",omitempty"`
	// IsAfterDiscard means that a restore has discarded a placement of Partition, so a node of the previous release waits for every device that may hold
	// its records. It needs rpc.GateDiscardedRecords.
	IsAfterDiscard bool `msg:",omitempty"`
}

// Identity holds the properties of a cluster that never change.
type Identity struct {
	ClusterID  string
	Region     string
	HashSecret [2]uint64
}
