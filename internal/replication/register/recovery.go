package register

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const (
	// backgroundConcurrency is the number of partitions that a node recovers or reports at once.
	backgroundConcurrency = 64
	// recoveryTimeout bounds the delay from a lost request. A recovery that lasts longer continues.
	recoveryTimeout = 30 * time.Second
)

var recoveryBackoff = sched.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}

func (s *Server) listRecovering() []*replica {
	if s.isRecovered.Load() {
		return nil
	}
	return s.listReplicas(isRecovering)
}

func isRecovering(r *replica) bool { return r.isRecovering.Load() }

// runRecovery asks primaries to activate the local replicas until none is recovering.
func (s *Server) runRecovery() {
	runtime := s.environment.Runtime
	window := newRecoveryWindow(runtime)
	for retryCount := 0; !s.isResigned.Load(); retryCount++ {
		replicas := s.listRecovering()
		s.recordRecoveredDevices()
		if len(replicas) == 0 {
			s.isRecovered.Store(true)
			// A replica that was suspended before that store has started no other task.
			if len(s.listReplicas(isRecovering)) == 0 {
				return
			}
			if wasRecovered := s.isRecovered.Swap(false); !wasRecovered {
				return
			}
			continue
		}
		// Nodes that start together begin at different partitions.
		offset := int(runtime.Uint64() % uint64(len(replicas)))
		sched.ForEach(runtime, len(replicas), backgroundConcurrency, func(index int) {
			if r := replicas[(offset+index)%len(replicas)]; r.isRecovering.Load() {
				window.runRequest(func() bool {
					s.requestRecovery(r)
					return !r.isRecovering.Load()
				})
			}
		})
		recoveryBackoff.Sleep(runtime, retryCount)
	}
}

func (s *Server) requestRecovery(r *replica) {
	m := s.environment.Maps.Current()
	placement, _ := m.FindPlacement(r.partition)
	if !slices.Contains(placement.Voters(), r.device.ID) {
		// No quorum of this or any later placement relies on the past votes of the device. The next
		// pass repeats a failure.
		_ = r.activate(&prepareRequest{Header: header{Incarnation: r.device.Incarnation}, Revision: m.Revision}, placement)
	}
	for _, primary := range placement.Primaries() {
		if !r.isRecovering.Load() || !s.environment.IsReachable(m, primary) {
			continue
		}
		if err := s.callRecovery(m, placement, primary); err == nil || mayBeRecovering(err) {
			return
		}
	}
}

func (s *Server) callRecovery(m *catalog.Map, placement ring.Placement, primary ring.DeviceID) error {
	request := &header{Route: m.MakeRoute(placement, primary)}
	_, err := quorum.CallDevice(s.environment, recoverMethod, request.Route, request, s.environment.Runtime.Now().Add(recoveryTimeout))
	return err
}

// mayBeRecovering reports whether a recovery may be in progress after err, so that another primary would preempt it.
func mayBeRecovering(err error) bool {
	code := rpc.GetCode(err)
	return code == rpc.CodeConflict || code == rpc.CodeStaleMap || code == rpc.CodeNoReply
}

func (s *Server) handleRecover(caller rpc.Peer, request *header) (*rpc.Empty, error) {
	d, err := s.checkPrimaryRoute(caller, request.Route)
	if err == nil {
		err = checkRevision(d.m, request.Route.Revision)
	}
	if err == nil {
		err = s.checkCandidate(d, false)
	}
	if err != nil {
		return nil, err
	}
	if d.isCoordinatingRecovery.Swap(true) {
		return nil, rpc.Errorf(rpc.CodeConflict, "recovery of partition=%v is in progress", d.partition)
	}
	defer d.isCoordinatingRecovery.Store(false)
	err = s.recoverVoters(d)
	if err != nil {
		slog.Debug("recovery failed", "partition", d.partition.String(), "device", d.device.ID, "error", err)
	}
	// CodeNotLeader would send the caller to the next primary, which would preempt the ballot that has just won.
	if rpc.GetCode(err) == rpc.CodeNotLeader {
		err = rpc.Errorf(rpc.CodeConflict, "recovery was preempted: %v", err)
	}
	return &rpc.Empty{}, err
}

// collectStatuses returns the status of every voter that answers before it is suspected.
func (s *Server) collectStatuses(d destination) quorum.Votes[*statusReply] {
	return fetchStatuses(s.environment, d.m, d.placement)
}

func fetchStatuses(environment catalog.Environment, m *catalog.Map, placement ring.Placement) quorum.Votes[*statusReply] {
	voters, runtime := placement.Voters(), environment.Runtime
	statuses := make(quorum.Votes[*statusReply], len(voters))
	sched.ForEach(runtime, len(voters), len(voters), func(index int) {
		if request := (&header{Route: m.MakeRoute(placement, voters[index])}); environment.IsReachable(m, voters[index]) {
			if reply, err := quorum.CallDevice(environment, statusMethod, request.Route, request,
				runtime.Now().Add(quorum.UnreachableTimeout)); err == nil {
				statuses[index] = quorum.Vote[*statusReply]{Device: voters[index], Reply: reply}
			}
		}
	})
	return slices.DeleteFunc(statuses, func(status quorum.Vote[*statusReply]) bool { return status.Reply == nil })
}

