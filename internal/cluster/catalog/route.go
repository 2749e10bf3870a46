package catalog

import (
	"fmt"
	"slices"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file route.go -io=false -tests=false
//msgp:tuple Route
//msgp:ignore Access

// Route addresses a data request to one device in one placement of a partition.
type Route struct {
	Partition ring.PartitionID
	Epoch     ring.Epoch
	Device    ring.DeviceID
	// Revision is that of the sender's Map. A receiver that is behind fetches it.
	Revision Revision
	// Incarnation is the latest one of Device that the sender knows. A process with an earlier one refuses the request.
	Incarnation Incarnation
}

// Access states under which catalog revision a client request was authorized. It is zero for
// internal work.
type Access struct {
	Tenant   TenantID
	Revision Revision
	// LineageID is the Map.Lineage.ID of that revision.
	LineageID uint64
	// SourceBucket, unless it is 0, is the other bucket from which a copy has read. It needs rpc.GateVersion6.
	SourceBucket BucketID
}

// AllBucketsFlag, from rpc.ClusterVersion3, marks the Tenant of an Access that a change of any bucket of that tenant voids.
const AllBucketsFlag = TenantID(1) << 63

// MakeRoute returns the Route to device in placement.
func (m *Map) MakeRoute(placement ring.Placement, device ring.DeviceID) Route {
	route := Route{Partition: placement.Partition, Epoch: placement.Epoch, Device: device, Revision: m.Revision}
	if entry := m.FindDevice(device); entry != nil {
		route.Incarnation = entry.Incarnation
	}
	return route
}

// CheckIncarnation fails if route or m shows that a later incarnation of route.Device has superseded served.
func (m *Map) CheckIncarnation(route Route, served Incarnation) error {
	latest := route.Incarnation
	if entry := m.FindDevice(route.Device); entry != nil {
		latest = max(latest, entry.Incarnation)
	}
	if served < latest {
		return rpc.Errorf(rpc.CodeUnreachable, "incarnation=%d of device=%d is superseded by incarnation=%d", served, route.Device, latest)
	}
	return nil
}

// CheckKnowsIncarnations refuses a sender that may count a vote or a receipt from a superseded incarnation of one of devices.
func (m *Map) CheckKnowsIncarnations(route Route, devices ring.List) error {
	if route.Revision >= m.Revision {
		return nil
	}
	for _, device := range devices {
		if required := m.FindDevice(device).UncleanRevision; route.Revision < required {
			return m.refuseStale("request_revision=%d predates the start of device=%d at revision=%d", route.Revision, device, required)
		}
	}
	return nil
}

// CheckRoute returns the placement that route names, if it is current and lists route.Device.
func (m *Map) CheckRoute(route Route) (ring.Placement, error) {
	placement, found := m.FindPlacement(route.Partition)
	switch {
	case !found:
		return placement, m.refuseUnknown(route, "partition=%v does not exist", route.Partition)
	case placement.Epoch != route.Epoch:
		return placement, m.refuseStale("partition=%v request_epoch=%d current_epoch=%d", route.Partition, route.Epoch, placement.Epoch)
	case !slices.Contains(placement.Current, route.Device) && !slices.Contains(placement.Next, route.Device):
		return placement, rpc.Errorf(rpc.CodeInvalid, "device=%d is not on the list of partition=%v", route.Device, route.Partition)
	}
	return placement, nil
}

// CheckKey verifies that key is well formed, names a known bucket and hashes to route.Partition.
// For a client request it also verifies that no restricting change is newer than access.
func (m *Map) CheckKey(route Route, key Key, access Access) error {
	if key.Kind() == KindInvalid {
		return rpc.Errorf(rpc.CodeInvalid, "malformed key=%v", key)
	}
	bucket := m.FindKeyBucket(key)
	if bucket == nil {
		return m.refuseUnknown(route, "bucket_id=%d does not exist", key.Bucket())
	}
	if key[0] == anchorTag && !m.permitsAnchors(bucket) {
		return m.refuseUnknown(route, "key=%v needs a hot bucket and a cold ring", key)
	}
	if partition := m.locateInBucket(bucket, key); partition != route.Partition {
		return rpc.Errorf(rpc.CodeInvalid, "key=%v belongs to partition=%v, not %v", key, partition, route.Partition)
	}
	if access == (Access{}) {
		return nil
	}
	if !m.IsMigrated() {
		return m.refuseStale("the data of an earlier release has not been migrated at revision=%d", m.Revision)
	}
	// A restore with late clocks can stay below the revisions that followed an earlier one. Those precede its restricting changes.
	if err := m.CheckLineage(access); err != nil {
		return err
	}
	// After a restore that has assigned no lineage, only their distance shows them.
	if access.Revision > m.Revision+ChainLength && m.GetRestoreEpoch() != 0 && m.Lineage.ID == 0 {
		return m.refuseStale("request_revision=%d is far above revision=%d, and may be one that a restore has discarded", access.Revision, m.Revision)
	}
	required := bucket.Revision
	if access.SourceBucket != 0 {
		if source := m.FindBucket(access.SourceBucket); source != nil {
			required = max(required, source.Revision)
		}
	}
	if access.Tenant&AllBucketsFlag != 0 && access.Revision < m.Revision {
		access.Tenant &^= AllBucketsFlag
		required = max(required, m.findLatestBucketRevision(access.Tenant))
	}
	// The requester's tenant has its keys, and the owner has a quota.
	for _, id := range [...]TenantID{access.Tenant, bucket.Tenant} {
		if tenant := m.FindTenant(id); tenant != nil {
			required = max(required, tenant.Revision)
		}
	}
	if access.Revision < required {
		return m.refuseStale("bucket_id=%d request_revision=%d required_revision=%d", bucket.ID, access.Revision, required)
	}
	return nil
}

// findLatestBucketRevision returns the revision of the last change to a bucket of tenant, including a finished one.
func (m *Map) findLatestBucketRevision(tenant TenantID) (revision Revision) {
	for bucket := range m.AllBuckets() {
		if bucket.Tenant == tenant {
			revision = max(revision, bucket.Revision)
		}
	}
	return revision
}

// refuseUnknown refuses a request for something that m lacks, which a newer Map may have.
func (m *Map) refuseUnknown(route Route, format string, arguments ...any) error {
	if route.Revision > m.Revision {
		return m.refuseStale(format, arguments...)
	}
	return rpc.Errorf(rpc.CodeInvalid, format, arguments...)
}

func (m *Map) refuseStale(format string, arguments ...any) error {
	return &rpc.Error{Code: rpc.CodeStaleMap, Message: "stale map: " + fmt.Sprintf(format, arguments...), Revision: uint64(m.Revision)}
}
