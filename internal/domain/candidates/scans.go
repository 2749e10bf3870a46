package candidates

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/register"
)

const (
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
	// awaitsNewRules replaces the interval with one pass after each change of the lifecycle rules, and one for device.overdueBuckets.
	awaitsNewRules bool
}

var (
	// cleanupRules find the parts and the trashed versions that no other job has removed.
	cleanupRules = scanRules{
		job: removal.JobCleanup, isSelected: func(*catalog.Bucket, time.Time) bool { return true },
		class: controlapi.RemovalRedundant, getInterval: getSweepInterval,
	}

	// A pass of expiryRules can last for most of a day, so new rules and overdue versions have a planner of their own.
	expiryRules    = scanRules{job: removal.JobExpiry, isSelected: hasActiveRules, class: controlapi.RemovalExpiry, getInterval: getExpiryInterval}
	newExpiryRules = scanRules{
		job: removal.JobExpiry, isSelected: hasActiveRules, class: controlapi.RemovalExpiry, getInterval: getExpiryInterval, awaitsNewRules: true,
	}

	purgeRules = scanRules{
		job: removal.JobPurge, class: controlapi.RemovalPurge,
		isSelected: func(bucket *catalog.Bucket, clusterTime time.Time) bool {
			return bucket.State == catalog.BucketPurging && removal.CheckPurgeIsDue(bucket, clusterTime) == nil
		},
		getInterval: func(m *catalog.Map, recordCount int) time.Duration {
			return limitScanRate(min(m.Settings.TrashRetention/2, time.Hour), recordCount)
		},
	}
)

func hasActiveRules(bucket *catalog.Bucket, _ time.Time) bool {
	return bucket.State == catalog.BucketActive && object.HasLifecycle(bucket)
}

func getExpiryInterval(m *catalog.Map, recordCount int) time.Duration {
	return limitScanRate(m.Settings.LifecycleDay/2, recordCount)
}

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
	// hasOverdue requests a pass for overdue versions, and omitsScheduled means that the latest pass was only for those.
	hasOverdue, omitsScheduled bool
	// ranges holds the keys for which the pass can plan anything.
	ranges keyRanges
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
	pageLength int
	revisit    keyRevisit
	pace       passPace
	// passStartedAt is pace.startedAt in Unix milliseconds, or 0 between passes.
	passStartedAt atomic.Int64
	// nextDayAt is the cluster time at which every bucket is due, after a pass that has waited.
	nextDayAt time.Time
	// startRevision is that of the catalog at the start of the device. Rules from before it are not new.
	startRevision catalog.Revision
	// No scan was due under idleRevision. While that is current, IsDue reads no bucket before idleUntil.
	idleRevision catalog.Revision
	idleUntil    time.Time
	// coveredAt, in Unix milliseconds, is at or before the end of each bucket's latest complete pass. It outlives a restart.
	coveredAt int64
}

// idleTimePerBucket keeps the CPU share of idle polls constant as the catalog grows.
const idleTimePerBucket = time.Millisecond

func (r scanRules) newPlanner(d *device) removal.Planner {
	return &scanPlanner{
		device: d, rules: r, startRevision: d.Maps.Current().Revision, pageLength: scanPageLength,
		coveredAt: min(d.LoadProgress(r.job).FinishedAt, d.Maps.ClusterTime().UnixMilli()),
	}
}

