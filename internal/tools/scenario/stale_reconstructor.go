package scenario

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/scenario/diskcheck"
)

const (
	movedPercent = 8
	// planDelay is the time between a daemon's plan and its request, in which the scenario pauses it.
	planDelay = 5 * time.Second
)

// StaleReconstructor resumes daemons that planned the removal of surplus copies under an earlier ring.
var StaleReconstructor = &Scenario{
	Name: "stale-reconstructor", Summary: "Resume daemons that planned to remove handoff copies before a rebalance",
	DefaultNodeCount: FullNodeCount, removalDelay: planDelay,
	injectFaults: func(r *run) error {
		s := &staleReconstructor{run: r, hosts: r.shuffleHosts()}
		return r.runSteps(s.createHandoffCopies, s.holdDaemons, s.startRebalance, s.resumeDaemons, s.moveAwayAndBack, func() error {
			return s.fixture.verifyObjects()
		})
	},
}

type staleReconstructor struct {
	*run
	// hosts starts with the primary that misses the writes of fixture.
	hosts   []host
	fixture *fixture
	// holders have handoff copies. The node of the first is paused together with its daemon.
	holders []host
	held    heldPlans
	before  holdings
}

// heldPlans identifies the requests of paused daemons in the removal log.
type heldPlans struct {
	epoch ring.Epoch
	// pausedAt is a reference time in Unix milliseconds.
	pausedAt int64
}

func isSurplusJob(name string) bool {
	return name == string(removal.JobSurplusReplicas) || name == string(removal.JobSurplusFragments)
}

// sumOverHosts calls count for all hosts at once.
func sumOverHosts(hosts []host, count func(host) (int, error)) (int, error) {
	var group errgroup.Group
	var total atomic.Int64
	for _, h := range hosts {
		group.Go(func() error {
			addend, err := count(h)
			total.Add(int64(addend))
			return err
		})
	}
	err := group.Wait()
	return int(total.Load()), err
}

// createHandoffCopies pauses removals, so that the copies stay until holdPlans.
func (s *staleReconstructor) createHandoffCopies() (err error) {
	primary, moveLimit := s.hosts[0], 2*s.PartitionCount
	err = errors.Join(
		s.changeSettings(fmt.Sprint("move-limit=", moveLimit), fmt.Sprint("device-move-limit=", moveLimit)),
		s.applyChange(controlapi.AdminChange{PauseRemovals: true}), primary.node.Kill())
	if err != nil {
		return err
	}
	if s.fixture, err = s.writeFixture(s.listOtherGateways(primary), defaultBuckets, "handoff/", s.getObjectCount()/4,
		primary.id); err != nil {
		return err
	}
	// The primary's disk is emptied later, so only the copies on the other disks must stay.
	if s.before, err = s.fixture.readHoldings(s.hosts[1:]...); err != nil {
		return err
	}
	m, isHolder, handoffCount := s.getMap(), map[ring.NodeID]bool{}, 0
	for key, copies := range s.before.copies {
		placement, _ := m.Locate(key)
		for _, stored := range copies {
			if !slices.Contains(placement.BlobPrimaries(), stored.Device) {
				isHolder[m.FindDevice(stored.Device).Node] = true
				handoffCount++
			}
		}
	}
	s.holders = slices.DeleteFunc(slices.Clone(s.hosts), func(h host) bool { return !isHolder[h.id] })
	if len(s.holders) < 2 {
		return fmt.Errorf("node_count=%d hold handoff copies, expected at least 2", len(s.holders))
	}
	s.addCount("objects", len(s.fixture.objects))
	s.addCount("handoff_copies", handoffCount)
	s.logEvent("wrote %d objects while their primary %s was down: %d nodes hold %d handoff copies", len(s.fixture.objects),
		primary.node.Name, len(s.holders), handoffCount)
	return s.runSteps(primary.node.Start, s.waitUntilReady)
}

// waitForPlan waits until the daemon of h has, or has no, plan of a job that isSelected.
func (r *run) waitForPlan(h host, isSelected func(job string) bool, isExpected bool) (candidateCount int, err error) {
	err = r.waitUntil(fmt.Sprintf("%s has planned=%v", h.daemon.Name, isExpected), func() error {
		status, err := r.makeJobsClient(h).GetStatus()
		candidateCount = 0
		if err != nil {
			return err
		}
		for _, job := range status.Daemon.Jobs {
			if isSelected(job.Job) {
				candidateCount += job.PlannedCount
			}
		}
		if (candidateCount > 0) != isExpected {
			return fmt.Errorf("candidate_count=%d", candidateCount)
		}
		return nil
	})
	return candidateCount, err
}

