// Package catalog is the controller's state as every process caches it: rings, members, tenants
// and buckets. It also defines record keys and the checks that precede all storage access.
package catalog

import (
	"github.com/dchest/siphash"
	"github.com/tidwall/btree"

	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

// Map is one revision of the controller's state. It and all that it points to are immutable.
type Map struct {
	Revision  Revision
	ClusterID string
	Region    string
	// HashSecret keys the hash from keys to partitions.
	HashSecret [2]uint64
	// Epoch is the ring epoch.
	Epoch ring.Epoch
	// Rings holds nil for a policy that has too few nodes.
	Rings [ring.PolicyCount]*ring.Ring
	// Nodes and Devices are indexed by ID, and hold nil for unused IDs.
	Nodes   []*Node
	Devices []*Device

	tenants       *btree.Map[TenantID, *Tenant]
	accessKeys    *btree.Map[string, *AccessKey]
	buckets       *btree.Map[BucketID, *Bucket]
	bucketsByName *btree.Map[string, *Bucket]
}

// FindPlacement returns the placement of partition.
func (m *Map) FindPlacement(partition ring.PartitionID) (ring.Placement, bool) {
	if partition.Policy() >= ring.PolicyCount {
		return ring.Placement{}, false
	}
	policyRing := m.Rings[partition.Policy()]
	if policyRing == nil || partition.Index() >= policyRing.PartitionCount() {
		return ring.Placement{}, false
	}
	return policyRing.Placement(partition.Index()), true
}

// Locate returns the placement of the partition of key.
func (m *Map) Locate(key Key) (ring.Placement, error) {
	if key.Kind() == KindInvalid {
		return ring.Placement{}, rpc.Errorf(rpc.CodeInvalid, "malformed key=%v", key)
	}
	bucket := m.FindBucket(key.Bucket())
	if bucket == nil {
		return ring.Placement{}, rpc.Errorf(rpc.CodeInvalid, "bucket_id=%d does not exist", key.Bucket())
	}
	placement, _ := m.FindPlacement(m.locateInBucket(bucket, key))
	return placement, nil
}

// locateInBucket relies on the controller creating a bucket only when its ring exists.
func (m *Map) locateInBucket(bucket *Bucket, key Key) ring.PartitionID {
	policy := bucket.Policy
	if key[0] == indexTag {
		policy = ring.Hot
	}
	hash := siphash.Hash(m.HashSecret[0], m.HashSecret[1], []byte(key.Owner()))
	return ring.MakePartitionID(policy, int(hash%uint64(m.Rings[policy].PartitionCount())))
}

// FindNode returns nil if id is unknown.
func (m *Map) FindNode(id ring.NodeID) *Node {
	if int(id) >= len(m.Nodes) {
		return nil
	}
	return m.Nodes[id]
}

// FindDevice returns nil if id is unknown.
func (m *Map) FindDevice(id ring.DeviceID) *Device {
	if int(id) >= len(m.Devices) {
		return nil
	}
	return m.Devices[id]
}

// DevicePeer returns the node that serves device. For an unknown device it is unreachable.
func (m *Map) DevicePeer(id ring.DeviceID) rpc.Peer {
	if device := m.FindDevice(id); device != nil {
		return rpc.NodePeer(device.Node)
	}
	return rpc.NodePeer(0)
}

// IsDeviceDown reports whether the controller has marked the device or its node as unusable.
func (m *Map) IsDeviceDown(id ring.DeviceID) bool {
	device := m.FindDevice(id)
	return device == nil || device.IsOffline || m.Nodes[device.Node].IsDown
}

// FindTenant returns nil if id is unknown.
func (m *Map) FindTenant(id TenantID) *Tenant {
	tenant, _ := m.tenants.Get(id)
	return tenant
}

// FindAccessKey returns nil if id is unknown or revoked.
func (m *Map) FindAccessKey(id string) *AccessKey {
	accessKey, _ := m.accessKeys.Get(id)
	return accessKey
}

// FindBucket returns the bucket in any state, or nil if id was never issued.
func (m *Map) FindBucket(id BucketID) *Bucket {
	bucket, _ := m.buckets.Get(id)
	return bucket
}

// FindBucketByName returns nil if name is free.
func (m *Map) FindBucketByName(name string) *Bucket {
	bucket, _ := m.bucketsByName.Get(name)
	return bucket
}