// listDueScans returns the scans of whose interval at least elapsedShare has passed. It also forgets the
// buckets that are no longer selected.
func (p *scanPlanner) listDueScans(m *catalog.Map, elapsedShare float64) (due []*bucketScan) {
	now, previous := p.Maps.ClusterTime(), p.scans
	p.scans = make(map[catalog.BucketID]*bucketScan, len(previous))
	for bucket := range m.AllBuckets() {
		if bucket.IsFinished() || !p.rules.isSelected(bucket, now) {
			continue
		}
		scan := p.updateScan(previous[bucket.ID], bucket, now)
		interval := p.rules.getInterval(m, scan.recordCount)
		scan.hasOverdue = scan.hasOverdue || p.rules.awaitsNewRules && p.overdueBuckets[bucket.ID]
		needsRetry := scan.hasFailed || scan.hasOverdue
		if needsRetry {
			interval = min(interval, limitScanRate(jobs.GetRetryDelay(m), scan.recordCount))
		}
		p.scans[bucket.ID] = scan
		isFinished := p.rules.awaitsNewRules && !scan.finishedAt.IsZero() && !needsRetry
		isNewDay := scan.finishedAt.Before(p.nextDayAt) && !now.Before(p.nextDayAt)
		if isNewDay || !isFinished && now.Sub(scan.finishedAt).Seconds() >= elapsedShare*interval.Seconds() {
			due = append(due, scan)
		}
	}
	if p.rules.awaitsNewRules {
		clear(p.overdueBuckets)
	}
	return due
}

// updateScan returns the schedule of bucket, given its previous one or nil.
func (p *scanPlanner) updateScan(scan *bucketScan, bucket *catalog.Bucket, now time.Time) *bucketScan {
	switch {
	case scan == nil && p.rules.job == removal.JobCleanup:
		return &bucketScan{Bucket: bucket, finishedAt: time.UnixMilli(max(bucket.CreatedAt, p.coveredAt))}
	case scan == nil && p.rules.job == removal.JobExpiry && p.rules.awaitsNewRules != (bucket.Revision > p.startRevision):
		// The other planner of the job makes the first pass.
		return &bucketScan{Bucket: bucket, finishedAt: now}
	case scan == nil,
		// The report of a purge holds only for the revision of its pass.
		p.rules.job == removal.JobPurge && scan.Revision != bucket.Revision,
		p.rules.awaitsNewRules && scan.Revision != bucket.Revision &&
			!bytes.Equal(scan.Configurations[object.LifecycleDocument], bucket.Configurations[object.LifecycleDocument]):
		return &bucketScan{Bucket: bucket}
	}
	scan.Bucket = bucket
	return scan
}

// computePassDelay returns the time after its start from which the pass continues.
func (p *scanPlanner) computePassDelay(m *catalog.Map) time.Duration {
	if p.rules.job != removal.JobExpiry || p.rules.awaitsNewRules || p.IsUnderPressure() {
		return 0
	}
	return p.pace.computeDelay(len(p.partitions), m.Settings.LifecycleDay)
}