// findOtherCoordinator returns 0 unless another device than that of d coordinates the partition.
func findOtherCoordinator(d destination, statuses quorum.Votes[*statusReply]) ring.DeviceID {
	for _, status := range statuses {
		if status.Reply.IsCoordinating && status.Device != d.device.ID && d.findCoordinator(d.placement) == nil {
			return status.Device
		}
	}
	return 0
}

// recoverVoters activates every recovering voter of a partition that answers.
func (s *Server) recoverVoters(d destination) error {
	statuses := s.collectStatuses(d)
	// This primary may lack many changes, which it would have to copy if it took over.
	if other := findOtherCoordinator(d, statuses); other != 0 {
		if err := s.callRecovery(d.m, d.placement, other); mayBeRecovering(err) {
			return rpc.Errorf(rpc.CodeConflict, "device=%d recovers partition=%v: %v", other, d.partition, err)
		}
		// The coordinator may not reach every recovering voter.
		statuses = s.collectStatuses(d)
	}
	s.recordStatuses(d, statuses)
	d.m = s.environment.Maps.Current()
	var targets quorum.Votes[*statusReply]
	var announced []deviceIncarnation
	for _, status := range statuses {
		if status.Reply.IsRecovering && status.Reply.Incarnation > d.m.FindDevice(status.Device).Incarnation {
			return rpc.Errorf(rpc.CodeConflict, "revision=%d lacks incarnation=%d of device=%d",
				d.m.Revision, status.Reply.Incarnation, status.Device)
		}
		if status.Reply.IsRecovering {
			targets, announced = append(targets, status), append(announced, deviceIncarnation{status.Device, status.Reply.Incarnation})
		}
	}
	if targets == nil {
		return nil
	}
	hasLoss := slices.ContainsFunc(targets, func(target quorum.Vote[*statusReply]) bool { return !target.Reply.IsIntact })
	previous := d.findCoordinator(d.placement)
	wasMerged := previous != nil && previous == d.lastMerged.Load()
	c, promises, err := s.prepareRecovery(d, statuses, announced)
	if err != nil {
		return err
	}
	if previous == nil {
		// A new merge uses a quorum without the targets, so it may find more uncertain keys than a later one.
		defer c.retire()
	} else if wasMerged && c.participants == nil {
		// An inherited merge takes two rounds, and saves synchronize a quorum read of each record that it copies.
		c.waitForMerge(stageMerged, s.environment.Runtime.Now().Add(relayTimeout))
	}
	skippedKeys, err := c.synchronizeRecovering(promises, targets, statuses)
	if err != nil {
		return err
	}
	// synchronize has applied read rule 1.
	surveyed, _ := makeSurvey(promises)
	_, err = callDevices(c, activateMethod, targets.ListDevices(), func(h header) *prepareRequest {
		h.Incarnation = findIncarnation(announced, h.Route.Device)
		request := &prepareRequest{
			Header: h, Incarnations: c.incarnations, RecoveredThrough: surveyed.highest, Progress: d.learnProgress(statuses),
			ObsoleteRanges: c.obsoleteRanges, OutageAge: encodeOutageAge(c.outageEndedAt, s.environment.Runtime.BootNow()),
		}
		if target := targets.Find(h.Route.Device); c.mayHaveLostData(*target) {
			request.SkippedKeys = makeSkippedKeys(skippedKeys, !target.Reply.IsIntact)
		}
		return request
	})
	if hasLoss && surveyed.hasChanges {
		d.setNeedsCheckpoint(true)
	}
	// Read rule 1 does not apply, because the targets are no quorum.
	if returned, _ := makeSurvey(targets); surveyed.checkpoint.Less(returned.checkpoint) {
		// The local replica may be an image from before that checkpoint, which the next merge or checkpoint installs.
		c.retire()
		d.setNeedsCheckpoint(true)
	}
	s.counters.recoveries.Add(1)
	return err
}

// prepareRecovery wins a ballot from a quorum of active voters or, if there is none, from all voters.
func (s *Server) prepareRecovery(
	d destination, statuses quorum.Votes[*statusReply], announced []deviceIncarnation,
) (c *coordinator, promises quorum.Votes[*statusReply], err error) {
	hasActiveQuorum := hasCompleteActiveQuorum(d.placement, statuses)
	if hasActiveQuorum {
		err = d.checkActive(header{})
	} else {
		returned := markReturnedDisks(d.m, d.placement, statuses)
		announced = slices.DeleteFunc(slices.Clone(announced), func(entry deviceIncarnation) bool {
			return slices.Contains(returned, entry.Device)
		})
		err = checkParticipants(d, statuses)
	}
	if err != nil {
		return nil, nil, err
	}
	if hasActiveQuorum {
		err = rpc.Errorf(rpc.CodeConflict, "an election of partition=%v was in progress", d.partition)
		d.runElection(func() { c, promises, err = s.takeOver(d, announced) })
	} else {
		// Each retried write starts an election, and all of those fail until this recovery has finished.
		d.runNextElection(func() { c, promises, err = s.prepareBallot(d, announced, statuses) })
	}
	switch {
	case err != nil || hasActiveQuorum:
	case d.m.FindRebuildOrder(d.placement) != nil:
		promises, err = c.rebuildPartition(promises)
	default:
		markReturnedDisks(d.m, d.placement, promises)
		// Unlike a status, a promise follows every loss that the start of any participant has revealed.
		err = checkParticipants(d, promises)
	}
	return c, promises, err
}

