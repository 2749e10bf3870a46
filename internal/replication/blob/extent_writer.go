package blob

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// staleRetryCount is the number of retries, about 150 ms in all, before a device that disagrees on
// the Map is replaced by a handoff.
const staleRetryCount = 5

// ErrNothingStored marks an extent, or an upload with all its started extents, that every device has refused
// for lack of space.
var ErrNothingStored = errors.New("no device has space for the blob")

// putAttempt is the destination and the contents of one put.
type putAttempt struct {
	device   ring.DeviceID
	fragment uint8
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
	// sendsPlainCopy adds the plain copy to the put of its holder.
	sendsPlainCopy bool
	// usesReserve is putRequest.UsesReserve.
	usesReserve bool

	clusterMap *catalog.Map
	placement  ring.Placement
	// attempts has the same indexes as puts. An Idle put has failed, and does not keep its device from being tried again.
	attempts   []putAttempt
	puts       quorum.Fanout[*putRequest, *putReply]
	retryCount int
}

// addDurableCopy makes a copy that already exists count for the write rule.
func (w *extentWriter) addDurableCopy(receipt Receipt) {
	w.puts.AddSuccess(len(w.attempts), &putReply{Incarnation: receipt.Incarnation})
	w.attempts = append(w.attempts, putAttempt{device: receipt.Device, fragment: receipt.Fragment})
}

// storeCopies returns when the write rule is met and every other put has ended or is late.
func (w *extentWriter) storeCopies(deadline time.Time) (Receipts, error) {
	policy, size := w.partition.Policy(), len(w.copies[0].Data)
	w.puts.Environment, w.puts.Method = w.client.environment, putMethod
	w.puts.Hedge, w.puts.TransferSize, w.puts.FaultTolerance = w.client.putHedges.selectHedge(size), size, policy.FaultTolerance()
	w.puts.SlowRequests, w.puts.HedgesEarly = &w.client.slowPuts, size <= MaxInlineSize
	if w.client.isBackground() {
		w.puts.Hedge, w.puts.SlowRequests, w.puts.HedgesEarly = nil, nil, false
	}
	w.puts.Reserve(policy.CopyCount())
	w.attempts = slices.Grow(w.attempts, policy.CopyCount())
	return w.continuePuts(deadline)
}

// continuePuts is storeCopies after its setup. Callbacks of earlier puts may run meanwhile, and do not read Fanout.Deadline.
func (w *extentWriter) continuePuts(deadline time.Time) (Receipts, error) {
	w.puts.Deadline = deadline
	for {
		w.clusterMap = w.client.environment.Maps.Current()
		w.placement, _ = w.clusterMap.FindPlacement(w.partition)
		durable := w.assignAttempts(quorum.Succeeded)
		if durable.meetsWriteRule() && w.collectPositions(quorum.Pending) == 0 {
			w.puts.RecordSuccess()
			return w.makeReceipts(durable), nil
		}
		if w.retryCount < staleRetryCount && w.retryFailures(func(_ ring.DeviceID, err error) bool { return isStaleMap(err) }, deadline) {
			continue
		}
		if planned, isFeasible := w.planAssignment(); isFeasible {
			w.sendCopies(planned)
			w.puts.Wait(len(w.attempts), time.Time{})
		} else if !w.retryFailures(w.client.isRetryable, deadline) {
			if w.header.Extent < uploadWindow && w.waitForRefusals() {
				return nil, fmt.Errorf("%w: %w", ErrNothingStored, w.makeError(durable))
			}
			return nil, w.makeError(durable)
		}
	}
}

func isStaleMap(err error) bool { return rpc.GetCode(err) == rpc.CodeStaleMap }

// collectHoldings returns the copies of the puts in minState or a higher one.
func (w *extentWriter) collectHoldings(minState quorum.State) (held holdings) {
	for index, attempt := range w.attempts {
		if position := slices.Index(w.placement.Target(), attempt.device); position >= 0 && w.puts.State(index) >= minState {
			held[position] |= 1 << attempt.fragment
		}
	}
	return held
}

func (w *extentWriter) assignAttempts(minState quorum.State) assignment {
	held := w.collectHoldings(minState)
	return assignSlots(w.partition.Policy(), &held)
}

func (w *extentWriter) collectPositions(state quorum.State) (positions positionSet) {
	for index, attempt := range w.attempts {
		if w.puts.State(index) != state {
			continue
		}
		if position := slices.Index(w.placement.Target(), attempt.device); position >= 0 {
			positions |= 1 << position
		}
	}
	return positions
}

// planAroundSlowDevices avoids the devices that shed load, if all copies then have a place. Large transfers make the devices slow
// that they use, and so avoid only those that are late.
func (w *extentWriter) planAroundSlowDevices(reachable positionSet) (_ assignment, found bool) {
	environment, list, policy := w.client.environment, w.placement.Target(), w.partition.Policy()
	if environment.Load == nil || w.puts.Hedge == nil || w.puts.TransferSize >= quorum.MinLargeSize {
		return assignment{}, false
	}
	var shedding positionSet
	for position, device := range list[:policy.CopyCount()] {
		if reachable.contains(position) && environment.RankReachableDevice(w.clusterMap, w.partition, device) == catalog.RankShedding {
			shedding |= 1 << position
		}
	}
	if shedding == 0 {
		return assignment{}, false
	}
	selected := positionSet(environment.SelectPositions(w.clusterMap, catalog.Substitution{
		Partition: w.partition, List: list, Count: policy.CopyCount(), AvoidedRank: catalog.RankShedding, StoresCopies: true,
	}))
	if len(w.attempts) == 0 && shedding&^selected != 0 {
		quorum.CountLoadHandoffs(putMethod.Name, (shedding &^ selected).count())
	}
	planned, usable := w.assignAttempts(quorum.Pending), reachable&^w.collectPositions(quorum.Late)
	planned.fillSlots(usable & selected)
	planned.fillSlots(usable &^ shedding)
	return planned, planned.collectSlots().count() == policy.CopyCount()
}

