package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/transport/rpc"
)

// The delay between two attempts on one move, and between two reports of it, doubles within these bounds.
var moveBackoff = sched.Backoff{Initial: 250 * time.Millisecond, Max: 2 * time.Second}

// moveState is the verification of one joint placement.
type moveState struct {
	verification
	scope           evidenceScope
	synchronization moveSynchronization
	isSynchronized  bool
	isFlushed       bool
	// copyCursor is that of the pass that adds copies while the records cannot be synchronized. It proves nothing.
	copyCursor catalog.Key
	// hasIncompleteObjects means that some verified object is lost, or has a copy only on a handoff.
	hasIncompleteObjects bool
	retryAt              time.Time
	attemptCount         int
}

// makeMovesHandler returns a handler that serves one request of each policy at a time.
func (s *Server) makeMovesHandler() func(*movesRequest) (*movesReply, error) {
	var handlers [ring.PolicyCount]func(*movesRequest) (*rpc.Empty, error)
	for policy := range handlers {
		states := map[ring.PartitionID]*moveState{}
		handlers[policy] = makeExclusive(func(request *movesRequest) error { return s.finishMoves(states, request) })
	}
	return func(request *movesRequest) (*movesReply, error) {
		policy := ring.Hot
		if len(request.Moves) > 0 && request.Moves[0].Partition.Policy() == ring.Cold {
			policy = ring.Cold
		}
		if _, err := handlers[policy](request); err != nil {
			return nil, err
		}
		return &movesReply{CopyCount: int(s.addedCopyCounts[policy].Swap(0))}, nil
	}
}

func (s *Server) finishMoves(states map[ring.PartitionID]*moveState, request *movesRequest) error {
	runtime, m := s.environment.Runtime, s.environment.Maps.Current()
	maps.DeleteFunc(states, func(partition ring.PartitionID, state *moveState) bool {
		return state.scope != makeEvidenceScope(m, partition)
	})
	var due []*moveState
	now := runtime.Now()
	for _, move := range request.Moves {
		placement, _ := m.FindPlacement(move.Partition)
		if !placement.IsJoint() || placement.Epoch != move.Epoch {
			continue
		}
		if states[move.Partition] == nil {
			states[move.Partition] = &moveState{
				verification: verification{placement: placement, cursor: FirstCursor},
				scope:        makeEvidenceScope(m, move.Partition), copyCursor: FirstCursor,
			}
		}
		if state := states[move.Partition]; !now.Before(state.retryAt) {
			state.retryAt, due = now.Add(moveBackoff.Delay(state.attemptCount)), append(due, state)
			state.attemptCount++
		}
	}
	errs := s.verifyMoves(m, due, now.Add(workTimeout))
	sched.ForEach(runtime, len(due), len(due), func(index int) { errs[index] = cmp.Or(errs[index], s.flushListings(due[index])) })

	var verified []*moveState
	var finished []*verification
	for index, state := range due {
		if state.cursor == "" && errs[index] == nil {
			verified, finished = append(verified, state), append(finished, &state.verification)
		}
	}
	hasAnswered := s.probeHolders(finished)

	var report controlapi.Report
	var exchange controlapi.SurveyExchange
	m = s.environment.Maps.Current()
	for _, state := range verified {
		if state.scope == makeEvidenceScope(m, state.placement.Partition) {
			if err := state.confirmHolders(hasAnswered, runtime.Now()); err != nil {
				errs = append(errs, err)
				continue
			}
			report.FinishedMoves = append(report.FinishedMoves, controlapi.PartitionEpoch{
				Partition: state.placement.Partition, Epoch: state.placement.Epoch,
			})
			if !state.hasIncompleteObjects {
				exchange.Reports = append(exchange.Reports, controlapi.SurveyReport{
					Kind: controlapi.SurveyOfNextListFinished, Partition: state.placement.Partition,
					Survey: controlapi.Survey{Epoch: state.placement.Epoch, LossSum: controlapi.ComputeLossSum(m, state.placement)},
				})
			}
		}
	}
	// The evidence precedes the commit of the move. Without it, the partition is surveyed again afterwards.
	if exchange.Reports != nil {
		_, err := s.reporter.ExchangeSurveys(&exchange)
		errs = append(errs, err)
	}
	if report.FinishedMoves != nil {
		errs = append(errs, s.reporter.Report(report))
	}
	return cmp.Or(errs...)
}

