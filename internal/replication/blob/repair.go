package blob

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// ensurePageTimeout is the time after which EnsureWriteRule replaces a silent device.
	ensurePageTimeout = time.Second
	ensureConcurrency = 4
	// ensureSurveyInterval is the time after which EnsureWriteRule asks the silent devices again.
	ensureSurveyInterval = 5 * time.Second
	// fetchConcurrency applies to the blobs of one Repair whose batched reads have failed.
	fetchConcurrency = 32
	// repairRunSize is the number of bytes of one blob that a round of Repair moves to one device: those of one disk operation.
	repairRunSize = 4 << 20
)

// GetRepairRoundSize returns the number of bytes of one blob that Repair holds in memory, at most.
func GetRepairRoundSize(policy ring.Policy) int { return repairRunSize * CountDataFragments(policy) }

// Repair copies or rebuilds the copies that the responsive primaries of the target list lack. For a blob for which
// usesHandoffs holds, it also gives the copies of the other primaries to handoffs. It adds the new copies to statuses,
// which belong to one placement, and removes nothing. It continues after a failure, and returns the first.
//
// It holds consecutive extents of each blob in memory, and moves these with one read and one put for each device.
// admitTransfer precedes each such round, which reads and puts copies of size bytes in total. Its error ends the repair.
func (c *Client) Repair(
	statuses []*Status, usesHandoffs func(*Status) bool, admitTransfer func(size int) error,
) (copyCount int, err error) {
	var pending []*extentRepair
	for _, status := range statuses {
		usable := makeRangeSet(len(status.Placement.Target()))
		for position, device := range status.Placement.Target() {
			if slices.Contains(status.SilentDevices, device) {
				usable &^= 1 << position
			}
		}
		shared := &blobRepair{status: status, usable: usable, usesHandoffs: usesHandoffs(status)}
		stride := GetRepairRoundSize(status.getPolicy()) / getMaxExtentSize(status.getPolicy())
		for extent := range min(stride, len(status.Extents)) {
			pending = append(pending, &extentRepair{blobRepair: shared, extent: extent, stride: stride})
		}
	}
	repairs := slices.Clone(pending)
	// Each round adds a copy to each pending blob, excludes one of its positions, or stops it.
	for {
		pending = slices.DeleteFunc(pending, func(r *extentRepair) bool { return !r.planNextRound() })
		if len(pending) == 0 {
			break
		}
		size := 0
		for _, r := range pending {
			size += len(r.puts) * r.getStoredSize()
		}
		if err = admitTransfer(size); err != nil {
			break
		}
		c.obtainCopies(pending)
		copyCount += c.distributeCopies(pending)
	}
	for _, r := range repairs {
		err = cmp.Or(err, r.firstErr)
	}
	return copyCount, err
}

// blobRepair is the state that the repairs of all extents of one blob share.
type blobRepair struct {
	status *Status
	// usable holds the positions that have answered the survey and refused no put.
	usable       positionSet
	usesHandoffs bool
	firstErr     error
	isStopped    bool
}

// extentRepair is the repair of every stride-th extent of one blob. It has reached extent.
type extentRepair struct {
	*blobRepair
	extent, stride, margin int

	// puts holds the device and fragment of each copy that the current round adds, and fragments their set.
	puts      []Receipt
	fragments fragmentSet
	copies    stripe
}

func (r *extentRepair) getStoredSize() int {
	return r.status.Ref.makeLayout(r.status.getPolicy(), r.extent).storedSize()
}

func (r *extentRepair) stop(err error) { r.firstErr, r.isStopped = cmp.Or(r.firstErr, err), true }

// planNextRound advances to the first extent to which a copy can be added, and reports whether there is one.
func (r *extentRepair) planNextRound() bool {
	for ; !r.isStopped && r.extent < len(r.status.Extents); r.extent += r.stride {
		r.margin = r.status.Extents[r.extent].computeMargin(r.status.getPolicy())
		if !r.status.Extents[r.extent].isReadable(r.status.getPolicy()) {
			r.firstErr = cmp.Or(r.firstErr, r.status.makeUnreadableError(r.extent))
			continue
		}
		r.planPuts()
		if len(r.puts) > 0 {
			return true
		}
	}
	return false
}

