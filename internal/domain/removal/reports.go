package removal

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/listing"
	"ringstore/internal/transport/rpc"
)

const (
	// countRetryDelayCount is the time between two counts of a bucket, in retry delays.
	countRetryDelayCount = 20
	// maxJobStatusCount bounds what a node keeps of its daemons' reports.
	maxJobStatusCount = 64
)

var entryCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Namespace: "ringstore", Subsystem: "fence", Name: "actions_total", Help: "Entries written to the removal log.",
}, []string{"action", "reason"})

func (s *Server) countEntries(entries []Entry) {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	for start, end := 0, 1; start < len(entries); end++ {
		if action, reason := entries[start].Action, entries[start].Reason; end == len(entries) || entries[end].Action != action ||
			entries[end].Reason != reason {
			if action == ActionRefused {
				// The reason of a refusal comes from the request, so its values are unbounded.
				reason = ""
			}
			s.status.Counts[string(action)] += uint64(end - start)
			entryCounter.WithLabelValues(string(action), string(reason)).Add(float64(end - start))
			start = end
		}
	}
}

// recordDaemonStatus keeps the jobs of other roles, because each role may run in a process of its own.
func (s *Server) recordDaemonStatus(status *DaemonStatus) {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	jobs := slices.Clone(status.Jobs)
	for _, known := range s.status.Daemon.Jobs {
		if !slices.ContainsFunc(status.Jobs, func(reported JobStatus) bool { return reported.Role == known.Role }) {
			jobs = append(jobs, known)
		}
	}
	s.status.Daemon = DaemonStatus{status.Epoch, status.LeaseToken, jobs[:min(len(jobs), maxJobStatusCount)]}
	s.status.DaemonSeenAt = s.Maps.ReferenceTime().UnixMilli()
}

func (s *Server) handleStatus(rpc.Peer, *rpc.Empty) (*NodeStatus, error) {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	return &NodeStatus{s.status.Daemon, s.status.DaemonSeenAt, maps.Clone(s.status.Counts)}, nil
}

type refusalCounter struct {
	mutex           sync.Mutex
	unreportedCount uint32
	isReporting     bool
}

// reportRefusals adds count refusals, and never blocks. After a failed report, the next call repeats it.
func (s *Server) reportRefusals(count uint32) {
	c := &s.refusals
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreportedCount += count
	if c.unreportedCount == 0 || c.isReporting {
		return
	}
	c.isReporting, count = true, c.unreportedCount
	s.Runtime.Go(func() {
		err := s.Controller.Report(controlapi.Report{RefusedRemovalCount: count})
		c.mutex.Lock()
		c.isReporting = false
		if err == nil {
			c.unreportedCount -= count
			defer s.reportRefusals(0)
		}
		c.mutex.Unlock()
	})
}

// objectCounter reports the usage from which the limits of the breakers follow, and exports it. Each bucket is
// counted, from its listing index, by the node at position 0 of the partition of its first shard.
type objectCounter struct {
	*Server
	// countedAt is when the latest pass began. No change through revision needs another.
	countedAt time.Time
	revision  catalog.Revision
	remaining []catalog.BucketID
	counts    map[catalog.BucketID]listing.Usage
	// mayHaveReported means that the controller may hold counts of this node.
	mayHaveReported bool
}

// isDue also holds as soon as a bucket has a new purge order or lifecycle configuration.
func (c *objectCounter) isDue(m *catalog.Map) bool {
	if len(c.remaining) > 0 || c.Runtime.Now().Sub(c.countedAt) >= countRetryDelayCount*getRetryDelay(m) {
		return true
	}
	if m.Revision == c.revision {
		return false
	}
	for bucket := range m.AllBucketsByName() {
		if bucket.Revision > c.revision && (bucket.State == catalog.BucketPurging || hasLifecycle(bucket)) {
			return true
		}
	}
	c.revision = m.Revision
	return false
}

func (c *objectCounter) startPass(m *catalog.Map) {
	previous := c.counts
	c.countedAt, c.revision, c.counts = c.Runtime.Now(), m.Revision, map[catalog.BucketID]listing.Usage{}
	for bucket := range m.AllBucketsByName() {
		placement, _ := m.Locate(catalog.MakeIndexKey(bucket.ID, 0, ""))
		if slices.ContainsFunc(c.devices, func(d *device) bool { return d.id == placement.Current[0] }) {
			c.remaining, c.counts[bucket.ID] = append(c.remaining, bucket.ID), previous[bucket.ID]
		}
	}
	for _, bucket := range slices.Sorted(maps.Keys(previous)) {
		if _, isCounted := c.counts[bucket]; !isCounted {
			exportUsage(m, bucket, nil)
		}
	}
	c.mayHaveReported = c.mayHaveReported || len(c.counts) > 0 || previous == nil && !c.devices[0].isNew
}

// fillPlan keeps the previous count of a bucket that it cannot count.
func (c *objectCounter) fillPlan(m *catalog.Map, plan *pendingPlan) (firstErr error) {
	if len(c.remaining) == 0 {
		c.startPass(m)
	}
	for deadline := c.Runtime.Now().Add(workTimeout); len(c.remaining) > 0 && c.Runtime.Now().Before(deadline); c.remaining = c.remaining[1:] {
		usage, err := c.GetUsage(c.remaining[0])
		if err == nil {
			c.counts[c.remaining[0]] = usage
			exportUsage(m, c.remaining[0], &usage)
		}
		plan.Cost, firstErr = plan.Cost+updateCost, cmp.Or(firstErr, err)
	}
	if len(c.remaining) > 0 || !c.mayHaveReported {
		return firstErr
	}
	report := &controlapi.ObjectCounts{}
	for _, bucket := range slices.Sorted(maps.Keys(c.counts)) {
		usage := c.counts[bucket]
		report.Buckets = append(report.Buckets, controlapi.BucketObjectCount{
			Bucket: bucket, Count: uint64(max(usage.ObjectCount+usage.NoncurrentCount+usage.UploadCount, 0)),
			ByteCount: uint64(max(usage.ByteCount+usage.NoncurrentByteCount+usage.PartByteCount, 0)),
		})
	}
	err := c.Controller.Report(controlapi.Report{ObjectCounts: report})
	c.mayHaveReported = err != nil || len(c.counts) > 0
	return cmp.Or(firstErr, err)
}
