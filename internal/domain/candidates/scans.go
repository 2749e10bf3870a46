package candidates

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

const (
	scanPageLength = 256
	// planPageCount bounds the pages of records that one Plan reads.
	planPageCount = 64
	scanCost      = 4 << 10
)

// scanRules selects the buckets that a job scans, and says how often.
type scanRules struct {
	job        jobs.Name
	isSelected func(bucket *catalog.Bucket, clusterTime time.Time) bool
	// class is planned in addition to controlapi.RemovalRedundant and controlapi.RemovalTrash.
	class       controlapi.RemovalClass
	getInterval func(m *catalog.Map, recordCount int) time.Duration
}

var (
	// cleanupRules find the parts and the trashed versions that no other job has removed.
	cleanupRules = scanRules{
		removal.JobCleanup, func(*catalog.Bucket, time.Time) bool { return true }, controlapi.RemovalRedundant, getSweepInterval,
	}

	expiryRules = scanRules{removal.JobExpiry, func(bucket *catalog.Bucket, _ time.Time) bool {
		return bucket.State == catalog.BucketActive && object.HasLifecycle(bucket)
	}, controlapi.RemovalExpiry, func(m *catalog.Map, recordCount int) time.Duration {
		return limitScanRate(m.Settings.LifecycleDay/2, recordCount)
	}}

	purgeRules = scanRules{removal.JobPurge, func(bucket *catalog.Bucket, clusterTime time.Time) bool {
		return bucket.State == catalog.BucketPurging && removal.CheckPurgeIsDue(bucket, clusterTime) == nil
	}, controlapi.RemovalPurge, func(m *catalog.Map, recordCount int) time.Duration {
		return limitScanRate(min(m.Settings.TrashRetention/2, time.Hour), recordCount)
	}}
)

func limitScanRate(interval time.Duration, recordCount int) time.Duration {
	return max(interval, time.Second, time.Duration(recordCount)*time.Millisecond)
}

// bucketScan is the schedule of one bucket, and its state in the current pass.
type bucketScan struct {
	*catalog.Bucket
	// finishedAt is a cluster time, or zero before the first pass.
	finishedAt  time.Time
	recordCount int
	hasFailed   bool
	// isRefused means that the controller has refused a permit, which ends the bucket's pass unless it findsTransitions.
	isRefused, findsTransitions bool
	// isPartitionLive means that the current partition has, or may have, a live record of the bucket.
	isPartitionLive bool
	emptyPartitions []controlapi.PartitionEpoch
	// dueTransitions counts those of the current partition, for removal.JobExpiry.
	dueTransitions backlogEntry
}

// scanPlanner plans the removals of versions from the chosen records of the partitions in which its
// device is the first primary that is up.
type scanPlanner struct {
	*device
	rules scanRules
	scans map[catalog.BucketID]*bucketScan
	// pass is ordered by bucket ID. cursor is within partitions[0].
	pass       []*bucketScan
	partitions []ring.PartitionID
	cursor     catalog.Key
	revisit    keyRevisit
	// No scan was due under idleRevision. While that is current, IsDue reads no bucket before idleUntil.
	idleRevision catalog.Revision
	idleUntil    time.Time
	// coveredAt, in Unix milliseconds, is at or before the end of each bucket's latest complete pass. It outlives a restart.
	coveredAt int64
}

// idleTimePerBucket keeps the CPU share of idle polls constant as the catalog grows.
const idleTimePerBucket = time.Millisecond

func (r scanRules) newPlanner(d *device) removal.Planner {
	return &scanPlanner{device: d, rules: r, coveredAt: min(d.LoadProgress(r.job).FinishedAt, d.Maps.ClusterTime().UnixMilli())}
}

