package blob

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// staleRetryCount is the number of retries, about 150 ms in all, before a device that disagrees on
// the Map is replaced by a handoff.
const staleRetryCount = 5

// putState is the progress of one put. A lower state is more likely to end in a durable copy.
type putState uint8

const (
	putDurable putState = iota
	putPending
	// putLate is pending beyond the hedge delay.
	putLate
	putFailed
	// putForgotten has failed and does not keep its device from being tried again.
	putForgotten
)

type putAttempt struct {
	Receipt
	state putState
	err   error
}

type putResult struct {
	attemptIndex int
	reply        *putReply
	err          error
}

// extentWriter stores the copies of one extent until they meet the write rule. Attempts name devices,
// not positions, so the durable copies that a new placement still lists keep counting.
type extentWriter struct {
	client    *Client
	partition ring.PartitionID
	owner     catalog.Key
	header    Header
	copies    stripe
	// followingBytes is putRequest.FollowingBytes.
	followingBytes uint64

	clusterMap *catalog.Map
	placement  ring.Placement
	attempts   []putAttempt
	results    fanout[putResult]
	retryCount int
}

// storeCopies returns when the write rule is met and every other put has ended or is late.
func (w *extentWriter) storeCopies(deadline time.Time) (Receipts, error) {
	policy, environment := w.partition.Policy(), w.client.environment
	w.results.initialize(environment.Runtime, &w.client.putHedges, policy, len(w.copies[0].Data), policy.CopyCount())
	w.attempts = slices.Grow(w.attempts, policy.CopyCount())
	for {
		w.clusterMap = environment.Maps.Current()
		w.placement, _ = w.clusterMap.FindPlacement(w.partition)
		durable := w.assignAttempts(putDurable)
		if durable.meetsWriteRule() && w.collectPositions(putPending) == 0 {
			w.results.recordSuccess()
			return w.makeReceipts(durable), nil
		}
		if w.retryCount < staleRetryCount && w.retryFailures(isStaleMap, deadline) {
			continue
		}
		if planned, isFeasible := w.planAssignment(); isFeasible {
			w.sendCopies(planned, deadline)
			w.waitForResults()
		} else if !w.retryFailures(isRetryable, deadline) {
			return nil, w.makeError(durable)
		}
	}
}

func isStaleMap(err error) bool { return rpc.GetCode(err) == rpc.CodeStaleMap }

// collectHoldings returns the copies of the attempts in maxState or a lower one.
func (w *extentWriter) collectHoldings(maxState putState) (held holdings) {
	for _, attempt := range w.attempts {
		if position := slices.Index(w.placement.Target(), attempt.Device); position >= 0 && attempt.state <= maxState {
			held[position] |= 1 << attempt.Fragment
		}
	}
	return held
}

func (w *extentWriter) assignAttempts(maxState putState) assignment {
	held := w.collectHoldings(maxState)
	return assignSlots(w.partition.Policy(), &held)
}

func (w *extentWriter) collectPositions(state putState) (positions positionSet) {
	for _, attempt := range w.attempts {
		if attempt.state != state {
			continue
		}
		if position := slices.Index(w.placement.Target(), attempt.Device); position >= 0 {
			positions |= 1 << position
		}
	}
	return positions
}

// planAssignment avoids late and suspected devices, or else only late ones. If that cannot meet the
// write rule because most devices are slow, as under overload, it relies on the late puts.
func (w *extentWriter) planAssignment() (assignment, bool) {
	allowed := makeRangeSet(len(w.placement.Target())) &^ w.collectPositions(putFailed)
	reachable := allowed
	for position, device := range w.placement.Target() {
		if !w.client.environment.IsReachable(w.clusterMap, device) {
			reachable &^= 1 << position
		}
	}
	for _, option := range [...]struct {
		maxState putState
		usable   positionSet
	}{
		{putPending, reachable &^ w.collectPositions(putLate)},
		{putPending, allowed &^ w.collectPositions(putLate)},
		{putLate, allowed},
	} {
		planned := w.assignAttempts(option.maxState)
		planned.fillSlots(option.usable)
		planned.replaceParity(option.usable)
		if planned.meetsWriteRule() {
			return planned, true
		}
	}
	return assignment{}, false
}