// planAssignment avoids late and suspected devices, or else only late ones. If that cannot meet the
// write rule because most devices are slow, as under overload, it relies on the late puts.
func (w *extentWriter) planAssignment() (assignment, bool) {
	allowed := makeRangeSet(len(w.placement.Target())) &^ w.collectPositions(quorum.Failed)
	reachable := allowed
	for position, device := range w.placement.Target() {
		if !w.client.environment.IsReachable(w.clusterMap, device) {
			reachable &^= 1 << position
		}
	}
	if planned, found := w.planAroundSlowDevices(reachable); found {
		return planned, true
	}
	for _, option := range [...]struct {
		minState quorum.State
		usable   positionSet
	}{
		{quorum.Pending, reachable &^ w.collectPositions(quorum.Late)},
		{quorum.Pending, allowed &^ w.collectPositions(quorum.Late)},
		{quorum.Late, allowed},
	} {
		planned := w.assignAttempts(option.minState)
		planned.fillSlots(option.usable)
		planned.replaceParity(option.usable)
		if planned.meetsWriteRule() {
			return planned, true
		}
	}
	return assignment{}, false
}

func (w *extentWriter) sendCopies(planned assignment) {
	sent, firstIndex := w.collectHoldings(quorum.Late), len(w.attempts)
	for slot, position := range planned.positions {
		if fragment := GetPositionFragment(planned.policy, slot); position != noPosition && !sent[position].contains(int(fragment)) {
			w.attempts = append(w.attempts, putAttempt{device: w.placement.Target()[position], fragment: fragment})
		}
	}
	requests := make([]putRequest, len(w.attempts)-firstIndex)
	now := w.client.environment.Runtime.Now()
	var holder ring.DeviceID
	if w.sendsPlainCopy {
		holder = w.client.findPlainCopyHolder(w.clusterMap, w.placement)
	}
	for index, attempt := range w.attempts[firstIndex:] {
		request := &requests[index]
		*request = putRequest{
			Route: w.clusterMap.MakeRoute(w.placement, attempt.device), Owner: w.owner, Header: w.header,
			Payload: w.copies[attempt.fragment], FollowingBytes: w.followingBytes, IsBackground: w.client.isBackground(),
			UsesReserve: w.usesReserve,
		}
		request.Header.Fragment = attempt.fragment
		if attempt.device == holder || w.sendsPlainCopy && attempt.fragment == 0 {
			request.Payload = w.copies.joinPlainCopy(attempt.fragment)
			defer request.Payload.Owner.Release()
		}
		w.puts.Send(firstIndex+index, w.clusterMap, attempt.device, request, now)
	}
}

// retryFailures waits, and then forgets the failures that match. It returns false if there is none,
// or if no retry is left.
func (w *extentWriter) retryFailures(matches func(ring.DeviceID, error) bool, deadline time.Time) bool {
	var selected []int
	for index, attempt := range w.attempts {
		if _, err := w.puts.Result(index); w.puts.State(index) == quorum.Failed && matches(attempt.device, err) {
			selected = append(selected, index)
		}
	}
	if selected == nil || !w.client.waitBeforeRetry(w.retryCount, deadline) {
		return false
	}
	w.retryCount++
	for _, index := range selected {
		w.puts.Reset(index)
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
		assigned := putAttempt{device: w.placement.Target()[position], fragment: GetPositionFragment(durable.policy, slot)}
		for index, attempt := range w.attempts {
			if attempt == assigned && w.puts.State(index) == quorum.Succeeded {
				reply, _ := w.puts.Result(index)
				receipts = append(receipts, Receipt{Device: attempt.device, Incarnation: reply.Incarnation, Fragment: attempt.fragment})
				break
			}
		}
	}
	return receipts
}

// waitForRefusals reports whether every put has been refused for lack of space. It does not wait for a late one.
func (w *extentWriter) waitForRefusals() bool {
	for {
		for index := range w.attempts {
			if _, err := w.puts.Result(index); w.puts.State(index) != quorum.Pending && rpc.GetCode(err) != rpc.CodeNoSpace {
				return false
			}
		}
		if w.collectPositions(quorum.Pending) == 0 {
			return true
		}
		w.puts.Wait(len(w.attempts), time.Time{})
	}
}

func (w *extentWriter) makeError(durable assignment) error {
	var lastErr error
	for index := range w.attempts {
		if _, err := w.puts.Result(index); err != nil {
			lastErr = err
		}
	}
	return rpc.Errorf(rpc.CodeUnavailable, "too few devices for the write rule: partition=%v blob=%x extent=%d durable_count=%d last_error=%v",
		w.partition, w.header.ID, w.header.Extent, durable.collectSlots().count(), lastErr)
}
