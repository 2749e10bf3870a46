package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// MaxMemberID bounds node and device IDs, which index slices.
const MaxMemberID = 1 << 20

// treeCopyMutex serializes btree.Map.Copy, which writes a field of its source that readers do not use.
var treeCopyMutex sync.Mutex

// NewMap returns the Map of a cluster that is not initialized. Its revision is 0.
func NewMap() *Map {
	return &Map{
		Settings:      DefaultSettings(),
		hashes:        new(btree.Map[Revision, uint64]),
		tenants:       new(btree.Map[TenantID, *Tenant]),
		accessKeys:    new(btree.Map[string, *AccessKey]),
		buckets:       new(btree.Map[BucketID, *Bucket]),
		bucketsByName: new(btree.Map[string, *Bucket]),
	}
}

// Apply returns the next revision of m. The result shares what is unchanged with m, and retains the
// entities of delta. The cost is logarithmic in the number of buckets, tenants and keys.
func (m *Map) Apply(delta *Delta) (*Map, error) {
	if delta.Revision != m.Revision+1 {
		return nil, fmt.Errorf("apply catalog delta: revision=%d does not follow current_revision=%d", delta.Revision, m.Revision)
	}
	if slices.Contains(delta.NewRings, nil) || slices.Contains(delta.Nodes, nil) || slices.Contains(delta.Devices, nil) ||
		slices.Contains(delta.RebuildOrders, nil) || slices.Contains(delta.Targets, nil) ||
		slices.Contains(delta.Tenants, nil) || slices.Contains(delta.AccessKeys, nil) || slices.Contains(delta.Buckets, nil) {
		return nil, fmt.Errorf("apply catalog delta: revision=%d holds a nil entity", delta.Revision)
	}
	next := *m
	next.Revision = delta.Revision
	if err := next.applyHashes(delta.Hashes); err != nil {
		return nil, fmt.Errorf("apply catalog delta: revision=%d: %w", delta.Revision, err)
	}
	next.applyProperties(delta)
	next.applyTimeGaps(delta)
	next.applyTenants(delta)
	next.applyTargets(delta.Targets)
	if err := errors.Join(next.applyMembers(delta), next.applyRings(delta), next.applyBuckets(delta.Buckets),
		next.applyRevocations(delta.RevokedIdentities)); err != nil {
		return nil, fmt.Errorf("apply catalog delta: revision=%d: %w", delta.Revision, err)
	}
	return &next, nil
}

func (m *Map) applyProperties(delta *Delta) {
	if identity := delta.Identity; identity != nil {
		m.ClusterID, m.Region, m.HashSecret = identity.ClusterID, identity.Region, identity.HashSecret
	}
	m.ClusterVersion = max(m.ClusterVersion, rpc.ClusterVersion(delta.ClusterVersion))
	m.BarrierRevision = max(m.BarrierRevision, Revision(delta.BarrierRevision))
	m.MasterKey = max(m.MasterKey, MasterKeyID(delta.MasterKey))
	m.LastDroppedBucket = max(m.LastDroppedBucket, BucketID(delta.LastDroppedBucket))
	m.NodeIDFloor = max(m.NodeIDFloor, ring.NodeID(delta.NodeIDFloor))
	m.SkippedEpochs = append(slices.Clip(m.SkippedEpochs), delta.SkippedEpochs...)
	m.Announcement = cmp.Or(delta.Announcement, m.Announcement)
	if len(delta.FinishedDroppedBuckets) > 0 {
		m.FinishedDroppedBuckets = slices.Concat(m.FinishedDroppedBuckets, delta.FinishedDroppedBuckets)
		slices.Sort(m.FinishedDroppedBuckets)
	}
	if len(delta.DroppedVersionings) > 0 {
		m.DroppedVersionings = slices.Concat(m.DroppedVersionings, delta.DroppedVersionings)
		slices.SortFunc(m.DroppedVersionings, compareDroppedVersionings)
	}
	if delta.Lineage != nil {
		m.Lineage = *delta.Lineage
	}
	if delta.Controllers != nil {
		m.Controllers = *delta.Controllers
	}
	if delta.Settings != nil {
		m.Settings = *delta.Settings
	}
	if delta.AreRemovalsPaused != nil {
		m.AreRemovalsPaused = *delta.AreRemovalsPaused
	}
	m.applyRebuildOrders(delta.RebuildOrders)
}

