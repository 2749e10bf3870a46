package register

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// firstEpoch is the placement epoch of a partition that has never moved and exists since the initialization.
const firstEpoch ring.Epoch = 1

// proposalLedger shows whether a primary may have left a proposal that is neither chosen nor settled. It is volatile,
// so a device that has started needs a settlement of each of its partitions.
type proposalLedger struct {
	// openRoundCount counts the rounds in progress of all ballots. Its writer holds the mutex of the round's coordinator.
	openRoundCount atomic.Int32

	mutex sync.Mutex
	// failedBallot is the highest ballot with a round whose outcome is unknown.
	failedBallot version.Ballot
	// settledBallot is the highest ballot of a settlement that has skipped no key, and has followed the start of the device.
	settledBallot version.Ballot
}

func (l *proposalLedger) recordFailure(ballot version.Ballot) { l.raiseBallot(&l.failedBallot, ballot) }

func (l *proposalLedger) recordSettlement(ballot version.Ballot) {
	l.raiseBallot(&l.settledBallot, ballot)
}

func (l *proposalLedger) raiseBallot(field *version.Ballot, ballot version.Ballot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if field.Less(ballot) {
		*field = ballot
	}
}

func (l *proposalLedger) getBallots() (failed, settled version.Ballot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failedBallot, l.settledBallot
}

// silenceReport holds BarrierRequest.SilentDevices.
type silenceReport struct {
	devices   []ring.DeviceID
	expiresAt time.Time
}

// isSilentForLeader reports whether a recent Barrier has had no reply from device, which confirms a local suspicion.
func (s *Server) isSilentForLeader(device ring.DeviceID) bool {
	report := s.silenceReport.Load()
	return report != nil && s.environment.Runtime.Now().Before(report.expiresAt) && containsDevice(report.devices, device)
}

func (s *Server) handleBarrier(_ rpc.Peer, request *BarrierRequest) (*BarrierReply, error) {
	deadline := s.environment.Runtime.Now().Add(barrierTimeout)
	// From here on, the local replica refuses every new proposal that request.Revision voids.
	m, err := s.client.waitForRevision(request.MapRevision)
	if err != nil {
		return nil, err
	}
	if m.Epoch != request.Epoch {
		return nil, rpc.Errorf(rpc.CodeStaleMap, "request_epoch=%d differs from ring_epoch=%d", request.Epoch, m.Epoch)
	}
	s.silenceReport.Store(&silenceReport{request.SilentDevices, deadline})
	reply := &BarrierReply{}
	local, devices := s.devices.ListIDs(), map[ring.DeviceID]*device{}
	for _, id := range local {
		d := s.devices.FindValue(id)
		// The other primaries settle the partitions of a device that is superseded or hangs.
		if d != nil && m.CheckIncarnation(catalog.Route{Device: d.ID}, d.Incarnation) == nil && !d.Store.Status().HasDelayedReads {
			devices[d.ID], reply.Devices = d, append(reply.Devices, d.ID)
		}
	}
	primaries := s.listPrimaries(m, local, devices)
	undecided := make([][]catalog.BucketID, len(primaries))
	err = sched.TryEach(s.environment.Runtime, len(primaries), backgroundConcurrency, func(index int) (err error) {
		if d := primaries[index]; d.needsSettlement(request.SilentDevices, deadline) {
			undecided[index], err = s.settleForBarrier(d, request.Revision, request.SilentDevices, deadline)
		}
		return err
	})
	reply.UndecidedBuckets = slices.Compact(slices.Sorted(slices.Values(slices.Concat(undecided...))))
	return reply, err
}

// listPrimaries returns the replicas on devices that are primaries in m. local holds all devices of the node.
func (s *Server) listPrimaries(m *catalog.Map, local []ring.DeviceID, devices map[ring.DeviceID]*device) (primaries []destination) {
	for policy, policyRing := range m.Rings {
		for _, placement := range s.localPlacements[policy].ListPlacements(policyRing, local...) {
			for _, id := range placement.Primaries() {
				if d := devices[id]; d != nil {
					primaries = append(primaries, destination{replica: d.getReplica(placement.Partition), m: m, placement: placement})
				}
			}
		}
	}
	return primaries
}

