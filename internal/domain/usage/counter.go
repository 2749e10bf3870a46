// Package usage counts the objects and bytes of each bucket from its listing index. It exports the counts as
// metrics, and reports them to the controllers, which derive the limits of the breakers from them.
package usage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
)

// Job counts the buckets.
const Job jobs.Name = "object-counts"

// countRetryDelayCount is the time between two counts of a bucket, in retry delays.
const countRetryDelayCount = 20

// Dependencies holds the parts of a node that Job uses.
type Dependencies struct {
	catalog.Environment
	Controller repair.Reporter
	// IsNew means that the node has never run before.
	IsNew bool
	// GetUsage is listing.Client.GetUsage.
	GetUsage func(bucket catalog.BucketID) (listing.Usage, error)
}

// AddJob adds Job to server.
func AddJob(server *jobs.Server, dependencies Dependencies) {
	server.AddWorker(Job, nil, &objectCounter{Dependencies: dependencies, node: server.Node})
}

// objectCounter counts the buckets for which the node has the first primary that is up in the partition of the first listing shard.
type objectCounter struct {
	Dependencies
	node ring.NodeID
	// countedAt is when the latest pass began. No change through revision needs another.
	countedAt time.Time
	revision  catalog.Revision
	// downDeviceCount is that of revision.
	downDeviceCount int
	remaining       []catalog.BucketID
	// counts holds nil for a bucket that the node has not yet counted.
	counts map[catalog.BucketID]*listing.Usage
	// mayHaveReported means that the controller may hold counts of this node.
	mayHaveReported bool
}

// IsDue also holds as soon as a bucket has a new purge order or lifecycle configuration, or a move has passed it to or from the node.
// The controllers add the counts of all nodes, and would otherwise count that bucket twice or not at all.
// It holds after the failure of a device too, because the controllers estimate the degraded objects from the counts.
func (c *objectCounter) IsDue(m *catalog.Map) bool {
	if len(c.remaining) > 0 || c.Runtime.Now().Sub(c.countedAt) >= countRetryDelayCount*jobs.GetRetryDelay(m) {
		return true
	}
	if m.Revision == c.revision {
		return false
	}
	downDeviceCount := countDownDevices(m)
	if downDeviceCount > c.downDeviceCount && len(c.counts) > 0 {
		return true
	}
	for bucket := range m.AllBucketsByName() {
		if bucket.Revision > c.revision && (bucket.State == catalog.BucketPurging || object.HasLifecycle(bucket)) {
			return true
		}
		if _, isCounted := c.counts[bucket.ID]; isCounted != c.isResponsible(m, bucket.ID) {
			return true
		}
	}
	c.revision, c.downDeviceCount = m.Revision, downDeviceCount
	return false
}

func (c *objectCounter) isResponsible(m *catalog.Map, bucket catalog.BucketID) bool {
	placement, _ := m.Locate(catalog.MakeIndexKey(bucket, 0, ""))
	primaries := placement.Primaries()
	index := slices.IndexFunc(primaries, func(device ring.DeviceID) bool { return !m.IsDeviceDown(device) })
	if index < 0 {
		index = 0
	}
	return m.FindDevice(primaries[index]).Node == c.node
}

func countDownDevices(m *catalog.Map) (count int) {
	for device := range m.AllDevices() {
		if m.IsDeviceDown(device.ID) {
			count++
		}
	}
	return count
}

func (c *objectCounter) startPass(m *catalog.Map) {
	previous := c.counts
	c.countedAt, c.revision, c.downDeviceCount = c.Runtime.Now(), m.Revision, countDownDevices(m)
	c.counts = map[catalog.BucketID]*listing.Usage{}
	for bucket := range m.AllBucketsByName() {
		if c.isResponsible(m, bucket.ID) {
			c.remaining, c.counts[bucket.ID] = append(c.remaining, bucket.ID), previous[bucket.ID]
		}
	}
	for _, bucket := range slices.Sorted(maps.Keys(previous)) {
		if _, isCounted := c.counts[bucket]; !isCounted {
			exportUsage(m, bucket, nil)
		}
	}
	c.mayHaveReported = c.mayHaveReported || len(c.counts) > 0 || previous == nil && !c.IsNew
}

// RunStep keeps the previous count of a bucket that it cannot count.
func (c *objectCounter) RunStep(m *catalog.Map) (cost int, firstErr error) {
	if len(c.remaining) == 0 {
		c.startPass(m)
	}
	for deadline := c.Runtime.Now().Add(jobs.WorkTimeout); len(c.remaining) > 0 &&
		c.Runtime.Now().Before(deadline); c.remaining = c.remaining[1:] {
		usage, err := c.GetUsage(c.remaining[0])
		if err == nil {
			c.counts[c.remaining[0]] = &usage
			exportUsage(m, c.remaining[0], &usage)
		}
		cost, firstErr = cost+jobs.UpdateCost, cmp.Or(firstErr, err)
	}
	if len(c.remaining) > 0 || !c.mayHaveReported {
		return cost, firstErr
	}
	report := &controlapi.ObjectCounts{}
	for _, bucket := range slices.Sorted(maps.Keys(c.counts)) {
		usage := c.counts[bucket]
		if usage == nil {
			continue
		}
		report.Buckets = append(report.Buckets, controlapi.BucketObjectCount{
			Bucket: bucket, Count: uint64(max(usage.ObjectCount+usage.NoncurrentCount+usage.UploadCount, 0)),
			ByteCount:      uint64(max(usage.ByteCount+usage.NoncurrentByteCount+usage.PartByteCount, 0)),
			ColdClassCount: uint64(max(usage.ColdClassCount, 0)),
		})
	}
	err := c.Controller.Report(controlapi.Report{ObjectCounts: report})
	c.mayHaveReported = err != nil || len(c.counts) > 0
	return cost, cmp.Or(firstErr, err)
}