// hasCompleteActiveQuorum also applies read rule 1. After a rebuild that omitted primaries, only a recovering voter may
// have the checkpoint.
func hasCompleteActiveQuorum(placement ring.Placement, statuses quorum.Votes[*statusReply]) bool {
	active := slices.DeleteFunc(slices.Clone(statuses), func(status quorum.Vote[*statusReply]) bool { return status.Reply.IsRecovering })
	if !placement.HasQuorum(active.Contains) {
		return false
	}
	_, err := makeSurvey(active)
	return err == nil
}

// checkParticipants verifies that the partition may recover from the voters of statuses.
func checkParticipants(d destination, statuses quorum.Votes[*statusReply]) error {
	switch outcome, awaited := evaluateRecovery(d.m, d.placement, statuses); {
	case !statuses.Contains(d.device.ID):
		return rpc.Errorf(rpc.CodeUnreachable, "device=%d does not answer its own recovery of partition=%v", d.device.ID, d.partition)
	case outcome == rules.RecoveryAwaitsSilent:
		return rpc.Errorf(rpc.CodeUnreachable, "devices=%v of partition=%v neither answer nor are marked down", awaited, d.partition)
	case outcome == rules.RecoveryLacksQuorum:
		return rpc.Errorf(rpc.CodeConflict, "partition=%v has no quorum of intact voters", d.partition)
	case outcome == rules.RecoveryAwaitsDown:
		return rpc.Errorf(rpc.CodeConflict, "devices=%v may hold the only copy of a record of partition=%v", awaited, d.partition)
	}
	return nil
}

const (
	minRecoveryConcurrency = 2
	// recoverySuccessCount is the number of successes that make up for one timeout.
	recoverySuccessCount = 16
)

// recoveryWindow lowers the number of concurrent recoveries while they time out. After a power loss a
// recovery needs every voter, so under overload most would fail after they have sent their requests.
type recoveryWindow struct {
	runtime sched.Runtime
	permits *sched.Semaphore

	mutex                       sync.Mutex
	withheldCount, successCount int
}

func newRecoveryWindow(runtime sched.Runtime) *recoveryWindow {
	return &recoveryWindow{runtime: runtime, permits: sched.NewSemaphore(runtime, backgroundConcurrency)}
}

// runRequest calls request, which reports whether the replica has recovered, under a permit.
func (w *recoveryWindow) runRequest(request func() bool) {
	w.permits.Acquire(1, time.Time{})
	startedAt := w.runtime.Now()
	hasRecovered := request()
	if count := w.recordOutcome(hasRecovered, w.runtime.Now().Sub(startedAt)); count > 0 {
		w.permits.Release(count)
	}
}

// recordOutcome returns the number of permits to release. A prompt failure is no sign of overload.
func (w *recoveryWindow) recordOutcome(hasRecovered bool, duration time.Duration) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !hasRecovered && duration >= quorum.UnreachableTimeout && w.withheldCount < backgroundConcurrency-minRecoveryConcurrency {
		w.withheldCount++
		return 0
	}
	if hasRecovered && w.withheldCount > 0 {
		w.successCount++
		if w.successCount%recoverySuccessCount == 0 {
			w.withheldCount--
			return 2
		}
	}
	return 1
}

// An undecided key cannot be copied, but need not keep a voter from recovering. A voter that may have lost it stores a skippedKey.

func (c *coordinator) mayHaveLostData(status quorum.Vote[*statusReply]) bool {
	return !status.Reply.IsIntact || mayBeDiskImage(c.server.environment.Maps.Current(), status.Device, status.Reply)
}

// listBlockedKeys returns the undecided proposals that a recovery may skip.
func (c *coordinator) listBlockedKeys() map[catalog.Key]version.Version {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.undecided)
}

// synchronizeRecovering returns the undecided proposals without which targets may be activated.
func (c *coordinator) synchronizeRecovering(promises, targets, voters quorum.Votes[*statusReply]) (map[catalog.Key]version.Version, error) {
	var skippedKeys map[catalog.Key]version.Version
	for {
		err := c.synchronize(promises, targets, voters, skippedKeys, 0)
		blockedKeys := c.listBlockedKeys()
		if err == nil || len(blockedKeys) <= len(skippedKeys) {
			return skippedKeys, err
		}
		skippedKeys = blockedKeys
	}
}

func makeSkippedKeys(undecided map[catalog.Key]version.Version, hasLostData bool) (keys []record.SkippedKey) {
	for _, key := range slices.Sorted(maps.Keys(undecided)) {
		keys = append(keys, record.SkippedKey{Key: key, Version: undecided[key], HasLostData: hasLostData})
	}
	return keys
}
