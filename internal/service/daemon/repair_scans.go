package daemon

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

const (
	// idlePollInterval separates the requests with which an idle job asks its node for work.
	idlePollInterval = 5 * time.Second
	// Priorities are evaluated again after maxPassLength partitions, or scanPassDuration.
	maxPassLength    = 64
	scanPassDuration = 5 * time.Second
	// deferredRetryDelay is the least delay of a retry that is unlikely to add a copy.
	deferredRetryDelay = 30 * time.Second
	// sampleDelay is how long a device is down before its partitions are sampled. Each sampled page is surveyed again when the device
	// returns, and that load would make a slow node miss its heartbeats again.
	sampleDelay = 15 * time.Second
)

// scansJob repairs what no change index lists. It scans a partition for a survey or during an outage
// of its primaries, and retries the objects of the backlog, which include those with a corrupt copy.
type scansJob struct {
	*repairRole
	// revision and faults are those for which scans have been started.
	revision          catalog.Revision
	faults            faultSet
	corruptionPollAt  time.Time
	corruptionReports corruptionReports
	recoveries        recoveryProgress
	// unsampled holds the partitions that wait for a primary to return. Their first page shows that
	// they have degraded objects, at a cost that does not grow with the stored objects.
	unsampled []pendingSample
}

type pendingSample struct {
	partition ring.PartitionID
	// device has been down since downSince.
	device    ring.DeviceID
	downSince int64
	dueAt     time.Time
}

func (j *scansJob) runPass() (hasMore bool, err error) {
	m := j.environment.Maps.Current()
	if m.Rings[j.policy] == nil {
		return false, nil
	}
	if err := j.backlog.load(); err != nil {
		return false, err
	}
	j.startScans(m)
	j.cancelScans(m)
	if err := cmp.Or(j.collectCorruption(), j.backlog.save()); err != nil {
		return false, err
	}
	var due []ring.Placement
	for _, partition := range j.backlog.listUnfinished() {
		placement, _ := m.FindPlacement(partition)
		j.forgetSlowDevice(m, placement)
		if j.backlog.isDue(partition, j.digestAvailability(m, placement), j.selectRetryPolicy(placement)) {
			due = append(due, placement)
		}
	}
	if len(due) > 0 {
		// After an error, no scan waits.
		recovering, _ := j.records.ListRecovering(j.options.Node)
		due = j.recoveries.omitRecovering(due, recovering, j.environment.Runtime.Now())
	}
	sortByMargin(m, due)
	hasProgress, err := j.runPartitions(m, due[:min(len(due), maxPassLength)], scanPassDuration,
		func(placement ring.Placement, means repairMeans) (hasMore bool, err error) {
			hasMore, err = j.repairPage(m, placement, means)
			// An urgent partition must not advance at the pace of the others in the pass.
			return hasMore && j.isUrgent(placement), err
		})
	hasSampled := j.samplePartitions()
	return hasProgress || hasSampled, cmp.Or(err, j.backlog.save())
}

// selectRetryPolicy avoids the retries that would repeat the work of a move, or wait for the same down primary.
func (j *scansJob) selectRetryPolicy(placement ring.Placement) retryPolicy {
	switch {
	case placement.IsJoint():
		return retryPolicy{minDelay: deferredRetryDelay, delaysAvailabilityChange: true}
	case j.faults.countDownPrimaries(placement) > 0 && !j.faults.needsHandoffs(placement):
		return retryPolicy{minDelay: deferredRetryDelay}
	}
	return retryPolicy{}
}

// startScans covers the outages in the node's own partitions.
func (j *scansJob) startScans(m *catalog.Map) {
	faults := findFaults(m, j.environment.Maps.ClusterTime())
	previousFaults := j.faults
	isNewlyDown := func(device ring.DeviceID) bool {
		return faults[device].isDown && faults[device] != previousFaults[device]
	}
	isUnchanged := m.Revision == j.revision && maps.Equal(faults, previousFaults)
	j.revision, j.faults = m.Revision, faults
	if isUnchanged || len(faults) == 0 {
		return
	}
	for _, placement := range j.listOwnedPlacements(m) {
		if digest := faults.computeDigest(placement); digest != 0 {
			j.backlog.requireScan(placement.Partition, digest)
		}
		if index := slices.IndexFunc(placement.BlobPrimaries(), isNewlyDown); index >= 0 && !faults.needsHandoffs(placement) {
			device, dueAt := placement.BlobPrimaries()[index], j.environment.Runtime.Now().Add(sampleDelay)
			j.unsampled = append(j.unsampled, pendingSample{placement.Partition, device, faults[device].downSince, dueAt})
		}
	}
}