// holdPlans resumes removals, and pauses the daemons of hosts between their next plan and its request.
func (s *staleReconstructor) holdPlans(hosts ...host) error {
	_, err := sumOverHosts(hosts, func(h host) (int, error) { return s.waitForPlan(h, isSurplusJob, false) })
	if err := errors.Join(err, s.applyChange(controlapi.AdminChange{ResumeRemovals: true})); err != nil {
		return err
	}
	candidateCount, err := sumOverHosts(hosts, func(h host) (int, error) {
		count, err := s.waitForPlan(h, isSurplusJob, true)
		return count, errors.Join(err, h.daemon.Pause())
	})
	if err != nil {
		return err
	}
	s.addCount("held_daemons", len(hosts))
	s.addCount("planned_removals", candidateCount)
	s.held = heldPlans{s.getMap().Epoch, s.administrator.Follower.ReferenceTime().UnixMilli()}
	s.logEvent("SIGSTOP holds %d daemons that have planned %d removals at ring epoch %d", len(hosts), candidateCount, s.held.epoch)
	return nil
}

// holdDaemons also undoes the repair of the primary, so that every handoff copy is needed.
func (s *staleReconstructor) holdDaemons() error {
	if err := errors.Join(signalDaemons(excludeHosts(s.hosts, s.holders...), (*devcluster.Process).Pause),
		s.holdPlans(s.holders...)); err != nil {
		return err
	}
	primary := s.hosts[0].node
	s.logEvent("%s restarts with an empty disk, and no daemon repairs it", primary.Name)
	return s.runSteps(primary.Kill, primary.EmptyDataDirectory, primary.Start, s.waitUntilReady)
}

// planRebalance returns the smallest reduction of the first hosts' weights that moves movedPercent of the partitions.
func (s *staleReconstructor) planRebalance() (weights []controlapi.DeviceWeight, movingCount int, err error) {
	isSufficient := func(reduction int) bool {
		weights, movingCount = nil, 0
		for remaining := reduction + 1; remaining > 0; remaining -= fullWeight {
			weights = append(weights, s.hosts[len(weights)].makeWeight(max(fullWeight-remaining, 1)))
		}
		var preview *controlapi.Preview
		if preview, err = s.cluster.Admin.WithTimeout(s.getStepTimeout()).PreviewMembership(
			controlapi.MembershipChange{Reweight: weights},
		); err != nil {
			return true
		}
		for _, policy := range preview.Policies {
			movingCount += policy.MovingPartitionCount
		}
		return 100*movingCount >= movedPercent*ring.PolicyCount*s.PartitionCount
	}
	isSufficient(sort.Search(fullWeight*(1+s.NodeCount/100), isSufficient))
	return weights, movingCount, err
}

func (s *staleReconstructor) startRebalance() error {
	weights, movingCount, err := s.planRebalance()
	if err != nil {
		return err
	}
	if err := errors.Join(s.holders[0].node.Pause(), s.changeWeights(weights...)); err != nil {
		return err
	}
	s.addCount("moved_partitions", movingCount)
	s.logEvent("paused %s too; a rebalance moves %d partitions (%.1f%%)", s.holders[0].node.Name, movingCount,
		float64(100*movingCount)/float64(ring.PolicyCount*s.PartitionCount))
	return s.waitForStatus("the moves start", statusDelay, func(status *controlapi.Status) bool { return status.JointPartitionCount > 0 })
}

// countStaleRequests returns the number of held requests that the node of h has refused, and of copies that it has removed for them.
func (s *staleReconstructor) countStaleRequests(h host) (refusedCount, removedCount int, err error) {
	for _, query := range []removal.LogQuery{{Action: removal.ActionRefused}, {Action: removal.ActionTrashed, Reason: removal.ReasonSurplus}} {
		query.Limit = removal.MaxLogLimit
		page, err := removal.Client(s.makeJobsClient(h)).QueryLog(query)
		if err != nil {
			return 0, 0, err
		}
		for _, entry := range page.Entries {
			switch {
			case entry.Epoch > s.held.epoch || entry.Time < s.held.pausedAt:
			case entry.Action == removal.ActionTrashed:
				removedCount++
			case isSurplusJob(string(entry.Reason)) || entry.Reason == removal.ReasonSurplus:
				refusedCount++
			}
		}
	}
	return refusedCount, removedCount, nil
}

// resumeAfterPlan resumes the daemon of h, and waits until it has sent its held requests.
func (s *staleReconstructor) resumeAfterPlan(h host) error {
	held, err := s.makeJobsClient(h).GetStatus()
	if err := errors.Join(err, h.daemon.Resume()); err != nil {
		return err
	}
	return s.waitUntil(h.daemon.Name+" has sent its requests", func() error {
		status, err := s.makeJobsClient(h).GetStatus()
		isHeld := func(job jobs.JobStatus) bool {
			return job.PlannedCount > 0 && slices.Contains(held.Daemon.Jobs, job)
		}
		if err == nil && slices.ContainsFunc(status.Daemon.Jobs, isHeld) {
			return errors.New("a pass has not ended")
		}
		return err
	})
}