// listDueScans returns the scans of whose interval at least elapsedShare has passed. It also forgets the
// buckets that are no longer selected.
func (p *scanPlanner) listDueScans(m *catalog.Map, elapsedShare float64) (due []*bucketScan) {
	now, previous, isCleanup := p.Maps.ClusterTime(), p.scans, p.rules.job == removal.JobCleanup
	p.scans = make(map[catalog.BucketID]*bucketScan, len(previous))
	for bucket := range m.AllBuckets() {
		if bucket.IsFinished() || !p.rules.isSelected(bucket, now) {
			continue
		}
		scan := previous[bucket.ID]
		if scan == nil || !isCleanup && scan.Revision != bucket.Revision {
			scan = (&bucketScan{Bucket: bucket})
			if isCleanup {
				scan.finishedAt = time.UnixMilli(max(bucket.CreatedAt, p.coveredAt))
			}
		}
		interval := p.rules.getInterval(m, scan.recordCount)
		if scan.hasFailed {
			interval = min(interval, limitScanRate(jobs.GetRetryDelay(m), scan.recordCount))
		}
		p.scans[bucket.ID] = scan
		if now.Sub(scan.finishedAt).Seconds() >= elapsedShare*interval.Seconds() {
			due = append(due, scan)
		}
	}
	return due
}

func (p *scanPlanner) IsDue(m *catalog.Map) bool {
	now := p.Runtime.Now()
	if p.pass != nil || m.Revision == p.idleRevision && now.Before(p.idleUntil) {
		return p.pass != nil
	}
	if len(p.listDueScans(m, 1)) > 0 {
		return true
	}
	p.idleRevision, p.idleUntil = m.Revision, now.Add(time.Duration(m.BucketCount())*idleTimePerBucket)
	return false
}

// isResponsible reports whether device is the first primary of placement that is up.
func isResponsible(m *catalog.Map, placement ring.Placement, device ring.DeviceID) bool {
	primaries := placement.Primaries()
	index := slices.IndexFunc(primaries, func(id ring.DeviceID) bool { return !m.IsDeviceDown(id) })
	return index >= 0 && primaries[index] == device
}

func (p *scanPlanner) startPass(m *catalog.Map) {
	// Taking buckets early lets many share one pass over the partitions.
	p.pass = p.listDueScans(m, 0.5)
	for _, scan := range p.pass {
		*scan = bucketScan{Bucket: scan.Bucket}
		if p.rules.job == removal.JobExpiry {
			configuration, err := p.Objects.GetConfiguration(scan.Bucket)
			scan.findsTransitions = err == nil && configuration.Lifecycle.HasTransitions()
		}
	}
	var partitions []ring.PartitionID
	for policy, policyRing := range m.Rings {
		if !slices.ContainsFunc(p.pass, func(scan *bucketScan) bool { return scan.Policy == ring.Policy(policy) }) {
			continue
		}
		for placement := range policyRing.PlacementsWithDevices(p.ID) {
			if isResponsible(m, placement, p.ID) {
				partitions = append(partitions, placement.Partition)
			}
		}
	}
	slices.Sort(partitions)
	p.partitions, p.cursor = jobs.RotatePartitions(partitions, p.LoadProgress(p.rules.job).Partition), ""
}

func (p *scanPlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) (firstErr error) {
	if p.pass == nil {
		p.startPass(m)
	} else {
		p.SaveProgress(p.rules.job, jobs.Progress{Partition: p.partitions[0], FinishedAt: p.coveredAt})
	}
	pass, deadline := p.pass, p.Runtime.Now().Add(jobs.WorkTimeout)
	plan.Finish = func(served *removal.Outcome) error {
		for _, scan := range pass {
			if isRefused, hasFailed := served.FailedBuckets[scan.ID]; hasFailed {
				scan.hasFailed, scan.isRefused = true, isRefused
			}
		}
		return nil
	}
	for pageCount := 0; len(p.partitions) > 0 && pageCount < planPageCount && len(plan.Versions) < removal.VersionBatchSize &&
		p.Runtime.Now().Before(deadline); pageCount++ {
		firstErr = cmp.Or(firstErr, p.scanPage(m, plan))
	}
	if len(p.partitions) == 0 {
		firstErr = cmp.Or(firstErr, p.finishPass())
	}
	return firstErr
}

