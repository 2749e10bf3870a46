package register

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

const (
	monitorInterval = time.Second
	// maxReportInterval bounds how long changes stay unfed after their coordinator has restarted.
	maxReportInterval = 30 * time.Second
)

// runMonitor ensures that every partition with changes has a coordinator that knows of them. A
// replica without changes causes no request.
func (s *Server) runMonitor() {
	runtime := s.environment.Runtime
	var previous *catalog.Map
	var unproven []*replica
	for m := s.environment.Maps.Current(); !s.isResigned.Load(); {
		runtime.Sleep(sched.Jitter(runtime, min(monitorInterval, m.Settings.CheckpointInterval)))
		m = s.environment.Maps.Current()
		s.sampleReferenceOffset()
		s.startTableBuilds()
		s.suspendOrderedReplicas(m)
		s.recordDeviceEvents(previous, m)
		s.feedDroppedChanges(m)
		if previous == nil || previous.Epoch != m.Epoch {
			unproven = s.listUnprovenVoters(m)
		}
		unproven = s.proveVoters(m, unproven)
		previous = m
		now := runtime.Now()
		due := slices.DeleteFunc(s.listReplicas(func(r *replica) bool { return r.hasUnsettledChanges(m, now) }), func(r *replica) bool {
			return !s.isReportDue(r, m, now)
		})
		sched.ForEach(runtime, len(due), backgroundConcurrency, func(index int) { s.reportChanges(due[index]) })
	}
}

// recordDeviceEvents keeps the changes from before an event, whose checkpoint the health waits for, from being deferred.
func (s *Server) recordDeviceEvents(previous, m *catalog.Map) {
	if !catalog.HasAnyDeviceEvent(previous, m) {
		return
	}
	for _, r := range s.listReplicas(func(*replica) bool { return true }) {
		if placement, _ := m.FindPlacement(r.partition); catalog.HasDeviceEvent(previous, m, placement.Devices()) {
			r.mutex.Lock()
			r.awaitedVersion = r.highest
			r.mutex.Unlock()
		}
	}
}

// hasUnsettledChanges reports whether the replica waits for a checkpoint. It also frees expired state.
func (r *replica) hasUnsettledChanges(m *catalog.Map, now time.Time) (isUnsettled bool) {
	placement, _ := m.FindPlacement(r.partition)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.install != nil && now.After(r.install.expiresAt) {
		r.install = nil
	}
	if c := r.coordinator.Load(); c != nil && (c.isEnded.Load() || c.ballot.Epoch < placement.Epoch) {
		c.end()
		r.coordinator.Store(nil)
	}
	if held := r.state.Markers; slices.Contains(placement.Primaries(), r.device.ID) {
		isUnsettled = r.needsCheckpoint || held.CompleteThrough.Less(r.highest) || hasMissedRebuild(m, r.partition, held.CompleteThrough)
	} else {
		isUnsettled = held.Floor.Less(r.highest) || !held.CompleteThrough.IsZero() && !held.CompleteThrough.Less(held.Floor)
	}
	isUnsettled = isUnsettled && !r.isRecovering.Load() && r.coordinator.Load() == nil
	if !isUnsettled {
		r.reportAt = time.Time{}
	}
	return isUnsettled
}

// isReportDue schedules the next report of r. A primary whose coordinator is gone reports at once. While
// the coordinator may defer its checkpoint, so does the report.
func (s *Server) isReportDue(r *replica, m *catalog.Map, now time.Time) bool {
	placement, _ := m.FindPlacement(r.partition)
	ballot := r.findHighestBallot()
	hasCoordinator := ballot.Epoch == placement.Epoch && ballot.Device != r.device.ID && s.environment.IsReachable(m, ballot.Device)
	isUrgent := !hasCoordinator && slices.Contains(placement.Primaries(), r.device.ID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	held := r.state.Markers
	interval := min(2*m.Settings.CheckpointInterval, maxReportInterval)
	isFormerPrimary := !held.CompleteThrough.IsZero() && !slices.Contains(placement.Primaries(), r.device.ID)
	// The device of a later ballot may have lost its election. It then knows of no change, and reports none.
	mayDefer := hasCoordinator && r.highest.Ballot == ballot
	if mayDefer && !r.needsCheckpoint && !isFormerPrimary && held.Floor.Less(r.highest) && !held.Floor.Less(r.awaitedVersion) {
		interval += 2 * m.Settings.GetCheckpointDeferral()
	}
	isDue := isUrgent || !r.reportAt.IsZero() && now.After(r.reportAt)
	// sched.Jitter adds at most half.
	if isDue || r.reportAt.IsZero() || r.reportedCheckpoint != held.CompleteThrough || r.reportAt.Sub(now) > interval*3/2 {
		r.reportAt, r.reportedCheckpoint = now.Add(sched.Jitter(s.environment.Runtime, interval)), held.CompleteThrough
	}
	return isDue
}

// reportChanges requests a checkpoint. A replica that is not a primary first raises its floor to
// the checkpoint that all primaries have committed. The monitor repeats a failed report.
// A partition that is joint or lacks a primary takes no checkpoint, but needs a coordinator, whose merge feeds the changes.
func (s *Server) reportChanges(r *replica) {
	m := s.environment.Maps.Current()
	placement, _ := m.FindPlacement(r.partition)
	needsCheckpoint := !placement.IsJoint()
	if needsCheckpoint && !slices.Contains(placement.Primaries(), r.device.ID) {
		checkpoint, err := s.client.FindCheckpoint(r.partition)
		needsCheckpoint = err == nil
		if needsCheckpoint && (r.raiseFloor(checkpoint) != nil || !r.hasUnsettledChanges(m, s.environment.Runtime.Now())) {
			return
		}
	}
	observed, err := s.client.observePrimaries(m, placement, observeRequest{NeedsCheckpoint: needsCheckpoint},
		s.environment.Runtime.Now().Add(callTimeout))
	if err == nil && observed.Ballot.Device != r.device.ID {
		r.recordBallot(observed.Ballot)
		if needsCheckpoint {
			r.setNeedsCheckpoint(false)
		}
	}
}

func (r *replica) raiseFloor(floor version.Version) error {
	return r.update(func(batch *replicaBatch) error {
		if r.state.Markers.Floor.Less(floor) {
			r.editStateLocked(batch).Markers.Floor = floor
		}
		return nil
	})
}