// verifyMoves returns the error of each of states.
func (s *Server) verifyMoves(m *catalog.Map, states []*moveState, deadline time.Time) []error {
	var unverified []int
	job := PartitionJob{
		Deadline: deadline, IsUrgent: func(placement ring.Placement) bool { return LacksMargin(m, placement) },
		RunStep: func(position int, _ bool) (hasMore bool, err error) {
			state := states[unverified[position]]
			err = s.verifyPage(state)
			return state.cursor != "", err
		},
	}
	for index, state := range states {
		if state.cursor != "" {
			unverified, job.Placements = append(unverified, index), append(job.Placements, state.placement)
		}
	}
	_, stepErrs := s.steps.RunPartitions(m, job)
	errs := make([]error, len(states))
	for position, index := range unverified {
		errs[index] = stepErrs[position]
	}
	return errs
}

// verifyPage synchronizes the records first. A write that the scan misses is then later, and so meets
// the write rule on the new list.
func (s *Server) verifyPage(state *moveState) error {
	if !state.isSynchronized {
		if err := s.synchronizeRecords(state.placement, &state.synchronization); err != nil {
			return s.copyStalledPage(state, err)
		}
		state.isSynchronized = true
	}
	var blockingErr error
	isComplete := !state.hasIncompleteObjects
	next, err := s.inspector.InspectPage(state.placement, state.cursor, ReadIndexes, func(objects []Object) {
		m := s.environment.Maps.Current()
		// A lost blob does not block a move. Its fragments stay on the old list.
		blockingErr = cmp.Or(blockingErr, s.requireRedundancy(omitLostBlobs(m, objects, s.environment.Maps.ClusterTime())))
		state.recordHolders(objects)
		isComplete = isComplete && !slices.ContainsFunc(objects, func(inspected Object) bool { return inspected.ComputeHealth(m) != Complete })
	})
	err = cmp.Or(err, blockingErr)
	if err == nil {
		state.cursor, state.hasIncompleteObjects = next, !isComplete
	}
	return err
}

// flushListings follows the verification of all moves of a request. It waits for a primary that has just died, so within
// a step it would keep others from starting.
func (s *Server) flushListings(state *moveState) (err error) {
	if state.cursor == "" && !state.isFlushed && s.FlushListings != nil {
		err = s.FlushListings(state.placement)
		state.isFlushed = err == nil
	}
	return err
}

// copyStalledPage adds the missing copies of one page if the move waits for a record primary that is down. Otherwise, and
// after the last page, it returns synchronizeErr.
func (s *Server) copyStalledPage(state *moveState, synchronizeErr error) (err error) {
	primaries := state.placement.Next[:state.placement.Partition.Policy().QuorumSize()]
	if state.copyCursor == "" || !slices.ContainsFunc(primaries, s.environment.Maps.Current().IsDeviceDown) {
		return synchronizeErr
	}
	state.copyCursor, err = s.inspector.InspectPage(state.placement, state.copyCursor, ReadIndexes, func(objects []Object) {
		// The verification repeats a repair that fails here.
		_ = s.requireRedundancy(objects)
	})
	return err
}

// omitLostBlobs returns copies of objects without their lost blobs. It clears an Err only if every failure has concerned
// a lost page or manifest, whose blobs stay unknown. Any other failure may hide blobs that must move.
func omitLostBlobs(m *catalog.Map, objects []Object, clusterTime time.Time) []Object {
	objects = slices.Clone(objects)
	for index := range objects {
		objects[index].omitBlobs(func(status *blob.Status) bool {
			return computeBlobHealth(m, status) == Lost && !hasRecentOutage(m, status, clusterTime)
		})
	}
	return objects
}

// omitBlobs replaces o.Blobs, and clears an Err that has concerned only selected blobs.
func (o *Object) omitBlobs(isSelected func(*blob.Status) bool) {
	isLost := map[blob.ID]bool{}
	o.Blobs = slices.DeleteFunc(slices.Clone(o.Blobs), func(status *blob.Status) bool {
		if isSelected(status) {
			isLost[status.Ref.ID] = true
		}
		return isLost[status.Ref.ID]
	})
	if len(isLost) > 0 && !slices.ContainsFunc(o.unreadable, func(id blob.ID) bool { return !isLost[id] }) {
		o.Err = nil
	}
}

// requireRedundancy fails unless objects are fully redundant on the target list. It first adds the
// copies that are missing, so that a stream of writes with 10 fragments cannot starve a verification.
func (s *Server) requireRedundancy(objects []Object) error {
	copyCount, repairErr := s.inspector.RepairObjects(objects, true, s.steps)
	m := s.environment.Maps.Current()
	if copyCount > 0 {
		repaired := slices.IndexFunc(objects, func(inspected Object) bool { return len(inspected.Blobs) > 0 })
		s.addedCopyCounts[objects[repaired].Blobs[0].Placement.Partition.Policy()].Add(int64(copyCount))
	}
	for _, inspected := range objects {
		if health := inspected.ComputeHealth(m); health > Misplaced {
			return rpc.Errorf(rpc.CodeUnavailable, "key=%v is %v on the target list: repair_error=%v", inspected.Key, health, repairErr)
		}
	}
	return nil
}
