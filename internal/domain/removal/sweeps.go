package removal

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

const (
	// planByteCount bounds the stored bytes of a Plan, which a surplus removal reads again.
	planByteCount = 256 << 20
	// maxBackoffShift limits the delay of an unsettled partition to 32 retry delays.
	maxBackoffShift = 5
	// sweepCost is the number of bytes that the throttle charges for one blob of a sweep.
	sweepCost = 7 << 10
	// idleTimePerItem separates two periodic passes in proportion to their size.
	idleTimePerItem = 5 * time.Millisecond
)

func appendUntrashedName(names []blob.Name, info *blob.CopyInfo) []blob.Name {
	if info.Header.TrashedAt != 0 || len(names) > 0 && names[len(names)-1].ID == info.Header.ID {
		return names
	}
	return append(names, blob.Name{Owner: info.Owner, ID: info.Header.ID})
}

// copyIterator lists the local copies of partitions, one page at a time.
type copyIterator struct {
	partitions []ring.PartitionID
	cursor     []byte
}

// readPage skips the rest of a partition after an error.
func (c *copyIterator) readPage(d *device) (ring.PartitionID, []blob.CopyInfo, error) {
	partition := c.partitions[0]
	page, err := d.copies.ListPage(partition, blob.Query{Verify: true}, c.cursor)
	c.cursor = page.NextCursor
	if err != nil || len(c.cursor) == 0 {
		c.partitions, c.cursor = c.partitions[1:], nil
	}
	return partition, page.Copies, err
}

// planPages adds the blobs of the next pages that are outside the trash.
func (c *copyIterator) planPages(m *catalog.Map, d *device, plan *pendingPlan) error {
	for copyCount, byteCount := 0, 0; len(c.partitions) > 0 && copyCount < planSize/2 && byteCount < planByteCount &&
		len(plan.Targets) < planTargetCount; {
		if placement, _ := m.FindPlacement(c.partitions[0]); placement.IsJoint() {
			c.partitions, c.cursor = c.partitions[1:], nil
			d.markPartition(placement.Partition)
			continue
		}
		partition, copies, err := c.readPage(d)
		if err != nil {
			return err
		}
		var names []blob.Name
		for index := range copies {
			names, byteCount = appendUntrashedName(names, &copies[index]), byteCount+int(copies[index].StoredSize)
		}
		if last := len(plan.Targets) - 1; last >= 0 && plan.Targets[last].Partition == partition {
			plan.Targets[last].Blobs = append(plan.Targets[last].Blobs, names...)
		} else if len(names) > 0 {
			plan.Targets = append(plan.Targets, Target{d.id, partition, names})
		}
		copyCount += len(copies)
	}
	return nil
}

// markedPartitions plans all blobs of the partitions of one policy in which a device has stored a
// misplaced copy, changed its position, missed retirements or left candidates unsettled.
type markedPartitions struct {
	*device
	policy ring.Policy
	// knownRing is the ring whose changes of position are marked.
	knownRing  *ring.Ring
	placements ring.PlacementCache
	iterator   copyIterator
	// attemptCounts holds the number of passes over each partition since it was last settled.
	attemptCounts map[ring.PartitionID]int

	mutex    sync.Mutex
	markedAt map[ring.PartitionID]time.Time
}

func newMarkedPartitions(d *device, policy ring.Policy) *markedPartitions {
	return &markedPartitions{
		device: d, policy: policy, knownRing: d.Maps.Current().Rings[policy],
		attemptCounts: map[ring.PartitionID]int{}, markedAt: map[ring.PartitionID]time.Time{},
	}
}

// markPartition never blocks.
func (d *device) markPartition(partition ring.PartitionID) {
	marks := d.marks[partition.Policy()]
	marks.mutex.Lock()
	defer marks.mutex.Unlock()
	if _, isMarked := marks.markedAt[partition]; !isMarked {
		marks.markedAt[partition] = d.Runtime.Now()
	}
}

// markUnsettledPartitions is a pendingPlan.finish.
func (d *device) markUnsettledPartitions(served *removal) error {
	for partition := range served.unsettled {
		if _, found := served.m.FindPlacement(partition); found {
			d.markPartition(partition)
		}
	}
	return nil
}

