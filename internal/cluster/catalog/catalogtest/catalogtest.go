// Package catalogtest builds catalog Maps for tests, without a controller. Every function that takes a
// Map returns its next revision and leaves the argument unchanged. Invalid arguments cause a panic.
package catalogtest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// The entities of the Map that NewMap returns.
const (
	ClusterID                  = "test"
	Region                     = "us-east-1"
	Tenant    catalog.TenantID = 1
	// AccessKeyID and SecretKey are the credential of Tenant.
	AccessKeyID = "test-access-key"
	SecretKey   = "test-secret-key"
	// HotBucket has the name "hot".
	HotBucket catalog.BucketID = 1
	// ColdBucket has the name "cold". It exists if there are at least 12 nodes.
	ColdBucket catalog.BucketID = 2
)

// Options describes a Map. Node i, from 1, has the name "node-i" and the single device i.
type Options struct {
	// NodeCount is the number of nodes in the rings. The default and minimum is 5.
	NodeCount int
	// SpareNodeCount is the number of further nodes, which are on no list.
	SpareNodeCount int
	// PartitionCount defaults to 8.
	PartitionCount int
	// Settings holds assignments of the form NAME=VALUE.
	Settings []string
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("catalogtest: %v", err))
	}
	return value
}

// NewMap returns a Map at ring epoch 1 whose devices are up and in incarnation 1.
func NewMap(options Options) *catalog.Map {
	nodeCount, defaults := cmp.Or(options.NodeCount, ring.Hot.MinListLength()), catalog.DefaultSettings()
	delta := catalog.Delta{
		Identity: &catalog.Identity{ClusterID: ClusterID, Region: Region, HashSecret: [2]uint64{1, 2}},
		Epoch:    1, ClusterVersion: uint8(rpc.SupportedClusterVersion), BarrierRevision: 1,
		Settings: new(mustSucceed(defaults.WithAssignments(options.Settings))),
	}
	var members []ring.Member
	for id := 1; id <= nodeCount+options.SpareNodeCount; id++ {
		node, device := ring.NodeID(id), ring.DeviceID(id)
		delta.Nodes = append(delta.Nodes, &catalog.Node{ID: node, Name: fmt.Sprintf("node-%d", id)})
		delta.Devices = append(delta.Devices, &catalog.Device{ID: device, Node: node, Name: "disk", Weight: 1, Incarnation: 1})
		members = append(members, ring.Member{Device: device, Node: node, Weight: 1})
	}
	for policy := range ring.Policy(ring.PolicyCount) {
		if policy == ring.Hot || nodeCount >= policy.MinListLength() {
			delta.NewRings = append(delta.NewRings, mustSucceed(ring.Build(policy, cmp.Or(options.PartitionCount, 8), members[:nodeCount], 1)))
		}
	}
	m, _ := AddTenant(Apply(catalog.NewMap(), delta), "test")
	for _, newRing := range delta.NewRings {
		m, _ = AddBucket(m, Tenant, newRing.Policy().String(), newRing.Policy())
	}
	return m
}

// Apply applies delta, whose Revision it sets.
func Apply(m *catalog.Map, delta catalog.Delta) *catalog.Map {
	delta.Revision = m.Revision + 1
	return mustSucceed(m.Apply(&delta))
}

// AddTenant adds a tenant with the key NAME-access-key and the secret NAME-secret-key.
func AddTenant(m *catalog.Map, name string) (*catalog.Map, catalog.TenantID) {
	id := catalog.TenantID(m.TenantCount() + 1)
	return Apply(m, catalog.Delta{
		Tenants:    []*catalog.Tenant{{ID: id, Name: name, Revision: m.Revision + 1}},
		AccessKeys: []*catalog.AccessKey{{ID: name + "-access-key", Secret: name + "-secret-key", Tenant: id}},
	}), id
}

// AddBucket adds an active bucket.
func AddBucket(m *catalog.Map, tenant catalog.TenantID, name string, policy ring.Policy) (*catalog.Map, catalog.BucketID) {
	id := catalog.BucketID(m.BucketCount() + 1)
	return Apply(m, catalog.Delta{
		Buckets: []*catalog.Bucket{{ID: id, Name: name, Tenant: tenant, Policy: policy, Revision: m.Revision + 1}},
	}), id
}

// UpdateBucket calls update on a copy of the bucket, whose Configurations is not nil, and raises its revision.
func UpdateBucket(m *catalog.Map, id catalog.BucketID, update func(*catalog.Bucket)) *catalog.Map {
	bucket := *m.FindBucket(id)
	bucket.Revision, bucket.Configurations = m.Revision+1, maps.Collect(maps.All(bucket.Configurations))
	update(&bucket)
	return Apply(m, catalog.Delta{Buckets: []*catalog.Bucket{&bucket}})
}