// replaceByID returns a copy of entities, which is indexed by ID, that contains updates.
func replaceByID[T any](entities, updates []*T, getID func(*T) int) ([]*T, error) {
	if len(updates) == 0 {
		return entities, nil
	}
	entities = slices.Clone(entities)
	for _, update := range updates {
		id := getID(update)
		if id < 1 || id > MaxMemberID {
			return nil, fmt.Errorf("member_id=%d is not between 1 and %d", id, MaxMemberID)
		}
		entities = append(entities, make([]*T, max(0, id+1-len(entities)))...)
		entities[id] = update
	}
	return entities, nil
}

func (m *Map) applyMembers(delta *Delta) (err error) {
	if m.Nodes, err = replaceByID(m.Nodes, delta.Nodes, func(node *Node) int { return int(node.ID) }); err != nil {
		return err
	}
	for _, device := range delta.Devices {
		if m.FindNode(device.Node) == nil {
			return fmt.Errorf("device=%d belongs to unknown node=%d", device.ID, device.Node)
		}
	}
	m.Devices, err = replaceByID(m.Devices, delta.Devices, func(device *Device) int { return int(device.ID) })
	return err
}

func (m *Map) applyRings(delta *Delta) (err error) {
	if delta.Epoch == 0 && len(delta.NewRings)+len(delta.RingChanges) == 0 {
		return nil
	}
	if delta.Epoch <= m.Epoch {
		return fmt.Errorf("epoch=%d is not above current_epoch=%d", delta.Epoch, m.Epoch)
	}
	m.Epoch = delta.Epoch
	for _, newRing := range delta.NewRings {
		if m.HasRing(newRing.Policy()) {
			return fmt.Errorf("policy=%v already has a ring", newRing.Policy())
		}
		m.Rings[newRing.Policy()] = newRing
	}
	for _, update := range delta.RingChanges {
		if !m.HasRing(update.Policy) {
			return fmt.Errorf("policy=%d has no ring", update.Policy)
		}
		if m.Rings[update.Policy], err = m.Rings[update.Policy].Apply(m.Epoch, update.Changes); err != nil {
			return err
		}
	}
	return nil
}

func copyTree[K cmp.Ordered, V any](tree *btree.Map[K, V]) *btree.Map[K, V] {
	treeCopyMutex.Lock()
	defer treeCopyMutex.Unlock()
	return tree.Copy()
}

func (m *Map) applyTenants(delta *Delta) {
	if len(delta.Tenants)+len(delta.AccessKeys)+len(delta.RevokedAccessKeys) == 0 {
		return
	}
	m.tenants, m.accessKeys = copyTree(m.tenants), copyTree(m.accessKeys)
	for _, tenant := range delta.Tenants {
		m.tenants.Set(tenant.ID, tenant)
		m.latestTenantRevision = max(m.latestTenantRevision, tenant.Revision)
	}
	for _, accessKey := range delta.AccessKeys {
		m.accessKeys.Set(accessKey.ID, accessKey)
	}
	for _, id := range delta.RevokedAccessKeys {
		m.accessKeys.Delete(id)
	}
}

func (m *Map) applyBuckets(buckets []*Bucket) error {
	if len(buckets) == 0 {
		return nil
	}
	m.buckets, m.bucketsByName = copyTree(m.buckets), copyTree(m.bucketsByName)
	for _, bucket := range buckets {
		if !m.HasRing(bucket.Policy) {
			return fmt.Errorf("bucket_id=%d has policy=%d, which has no ring", bucket.ID, bucket.Policy)
		}
		m.buckets.Set(bucket.ID, bucket)
		if !bucket.IsFinished() {
			m.bucketsByName.Set(bucket.Name, bucket)
		} else if holder := m.FindBucketByName(bucket.Name); holder != nil && holder.ID == bucket.ID {
			m.bucketsByName.Delete(bucket.Name)
		}
	}
	return nil
}
