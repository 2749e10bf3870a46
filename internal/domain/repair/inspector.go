// Package repair compares the copies on the devices with the blobs that chosen records reference,
// and adds the missing ones. It removes nothing.
//
// Inspector runs in any process. Server runs in a node: it establishes the facts on which the
// controller finishes moves and drains, and stores the repair progress of the node's daemon.
package repair

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

const (
	// PageLength is the number of records in one read.
	PageLength = 256
	// A batch of objects ends at maxBatchBlobCount blobs, which bounds the memory of a survey.
	maxBatchBlobCount = 4096
	// With a Throttle, a batch also ends at maxPacedBatchSize bytes, so that the disks see no long burst.
	maxPacedBatchSize = 16 << 20
	surveyTimeout     = 5 * time.Second
	// maxReinspectionCount bounds the inspections of a key that is replaced again and again.
	maxReinspectionCount = 4
	// verifyTimeout covers reading one page of an inventory from a slow disk.
	verifyTimeout = time.Minute
	// Small blobs share their requests up to maxGroupCopySize bytes for each device, which delays a client's commit by little.
	maxGroupCopySize = 512 << 10
	groupConcurrency = 8
	// The extents that all repairs of one Inspector hold take up to baseRepairMemory, plus deviceRepairMemory for each local device.
	baseRepairMemory   = 64 << 20
	deviceRepairMemory = 32 << 20
	minRepairWeight    = 2 << 10
)

// FirstCursor is the cursor of the first page of a partition.
var FirstCursor, _ = catalog.MakeObjectRange(0)

// Depth selects how much an inspection reads.
type Depth blob.SurveyOptions

var (
	// ReadIndexes reads no blob contents, and asks handoffs only about incomplete blobs.
	ReadIndexes = Depth{PageTimeout: surveyTimeout, AwaitsSuspected: true, BacksOff: true}
	// ReadContents checks every copy on every listed device against the digest from its upload.
	ReadContents = Depth{PageTimeout: verifyTimeout, Verify: true, IsExhaustive: true}
)

// Inspector surveys and repairs objects through RPCs. It is safe for concurrent use.
type Inspector struct {
	environment  catalog.Environment
	records      *register.Client
	blobs        *blob.Client
	objects      *object.Service
	repairMemory *sched.Semaphore
	// throttle is nil if surveys are not paced.
	throttle    *Throttle
	readOptions register.ReadOptions
	// followsAnchors attributes an anchored blob to its object. Otherwise it belongs to its anchor, which is an Object too.
	followsAnchors bool
	// splitsObjects is set by WithPartialObjects.
	splitsObjects bool
	// droppedObjects reads the dropped buckets of each policy. policy is that of the partition under inspection.
	droppedObjects [ring.PolicyCount]func() *object.Service
	policy         ring.Policy
}

// NewInspector returns an Inspector that starts no task while it is idle.
func NewInspector(environment catalog.Environment, records *register.Client, blobs *blob.Client, objects *object.Service) *Inspector {
	return &Inspector{
		environment: environment, records: records, blobs: blobs, objects: objects,
		repairMemory: sched.NewSemaphore(environment.Runtime, baseRepairMemory), droppedObjects: makeDroppedObjects(environment),
	}
}

// WithThrottle returns an Inspector that charges the size of each blob to throttle before it surveys the blob.
func (i *Inspector) WithThrottle(throttle *Throttle) *Inspector {
	paced := *i
	paced.throttle = throttle
	return &paced
}

// WithUndecidedKeys returns an Inspector that does not fail for a key that waits for a silent voter. Its Object has only an Err.
func (i *Inspector) WithUndecidedKeys() *Inspector {
	tolerant := *i
	tolerant.readOptions.WithUndecided = true
	return &tolerant
}

// WithAnchoredBlobs returns an Inspector for reports on whole objects, which surveys their blobs in both rings. It must not repair.
func (i *Inspector) WithAnchoredBlobs() *Inspector {
	following := *i
	following.followsAnchors = true
	return &following
}