// UpdateDevice calls update on a copy of the device.
func UpdateDevice(m *catalog.Map, id ring.DeviceID, update func(*catalog.Device)) *catalog.Map {
	device := *m.FindDevice(id)
	update(&device)
	return Apply(m, catalog.Delta{Devices: []*catalog.Device{&device}})
}

// ChangeSettings applies assignments of the form NAME=VALUE.
func ChangeSettings(m *catalog.Map, assignments ...string) *catalog.Map {
	return Apply(m, catalog.Delta{Settings: new(mustSucceed(m.Settings.WithAssignments(assignments)))})
}

// IncrementIncarnation records a restart of the device with an intact disk.
func IncrementIncarnation(m *catalog.Map, id ring.DeviceID) *catalog.Map {
	return UpdateDevice(m, id, func(device *catalog.Device) { device.Incarnation++ })
}

// MarkLost records a restart of the device with an old or empty disk.
func MarkLost(m *catalog.Map, id ring.DeviceID) *catalog.Map {
	return UpdateDevice(m, id, func(device *catalog.Device) {
		device.Incarnation++
		device.LostIncarnation, device.UncleanIncarnation, device.UncleanRevision = device.Incarnation, device.Incarnation, m.Revision+1
	})
}

// SetNodeDown marks the node down or up.
func SetNodeDown(m *catalog.Map, id ring.NodeID, isDown bool) *catalog.Map {
	node := *m.FindNode(id)
	node.IsDown = isDown
	return Apply(m, catalog.Delta{Nodes: []*catalog.Node{&node}})
}

// GetPlacement returns the placement of a partition that exists.
func GetPlacement(m *catalog.Map, partition ring.PartitionID) ring.Placement {
	return m.Rings[partition.Policy()].Placement(partition.Index())
}

// SetPlacement gives the partition the lists at a new ring epoch. next is nil unless it is joint.
func SetPlacement(m *catalog.Map, partition ring.PartitionID, current, next ring.List) *catalog.Map {
	changes := []ring.Change{{Index: partition.Index(), Current: current, Next: next}}
	return Apply(m, catalog.Delta{Epoch: m.Epoch + 1, RingChanges: []catalog.RingChanges{{Policy: partition.Policy(), Changes: changes}}})
}

// StartMove makes the partition joint, with target as its next list.
func StartMove(m *catalog.Map, partition ring.PartitionID, target ring.List) *catalog.Map {
	return SetPlacement(m, partition, GetPlacement(m, partition).Current, target)
}

// StartReplacement starts a move that puts device at position.
func StartReplacement(m *catalog.Map, partition ring.PartitionID, position int, device ring.DeviceID) *catalog.Map {
	target := slices.Clone(GetPlacement(m, partition).Current)
	target[position] = device
	return StartMove(m, partition, target)
}

// CommitMove gives a joint partition its next list.
func CommitMove(m *catalog.Map, partition ring.PartitionID) *catalog.Map {
	return SetPlacement(m, partition, GetPlacement(m, partition).Next, nil)
}

// AbortMove returns a joint partition to its old list.
func AbortMove(m *catalog.Map, partition ring.PartitionID) *catalog.Map {
	return StartMove(m, partition, nil)
}

// OrderRebuild starts a placement epoch with a rebuild order.
func OrderRebuild(m *catalog.Map, partition ring.PartitionID) *catalog.Map {
	placement := GetPlacement(m, partition)
	changes := []ring.Change{{Index: partition.Index(), Current: placement.Current, Next: placement.Next}}
	return Apply(m, catalog.Delta{
		Epoch: m.Epoch + 1, RingChanges: []catalog.RingChanges{{Policy: partition.Policy(), Changes: changes}},
		RebuildOrders: []*catalog.RebuildOrder{{
			Revision: m.Revision + 1, Partition: partition, Epoch: m.Epoch + 1, LastBucket: HotBucket, IsAfterDiscard: m.IsEpochSkipped(placement.Epoch),
		}},
	})
}

// FinishRebuild closes the latest rebuild order of the partition.
func FinishRebuild(m *catalog.Map, partition ring.PartitionID) *catalog.Map {
	order := *m.FindLatestRebuildOrder(partition)
	order.IsFinished = true
	return Apply(m, catalog.Delta{RebuildOrders: []*catalog.RebuildOrder{&order}})
}
