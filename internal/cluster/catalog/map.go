// Package catalog is the controller's state as every process caches it: rings, members, tenants
// and buckets. It also defines record keys and the checks that precede all storage access.
package catalog

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/dchest/siphash"
	"github.com/tidwall/btree"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// Map is one revision of the controller's state. It and all that it points to are immutable.
type Map struct {
	Revision  Revision
	ClusterID string
	Region    string
	// ClusterVersion is the active one, or 0 for a catalog of format 1.
	ClusterVersion rpc.ClusterVersion
	// BarrierRevision is 0 until every partition has been settled under rpc.GateSettlementBarrier. It then is a revision
	// through which they are, and every later restricting change settles them before it returns.
	BarrierRevision Revision
	// Controllers is zero until their first change.
	Controllers ControllerSet
	// MasterKey encrypts new writes. It is 0 until encryption is enabled.
	MasterKey MasterKeyID
	// HashSecret keys the hash from keys to partitions.
	HashSecret [2]uint64
	// Epoch is the ring epoch.
	Epoch ring.Epoch
	// Rings holds nil for a policy that has too few nodes.
	Rings [ring.PolicyCount]*ring.Ring
	// Nodes and Devices are indexed by ID, and hold nil for unused IDs.
	Nodes    []*Node
	Devices  []*Device
	Settings Settings
	// AreRemovalsPaused means that the controllers issue no removal permit.
	AreRemovalsPaused bool
	// RebuildOrders is ordered by revision, then by partition.
	RebuildOrders []*RebuildOrder
	// TimeGaps holds the intervals that cluster time has skipped, by a step or by its slew.
	TimeGaps TimeGaps
	// TrashFreezes is ordered by tenant.
	TrashFreezes []TrashFreeze
	// LastDroppedBucket is the highest bucket ID that a restore of the controllers has skipped, from rpc.ClusterVersion3.
	LastDroppedBucket BucketID
	// FinishedDroppedBuckets is ordered, and holds the candidates for IsDroppedBucketFinished. It needs rpc.GateBucketEvidence.
	FinishedDroppedBuckets []BucketID
	// DroppedVersionings is ordered by bucket ID.
	DroppedVersionings []DroppedVersioning
	// NodeIDFloor is above the IDs of the nodes that a forced restore may have dropped, from rpc.ClusterVersion3.
	NodeIDFloor ring.NodeID
	// SkippedEpochs holds the ring epochs that each restore has skipped, from rpc.ClusterVersion3.
	SkippedEpochs []EpochRange
	// Lineage is zero until the first restore under rpc.GateCatalogLineage.
	Lineage Lineage
	// Announcement is the latest one, or nil before the first.
	Announcement *CommitAnnouncement
	// Targets is ordered by ID, and includes the removed ones.
	Targets []*Target

	// hashes holds the chain hashes of the latest consecutive revisions.
	hashes        *btree.Map[Revision, uint64]
	tenants       *btree.Map[TenantID, *Tenant]
	accessKeys    *btree.Map[string, *AccessKey]
	buckets       *btree.Map[BucketID, *Bucket]
	bucketsByName *btree.Map[string, *Bucket]
	revokedPeers  map[rpc.Peer]bool
	// latestTenantRevision is the highest Tenant.Revision.
	latestTenantRevision Revision
	// latestRebuildOrders indexes RebuildOrders.
	latestRebuildOrders map[ring.PartitionID]*RebuildOrder
	// droppedPolicy is nil unless the Map is a result of DroppedBucketSource.Current.
	droppedPolicy *ring.Policy
}

// HasRing reports whether policy is valid and has a ring.
func (m *Map) HasRing(policy ring.Policy) bool {
	return policy < ring.PolicyCount && m.Rings[policy] != nil
}

// Fingerprint tells apart the catalogs of two initializations under one cluster ID.
func (m *Map) Fingerprint() uint64 {
	return siphash.Hash(m.HashSecret[0], m.HashSecret[1], []byte(m.ClusterID))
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
	bucket := m.FindStoredBucket(key)
	if bucket == nil {
		return ring.Placement{}, rpc.Errorf(rpc.CodeInvalid, "bucket_id=%d does not exist", key.Bucket())
	}
	if key[0] == anchorTag && !m.permitsAnchors(bucket) {
		return ring.Placement{}, m.refuseStale("key=%v needs a hot bucket and a cold ring", key)
	}
	placement, _ := m.FindPlacement(m.locateInBucket(bucket, key))
	return placement, nil
}

// locateInBucket relies on the controller creating a bucket only when its ring exists.
func (m *Map) locateInBucket(bucket *Bucket, key Key) ring.PartitionID {
	policy := bucket.Policy
	switch {
	case key[0] == indexTag:
		policy = ring.Hot
	case key[0] == anchorTag && m.HasRing(ring.Cold):
		policy = ring.Cold
	}
	// The capacity keeps the copy of a usual key on the stack.
	return m.hashToPartition(policy, append(make([]byte, 0, 256), key.getHashedPrefix()...))
}