// InspectKeys passes the objects that own keys to visit, in batches. It ignores index keys.
func (i *Inspector) InspectKeys(placement ring.Placement, keys []catalog.Key, depth Depth, visit func([]Object)) error {
	var owners []catalog.Key
	for _, key := range keys {
		if key.ReferencesBlobs() {
			owners = append(owners, key.Owner())
		}
	}
	slices.Sort(owners)
	for batch := range slices.Chunk(slices.Compact(owners), PageLength) {
		entries, err := i.records.ReadBatch(placement.Partition, batch, i.readOptions)
		if err == nil {
			err = i.inspectEntries(placement, entries, depth, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// InspectPage passes the live objects among the next PageLength records to visit, in batches. next is
// empty after the last page.
func (i *Inspector) InspectPage(
	placement ring.Placement, cursor catalog.Key, depth Depth, visit func([]Object),
) (next catalog.Key, err error) {
	return i.InspectRange(placement, cursor, "", depth, visit)
}

// InspectRange is InspectPage for the keys below upper, which must not exceed the object keys, or for all keys if upper is empty.
func (i *Inspector) InspectRange(
	placement ring.Placement, cursor, upper catalog.Key, depth Depth, visit func([]Object),
) (next catalog.Key, err error) {
	entries, next, err := i.records.Scan(placement.Partition, cursor, upper, PageLength, i.readOptions)
	if err == nil {
		entries, next, err = i.addLostAnchors(placement, i.selectLiveObjects(entries), cursor, next)
	}
	if err == nil {
		err = i.inspectEntries(placement, entries, depth, visit)
	}
	if err != nil {
		return cursor, err
	}
	return next, nil
}

func (i *Inspector) selectLiveObjects(entries []register.Entry) []register.Entry {
	return slices.DeleteFunc(entries, func(entry register.Entry) bool {
		isOmitted := !entry.Key.OwnsBlobs() || i.followsAnchors && entry.Key.Kind() == catalog.KindAnchor
		return isOmitted || !entry.Record.IsLive() && !entry.IsUndecided
	})
}

func (i *Inspector) inspectEntries(placement ring.Placement, entries []register.Entry, depth Depth, visit func([]Object)) error {
	i = new(*i)
	i.policy = placement.Partition.Policy()
	for len(entries) > 0 {
		objects, err := i.inspectPrefix(placement, entries, depth, visit, maxReinspectionCount)
		if err != nil {
			return err
		}
		if err := checkPlacementsAreCurrent(i.environment.Maps.Current(), placement, objects); err != nil {
			return err
		}
		entries = entries[len(objects):]
		visit(objects)
	}
	return nil
}

// checkPlacementsAreCurrent covers the cold partitions of anchored blobs too. Devices refuse a survey under an old placement, and so
// appear silent.
func checkPlacementsAreCurrent(m *catalog.Map, placement ring.Placement, objects []Object) error {
	checkEpoch := func(surveyed ring.Placement) error {
		if current, _ := m.FindPlacement(surveyed.Partition); current.Epoch != surveyed.Epoch {
			return rpc.Errorf(rpc.CodeConflict, "partition=%v has changed from epoch=%d to %d", surveyed.Partition, surveyed.Epoch, current.Epoch)
		}
		return nil
	}
	err := checkEpoch(placement)
	for _, inspected := range objects {
		for _, status := range inspected.Blobs {
			if err == nil && status.Ref.IsAnchored {
				err = checkEpoch(status.Placement)
			}
		}
	}
	return err
}

// inspectPrefix returns the objects of the first entries, at least one. A manifest or page may be unreadable only because a write
// has replaced it, and replicas may be missing only because a transition has. So such an object is inspected again with its later
// record, up to retryCount times.
func (i *Inspector) inspectPrefix(
	placement ring.Placement, entries []register.Entry, depth Depth, visit func([]Object), retryCount int,
) ([]Object, error) {
	objects, references := i.listPrefix(entries)
	references, err := i.visitParts(placement, &objects[len(objects)-1], references, depth, visit)
	if err != nil {
		return nil, err
	}
	distributeStatuses(objects, i.inspectBlobs(placement, references, depth))
	latest, err := i.dropRetiredBlobs(placement.Partition, objects)
	for index, inspected := range objects {
		entry, isRead := latest[inspected.Key]
		if !isRead || inspected.Err == nil || entry.Record.GetVersion() == inspected.Record.GetVersion() || retryCount == 0 {
			continue
		}
		replaced, err := i.inspectPrefix(placement, []register.Entry{entry}, depth, visit, retryCount-1)
		if err != nil {
			return nil, err
		}
		objects[index] = replaced[0]
	}
	return objects, err
}

// listReferences returns none for a deleted or purged bucket, whose blobs may be removed before its records.
func (i *Inspector) listReferences(entry register.Entry, cache *object.ReferenceCache) (object.References, error) {
	if bucket := i.environment.Maps.Current().FindBucket(entry.Key.Bucket()); bucket != nil && bucket.IsFinished() {
		return object.References{}, nil
	}
	if entry.IsUndecided {
		return object.References{}, rpc.Errorf(rpc.CodeUnavailable, "the record of key=%v waits for a silent voter", entry.Key)
	}
	if entry.Key.Kind() == catalog.KindAnchor && mayLackAnchors(i.environment.Maps.Current()) {
		return i.selectObjects(entry.Key).ListRetainedBlobs(entry.Key, entry.Record, cache)
	}
	return i.selectObjects(entry.Key).ListReferences(entry.Key, entry.Record)
}

// listPrefix returns the objects of the first entries, at least one, and the references for their Blobs.
func (i *Inspector) listPrefix(entries []register.Entry) (objects []Object, references []blob.Reference) {
	var size uint64
	var cache object.ReferenceCache
	for index := 0; index < len(entries) && len(references) < maxBatchBlobCount && (i.throttle == nil || size < maxPacedBatchSize); index++ {
		entry := entries[index]
		listed, err := i.listReferences(entry, &cache)
		anchorKeys := i.removeAnchoredBlobs(entry.Key, &listed)
		objects = append(objects, Object{
			Key: entry.Key, Record: entry.Record, Blobs: make([]*blob.Status, len(listed.Blobs)), Err: err, unreadable: listed.Unreadable,
			anchorKeys: anchorKeys,
		})
		references = slices.Grow(references, len(listed.Blobs))
		for _, ref := range listed.Blobs {
			references, size = append(references, blob.Reference{Owner: entry.Key, Ref: ref}), size+ref.Size
		}
	}
	return objects, references
}

// surveyBlobs paces also within one key, which may have thousands of versions or parts.
func (i *Inspector) surveyBlobs(
	placement ring.Placement, references []blob.Reference, options blob.SurveyOptions,
) (statuses []*blob.Status) {
	if i.throttle == nil {
		return i.blobs.Survey(placement, references, options)
	}
	for len(references) > 0 {
		count, size := 0, 0
		for ; count < len(references) && size < maxPacedBatchSize; count++ {
			size += max(int(references[count].Ref.Size), minCost)
		}
		i.throttle.WaitForBytes(size)
		statuses, references = append(statuses, i.blobs.Survey(placement, references[:count], options)...), references[count:]
	}
	return statuses
}

// mayBeCollected reports whether an incomplete blob has fewer live copies than silent devices explain.
func mayBeCollected(status *blob.Status) bool {
	return !status.IsComplete() &&
		(status.ComputeMargin() < max(status.Placement.Partition.Policy().FaultTolerance()-len(status.SilentDevices), 0) ||
			slices.ContainsFunc(status.Extents, func(extent blob.ExtentStatus) bool {
				return slices.ContainsFunc(extent.Locations, func(location blob.Location) bool { return location.IsTrashed })
			}))
}

// dropRetiredBlobs reads the records of the objects that lack copies again, so that a blob that was replaced
// and collected during the survey is neither rebuilt nor reported lost. It returns the records that it has read.
func (i *Inspector) dropRetiredBlobs(partition ring.PartitionID, objects []Object) (map[catalog.Key]register.Entry, error) {
	var keys []catalog.Key
	var incomplete []*Object
	for index := range objects {
		if objects[index].Err != nil || slices.ContainsFunc(objects[index].Blobs, mayBeCollected) {
			keys, incomplete = append(keys, objects[index].Key), append(incomplete, &objects[index])
		}
	}
	if keys == nil {
		return nil, nil
	}
	for _, inspected := range incomplete {
		i.omitBlobsOfFinishedBucket(inspected)
	}
	entries, err := i.records.ReadBatch(partition, keys, i.readOptions)
	if err != nil {
		return nil, err
	}
	latest := make(map[catalog.Key]register.Entry, len(entries))
	var cache object.ReferenceCache
	for index, entry := range entries {
		latest[entry.Key] = entry
		// A rebuild may have lost the object of an anchor. A lost blob then counts only while an object references it.
		if m := i.environment.Maps.Current(); entry.Key.Kind() == catalog.KindAnchor && mayLackAnchors(m) && incomplete[index].ComputeHealth(m) == Lost {
			entry.Record = nil
		}
		listed, err := i.listReferences(entry, &cache)
		if err != nil {
			continue
		}
		i.removeAnchoredBlobs(entry.Key, &listed)
		inspected, surveyedCount := incomplete[index], len(incomplete[index].Blobs)
		inspected.Blobs = slices.DeleteFunc(inspected.Blobs, func(status *blob.Status) bool {
			_, isReferenced := listed.FindBlob(status.Ref.ID)
			return !isReferenced
		})
		if i.followsAnchors && inspected.Err == nil && len(inspected.Blobs) < surveyedCount && i.hasTransitionedVersion(inspected, entry) {
			inspected.Err = rpc.Errorf(rpc.CodeUnavailable, "a version of key=%v has changed its storage class during the inspection", entry.Key)
		}
	}
	return latest, nil
}

// hasTransitionedVersion reports whether a version of inspected has another storage class in latest.
func (i *Inspector) hasTransitionedVersion(inspected *Object, latest register.Entry) bool {
	classes := map[object.VersionID]lifecycle.StorageClass{}
	for _, version := range i.objects.ListVersionBlobs(latest.Key, latest.Record) {
		classes[version.VersionID] = version.StorageClass
	}
	return slices.ContainsFunc(i.objects.ListVersionBlobs(inspected.Key, inspected.Record), func(version object.VersionBlobs) bool {
		return classes[version.VersionID] > version.StorageClass
	})
}

func getRepairWeight(status *blob.Status) int64 {
	return int64(min(max(status.Ref.Size, minRepairWeight), uint64(blob.GetRepairRoundSize(status.Placement.Partition.Policy()))))
}

// repairGroup holds blobs that share their requests.
type repairGroup struct {
	statuses []*blob.Status
	weight   int64
}

// groupIncompleteBlobs orders them by margin.
func groupIncompleteBlobs(objects []Object) (groups []repairGroup) {
	var byMargin [ring.ParityFragmentCount + 2][]*blob.Status
	for _, inspected := range objects {
		for _, status := range inspected.Blobs {
			if !status.IsComplete() {
				index := min(max(status.ComputeMargin()+1, 0), len(byMargin)-1)
				byMargin[index] = append(byMargin[index], status)
			}
		}
	}
	isGrouped := map[*blob.Status]bool{}
	// lastIndexes holds the index of the last group with each maximal weight.
	lastIndexes := map[int64]int{}
	for _, status := range slices.Concat(byMargin[:]...) {
		if isGrouped[status] {
			continue
		}
		isGrouped[status] = true
		policy := status.Placement.Partition.Policy()
		weight, maxWeight := getRepairWeight(status), int64(maxGroupCopySize*blob.CountDataFragments(policy))
		if weight > maxWeight {
			maxWeight = int64(blob.GetRepairRoundSize(policy))
		}
		if index, found := lastIndexes[maxWeight]; !found || groups[index].weight+weight > maxWeight {
			lastIndexes[maxWeight], groups = len(groups), append(groups, repairGroup{})
		}
		last := &groups[lastIndexes[maxWeight]]
		last.statuses, last.weight = append(last.statuses, status), last.weight+weight
	}
	return groups
}

// scaleWeight converts bytes to units of repairMemory, whose capacity is fixed while devices come and go.
func (i *Inspector) scaleWeight(byteCount int64) int64 {
	deviceCount := int64(len(i.environment.Maps.Current().ListNodeDevices(i.blobs.LocalNode)))
	return byteCount * baseRepairMemory / (baseRepairMemory + deviceCount*deviceRepairMemory)
}

// RepairObjects adds the missing copies, lowest margin first, and updates objects. Unless usesHandoffs
// is set, handoffs receive copies only of blobs that lack more than one. It continues after a failure,
// and returns the first.
func (i *Inspector) RepairObjects(objects []Object, usesHandoffs bool, limiter Limiter) (copyCount int, err error) {
	blobCount := 0
	for _, inspected := range objects {
		err, blobCount = cmp.Or(err, inspected.Err), blobCount+len(inspected.Blobs)
	}
	limiter.RecordBatch(blobCount)
	needsHandoffs := func(status *blob.Status) bool {
		return usesHandoffs || status.ComputeMargin() < status.Placement.Partition.Policy().FaultTolerance()-1
	}
	groups := groupIncompleteBlobs(objects)
	var totalCount atomic.Int64
	repairErr := sched.TryEach(i.environment.Runtime, len(groups), groupConcurrency, func(index int) error {
		weight := i.scaleWeight(groups[index].weight)
		i.repairMemory.Acquire(weight, time.Time{})
		defer i.repairMemory.Release(weight)
		isUrgent := isMarginless(i.environment.Maps.Current(), groups[index].statuses[0])
		count, err := i.blobs.Repair(groups[index].statuses, needsHandoffs, func(size int) error { return limiter.WaitForTransfer(size, isUrgent) })
		totalCount.Add(int64(count))
		return err
	})
	return int(totalCount.Load()), cmp.Or(err, repairErr)
}
