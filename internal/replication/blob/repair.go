package blob

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

const (
	// ensurePageTimeout is the time after which EnsureWriteRule replaces a silent device.
	ensurePageTimeout = time.Second
	ensureConcurrency = 4
)

// Repair copies or rebuilds the copies that the responsive primaries of the target list lack. If
// usesHandoffs is set, it also gives the copies of the other primaries to handoffs. It adds the new
// copies to status and removes nothing. throttle receives the size of each transfer before it starts.
func (c *Client) Repair(status *Status, usesHandoffs bool, throttle func(size int)) (copyCount int, err error) {
	usable := makeRangeSet(len(status.Placement.Target()))
	for position, device := range status.Placement.Target() {
		if slices.Contains(status.SilentDevices, device) {
			usable &^= 1 << position
		}
	}
	repair := blobRepair{client: c, status: status, usable: usable, usesHandoffs: usesHandoffs, throttle: throttle}
	for extent := range status.Extents {
		if status.Extents[extent].computeMargin(status.getPolicy()) < 0 {
			repair.firstErr = cmp.Or(repair.firstErr, status.makeUnreadableError(extent))
		} else if err := repair.repairExtent(extent); err != nil {
			return repair.copyCount, err
		}
	}
	return repair.copyCount, repair.firstErr
}

type blobRepair struct {
	client *Client
	status *Status
	// usable holds the positions that have answered the survey and refused no put.
	usable       positionSet
	usesHandoffs bool
	throttle     func(size int)
	copyCount    int
	firstErr     error
}

// planTransfers returns the device and fragment of each copy to add.
func (r *blobRepair) planTransfers(extent int) (transfers []Receipt, fragments fragmentSet) {
	policy, list := r.status.getPolicy(), r.status.Placement.Target()
	held := r.status.Extents[extent].collectHoldings(list)
	addTransfer := func(position, slot int) {
		if fragment := GetPositionFragment(policy, slot); r.usable.contains(position) && !held[position].contains(int(fragment)) {
			held[position] |= 1 << fragment
			fragments |= 1 << fragment
			transfers = append(transfers, Receipt{Device: list[position], Fragment: fragment})
		}
	}
	for slot := range policy.CopyCount() {
		addTransfer(slot, slot)
	}
	if r.usesHandoffs {
		planned := assignSlots(policy, &held)
		planned.fillSlots(r.usable)
		for slot, position := range planned.positions {
			if position != noPosition {
				addTransfer(int(position), slot)
			}
		}
	}
	return transfers, fragments
}

// repairExtent ends because each round adds a copy or excludes a position.
func (r *blobRepair) repairExtent(extent int) error {
	for {
		transfers, fragments := r.planTransfers(extent)
		if len(transfers) == 0 {
			return nil
		}
		r.throttle(len(transfers) * makeLayout(r.status.getPolicy(), r.status.Ref.Size, extent).storedSize())
		copies, err := r.client.fetchCopies(r.status, extent, fragments, r.client.makeExtentDeadline())
		if err == nil {
			err = r.sendCopies(&r.status.Extents[extent], &copies, transfers)
		}
		copies.release()
		if err != nil {
			return err
		}
	}
}

// sendCopies returns the failures that do not justify a handoff, and records the others.
func (r *blobRepair) sendCopies(extent *ExtentStatus, copies *stripe, transfers []Receipt) (retryableErr error) {
	environment, placement := r.client.environment, r.status.Placement
	m, errs := environment.Maps.Current(), make([]error, len(transfers))
	sched.ForEach(environment.Runtime, len(transfers), len(transfers), func(index int) {
		transfer := &transfers[index]
		request := &putRequest{
			Route: m.MakeRoute(placement, transfer.Device), Owner: r.status.Owner, Header: *extent.header, Payload: copies[transfer.Fragment],
		}
		request.Header.Fragment = transfer.Fragment
		reply, err := putMethod.Call(environment.Runtime, environment.Transport, m.DevicePeer(transfer.Device), request,
			r.client.makeExtentDeadline())
		if err != nil {
			environment.LearnFromError(m.DevicePeer(transfer.Device), err)
			errs[index] = fmt.Errorf("copy blob=%x to device=%d: %w", request.Header.ID, transfer.Device, err)
			return
		}
		transfer.Incarnation = reply.Incarnation
	})
	for index, transfer := range transfers {
		switch err := errs[index]; {
		case err == nil:
			extent.Locations = append(extent.Locations, Location{Receipt: transfer})
			r.copyCount++
		case transferRetry.Covers(err):
			retryableErr = err
		default:
			r.usable &^= 1 << slices.Index(placement.Target(), transfer.Device)
			r.firstErr = cmp.Or(r.firstErr, err)
		}
	}
	return retryableErr
}

