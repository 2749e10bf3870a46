package candidates

import (
	"cmp"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

// maxAnchorAttemptCount bounds the plans for one retirement. The sweep of the anchors finds what they leave.
const maxAnchorAttemptCount = 8

// planAnchorPage plans those anchors of one page from lower that their objects do not reference.
func (s *Server) planAnchorPage(
	m *catalog.Map, partition ring.PartitionID, lower, upper catalog.Key, plan *removal.PendingPlan,
) (next catalog.Key, recordCount int, firstErr error) {
	entries, next, err := s.Records.Scan(partition, lower, upper, scanPageLength, register.ReadOptions{})
	plan.Cost += (len(entries) + 4) * scanCost
	if err != nil {
		return "", 0, err
	}
	var owner catalog.Key
	var references object.References
	for _, entry := range entries {
		if bucket := m.FindBucket(entry.Key.Bucket()); bucket == nil || bucket.IsFinished() || !entry.Record.IsLive() {
			continue
		}
		if entry.Key.ObjectKey() != owner {
			owner = entry.Key.ObjectKey()
			references, err = s.Objects.ReadReferences(owner)
			firstErr = cmp.Or(firstErr, err)
		}
		if _, isReferenced := references.FindBlob(entry.Key.AnchoredBlobID()); !isReferenced && err == nil {
			plan.Versions = append(plan.Versions, object.Removal{Kind: object.ReleaseAnchor, Key: entry.Key})
		}
	}
	return next, len(entries), firstErr
}

// anchorOwner is an object that may have retired anchors.
type anchorOwner struct {
	key     catalog.Key
	retired []blob.ID
	// cursor is empty before the first page.
	cursor       catalog.Key
	attemptCount int
	retryAt      time.Time
}

// retiredAnchorsPlanner plans the anchors of the objects in Server.retiredAnchors.
type retiredAnchorsPlanner struct {
	*Server
	// failed is ordered by retryAt.
	owners, failed []anchorOwner
}

func (p *retiredAnchorsPlanner) isRetryDue() bool {
	return len(p.failed) > 0 && !p.Runtime.Now().Before(p.failed[0].retryAt)
}

func (p *retiredAnchorsPlanner) IsDue(m *catalog.Map) bool {
	return len(p.owners) > 0 || p.isRetryDue() || p.retiredAnchors.isDue(p.makeBatchCutoff(m.Settings.CheckpointInterval/4))
}

// loadOwners reports whether p.owners has an element.
func (p *retiredAnchorsPlanner) loadOwners() bool {
	for len(p.owners) == 0 {
		if p.isRetryDue() {
			p.owners, p.failed = append(p.owners, p.failed[0]), p.failed[1:]
			break
		}
		batch := p.retiredAnchors.popBatch(p.Runtime.Now())
		if batch == nil {
			return false
		}
		slices.SortFunc(batch.names, blob.CompareNames)
		for _, name := range batch.names {
			if len(p.owners) == 0 || p.owners[len(p.owners)-1].key != name.Owner {
				p.owners = append(p.owners, anchorOwner{key: name.Owner})
			}
			last := &p.owners[len(p.owners)-1]
			last.retired = append(last.retired, name.ID)
		}
	}
	return true
}

func (p *retiredAnchorsPlanner) scheduleRetry(m *catalog.Map, owner anchorOwner) {
	owner.cursor, owner.attemptCount, owner.retryAt = "", owner.attemptCount+1, p.Runtime.Now().Add(4*jobs.GetRetryDelay(m))
	if owner.attemptCount < maxAnchorAttemptCount && len(p.failed) < removal.PlanSize {
		p.failed = append(p.failed, owner)
	}
}

func (p *retiredAnchorsPlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) (firstErr error) {
	var planned []anchorOwner
	plan.Retired = map[blob.ID]struct{}{}
	plan.Finish = func(served *removal.Outcome) error {
		for _, key := range served.AbandonedAnchors {
			placement, _ := m.Locate(key)
			p.recordAbandonment(placement.Partition, blob.Name{Owner: key, ID: key.AnchoredBlobID()}, blob.Streamed)
		}
		for _, owner := range slices.CompactFunc(planned, func(a, b anchorOwner) bool { return a.key == b.key }) {
			if _, hasFailed := served.FailedBuckets[owner.key.Bucket()]; hasFailed {
				p.scheduleRetry(m, owner)
			}
		}
		return nil
	}
	deadline := p.Runtime.Now().Add(jobs.WorkTimeout)
	for len(plan.Versions) < removal.VersionBatchSize && p.Runtime.Now().Before(deadline) && p.loadOwners() {
		owner := &p.owners[0]
		for _, id := range owner.retired {
			plan.Retired[id] = struct{}{}
		}
		prefix := catalog.MakeAnchorPrefix(owner.key)
		placement, err := m.Locate(catalog.MakeAnchorKey(owner.key, blob.ID{}))
		if err == nil {
			owner.cursor, _, err = p.planAnchorPage(m, placement.Partition, cmp.Or(owner.cursor, prefix), prefix.PrefixEnd(), plan)
		}
		if err != nil {
			firstErr = cmp.Or(firstErr, err)
			p.scheduleRetry(m, *owner)
		} else {
			planned = append(planned, *owner)
		}
		if err != nil || owner.cursor == "" {
			p.owners = p.owners[1:]
		}
	}
	return firstErr
}

// anchorSweepPlanner plans the anchors of the cold partitions in which its device is the first primary that is up.
type anchorSweepPlanner struct {
	*device
	partitions []ring.PartitionID
	// cursor is within partitions[0].
	cursor   catalog.Key
	schedule sweepSchedule
	// hasFailed means that the latest pass was incomplete.
	hasFailed bool
}

func newAnchorSweepPlanner(d *device) removal.Planner {
	return &anchorSweepPlanner{device: d, schedule: newSweepSchedule(d.LoadProgress(removal.JobAnchorSweep), d.Maps.ClusterTime(), d.IsNew)}
}

func (p *anchorSweepPlanner) IsDue(m *catalog.Map) bool {
	now, delay := p.Maps.ClusterTime(), maxRetryDelayFactor*jobs.GetRetryDelay(m)
	isRetryDue := p.hasFailed && now.Sub(p.schedule.idleSince) >= max(delay, time.Duration(p.schedule.passItemCount)*idleTimePerItem)
	return object.SupportsColdClasses(m) && (len(p.partitions) > 0 || isRetryDue || p.schedule.isPassDue(m, now, delay, p.IsUnderPressure))
}

func (p *anchorSweepPlanner) startPass(m *catalog.Map) {
	var partitions []ring.PartitionID
	for placement := range m.Rings[ring.Cold].PlacementsWithDevices(p.ID) {
		if isResponsible(m, placement, p.ID) {
			partitions = append(partitions, placement.Partition)
		}
	}
	slices.Sort(partitions)
	p.partitions = jobs.RotatePartitions(partitions, p.LoadProgress(removal.JobAnchorSweep).Partition)
	p.cursor, p.hasFailed = "", false
	p.schedule.startPass(m, p.Maps.ClusterTime())
}

func (p *anchorSweepPlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) (firstErr error) {
	if len(p.partitions) == 0 {
		p.startPass(m)
	}
	plan.Finish = func(served *removal.Outcome) error {
		p.hasFailed = p.hasFailed || len(served.FailedBuckets) > 0
		return nil
	}
	first, _ := catalog.MakeAnchorRange(0)
	deadline, stepCount := p.Runtime.Now().Add(jobs.WorkTimeout), 0
	for len(p.partitions) > 0 && plan.Cost < scanPageLength*scanCost && p.Runtime.Now().Before(deadline) {
		next, recordCount, err := p.planAnchorPage(m, p.partitions[0], cmp.Or(p.cursor, first), first[:1].PrefixEnd(), plan)
		p.cursor, stepCount, p.hasFailed, firstErr = next, stepCount+recordCount, p.hasFailed || err != nil, cmp.Or(firstErr, err)
		if next == "" {
			p.partitions = p.partitions[1:]
		}
	}
	var progress jobs.Progress
	p.partitions, progress = p.schedule.recordStep(p.Maps.ClusterTime(), stepCount, p.partitions, p.IsUnderPressure())
	p.SaveProgress(removal.JobAnchorSweep, progress)
	return firstErr
}
