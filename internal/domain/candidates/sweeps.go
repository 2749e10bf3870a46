package candidates

import (
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
)

const (
	// planByteCount bounds the stored bytes of a Plan, which a surplus removal reads again.
	planByteCount = 256 << 20
	// maxRetryDelayFactor limits the delay of an unsettled partition, in retry delays.
	maxRetryDelayFactor = 32
	// sweepCost is the number of bytes that the throttle charges for one blob of a sweep.
	sweepCost = 7 << 10
)

func appendUntrashedName(names []blob.Name, info *blob.CopyInfo) []blob.Name {
	if info.Header.TrashedAt != 0 || len(names) > 0 && names[len(names)-1].ID == info.Header.ID {
		return names
	}
	return append(names, blob.Name{Owner: info.Owner, ID: info.Header.ID})
}

// planPages adds the blobs of the next pages that are outside the trash and within scopes.
func (d *device) planPages(m *catalog.Map, c *jobs.CopyIterator, scopes passScopes, plan *removal.PendingPlan) error {
	plan.Finish = func(served *removal.Outcome) error { return d.markUnsettledTargets(served, plan.Targets, scopes) }
	for copyCount, byteCount := 0, 0; len(c.Partitions) > 0 && copyCount < removal.PlanSize/2 && byteCount < planByteCount &&
		len(plan.Targets) < removal.PlanTargetCount; {
		placement, found := m.FindPlacement(c.Partitions[0])
		if !found {
			// A restored catalog may predate the ring.
			c.SkipPartition()
			continue
		}
		if placement.IsJoint() {
			c.SkipPartition()
			d.markCopies(placement.Partition, scopes.getSelection(placement.Partition))
			continue
		}
		selected := scopes.getSelection(placement.Partition)
		partition, copies, err := c.ReadPage(d.Disk, selected.names)
		if err != nil {
			return err
		}
		var names []blob.Name
		ownFragment := removal.FindOwnFragment(placement, d.ID)
		for index := range copies {
			if selected.includesOwnCopies || int(copies[index].Header.Fragment) != ownFragment {
				names, byteCount = appendUntrashedName(names, &copies[index]), byteCount+int(copies[index].StoredSize)
			}
		}
		if last := len(plan.Targets) - 1; last >= 0 && plan.Targets[last].Partition == partition {
			plan.Targets[last].Blobs = append(plan.Targets[last].Blobs, names...)
		} else if len(names) > 0 {
			plan.Targets = append(plan.Targets, removal.Target{Device: d.ID, Partition: partition, Blobs: names})
		}
		copyCount += len(copies)
	}
	return nil
}

// mark is a request for a pass over one partition.
type mark struct {
	markedAt time.Time
	selection
}

// markedPartitions plans the blobs of the partitions of one policy in which a device has stored a
// misplaced copy, changed its position, missed retirements or left candidates unsettled.
type markedPartitions struct {
	*device
	policy ring.Policy
	// knownRing is the ring whose changes of position are marked.
	knownRing  *ring.Ring
	placements ring.PlacementCache
	iterator   jobs.CopyIterator
	scopes     passScopes
	// attemptCounts holds the number of passes over each partition since it was last settled.
	attemptCounts map[ring.PartitionID]int

	mutex   sync.Mutex
	pending map[ring.PartitionID]mark
	// nameSize is the size of the names in pending.
	nameSize int
}

func newMarkedPartitions(d *device, policy ring.Policy) *markedPartitions {
	return &markedPartitions{
		device: d, policy: policy, knownRing: d.Maps.Current().Rings[policy],
		attemptCounts: map[ring.PartitionID]int{}, pending: map[ring.PartitionID]mark{},
	}
}

// markPartition never blocks.
func (d *device) markPartition(partition ring.PartitionID) { d.markCopies(partition, allCopies) }

// markCopies never blocks. It only widens the selection of an earlier mark.
func (d *device) markCopies(partition ring.PartitionID, added selection) {
	marks := d.marks[partition.Policy()]
	marks.mutex.Lock()
	defer marks.mutex.Unlock()
	earlier, isMarked := marks.pending[partition]
	if !isMarked {
		earlier = mark{markedAt: d.Runtime.Now(), selection: selection{names: []blob.Name{}}}
	}
	marks.nameSize -= earlier.nameSize
	earlier.addSelection(added, maxQueueSize/4-marks.nameSize)
	marks.pending[partition], marks.nameSize = earlier, marks.nameSize+earlier.nameSize
}

// markUnsettledTargets repeats only the planned blobs of an unsettled partition, not the pass that has found them.
func (d *device) markUnsettledTargets(served *removal.Outcome, targets []removal.Target, scopes passScopes) error {
	for _, target := range targets {
		if _, found := d.Maps.Current().FindPlacement(target.Partition); found && served.Unsettled[target.Partition] {
			d.markCopies(target.Partition, selection{names: target.Blobs, includesOwnCopies: scopes.getSelection(target.Partition).includesOwnCopies})
		}
	}
	return nil
}

