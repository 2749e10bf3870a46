package controller

import (
	"errors"
	"maps"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/scheduler"
	"ringstore/internal/service/controller/state"
)

const (
	rebalancePollInterval = 50 * time.Millisecond
	// minEpochInterval batches moves, and leaves time for removal permits between two epochs.
	minEpochInterval = 500 * time.Millisecond
	// epochIntervalPerNode bounds the rate at which the leader sends deltas. It also lengthens that time
	// for permits, which are refused while an epoch spreads.
	epochIntervalPerNode = 3 * time.Millisecond
	// planTimeout covers the construction of the largest rings.
	planTimeout = 5 * time.Minute
)

var errEpochDeferred = errors.New("the revision before the next ring epoch is not witnessed")

// rebalanceProgress is the scheduler's result for one revision.
type rebalanceProgress struct {
	// revision is 0 before the first plan of the term. Every ring that it allows exists.
	revision catalog.Revision
	counts   scheduler.MoveCounts
}

func (l *leader) runRebalancer() {
	var planner scheduler.Scheduler
	var idleRevision catalog.Revision
	var idleDiscarded, idleConfirmed, idleEmptied map[ring.DeviceID][]ring.PartitionID
	var idleUnreported []ring.DeviceID
	var nextEpochAt time.Time
	for delay := time.Duration(0); sched.SleepContext(l.lifetime, delay); {
		l.skipPromisedEpoch()
		input, startedAt := l.getSchedulerInput(), time.Now()
		delay = rebalancePollInterval
		isUnchanged := input.Map.Revision == idleRevision && maps.EqualFunc(input.DiscardedPartitions, idleDiscarded, slices.Equal) &&
			maps.EqualFunc(input.ConfirmedMoves, idleConfirmed, slices.Equal) && slices.Equal(input.UnreportedDevices, idleUnreported) &&
			maps.EqualFunc(input.EmptiedMoves, idleEmptied, slices.Equal)
		if isUnchanged && len(input.FinishedMoves) == 0 || startedAt.Before(nextEpochAt) && !planner.AreAllFinished(input) {
			continue
		}
		switch hasChanged, err := l.advanceRings(&planner, input); {
		case errors.Is(err, errEpochDeferred), err != nil && l.checkTrusted() != nil:
			delay = minEpochInterval
		case err != nil && l.lifetime.Err() == nil:
			l.logger.Error("could not change the rings", "revision", input.Map.Revision, "error", err)
			fallthrough
		case hasChanged:
			nodeCount := len(slices.Collect(input.Map.AllNodes()))
			delay = max(minEpochInterval, time.Duration(nodeCount)*epochIntervalPerNode)
			if err == nil {
				delay, nextEpochAt = rebalancePollInterval, time.Now().Add(delay)
			}
		default:
			// Unrelated revisions may keep the scheduler busy for at most half of the time.
			idleRevision, delay = input.Map.Revision, max(delay, min(time.Since(startedAt), minEpochInterval))
			idleDiscarded, idleConfirmed, idleUnreported = input.DiscardedPartitions, input.ConfirmedMoves, input.UnreportedDevices
			idleEmptied = input.EmptiedMoves
		}
	}
}

func (l *leader) getSchedulerInput() scheduler.Input {
	return accessState(l, func(s *state.State) scheduler.Input {
		return scheduler.Input{
			Map: s.Map(), PartitionCount: s.PartitionCount(), Holds: s.Holds(), FinishedMoves: l.monitor.ListFinishedMoves(s.Map()),
			LateNodes: l.monitor.ListLateNodes(s.Map(), time.Now()), DiscardedPartitions: l.monitor.ListDiscardedPartitions(),
			ConfirmedMoves: l.monitor.ListConfirmedMoves(s.Map()), UnreportedDevices: l.monitor.ListUnreportedDevices(s.Map()),
			EmptiedMoves: l.monitor.ListEmptiedMoves(), HasRinglessReplicas: l.monitor.HasRinglessReplicas(),
		}
	})
}

// advanceRings commits the next epoch, if there is one.
func (l *leader) advanceRings(planner *scheduler.Scheduler, input scheduler.Input) (hasChanged bool, err error) {
	counts, err := planner.UpdatePlan(input)
	if err != nil {
		return false, err
	}
	progress := &rebalanceProgress{revision: input.Map.Revision, counts: counts}
	if input.Map.ClusterVersion < l.getMinClusterVersion() {
		l.progress.Store(progress)
		return false, nil
	}
	change, err := planner.SelectChanges(input)
	if err != nil {
		return false, err
	}
	if change == nil || len(change.NewRings) == 0 {
		l.progress.Store(progress)
	}
	if change == nil {
		return false, nil
	}
	// So no move both starts and completes without the witnesses.
	if len(change.NewRings) == 0 && l.waitForWitnesses(input.Map.Revision, propagationTimeout) != nil {
		return false, errEpochDeferred
	}
	if err := l.announceCommits(input.Map, change); err != nil {
		return false, err
	}
	if _, err = l.proposeWithoutPermits(state.Command{Epoch: change}); err == nil {
		l.progress.Store(progress)
	}
	return err == nil, err
}

// announceCommits returns once the witnesses know which moves of m change commits. They must hold m.
func (l *leader) announceCommits(m *catalog.Map, change *state.EpochChange) error {
	announcement := state.PlanAnnouncement(m, change)
	if announcement == nil {
		return nil
	}
	result, err := l.propose(state.Command{Announce: announcement})
	if err == nil && l.waitForWitnesses(result.Revision, permitWitnessTimeout) != nil {
		return errEpochDeferred
	}
	return err
}

// skipPromisedEpoch corrects a restore whose ring epoch, which follows the leader's clock, is below one of the lost controllers.
func (l *leader) skipPromisedEpoch() {
	promised := accessState(l, func(*state.State) ring.Epoch { return l.monitor.FindPromisedEpoch() })
	m := l.machine.getMap()
	if promised <= m.Epoch || m.GetRestoreEpoch() == 0 || l.checkMinClusterVersion(m) != nil || l.checkTrusted() != nil {
		return
	}
	_, err := l.proposeWithoutPermits(state.Command{PromisedEpoch: uint32(promised)})
	l.logger.Warn("a disk names a later ring epoch than the restored catalog", "promised_epoch", promised, "epoch", m.Epoch, "error", err)
}

// waitForPlan returns once the scheduler has seen revision and created the rings that it allows.
func (l *leader) waitForPlan(revision catalog.Revision) error {
	if !l.waitUntil(planTimeout, func() bool { return l.progress.Load().revision >= revision }) {
		return l.makeRedirect()
	}
	return nil
}