func (w *extentWriter) sendCopies(planned assignment, deadline time.Time) {
	sent, firstIndex := w.collectHoldings(putLate), len(w.attempts)
	for slot, position := range planned.positions {
		if fragment := GetPositionFragment(planned.policy, slot); position != noPosition && !sent[position].contains(int(fragment)) {
			w.attempts = append(w.attempts, putAttempt{Receipt: Receipt{Device: w.placement.Target()[position], Fragment: fragment}, state: putPending})
		}
	}
	requests := make([]putRequest, len(w.attempts)-firstIndex)
	now := w.client.environment.Runtime.Now()
	for index, attempt := range w.attempts[firstIndex:] {
		request := &requests[index]
		*request = putRequest{Route: w.clusterMap.MakeRoute(w.placement, attempt.Device), Owner: w.owner, Header: w.header, Payload: w.copies[attempt.Fragment]}
		request.Header.Fragment, request.FollowingBytes = attempt.Fragment, w.followingBytes
		sent := w.results.beginRequest(attempt.Device, now)
		if sent.isSlow {
			w.attempts[firstIndex+index].state = putLate
		}
		putMethod.Send(w.client.environment.Transport, w.clusterMap.DevicePeer(attempt.Device), request, deadline, func(reply *putReply, err error) {
			w.results.addReply(putResult{firstIndex + index, reply, err}, sent, err == nil)
		})
	}
}

func (w *extentWriter) waitForResults() {
	results, areOthersLate := w.results.waitForReplies()
	for _, result := range results {
		if attempt := &w.attempts[result.attemptIndex]; result.err == nil {
			attempt.state, attempt.Incarnation = putDurable, result.reply.Incarnation
		} else {
			attempt.state, attempt.err = putFailed, result.err
			w.client.environment.LearnFromError(w.clusterMap.DevicePeer(attempt.Device), result.err)
		}
	}
	for index := range w.attempts {
		if areOthersLate && w.attempts[index].state == putPending {
			w.attempts[index].state = putLate
		}
	}
}

// retryFailures waits, and then forgets the failures that match. It returns false if there is none,
// or if no retry is left.
func (w *extentWriter) retryFailures(matches func(error) bool, deadline time.Time) bool {
	isSelected := func(attempt putAttempt) bool { return attempt.state == putFailed && matches(attempt.err) }
	if !slices.ContainsFunc(w.attempts, isSelected) || !w.client.waitBeforeRetry(w.retryCount, deadline) {
		return false
	}
	w.retryCount++
	for index, attempt := range w.attempts {
		if isSelected(attempt) {
			w.attempts[index].state = putForgotten
		}
	}
	return true
}

// makeReceipts orders its result by slot, so that extents with equal assignments have equal Receipts.
func (w *extentWriter) makeReceipts(durable assignment) Receipts {
	receipts := make(Receipts, 0, durable.policy.CopyCount())
	for slot, position := range durable.positions {
		if position == noPosition {
			continue
		}
		device, fragment := w.placement.Target()[position], GetPositionFragment(durable.policy, slot)
		index := slices.IndexFunc(w.attempts, func(attempt putAttempt) bool {
			return attempt.Device == device && attempt.Fragment == fragment && attempt.state == putDurable
		})
		receipts = append(receipts, w.attempts[index].Receipt)
	}
	return receipts
}

func (w *extentWriter) makeError(durable assignment) error {
	var lastErr error
	for _, attempt := range w.attempts {
		if attempt.err != nil {
			lastErr = attempt.err
		}
	}
	return rpc.Errorf(rpc.CodeUnavailable, "too few devices for the write rule: partition=%v blob=%x extent=%d durable_count=%d last_error=%v",
		w.partition, w.header.ID, w.header.Extent, durable.collectSlots().count(), lastErr)
}