func (p *markedPartitions) markChangedPositions(m *catalog.Map) {
	if p.knownRing == m.Rings[p.policy] {
		return
	}
	for _, previous := range p.placements.ListPlacements(p.knownRing, p.ID) {
		current, _ := m.FindPlacement(previous.Partition)
		if fragment := removal.FindOwnFragment(previous, p.ID); fragment >= 0 && fragment != removal.FindOwnFragment(current, p.ID) {
			p.markPartition(previous.Partition)
		}
	}
	p.knownRing = m.Rings[p.policy]
}

// IsDue starts a pass over the due partitions, unless one is in progress.
func (p *markedPartitions) IsDue(m *catalog.Map) bool {
	// m may be older than p.knownRing, and so predate the ring.
	if !m.HasRing(p.policy) {
		return false
	}
	p.markChangedPositions(m)
	if len(p.iterator.Partitions) > 0 {
		return true
	}
	p.mutex.Lock()
	pending := maps.Clone(p.pending)
	p.mutex.Unlock()
	maps.DeleteFunc(p.attemptCounts, func(partition ring.PartitionID, _ int) bool { return pending[partition].markedAt.IsZero() })
	now := p.Runtime.Now()
	// The Finish of the last plan may still read the previous scopes.
	p.scopes = passScopes{}
	for _, partition := range slices.Sorted(maps.Keys(pending)) {
		backoff := sched.Backoff{Initial: jobs.GetRetryDelay(m), Max: maxRetryDelayFactor * jobs.GetRetryDelay(m)}
		if now.Sub(pending[partition].markedAt) >= backoff.Delay(p.attemptCounts[partition]) &&
			p.canSettle(m, partition, pending[partition].includesOwnCopies) {
			p.iterator.Partitions = append(p.iterator.Partitions, partition)
			p.attemptCounts[partition]++
			p.mutex.Lock()
			p.scopes[partition], p.nameSize = p.pending[partition].selection, p.nameSize-p.pending[partition].nameSize
			delete(p.pending, partition)
			p.mutex.Unlock()
		}
	}
	return len(p.iterator.Partitions) > 0
}

// canSettle keeps a handoff from asking for confirmations that a missing primary cannot give. A device that leaves keeps its
// surplus copies, because its drain reads their replacements.
func (p *markedPartitions) canSettle(m *catalog.Map, partition ring.PartitionID, includesOwnCopies bool) bool {
	placement, _ := m.FindPlacement(partition)
	device := m.FindDevice(p.ID)
	isLeaving := device.IsDraining() || device.IsRemoved
	coversOwnCopies := includesOwnCopies && removal.FindOwnFragment(placement, p.ID) >= 0
	return !placement.IsJoint() && (coversOwnCopies || !isLeaving && p.areBlobPrimariesReachable(m, placement))
}

func (p *markedPartitions) FillPlan(m *catalog.Map, plan *removal.PendingPlan) error {
	return p.planPages(m, &p.iterator, p.scopes, plan)
}

// sweepPlanner plans every blob of a device, which finds orphans and what the queues and marks have lost.
type sweepPlanner struct {
	*device
	iterator jobs.CopyIterator
	schedule sweepSchedule
}

func newSweepPlanner(d *device) removal.Planner {
	return &sweepPlanner{device: d, schedule: newSweepSchedule(d.LoadProgress(removal.JobSweep), d.Maps.ClusterTime(), d.IsNew)}
}

func (p *sweepPlanner) IsDue(m *catalog.Map) bool {
	// After a power loss, the reads of a pass would fail and delay the recovery that they need.
	restartDelay := jobs.GetRetryDelay(m)
	if p.schedule.needsRestartPass && p.Replicas.Statistics().RecoveringCount > 0 {
		restartDelay *= maxRetryDelayFactor
	}
	return len(p.iterator.Partitions) > 0 || p.schedule.isPassDue(m, p.Maps.ClusterTime(), restartDelay, p.IsUnderPressure)
}

func (p *sweepPlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) error {
	if len(p.iterator.Partitions) == 0 {
		partitions, err := p.Disk.Blobs.ListPartitions()
		if err != nil {
			return err
		}
		p.iterator = jobs.CopyIterator{Partitions: jobs.RotatePartitions(partitions, p.LoadProgress(removal.JobSweep).Partition)}
		p.schedule.startPass(m, p.Maps.ClusterTime())
	}
	err := p.planPages(m, &p.iterator, nil, plan)
	plan.Cost = plan.CountCandidates() * sweepCost
	now := p.Maps.ClusterTime()
	var progress jobs.Progress
	p.iterator.Partitions, progress = p.schedule.recordStep(now, plan.CountCandidates(), p.iterator.Partitions, p.IsUnderPressure())
	p.SaveProgress(removal.JobSweep, progress)
	return err
}