// releasePlans returns the number of held requests of the daemons of hosts that are refused.
func (s *staleReconstructor) releasePlans(hosts ...host) (int, error) {
	refusedCount, err := sumOverHosts(hosts, func(h host) (int, error) {
		if err := s.resumeAfterPlan(h); err != nil {
			return 0, err
		}
		refusedCount, removedCount, err := s.countStaleRequests(h)
		s.addCount("stale_removals", removedCount)
		return refusedCount, err
	})
	s.addCount("refused_stale_requests", refusedCount)
	if err == nil && refusedCount == 0 {
		s.addViolation("no-refusal", fmt.Sprintf("no request of daemon_count=%d with ring_epoch=%d was refused", len(hosts), s.held.epoch))
	}
	return refusedCount, err
}

func (s *staleReconstructor) checkStaleRemovals() error {
	if count := s.Counts["stale_removals"]; count > 0 {
		s.addViolation("stale-removal", fmt.Sprintf("nodes removed copy_count=%d for plans of ring_epoch=%d", count, s.held.epoch))
	}
	return s.checkViolations()
}

// resumeDaemons counts the copies after half of the daemons have run, while the partitions of the others still have empty primaries.
func (s *staleReconstructor) resumeDaemons() error {
	first, second := s.holders[:len(s.holders)/2], s.holders[len(s.holders)/2:]
	if err := first[0].node.Resume(); err != nil {
		return err
	}
	refusedCount, err := s.releasePlans(first...)
	if err := errors.Join(err, signalDaemons(first, (*devcluster.Process).Pause)); err != nil {
		return err
	}
	s.logEvent("resumed %s and %d daemons while the new primaries are empty: %d stale requests refused", first[0].node.Name,
		len(first), refusedCount)
	if err := errors.Join(s.compareCopies(), s.checkStaleRemovals()); err != nil {
		return err
	}
	refusedCount, err = s.releasePlans(second...)
	s.logEvent("resumed the other %d daemons: %d stale requests refused", len(second), refusedCount)
	return errors.Join(err, s.checkStaleRemovals(), signalDaemons(s.hosts, (*devcluster.Process).Resume))
}

func (s *staleReconstructor) compareCopies() error {
	after, err := s.fixture.readHoldings(s.hosts...)
	if err != nil {
		return err
	}
	lostCount := 0
	for key, copies := range s.before.copies {
		expected := min(diskcheck.CountRedundancy(copies), s.getMap().FindBucket(key.Bucket()).Policy.CopyCount())
		if count := diskcheck.CountRedundancy(after.copies[key]); count < expected {
			lostCount += expected - count
			s.addViolation("lost-copy", fmt.Sprintf("key=%v has copy_count=%d, and had %d before the daemons resumed", key, count, expected))
		}
	}
	s.addCount("lost_copies", lostCount)
	s.logEvent("read every disk: %d copies lost", lostCount)
	return nil
}

// moveAwayAndBack holds a plan to remove copies from a device that then becomes their primary again.
func (s *staleReconstructor) moveAwayAndBack() error {
	h, lowWeight := s.hosts[len(s.hosts)-1], 0
	if s.NodeCount == ring.Cold.MinListLength() {
		lowWeight = 1
	}
	return s.runSteps(s.waitForMoves, func() error {
		s.logEvent("the rebalance has finished; moving the partitions of %s away", h.node.Name)
		return errors.Join(s.applyChange(controlapi.AdminChange{PauseRemovals: true}), s.changeWeights(h.makeWeight(lowWeight)))
	}, s.waitForMoves, func() error {
		return s.holdPlans(h)
	}, func() error {
		return s.changeWeights(h.makeWeight(fullWeight))
	}, func() error {
		return s.waitForStatus("the partitions have moved back", time.Second, func(status *controlapi.Status) bool {
			return status.Epoch > s.held.epoch && status.MovingPartitionCount == s.countCoordinatedMoves(h)
		})
	}, func() error {
		refusedCount, err := s.releasePlans(h)
		s.logEvent("moved them back and resumed %s: %d stale requests refused", h.daemon.Name, refusedCount)
		return err
	}, s.checkStaleRemovals)
}

// countCoordinatedMoves returns the number of moves that wait for the daemon of h.
func (s *staleReconstructor) countCoordinatedMoves(h host) (count int) {
	m := s.getMap()
	for _, policyRing := range m.Rings {
		for placement := range policyRing.JointPlacements() {
			if h.hasDevice(m, placement.Primaries()[0]) {
				count++
			}
		}
	}
	return count
}