func (r *extentRepair) planPuts() {
	policy, list := r.status.getPolicy(), r.status.Placement.Target()
	held := r.status.Extents[r.extent].collectHoldings(list)
	r.puts, r.fragments = r.puts[:0], 0
	addPut := func(position, slot int) {
		if fragment := GetPositionFragment(policy, slot); r.usable.contains(position) && !held[position].contains(int(fragment)) {
			held[position] |= 1 << fragment
			r.fragments |= 1 << fragment
			r.puts = append(r.puts, Receipt{Device: list[position], Fragment: fragment})
		}
	}
	for slot := range policy.CopyCount() {
		addPut(slot, slot)
	}
	if r.usesHandoffs {
		planned := assignSlots(policy, &held)
		planned.fillSlots(r.usable)
		for slot, position := range planned.positions {
			if position != noPosition {
				addPut(int(position), slot)
			}
		}
	}
}

// planReads selects one source for each fragment of the puts if all exist, and otherwise enough for a reconstruction.
// It selects slowDevices only if the others do not suffice, or for a plain copy, whose one read replaces 8.
func (r *extentRepair) planReads(plan *transferPlan, slowDevices, silentDevices ring.List) {
	var sources [maxCopyCount]ring.DeviceID
	var existing fragmentSet
	requiredCount := CountDataFragments(r.status.getPolicy())
	for _, isSlow := range [...]bool{false, true} {
		for _, location := range r.status.Extents[r.extent].Locations {
			if !location.IsCorrupt && !existing.contains(int(location.Fragment)) && slices.Contains(slowDevices, location.Device) == isSlow {
				sources[location.Fragment], existing = location.Device, existing|1<<location.Fragment
			}
		}
		if existing.count() >= requiredCount {
			break
		}
	}
	if source := r.findPlainCopySource(silentDevices); source != 0 && r.fragments&^existing != 0 {
		plan.addTransfer(source, transfer{extentRepair: r})
		return
	}
	selected := r.fragments & existing
	for r.fragments&^existing != 0 && selected != existing && selected.count() < requiredCount {
		selected |= 1 << (existing &^ selected).findLowest()
	}
	for ; selected != 0; selected &= selected - 1 {
		plan.addTransfer(sources[selected.findLowest()], transfer{extentRepair: r, fragment: uint8(selected.findLowest())})
	}
}

// obtainCopies gives each of repairs the fragments of its puts, or stops it.
func (c *Client) obtainCopies(repairs []*extentRepair) {
	var plan transferPlan
	now := c.environment.Runtime.Now()
	slowDevices, silentDevices := c.slowSources.listDevices(now), c.silentSources.listDevices(now)
	for _, r := range repairs {
		r.planReads(&plan, slowDevices, silentDevices)
	}
	c.readCopies(repairs[0].status.Placement, plan)
	var incomplete []*extentRepair
	for _, r := range repairs {
		if present := r.copies.collectFragments(); r.fragments&^present == 0 || present.count() >= CountDataFragments(r.status.getPolicy()) {
			c.completeCopies(r)
		} else {
			incomplete = append(incomplete, r)
		}
	}
	sched.ForEach(c.environment.Runtime, len(incomplete), fetchConcurrency, func(index int) { c.completeCopies(incomplete[index]) })
}

// completeCopies reads and rebuilds what r.copies lacks. It checks the digests, because a device refuses a whole request
// for one wrong copy.
func (c *Client) completeCopies(r *extentRepair) {
	err := c.fetchCopies(r.status, r.extent, r.fragments, &r.copies, selectRepairPriority(r.margin <= 0), c.makeExtentDeadline())
	for _, put := range r.puts {
		if err == nil &&
			r.status.Ref.Format.computeCopyDigest(r.copies[put.Fragment].Data) != r.status.Extents[r.extent].header.Digests[put.Fragment] {
			err = rpc.Errorf(rpc.CodeCorrupt, "blob=%x extent=%d fragment=%d: digest differs from that of the upload",
				r.status.Ref.ID, r.extent, put.Fragment)
		}
	}
	if err != nil {
		r.stop(err)
	}
}

// distributeCopies executes the puts of repairs, and releases their copies. A failure that justifies a handoff excludes
// the position, and any other stops the repair.
func (c *Client) distributeCopies(repairs []*extentRepair) (copyCount int) {
	var plan transferPlan
	for _, r := range repairs {
		for index := 0; index < len(r.puts) && !r.isStopped; index++ {
			plan.addTransfer(r.puts[index].Device, transfer{extentRepair: r, fragment: r.puts[index].Fragment})
		}
	}
	placement, incarnations, errs := repairs[0].status.Placement, make([]catalog.Incarnation, len(plan)), make([]error, len(plan))
	sched.ForEach(c.environment.Runtime, len(plan), len(plan), func(index int) {
		incarnations[index], errs[index] = c.putCopies(placement, &plan[index])
	})
	for index, request := range plan {
		for _, t := range request.transfers {
			switch err := errs[index]; {
			case err == nil:
				extent, receipt := &t.status.Extents[t.extent], Receipt{Device: request.device, Incarnation: incarnations[index], Fragment: t.fragment}
				extent.Locations, copyCount = append(extent.Locations, Location{Receipt: receipt}), copyCount+1
			case transferRetry.Covers(err):
				t.stop(err)
			default:
				t.usable &^= 1 << slices.Index(placement.Target(), request.device)
				t.firstErr = cmp.Or(t.firstErr, err)
			}
		}
	}
	for _, r := range repairs {
		r.copies.release()
	}
	return copyCount
}