// scanPage reads from the next bucket of the pass towards the last, so a page may cover many small buckets.
func (p *scanPlanner) scanPage(m *catalog.Map, plan *removal.PendingPlan) (firstErr error) {
	placement, _ := m.FindPlacement(p.partitions[0])
	var lower, upper catalog.Key
	for _, scan := range p.pass {
		start, end := catalog.MakeObjectRange(scan.ID)
		if scan.Policy == placement.Partition.Policy() && (!scan.isRefused || scan.findsTransitions) && p.cursor < end {
			lower, upper = cmp.Or(lower, max(start, p.cursor)), end
		}
	}
	if lower == "" || placement.IsJoint() {
		p.finishPartition(placement, lower == "")
		return nil
	}
	entries, next, err := p.Records.Scan(placement.Partition, lower, upper, scanPageLength, register.ReadOptions{})
	plan.Cost += (len(entries) + 4) * scanCost
	if err != nil {
		p.finishPartition(placement, false)
		return err
	}
	for _, entry := range entries {
		if len(plan.Versions) >= removal.PlanSize {
			next = entry.Key
			break
		}
		needsRevisit, err := p.planEntry(entry, plan)
		firstErr = cmp.Or(firstErr, err)
		if needsRevisit {
			next = entry.Key
			break
		}
	}
	p.cursor = next
	if next == "" {
		p.finishPartition(placement, true)
	}
	return firstErr
}

// planEntry reports whether the next Plan must begin with entry again, because its key has more due removals.
func (p *scanPlanner) planEntry(entry register.Entry, plan *removal.PendingPlan) (needsRevisit bool, _ error) {
	index, found := slices.BinarySearchFunc(p.pass, entry.Key.Bucket(), func(scan *bucketScan, id catalog.BucketID) int {
		return cmp.Compare(scan.ID, id)
	})
	if !found {
		return false, nil
	}
	scan, earlierCount := p.pass[index], len(plan.Versions)
	removals, err := p.Objects.PlanRemovals(entry.Key, entry.Record)
	if p.rules.job == removal.JobExpiry && p.revisit.first.Key != entry.Key {
		due, transitionErr := p.Objects.PlanTransitions(entry.Key, entry.Record)
		p.transitions.countTransitions(&scan.dueTransitions, due)
		err = cmp.Or(err, transitionErr)
	}
	scan.recordCount++
	scan.isPartitionLive, scan.hasFailed = scan.isPartitionLive || entry.Record.IsLive(), scan.hasFailed || err != nil
	for _, planned := range removals {
		class := removal.ClassifyKind(planned.Kind)
		if !scan.isRefused && (class == controlapi.RemovalRedundant || class == controlapi.RemovalTrash || class == p.rules.class) {
			plan.Versions = append(plan.Versions, planned)
		}
	}
	if planned := plan.Versions[earlierCount:]; object.MayBeTruncated(planned) {
		needsRevisit = p.revisit.recordProgress(planned[0])
		scan.hasFailed = scan.hasFailed || !needsRevisit
	}
	if !needsRevisit {
		p.revisit = keyRevisit{}
	}
	return needsRevisit, err
}

// maxRevisitCount keeps a key whose writes outpace its removals from delaying the pass forever.
const maxRevisitCount = 256

// keyRevisit describes the consecutive truncated plans of one key.
type keyRevisit struct {
	// first is the first removal of the latest one.
	first object.Removal
	count int
}

// recordProgress takes the first removal of another truncated plan. It returns false if the previous plan has not executed that one.
func (r *keyRevisit) recordProgress(first object.Removal) bool {
	hasAdvanced := first != r.first
	r.first, r.count = first, r.count+1
	return hasAdvanced && r.count <= maxRevisitCount
}

