package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/client"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// ObjectLocation describes the copies of all blobs that one key references: those of every version, and
// of every part.
type ObjectLocation struct {
	Bucket    string        `json:"bucket"`
	Key       string        `json:"key"`
	Policy    string        `json:"policy"`
	Partition int           `json:"partition"`
	IsMoving  bool          `json:"moving"`
	Health    repair.Health `json:"health"`
	// GetStatus is the HTTP status of an authorized GET without a version ID. GetAnswer adds S3's error code and the cause.
	GetStatus int    `json:"get_status"`
	GetAnswer string `json:"get_answer"`
	// NoncurrentCount includes the delete markers.
	NoncurrentCount int64 `json:"noncurrent_versions"`
	UploadCount     int64 `json:"open_uploads"`
	// StorageClass is that of the current version, or empty if there is none.
	StorageClass string `json:"storage_class,omitempty"`
	// ColdPartition is set if a key of a hot bucket has fragments. It is their partition in the cold ring.
	ColdPartition *int `json:"cold_partition,omitempty"`
	// ExtentCount is 0 for an empty object, which has only a record.
	ExtentCount int `json:"extents"`
	// VerifiedCopyCount counts the distinct verified replicas or fragments of the worst extent, up to ExpectedCopyCount.
	// Both are 0 if ExtentCount is. For a key with replicas and fragments, they describe the kind that can lose fewer, or else the fragments.
	VerifiedCopyCount int          `json:"verified_copies"`
	ExpectedCopyCount int          `json:"expected_copies"`
	Copies            []StoredCopy `json:"copies"`
	// MissingCopies holds the primaries that have shown no extent of their copy.
	MissingCopies []StoredCopy `json:"missing_copies"`
	RecordNodes   []string     `json:"record_nodes"`
	SilentNodes   []string     `json:"silent_nodes"`
}

// StoredCopy is the replicas, or the fragments with one index, that one device holds of an object.
type StoredCopy struct {
	Node   string `json:"node"`
	Device string `json:"device"`
	// Role is "primary" if the copy belongs on the device, and "handoff" otherwise.
	Role string `json:"role"`
	// FragmentIndex is nil for a replica.
	FragmentIndex *int `json:"fragment_index"`
	// IsVerified means that the node has just read every byte, and that they match the upload's digests.
	IsVerified  bool `json:"verified"`
	ExtentCount int  `json:"extents"`
	// ExpectedExtentCount counts the extents of the key that have this kind of copy.
	ExpectedExtentCount int `json:"expected_extents"`
	// State is "verified", "partial" (it lacks extents) or "corrupt". In MissingCopies it is "missing" or "silent".
	State string `json:"state"`
}

func newInspector(environment catalog.Environment) *repair.Inspector {
	return client.NewStack(environment).Inspector.WithAnchoredBlobs()
}

// LocateObject reads every copy of an object from the disks. It omits copies in the trash.
func (c *Client) LocateObject(ctx context.Context, bucketName, name string) (*ObjectLocation, error) {
	if err := c.RequireAdministrator("read the copies of an object"); err != nil {
		return nil, err
	}
	connection, err := c.connectForQuery(ctx)
	if err != nil {
		return nil, err
	}
	environment := connection.Environment
	environment.Transport = &silenceFilter{Transport: environment.Transport, deadline: time.Now().Add(locateSilenceTimeout)}
	inspector := newInspector(environment)
	bucket, err := FindBucket(environment.Maps.Current(), bucketName)
	if err != nil {
		return nil, err
	}
	key := catalog.MakeObjectKey(bucket.ID, name)
	if key.Kind() != catalog.KindObject {
		return nil, rpc.Errorf(rpc.CodeInvalid, "key=%.64q is not 1 to %d bytes of UTF-8", name, catalog.MaxNameLength)
	}
	var inspected repair.Object
	var placement ring.Placement
	err = retryInspection(ctx, func() error {
		placement, _ = environment.Maps.Current().Locate(key)
		return inspector.InspectKeys(placement, []catalog.Key{key}, repair.ReadContents, func(objects []repair.Object) { inspected = objects[0] })
	})
	if err != nil {
		return nil, explainInspectionError(environment.Maps.Current(), placement, err)
	}
	if !inspected.Record.IsLive() {
		return nil, rpc.Errorf(rpc.CodeNotFound, "key=%q does not exist in bucket=%q; a GET answers 404", name, bucketName)
	}
	m := environment.Maps.Current()
	location := &ObjectLocation{
		Bucket: bucketName, Key: name, Policy: bucket.Policy.String(), Partition: placement.Partition.Index(), IsMoving: placement.IsJoint(),
		Health: inspected.ComputeHealth(m), RecordNodes: listNodeNames(m, placement.Primaries()),
		SilentNodes: listNodeNames(m, listSilentDevices(m, &inspected)),
	}
	location.Copies, location.MissingCopies = []StoredCopy{}, []StoredCopy{}
	byAnchoring := map[bool][]*blob.Status{}
	for _, status := range inspected.Blobs {
		byAnchoring[status.Ref.IsAnchored] = append(byAnchoring[status.Ref.IsAnchored], status)
	}
	location.addCopies(m, placement, byAnchoring[false])
	if anchored := byAnchoring[true]; len(anchored) > 0 {
		cold := anchored[0].Placement
		location.ColdPartition, location.IsMoving = new(cold.Partition.Index()), location.IsMoving || cold.IsJoint()
		location.addCopies(m, cold, anchored)
	}
	location.addGetAnswer(bucket, &inspected, inspector.ListVersions(&inspected))
	return location, nil
}