func (s *Status) makeUnreadableError(extent int) error {
	return rpc.Errorf(rpc.CodeUnavailable, "too few readable copies: owner=%v blob=%x extent=%d silent_devices=%v",
		s.Owner, s.Ref.ID, extent, s.SilentDevices)
}

// fetchCopies returns whole copies, which the caller releases, also after an error.
func (c *Client) fetchCopies(status *Status, extent int, fragments fragmentSet, deadline time.Time) (stripe, error) {
	reader := &extentReader{
		client: c, partition: status.Placement.Partition, owner: status.Owner, ref: status.Ref, locations: status.Extents[extent].Locations,
		span: span{extent: extent, fragments: fragments, blockCount: makeLayout(status.getPolicy(), status.Ref.Size, extent).blockCount()},
	}
	err := reader.fetchBlocks(deadline)
	return reader.blocks, err
}

// EnsureWriteRule adds copies until every extent of refs meets the write rule on the current target
// list, and returns the distinct Receipts.
func (c *Client) EnsureWriteRule(owner catalog.Key, refs []Ref, deadline time.Time) ([]Receipts, error) {
	references := make([]Reference, len(refs))
	for index, ref := range refs {
		references[index] = Reference{owner, ref}
	}
	for retryCount := 0; ; retryCount++ {
		placement, err := c.locateOwner(owner)
		if err != nil {
			return nil, err
		}
		statuses := c.Survey(placement, references, SurveyOptions{PageTimeout: min(ensurePageTimeout, deadline.Sub(c.environment.Runtime.Now()))})
		receipts, err := c.ensureStatuses(statuses, deadline)
		hasSilentDevice := slices.ContainsFunc(statuses, func(status *Status) bool { return len(status.SilentDevices) > 0 })
		if err == nil || !hasSilentDevice || !c.waitBeforeRetry(retryCount, deadline) {
			return receipts, err
		}
	}
}

func (c *Client) ensureStatuses(statuses []*Status, deadline time.Time) ([]Receipts, error) {
	var all []Receipts
	for batch := range slices.Chunk(statuses, ensureConcurrency) {
		receipts, errs := make([][]Receipts, len(batch)), make([]error, len(batch))
		sched.ForEach(c.environment.Runtime, len(batch), len(batch), func(index int) {
			for extent := 0; extent < len(batch[index].Extents) && errs[index] == nil; extent++ {
				var extentReceipts Receipts
				extentReceipts, errs[index] = c.ensureExtent(batch[index], extent, deadline)
				receipts[index] = appendDistinctReceipts(receipts[index], extentReceipts)
			}
		})
		if err := errors.Join(errs...); err != nil {
			return nil, err
		}
		for _, extentReceipts := range slices.Concat(receipts...) {
			all = appendDistinctReceipts(all, extentReceipts)
		}
	}
	return all, nil
}

func (c *Client) ensureExtent(status *Status, extent int, deadline time.Time) (Receipts, error) {
	policy := status.getPolicy()
	if status.Extents[extent].computeMargin(policy) < 0 {
		return nil, status.makeUnreadableError(extent)
	}
	writer := &extentWriter{
		client: c, partition: status.Placement.Partition, owner: status.Owner, header: *status.Extents[extent].header,
		placement: status.Placement,
	}
	for _, location := range status.Extents[extent].Locations {
		if location.IsLive() {
			writer.addDurableCopy(location.Receipt)
		}
	}
	if durable := writer.assignAttempts(quorum.Succeeded); durable.meetsWriteRule() {
		return writer.makeReceipts(durable), nil
	}
	defer writer.copies.release()
	var err error
	if writer.copies, err = c.fetchCopies(status, extent, makeRangeSet(countFragments(policy)), deadline); err != nil {
		return nil, err
	}
	return writer.storeCopies(deadline)
}