func selectRepairPriority(isUrgent bool) storage.Priority {
	if isUrgent {
		return storage.PriorityUrgent
	}
	return storage.PriorityRepair
}

func (s *Status) makeUnreadableError(extent int) error {
	return rpc.Errorf(rpc.CodeUnavailable, "too few readable copies: owner=%v blob=%x extent=%d silent_devices=%v",
		s.Owner, s.Ref.ID, extent, s.SilentDevices)
}

// fetchCopies adds the whole copies of fragments to copies, which the caller releases, also after an error.
func (c *Client) fetchCopies(
	status *Status, extent int, fragments fragmentSet, copies *stripe, priority storage.Priority, deadline time.Time,
) error {
	reader := &extentReader{
		client: c, partition: status.Placement.Partition, owner: status.Owner, ref: status.Ref, locations: status.Extents[extent].Locations,
		span:   span{extent: extent, fragments: fragments, blockCount: status.Ref.makeLayout(status.getPolicy(), extent).blockCount()},
		blocks: *copies, priority: priority,
	}
	err := reader.fetchBlocks(deadline)
	*copies = reader.blocks
	return err
}

// EnsureWriteRule adds copies until every extent of refs meets the write rule on the current target
// list, and returns the distinct Receipts. It continues after deadline while it makes progress.
func (c *Client) EnsureWriteRule(owner catalog.Key, refs []Ref, deadline time.Time) ([]Receipts, error) {
	references := makeReferences(owner, refs)
	for retryCount := 0; ; retryCount++ {
		placement, err := c.locateOwner(owner)
		if err != nil {
			return nil, err
		}
		statuses := c.Survey(placement, references, SurveyOptions{PageTimeout: min(ensurePageTimeout, deadline.Sub(c.environment.Runtime.Now()))})
		receipts, err := c.ensureStatuses(references, statuses, deadline)
		if err == nil || !slices.ContainsFunc(statuses, hasSilentDevice) || !c.waitBeforeRetry(retryCount, deadline) {
			return receipts, err
		}
	}
}

func hasSilentDevice(status *Status) bool { return len(status.SilentDevices) > 0 }

// ensureStatuses takes the survey of references. It repeats that while devices are silent, because a holder may return.
func (c *Client) ensureStatuses(references []Reference, statuses []*Status, deadline time.Time) (all []Receipts, _ error) {
	type extentIndex struct{ blob, extent int }
	var indexes []extentIndex
	for blob, status := range statuses {
		for extent := range status.Extents {
			indexes = append(indexes, extentIndex{blob, extent})
		}
	}
	runtime := c.environment.Runtime
	surveyedAt := runtime.Now()
	for batch := range slices.Chunk(indexes, ensureConcurrency) {
		remaining := statuses[batch[0].blob:]
		if runtime.Now().Sub(surveyedAt) > ensureSurveyInterval && slices.ContainsFunc(remaining, hasSilentDevice) {
			copy(remaining, c.Survey(remaining[0].Placement, references[batch[0].blob:], SurveyOptions{PageTimeout: ensurePageTimeout}))
			surveyedAt = runtime.Now()
		}
		receipts, errs := make([]Receipts, len(batch)), make([]error, len(batch))
		sched.ForEach(runtime, len(batch), len(batch), func(index int) {
			receipts[index], errs[index] = c.ensureExtent(statuses[batch[index].blob], batch[index].extent, deadline)
		})
		if err := errors.Join(errs...); err != nil {
			return nil, err
		}
		for _, extentReceipts := range receipts {
			all = appendDistinctReceipts(all, extentReceipts)
		}
		if renewed := c.makeExtentDeadline(); renewed.After(deadline) {
			deadline = renewed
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
	writer.addLiveCopies(status.Extents[extent].Locations)
	if durable := writer.assignAttempts(quorum.Succeeded); durable.meetsWriteRule() {
		return writer.makeReceipts(durable), nil
	}
	defer writer.copies.release()
	if err := c.fetchCopies(status, extent, makeRangeSet(countFragments(policy)), &writer.copies, storage.PriorityClient, deadline); err != nil {
		return nil, err
	}
	return writer.storeCopies(deadline)
}