// explainInspectionError adds the next step to the failure of a read of placement, and replaces the IDs of nodes with their names.
func explainInspectionError(m *catalog.Map, placement ring.Placement, err error) error {
	code := rpc.GetCode(err)
	if code != rpc.CodeUnavailable && code != rpc.CodeNoReply {
		return err
	}
	cause := err.Error()
	for node := range m.AllNodes() {
		cause = strings.ReplaceAll(cause, fmt.Sprint(rpc.Peer{Role: rpc.RoleNode, ID: uint32(node.ID)}), node.Name)
	}
	return rpc.Errorf(code, "the record of the key is unavailable: partition %v needs a quorum of %s; run `ringstore status` (cause: %s)",
		placement.Partition, strings.Join(listNodeNames(m, placement.Voters()), ", "), cause)
}

func (l *ObjectLocation) addGetAnswer(bucket *catalog.Bucket, inspected *repair.Object, versions []repair.ObjectVersion) {
	summary, err := object.Summarize(inspected.Record.State)
	l.NoncurrentCount, l.UploadCount = summary.Hidden.NoncurrentCount, summary.Hidden.UploadCount
	if summary.Current != nil {
		l.StorageClass = summary.Current.StorageClass.String()
	}
	isReadable := summary.Current != nil && slices.ContainsFunc(versions, func(version repair.ObjectVersion) bool {
		return version.VersionID == summary.Current.VersionID && version.Health < repair.Unavailable
	})
	switch {
	case bucket.State == catalog.BucketPurging:
		l.GetStatus, l.GetAnswer = http.StatusNotFound, "NoSuchBucket: the bucket is under a purge order"
	case isReadable:
		l.GetStatus, l.GetAnswer = http.StatusOK, "OK"
	case err != nil:
		l.GetStatus, l.GetAnswer = http.StatusInternalServerError, "InternalError: the record does not decode"
	case summary.Current != nil:
		l.GetStatus, l.GetAnswer = http.StatusServiceUnavailable, "ServiceUnavailable: the current version has too few readable copies"
	case summary.HasOtherVersions:
		l.GetStatus, l.GetAnswer = http.StatusNotFound, "NoSuchKey: the current version is a delete marker"
	case l.UploadCount > 0:
		l.GetStatus, l.GetAnswer = http.StatusNotFound, "NoSuchKey: no upload of the key has been completed"
	default:
		l.GetStatus, l.GetAnswer = http.StatusNotFound, "NoSuchKey: the key has no version outside the trash"
	}
}

// countVerifiedCopies counts each device and each fragment index once. A hedged write can leave two fragments on one device.
func countVerifiedCopies(policy ring.Policy, extent blob.ExtentStatus) int {
	devices, fragments := map[ring.DeviceID]bool{}, map[int]bool{}
	for _, found := range extent.Locations {
		if found.IsLive() {
			devices[found.Device], fragments[int(found.Fragment)] = true, true
		}
	}
	if policy == ring.Cold {
		return min(len(devices), len(fragments))
	}
	return len(devices)
}