func (p *scanPlanner) IsDue(m *catalog.Map) bool {
	if p.pass != nil {
		delay := p.computePassDelay(m)
		return delay == 0 || p.Maps.ClusterTime().Sub(p.pace.startedAt) >= delay
	}
	now := p.Runtime.Now()
	if m.Revision == p.idleRevision && now.Before(p.idleUntil) {
		return false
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
		hasNewRules := scan.finishedAt.IsZero() || scan.hasFailed && !scan.omitsScheduled
		*scan = bucketScan{Bucket: scan.Bucket, ranges: makeBucketRanges(scan.ID), omitsScheduled: p.rules.awaitsNewRules && !hasNewRules}
		if p.rules.job == removal.JobExpiry {
			configuration, err := p.Objects.GetConfiguration(scan.Bucket)
			scan.findsTransitions = err == nil && configuration.Lifecycle.HasTransitions()
			if err == nil {
				// removal.JobCleanup empties the trash that earlier rules have left elsewhere.
				scan.ranges = makeRuleRanges(scan.ID, configuration.Lifecycle)
			}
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
	p.pace = passPace{startedAt: p.Maps.ClusterTime(), partitionCount: len(partitions), phase: computePhase(p.ID)}
	p.passStartedAt.Store(p.pace.startedAt.UnixMilli())
}

func (p *scanPlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) (firstErr error) {
	if p.pass == nil {
		p.startPass(m)
	} else if !p.rules.awaitsNewRules {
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
		return cmp.Or(firstErr, p.finishPass(m))
	}
	if overdue := p.pace.countRemovals(plan.Versions, p.Maps.ClusterTime(), m.Settings.LifecycleDay); p.computePassDelay(m) > 0 {
		for _, bucket := range overdue {
			p.overdueBuckets[bucket] = true
		}
	}
	return firstErr
}

// scanPage reads from the next range of the pass towards the last, so a page may cover many small buckets.
func (p *scanPlanner) scanPage(m *catalog.Map, plan *removal.PendingPlan) (firstErr error) {
	placement, _ := m.FindPlacement(p.partitions[0])
	var lower, upper catalog.Key
	for _, scan := range p.pass {
		if scan.Policy == placement.Partition.Policy() && (!scan.isRefused || scan.findsTransitions) {
			if next := scan.ranges.findNext(p.cursor); next != "" {
				lower, upper = cmp.Or(lower, next), scan.ranges[len(scan.ranges)-1].upper
			}
		}
	}
	if lower == "" || placement.IsJoint() {
		p.finishPartition(placement, lower == "")
		return nil
	}
	entries, next, err := p.Records.Scan(placement.Partition, lower, upper, p.pageLength, register.ReadOptions{})
	plan.Cost += (len(entries) + 4) * scanCost
	if err != nil {
		p.finishPartition(placement, false)
		return err
	}
	endsInGap := false
	for _, entry := range entries {
		if len(plan.Versions) >= removal.PlanSize {
			next = entry.Key
			break
		}
		scan := p.findScan(entry.Key)
		endsInGap = scan == nil
		if endsInGap {
			continue
		}
		needsRevisit, err := p.planEntry(scan, entry, plan)
		firstErr = cmp.Or(firstErr, err)
		if needsRevisit {
			next = entry.Key
			break
		}
	}
	p.cursor = next
	if next == "" {
		p.finishPartition(placement, true)
	} else {
		p.pageLength = adaptPageLength(p.pageLength, endsInGap)
	}
	return firstErr
}

// findScan returns nil unless key lies in the ranges of the pass.
func (p *scanPlanner) findScan(key catalog.Key) *bucketScan {
	index, found := slices.BinarySearchFunc(p.pass, key.Bucket(), func(scan *bucketScan, id catalog.BucketID) int { return cmp.Compare(scan.ID, id) })
	if !found || !p.pass[index].ranges.contains(key) {
		return nil
	}
	return p.pass[index]
}

// planEntry reports whether the next Plan must begin with entry again, because its key has more due removals.
func (p *scanPlanner) planEntry(scan *bucketScan, entry register.Entry, plan *removal.PendingPlan) (needsRevisit bool, _ error) {
	earlierCount := len(plan.Versions)
	removals, err := p.Objects.PlanRemovals(entry.Key, entry.Record)
	if p.rules.job == removal.JobExpiry && p.revisit.first.Key != entry.Key {
		due, transitionErr := p.Objects.PlanTransitions(entry.Key, entry.Record)
		p.transitions.countTransitions(&scan.dueTransitions, due)
		err = cmp.Or(err, transitionErr)
	}
	if scan.omitsScheduled {
		now, day := p.Maps.ClusterTime(), p.Maps.Current().Settings.LifecycleDay
		removals = slices.DeleteFunc(removals, func(planned object.Removal) bool { return isScheduled(&planned, now, day) })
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

func (p *scanPlanner) finishPass(m *catalog.Map) (err error) {
	var report controlapi.Report
	for _, scan := range p.pass {
		if len(scan.emptyPartitions) > 0 {
			report.Purged = append(report.Purged, controlapi.PurgeReport{Bucket: scan.ID, Revision: scan.Revision, Partitions: scan.emptyPartitions})
		}
	}
	if len(report.Purged) > 0 {
		err = p.Controller.Report(report)
	}
	// The waits of a pass count towards the interval before the next.
	now, delay := p.Maps.ClusterTime(), p.computePassDelay(m)
	finishedAt := now.Add(-min(delay, now.Sub(p.pace.startedAt)))
	if delay > 0 {
		p.nextDayAt = p.pace.computeNextStart(m.Settings.LifecycleDay)
	}
	for _, scan := range p.pass {
		scan.finishedAt, scan.hasFailed, scan.emptyPartitions = finishedAt, scan.hasFailed || err != nil, nil
	}
	p.pass = nil
	p.passStartedAt.Store(0)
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