func (p *markedPartitions) markChangedPositions(m *catalog.Map) {
	if p.knownRing == m.Rings[p.policy] {
		return
	}
	for _, previous := range p.placements.ListPlacements(p.knownRing, p.id) {
		current, _ := m.FindPlacement(previous.Partition)
		if fragment := findOwnFragment(previous, p.id); fragment >= 0 && fragment != findOwnFragment(current, p.id) {
			p.markPartition(previous.Partition)
		}
	}
	p.knownRing = m.Rings[p.policy]
}

// isDue starts a pass over the due partitions, unless one is in progress.
func (p *markedPartitions) isDue(m *catalog.Map) bool {
	// m may be older than p.knownRing, and so predate the ring.
	if !m.HasRing(p.policy) {
		return false
	}
	p.markChangedPositions(m)
	if len(p.iterator.partitions) > 0 {
		return true
	}
	p.mutex.Lock()
	markedAt := maps.Clone(p.markedAt)
	p.mutex.Unlock()
	maps.DeleteFunc(p.attemptCounts, func(partition ring.PartitionID, _ int) bool { return markedAt[partition].IsZero() })
	now := p.Runtime.Now()
	for _, partition := range slices.Sorted(maps.Keys(markedAt)) {
		if now.Sub(markedAt[partition]) >= getRetryDelay(m)<<min(p.attemptCounts[partition], maxBackoffShift) && p.canSettle(m, partition) {
			p.iterator.partitions = append(p.iterator.partitions, partition)
			p.attemptCounts[partition]++
			p.mutex.Lock()
			delete(p.markedAt, partition)
			p.mutex.Unlock()
		}
	}
	return len(p.iterator.partitions) > 0
}

// canSettle keeps a handoff from asking for confirmations that a missing primary cannot give.
func (p *markedPartitions) canSettle(m *catalog.Map, partition ring.PartitionID) bool {
	placement, _ := m.FindPlacement(partition)
	return !placement.IsJoint() && (findOwnFragment(placement, p.id) >= 0 || p.areBlobPrimariesReachable(m, placement))
}

func (p *markedPartitions) fillPlan(m *catalog.Map, plan *pendingPlan) error {
	plan.finish = p.markUnsettledPartitions
	return p.iterator.planPages(m, p.device, plan)
}

// sweepPlanner plans every blob of a device: after a restart, which loses the queues and marks, and then
// on a slow cycle, which finds orphans.
type sweepPlanner struct {
	*device
	iterator copyIterator
	// finishedAt is a cluster time, and blobCount the size of the latest pass.
	finishedAt time.Time
	blobCount  int
	needsPass  bool
}

func newSweepPlanner(d *device) planner {
	return &sweepPlanner{device: d, finishedAt: d.Maps.ClusterTime(), needsPass: !d.isNew}
}

// getSweepInterval returns the time between two passes over itemCount blobs or records.
func getSweepInterval(m *catalog.Map, itemCount int) time.Duration {
	return max(min(m.Settings.OrphanAge, m.Settings.TrashRetention), 10*getRetryDelay(m), time.Duration(itemCount)*idleTimePerItem)
}

func (p *sweepPlanner) isDue(m *catalog.Map) bool {
	idleTime := p.Maps.ClusterTime().Sub(p.finishedAt)
	// After a power loss, the reads of a pass would fail and delay the recovery that they need.
	restartDelay := getRetryDelay(m)
	if p.needsPass && p.Replicas.Statistics().RecoveringCount > 0 {
		restartDelay <<= maxBackoffShift
	}
	return len(p.iterator.partitions) > 0 || p.needsPass && idleTime >= restartDelay || idleTime >= getSweepInterval(m, p.blobCount)
}

func (p *sweepPlanner) fillPlan(m *catalog.Map, plan *pendingPlan) error {
	if len(p.iterator.partitions) > 0 {
		p.saveProgress(JobSweep, progress{Partition: p.iterator.partitions[0]})
	} else {
		partitions, err := p.copies.ListPartitions()
		if err != nil {
			return err
		}
		p.iterator.partitions, p.blobCount, p.needsPass = rotatePartitions(partitions, p.loadProgress(JobSweep).Partition), 0, false
	}
	err := p.iterator.planPages(m, p.device, plan)
	plan.Cost, plan.finish = plan.CountCandidates()*sweepCost, p.markUnsettledPartitions
	p.finishedAt, p.blobCount = p.Maps.ClusterTime(), p.blobCount+plan.CountCandidates()
	return err
}