// recordCopyCount is called for the replicas before the fragments. An incomplete kind precedes a complete one, and then the lower margin.
func (l *ObjectLocation) recordCopyCount(policy ring.Policy, verifiedCount int) {
	missingCount, missingReplicaCount := policy.CopyCount()-verifiedCount, l.ExpectedCopyCount-l.VerifiedCopyCount
	if missingReplicaCount == 0 || missingCount > 0 && policy.FaultTolerance()-missingCount <= ring.Hot.FaultTolerance()-missingReplicaCount {
		l.VerifiedCopyCount, l.ExpectedCopyCount = verifiedCount, policy.CopyCount()
	}
}

// addCopies adds statuses, which belong to the partition of placement.
func (l *ObjectLocation) addCopies(m *catalog.Map, placement ring.Placement, statuses []*blob.Status) {
	policy, copies := placement.Partition.Policy(), map[blob.Receipt]*StoredCopy{}
	if len(statuses) == 0 {
		return
	}
	extentCount, verifiedCount := 0, policy.CopyCount()
	for _, status := range statuses {
		extentCount += len(status.Extents)
		for _, extent := range status.Extents {
			verifiedCount = min(verifiedCount, countVerifiedCopies(policy, extent))
			for _, found := range extent.Locations {
				if found.IsTrashed {
					continue
				}
				id := blob.Receipt{Device: found.Device, Fragment: found.Fragment}
				if copies[id] == nil {
					copies[id] = newStoredCopy(m, placement, id)
				}
				copies[id].ExtentCount++
				copies[id].IsVerified = copies[id].IsVerified && !found.IsCorrupt
			}
		}
	}
	l.ExtentCount += extentCount
	l.recordCopyCount(policy, verifiedCount)
	compareIDs := func(a, b blob.Receipt) int {
		return cmp.Or(cmp.Compare(a.Fragment, b.Fragment), cmp.Compare(a.Device, b.Device))
	}
	for _, id := range slices.SortedFunc(maps.Keys(copies), compareIDs) {
		stored := copies[id]
		stored.ExpectedExtentCount = extentCount
		if !stored.IsVerified {
			stored.State = "corrupt"
		} else if stored.ExtentCount < extentCount {
			stored.State = "partial"
		}
		l.Copies = append(l.Copies, *stored)
	}
	for position, device := range placement.Target()[:policy.CopyCount()] {
		id := blob.Receipt{Device: device, Fragment: blob.GetPositionFragment(policy, position)}
		if copies[id] != nil {
			continue
		}
		missing := newStoredCopy(m, placement, id)
		missing.IsVerified, missing.State, missing.ExpectedExtentCount = false, "missing", extentCount
		if slices.ContainsFunc(statuses, func(status *blob.Status) bool { return slices.Contains(status.SilentDevices, device) }) {
			missing.State = "silent"
		}
		l.MissingCopies = append(l.MissingCopies, *missing)
	}
}

func newStoredCopy(m *catalog.Map, placement ring.Placement, id blob.Receipt) *StoredCopy {
	policy, device := placement.Partition.Policy(), m.FindDevice(id.Device)
	stored := &StoredCopy{Node: m.FindNode(device.Node).Name, Device: device.Name, Role: "handoff", IsVerified: true, State: "verified"}
	for _, list := range []ring.List{placement.Current, placement.Next} {
		if position := slices.Index(list, id.Device); position >= 0 && position < policy.CopyCount() &&
			blob.GetPositionFragment(policy, position) == id.Fragment {
			stored.Role = "primary"
		}
	}
	if policy == ring.Cold {
		stored.FragmentIndex = new(int(id.Fragment))
	}
	return stored
}

// listSilentDevices omits a removed device that has left the partition of a readable blob. A blob's Ref
// names the devices of its upload forever, and one that was removed while down never reports a drain.
func listSilentDevices(m *catalog.Map, inspected *repair.Object) (devices ring.List) {
	for _, status := range inspected.Blobs {
		for _, id := range status.SilentDevices {
			device := m.FindDevice(id)
			hasLeft := device != nil && device.IsRemoved && !slices.Contains(status.Placement.Devices(), id)
			if !hasLeft || status.ComputeMargin() < 0 {
				devices = append(devices, id)
			}
		}
	}
	return devices
}

// listNodeNames returns the distinct names in order. It omits devices that hold no needed copy, which may be switched off.
func listNodeNames(m *catalog.Map, devices ring.List) []string {
	names := []string{}
	for _, id := range devices {
		if device := m.FindDevice(id); device != nil && m.MayHoldNeededCopies(device) {
			names = append(names, m.FindNode(device.Node).Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