// needsSettlement is false if no primary is silent, and all proposals of d and of earlier placements are chosen or settled.
// It waits for the rounds in progress.
func (d destination) needsSettlement(silent []ring.DeviceID, deadline time.Time) bool {
	if slices.ContainsFunc(d.placement.Primaries(), func(device ring.DeviceID) bool { return containsDevice(silent, device) }) ||
		!d.waitForOpenRounds(deadline) {
		return true
	}
	failed, settled := d.ledger.getBallots()
	hasNoPredecessor := d.device.IsNew && d.placement.Epoch == firstEpoch
	return settled.Epoch < d.placement.Epoch && !hasNoPredecessor || !failed.IsZero() && !failed.Less(settled)
}

// waitForOpenRounds reports whether every round of r that began before the call has finished.
func (r *replica) waitForOpenRounds(deadline time.Time) bool {
	c := r.coordinator.Load()
	if c == nil {
		return r.ledger.openRoundCount.Load() == 0
	}
	c.mutex.Lock()
	rounds, openCount := slices.Clone(c.rounds), int(r.ledger.openRoundCount.Load())
	c.mutex.Unlock()
	// Any further round belongs to a ballot that has ended.
	return openCount == len(rounds) && !slices.ContainsFunc(rounds, func(open *round) bool {
		return !open.finished.Wait(r.device.runtime, deadline)
	})
}

// settleForBarrier returns the buckets of the keys that remain undecided.
func (s *Server) settleForBarrier(
	d destination, revision catalog.Revision, silent []ring.DeviceID, deadline time.Time,
) ([]catalog.BucketID, error) {
	if !s.environment.Runtime.Now().Before(deadline) {
		return nil, rpc.Errorf(rpc.CodeOverloaded, "the settlement of partition=%v has not started within %v", d.partition, barrierTimeout)
	}
	if _, settled := d.ledger.getBallots(); settled.IsZero() {
		// A settlement through revision may precede the start of the device.
		revision = s.environment.Maps.Current().Revision
	}
	result, err := s.settleAtCurrentCoordinator(d, revision, silent, deadline)
	if err != nil {
		return nil, err
	}
	if len(result.UndecidedBuckets) == 0 {
		d.ledger.recordSettlement(result.Ballot)
	}
	return result.UndecidedBuckets, nil
}

// settleAtCurrentCoordinator lets d take over from a coordinator that lacks revision, once that is among silent or the
// request is silenceTimeout old. A node that cannot persist the catalog stays reachable, and Server.CheckCatalog fails
// only after the change has timed out.
func (s *Server) settleAtCurrentCoordinator(
	d destination, revision catalog.Revision, silent []ring.DeviceID, deadline time.Time,
) (*settlement, error) {
	silentAt := deadline.Add(silenceTimeout - barrierTimeout)
	for retryCount := 0; ; retryCount++ {
		result, err := s.client.settlePartition(d.m, d.placement, revision, deadline)
		if rpc.GetCode(err) != rpc.CodeStaleMap || s.environment.Maps.Current().Epoch != d.m.Epoch {
			return result, err
		}
		stale := s.client.getCachedBallot(d.partition).Device
		if !containsDevice(silent, stale) && quorum.RetryBackoff.SleepBefore(s.environment.Runtime, retryCount, silentAt) {
			continue
		}
		request := observeRequest{Route: d.m.MakeRoute(d.placement, d.device.ID), Suspected: []ring.DeviceID{stale}}
		if _, err := s.client.observePrimary(d.partition, request, deadline); err != nil {
			return nil, err
		}
		return s.client.settlePartition(d.m, d.placement, revision, deadline)
	}
}