func (p *scanPlanner) finishPartition(placement ring.Placement, isComplete bool) {
	for _, scan := range p.pass {
		if scan.Policy != placement.Partition.Policy() {
			continue
		}
		if p.rules.job == removal.JobPurge && removal.IsPartitionPurged(isComplete && !scan.isRefused, scan.isPartitionLive) {
			scan.emptyPartitions = append(scan.emptyPartitions, controlapi.PartitionEpoch{Partition: placement.Partition, Epoch: placement.Epoch})
		}
		if p.rules.job == removal.JobExpiry && (isComplete || scan.dueTransitions.versionCount > 0) {
			scan.dueTransitions.backlogKey, scan.dueTransitions.device = backlogKey{scan.ID, placement.Partition}, p.ID
			p.transitions.setEntry(scan.dueTransitions, p.Runtime.Now())
			scan.dueTransitions = backlogEntry{}
		}
		scan.isPartitionLive, scan.hasFailed = false, scan.hasFailed || !isComplete
	}
	p.partitions, p.cursor, p.revisit = p.partitions[1:], "", keyRevisit{}
}

func (p *scanPlanner) finishPass() (err error) {
	var report controlapi.Report
	for _, scan := range p.pass {
		if len(scan.emptyPartitions) > 0 {
			report.Purged = append(report.Purged, controlapi.PurgeReport{Bucket: scan.ID, Revision: scan.Revision, Partitions: scan.emptyPartitions})
		}
	}
	if len(report.Purged) > 0 {
		err = p.Controller.Report(report)
	}
	for _, scan := range p.pass {
		scan.finishedAt, scan.hasFailed, scan.emptyPartitions = p.Maps.ClusterTime(), scan.hasFailed || err != nil, nil
	}
	p.pass = nil
	if p.rules.job == removal.JobCleanup {
		p.saveCoverage()
	}
	return err
}

func (p *scanPlanner) saveCoverage() {
	coveredAt := p.Maps.ClusterTime().UnixMilli()
	for _, bucket := range slices.Sorted(maps.Keys(p.scans)) {
		if p.scans[bucket].hasFailed {
			return
		}
		coveredAt = min(coveredAt, p.scans[bucket].finishedAt.UnixMilli())
	}
	p.coveredAt = coveredAt
	p.SaveProgress(p.rules.job, jobs.Progress{FinishedAt: coveredAt})
}

// partsPlanner plans the part records of the uploads that the local coordinators have closed. removal.JobCleanup
// finds those that it misses.
type partsPlanner struct {
	*Server
	partition ring.PartitionID
	owners    []blob.Name
	// cursor is within the keys of owners[0].
	cursor catalog.Key
}

func (p *partsPlanner) IsDue(m *catalog.Map) bool {
	return len(p.owners) > 0 || p.closedUploads.isDue(p.makeBatchCutoff(m.Settings.CheckpointInterval))
}

func (p *partsPlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) error {
	for pageCount := 0; pageCount < planPageCount && len(plan.Versions) < removal.VersionBatchSize; pageCount++ {
		for len(p.owners) == 0 {
			batch := p.closedUploads.popBatch(p.Runtime.Now())
			if batch == nil {
				return nil
			}
			slices.SortFunc(batch.names, blob.CompareNames)
			if placement, _ := m.FindPlacement(batch.partition); !placement.IsJoint() {
				p.partition, p.owners = batch.partition, slices.Compact(batch.names)
			}
		}
		owner := p.owners[0].Owner
		entries, next, err := p.Records.Scan(p.partition, cmp.Or(p.cursor, owner.Next()), owner.PrefixEnd(), scanPageLength,
			register.ReadOptions{})
		p.cursor = next
		if err != nil || next == "" {
			p.owners, p.cursor = p.owners[1:], ""
		}
		for index := 0; err == nil && index < len(entries); index++ {
			var removals []object.Removal
			removals, err = p.Objects.PlanRemovals(entries[index].Key, entries[index].Record)
			plan.Versions, plan.Cost = append(plan.Versions, removals...), plan.Cost+scanCost
		}
		if err != nil {
			return err
		}
	}
	return nil
}