// LocateObjectName returns the partition of MakeObjectKey(bucket.ID, name), without an allocation. name must be valid.
func (m *Map) LocateObjectName(bucket *Bucket, name []byte) ring.PartitionID {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 128), objectTag), uint64(bucket.ID))
	return m.hashToPartition(bucket.Policy, append(append(key, name...), nameTerminator...))
}

func (m *Map) hashToPartition(policy ring.Policy, hashedPrefix []byte) ring.PartitionID {
	hash := siphash.Hash(m.HashSecret[0], m.HashSecret[1], hashedPrefix)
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

// GetDownSince returns the cluster time, in Unix milliseconds, at which device was marked offline, or else its node down.
func (m *Map) GetDownSince(device *Device) int64 {
	if device.IsOffline {
		return device.OfflineSince
	}
	return m.Nodes[device.Node].DownSince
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

// FindBucket returns the bucket in any state, or nil if id was never issued or IsBucketDropped holds.
func (m *Map) FindBucket(id BucketID) *Bucket {
	bucket, _ := m.buckets.Get(id)
	return bucket
}

// FindBucketByName returns nil if name is free.
func (m *Map) FindBucketByName(name string) *Bucket {
	bucket, _ := m.bucketsByName.Get(name)
	return bucket
}

// FindNodeByName returns the newest node with the name, or nil. A removed node's name may be reused.
func (m *Map) FindNodeByName(name string) *Node {
	for _, node := range slices.Backward(m.Nodes) {
		if node != nil && node.Name == name {
			return node
		}
	}
	return nil
}

// ListNodeDevices returns the devices of node in order of ID, removed ones included.
func (m *Map) ListNodeDevices(node ring.NodeID) []*Device {
	var devices []*Device
	for device := range m.AllDevices() {
		if device.Node == node {
			devices = append(devices, device)
		}
	}
	return devices
}

// FindDeviceByName returns the newest device of node with the name, or nil.
func (m *Map) FindDeviceByName(node ring.NodeID, name string) *Device {
	for _, device := range slices.Backward(m.Devices) {
		if device != nil && device.Node == node && device.Name == name {
			return device
		}
	}
	return nil
}

// FindTenantByName returns nil if no tenant has the name. It scans all tenants.
func (m *Map) FindTenantByName(name string) *Tenant {
	for tenant := range m.AllTenants() {
		if tenant.Name == name {
			return tenant
		}
	}
	return nil
}

// AllNodes iterates over the nodes in order of ID.
func (m *Map) AllNodes() iter.Seq[*Node] { return iterateSlice(m.Nodes) }

// AllDevices iterates over the devices in order of ID.
func (m *Map) AllDevices() iter.Seq[*Device] { return iterateSlice(m.Devices) }

// AllTenants iterates over the tenants in order of ID.
func (m *Map) AllTenants() iter.Seq[*Tenant] { return iterateTree(m.tenants) }

// AllAccessKeys iterates over the keys that are not revoked, in order of ID.
func (m *Map) AllAccessKeys() iter.Seq[*AccessKey] { return iterateTree(m.accessKeys) }

// AllBuckets iterates over the buckets in any state, in order of ID.
func (m *Map) AllBuckets() iter.Seq[*Bucket] { return iterateTree(m.buckets) }

// AllBucketsByName iterates over the buckets that are not finished, in order of name.
func (m *Map) AllBucketsByName() iter.Seq[*Bucket] { return iterateTree(m.bucketsByName) }

// AllPlacements iterates over the partitions of all rings in order of ID.
func (m *Map) AllPlacements() iter.Seq[ring.Placement] {
	return func(yield func(ring.Placement) bool) {
		for _, policyRing := range m.Rings {
			for index := 0; policyRing != nil && index < policyRing.PartitionCount(); index++ {
				if !yield(policyRing.Placement(index)) {
					return
				}
			}
		}
	}
}

// LatestTenantRevision returns the revision of the last restricting change to any tenant.
func (m *Map) LatestTenantRevision() Revision { return m.latestTenantRevision }

// TenantCount returns the number of tenants.
func (m *Map) TenantCount() int { return m.tenants.Len() }

// BucketCount returns the number of buckets in any state.
func (m *Map) BucketCount() int { return m.buckets.Len() }

// FindLastBucketID returns the highest ID among the buckets, or 0.
func (m *Map) FindLastBucketID() BucketID {
	id, _, _ := m.buckets.Max()
	return id
}

func iterateSlice[T any](values []*T) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, value := range values {
			if value != nil && !yield(value) {
				return
			}
		}
	}
}

func iterateTree[K cmp.Ordered, V any](tree *btree.Map[K, V]) iter.Seq[V] {
	return func(yield func(V) bool) {
		tree.Scan(func(_ K, value V) bool { return yield(value) })
	}
}

// GetNextNodeID returns the ID for a new node.
func (m *Map) GetNextNodeID() ring.NodeID { return max(1, ring.NodeID(len(m.Nodes)), m.NodeIDFloor) }
