package catalog

import "ringstore/internal/ring"

//go:generate go tool msgp -file entities.go -io=false -tests=false

// Revision counts the changes to the Map.
type Revision uint64

// BucketID identifies a bucket. IDs start at 1 and are never reused.
type BucketID uint64

// TenantID identifies a tenant. IDs start at 1 and are never reused.
type TenantID uint64

// Incarnation numbers the starts of a device, from 1.
type Incarnation uint32

// Node is a member process that serves devices.
type Node struct {
	ID      ring.NodeID
	Name    string
	Zone    string
	Address string
	// IsDown means that the controller has missed the node's heartbeats.
	IsDown bool
	// DownSince is the cluster time, in Unix milliseconds, at which IsDown was set.
	DownSince int64
}

// Device is a disk of a node.
type Device struct {
	ID     ring.DeviceID
	Node   ring.NodeID
	Name   string
	Weight uint32
	// Incarnation is the latest one that the controller has issued.
	Incarnation Incarnation
	// LostIncarnation is the latest incarnation that started with an old or empty disk, or 0.
	LostIncarnation Incarnation
	// IsOffline means that the node runs but cannot use the disk.
	IsOffline bool
}

// Tenant owns buckets and access keys.
type Tenant struct {
	ID   TenantID
	Name string
	// Revision is that of the last restricting change to the tenant or its keys.
	Revision Revision
}

// AccessKey is an S3 credential.
type AccessKey struct {
	ID     string
	Secret string
	Tenant TenantID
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

// Bucket is the catalog entry of a bucket. The entry of a deleted or purged bucket stays for good.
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
}