// cancelScans covers the partitions whose primaries are all back.
func (j *scansJob) cancelScans(m *catalog.Map) {
	for _, partition := range j.backlog.listUnfinished() {
		if placement, _ := m.FindPlacement(partition); j.faults.computeDigest(placement) == 0 {
			j.backlog.cancelScan(partition)
		}
	}
}

// samplePartitions handles few partitions in each pass, so that it hardly delays an urgent scan.
func (j *scansJob) samplePartitions() (hasSampled bool) {
	j.unsampled = slices.DeleteFunc(j.unsampled, func(sample pendingSample) bool {
		current := j.faults[sample.device]
		return !current.isDown || current.downSince != sample.downSince
	})
	batch, now := j.unsampled[:min(len(j.unsampled), repair.StepConcurrency)], j.environment.Runtime.Now()
	if index := slices.IndexFunc(batch, func(sample pendingSample) bool { return now.Before(sample.dueAt) }); index >= 0 {
		batch = batch[:index]
	}
	j.unsampled = j.unsampled[len(batch):]
	// A failure only lowers the count, until the scan after repair-after.
	_, _ = processEach(j.Daemon, batch, len(batch), func(sample pendingSample) error {
		m := j.environment.Maps.Current()
		placement, _ := m.FindPlacement(sample.partition)
		// A move inspects all objects anyway.
		if placement.IsJoint() || repair.CountDownPrimaries(m, placement) == 0 || isMoveExpected(m, placement) {
			return nil
		}
		j.steps.WaitForStep(repair.ScanUrgency)
		means := j.selectMeans(m, false)
		_, err := means.inspector.InspectPage(placement, repair.FirstCursor, repair.ReadIndexes, j.makeRepairer(placement, false, means))
		return err
	})
	return len(batch) > 0
}

// isMoveExpected reports whether a device of placement is to be replaced, and the ring is moving.
func isMoveExpected(m *catalog.Map, placement ring.Placement) bool {
	return m.Rings[placement.Partition.Policy()].JointCount() > 0 && slices.ContainsFunc(placement.Devices(),
		func(device ring.DeviceID) bool {
			return !m.IsAssignable(placement.Partition.Policy(), m.FindDevice(device))
		})
}

func (j *scansJob) collectCorruption() error {
	now := j.environment.Runtime.Now()
	if now.Before(j.corruptionPollAt) {
		return nil
	}
	j.corruptionPollAt = now.Add(idlePollInterval)
	// One reply may hold only a part of the keys, and the health must count all of them.
	for hasNewKey := true; hasNewKey; {
		owners, err := j.blobs.ListCorruptOwners(j.options.Node, now.Add(time.Minute))
		if err != nil {
			return err
		}
		hasNewKey = false
		for _, corrupt := range owners {
			if corrupt.Partition.Policy() == j.policy {
				isFirstReport := j.corruptionReports.recordReport(corrupt, now)
				hasNewKey = j.backlog.recordCorruption(corrupt.Partition, corrupt.Owner, isFirstReport) || hasNewKey
			}
		}
	}
	return nil
}

// targetCurrentList returns a placement whose Target is the current list, and whose other list is a source of copies.
// The move fills the next list, but may be slow, stall or be aborted, so the current list is repaired meanwhile.
func targetCurrentList(placement ring.Placement) ring.Placement {
	if placement.IsJoint() {
		placement.Current, placement.Next = placement.Next, placement.Current
	}
	return placement
}

// repairPage scans one page, or retries the incomplete objects. hasMore means that the scan has a further page.
func (j *scansJob) repairPage(m *catalog.Map, placement ring.Placement, means repairMeans) (hasMore bool, err error) {
	defer func() { j.limitDelayAfterTimeout(m, placement, nil, err) }()
	repairObjects := j.makeRepairer(placement, j.faults.needsHandoffs(placement), means)
	cursor, keys := j.backlog.beginAttempt(placement.Partition, j.digestAvailability(m, placement))
	placement = targetCurrentList(placement)
	if cursor == "" {
		return false, means.inspector.InspectKeys(placement, keys, repair.ReadIndexes, repairObjects)
	}
	next, err := means.inspector.InspectPage(placement, cursor, repair.ReadIndexes, repairObjects)
	if means.isPreempted() {
		return false, err
	}
	if err == nil {
		j.backlog.advanceScan(placement.Partition, next)
	}
	return next != "", err
}
