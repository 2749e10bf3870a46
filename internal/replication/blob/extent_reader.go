package blob

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

// span is the same range of blocks in some fragments of one extent.
type span struct {
	extent                 int
	fragments              fragmentSet
	firstBlock, blockCount int
}

// unknownFragment marks a source that has no position among the first CopyCount.
const unknownFragment = maxCopyCount

// source is a device that may hold a copy.
type source struct {
	device           ring.DeviceID
	expectedFragment uint8
	// excluded holds the fragments that the device cannot supply.
	excluded fragmentSet
	wasAsked bool
}

// extentReader obtains the verified blocks of a span: from the devices that hold its fragments, or
// else by reconstruction from any 8 fragments.
type extentReader struct {
	client    *Client
	partition ring.PartitionID
	owner     catalog.Key
	// ref.Size is 0 for an inline blob whose size and format are unknown. header is then read with the copy.
	ref Ref
	span
	// locations holds the copies that a survey has found, if there was one.
	locations []Location
	priority  storage.Priority
	// isSequential is readRequest.IsSequential.
	isSequential bool

	blocks stripe
	header *Header

	clusterMap *catalog.Map
	placement  ring.Placement
	sources    []source
	// reads has the same indexes as sources.
	reads    *quorum.Fanout[*readRequest, *readReply]
	readID   uint32
	lastErr  error
	mayRetry bool
	// isRouteStale means that a device has refused the placement epoch of this attempt.
	isRouteStale bool
	// hasCorruptReply means that some block of the span is corrupt in some copy.
	hasCorruptReply bool
}

func (r *extentReader) makeCopyID(fragment uint8) CopyID {
	return CopyID{r.ref.ID, uint32(r.extent), fragment}
}

func (r *extentReader) getStoredSize() int {
	return r.ref.makeLayout(r.partition.Policy(), r.extent).getRangeSize(r.firstBlock, r.blockCount)
}

// fetchBlocks fills r.blocks, which the caller releases, also after an error.
func (r *extentReader) fetchBlocks(deadline time.Time) error {
	environment := r.client.environment
	for retryCount := 0; !r.hasEnoughFragments(); retryCount++ {
		if r.hasCorruptReply && !r.isRouteStale && r.getStoredSize() > r.ref.Format.storedBlockSize() {
			return r.fetchSingleBlocks(deadline)
		}
		if retryCount > 0 && (!r.mayRetry || !r.client.waitBeforeRetry(retryCount-1, deadline)) {
			return rpc.Errorf(rpc.CodeUnavailable, "too few readable copies: partition=%v blob=%x extent=%d found_count=%d last_error=%v",
				r.partition, r.ref.ID, r.extent, r.blocks.collectFragments().count(), r.lastErr)
		}
		// The replies to an earlier attempt index another list of sources.
		r.reads = &quorum.Fanout[*readRequest, *readReply]{
			Environment: environment, Method: readMethod, Deadline: deadline, IsUnusable: func(reply *readReply) bool { return reply.IsCorrupt },
			Hedge: r.selectHedge(), TransferSize: r.getStoredSize(),
			FaultTolerance: r.partition.Policy().FaultTolerance(), ReplacementCount: r.countReplacementReads(),
		}
		r.readID = r.client.lastReadID.Add(1)
		r.reads.Reserve(r.partition.Policy().CopyCount())
		r.clusterMap, r.mayRetry, r.isRouteStale = environment.Maps.Current(), false, false
		r.placement, _ = r.clusterMap.FindPlacement(r.partition)
		r.listSources()
		for !r.hasEnoughFragments() && r.sendRequests() {
			r.waitForResults()
		}
		r.cancelUnansweredReads()
	}
	if r.reads != nil {
		r.reads.RecordSuccess()
	}
	if missing := r.fragments &^ r.blocks.collectFragments(); missing != 0 {
		return r.blocks.rebuildFragments(r.ref.Format, r.makeCopyID(0), missing, r.firstBlock)
	}
	return nil
}

// selectHedge keeps the waits of background reads out of the latency and the budget of clients.
func (r *extentReader) selectHedge() *quorum.Hedge {
	if r.client.isBackground() {
		return nil
	}
	if r.priority != storage.PriorityClient {
		return r.client.backgroundHedges.selectHedge(r.getStoredSize())
	}
	return r.client.readHedges.selectHedge(r.getStoredSize())
}

// countReplacementReads returns the further reads that a reconstruction needs if one direct read is late.
func (r *extentReader) countReplacementReads() int {
	return max(CountDataFragments(r.partition.Policy())-(r.fragments|r.blocks.collectFragments()).count(), 0) + 1
}

func (r *extentReader) hasEnoughFragments() bool {
	present := r.blocks.collectFragments()
	return r.fragments&^present == 0 || present.count() >= CountDataFragments(r.partition.Policy())
}

// listSources orders the devices by preference: surveyed copies, primaries, the devices of the upload,
// then the other handoffs.
func (r *extentReader) listSources() {
	policy := r.partition.Policy()
	r.sources = make([]source, 0, len(r.placement.Current))
	addSource := func(device ring.DeviceID, fragment uint8) {
		if !slices.ContainsFunc(r.sources, func(other source) bool { return other.device == device }) {
			r.sources = append(r.sources, source{device: device, expectedFragment: fragment})
		}
	}
	for _, location := range r.locations {
		if !location.IsCorrupt {
			addSource(location.Device, location.Fragment)
		}
	}
	firstPosition := r.selectFirstPosition()
	for _, list := range [...]ring.List{r.placement.Current, r.placement.Next} {
		for step := range min(policy.CopyCount(), len(list)) {
			position := (firstPosition + step) % policy.CopyCount()
			addSource(list[position], GetPositionFragment(policy, position))
		}
	}
	for _, list := range [...]ring.List{r.ref.Devices, r.placement.Current[policy.CopyCount():], r.placement.Next} {
		for _, device := range list {
			addSource(device, unknownFragment)
		}
	}
}

// selectFirstPosition prefers a local replica. Otherwise the blob ID and the extent select one, which
// spreads the load and keeps each extent in one page cache.
func (r *extentReader) selectFirstPosition() int {
	if r.partition.Policy() == ring.Cold {
		return 0
	}
	for position, device := range r.placement.Current[:ring.Hot.CopyCount()] {
		if r.clusterMap.DevicePeer(device) == rpc.NodePeer(r.client.LocalNode) {
			return position
		}
	}
	return int(r.ref.ID[len(r.ref.ID)-1]) + r.extent
}

// sendRequests returns false if no request is pending and no source is left. With a stale route, the next
// attempt is preferred to the wait for a suspected device.
func (r *extentReader) sendRequests() bool {
	absent := makeRangeSet(countFragments(r.partition.Policy())) &^ r.blocks.collectFragments()
	selected, isDirect := r.selectDirectSources(make([]int, 0, maxCopyCount), r.fragments&absent)
	if !isDirect {
		selected = r.selectAnySources(selected[:0], absent)
	}
	now := r.client.environment.Runtime.Now()
	for _, index := range selected {
		target := &r.sources[index]
		target.wasAsked = true
		acceptable := absent &^ target.excluded
		request := &readRequest{
			Route: r.clusterMap.MakeRoute(r.placement, target.device), Owner: r.owner, Blob: r.ref.ID, Extent: uint32(r.extent),
			Fragment: target.expectedFragment, Alternatives: uint16(acceptable), FirstBlock: uint8(r.firstBlock), BlockCount: uint8(r.blockCount),
			WithHeader: r.ref.Size == 0, IsUnlisted: !isListed(r.placement, target.device), Format: r.ref.Format,
			Priority: uint8(r.priority), ReadID: r.readID, IsSequential: r.isSequential,
		}
		if !acceptable.contains(int(request.Fragment)) {
			request.Fragment = uint8(acceptable.findLowest())
		}
		r.reads.Send(index, r.clusterMap, target.device, request, now)
	}
	for index, other := range r.sources {
		if r.reads.IsUnanswered(index) && (!r.isRouteStale || r.client.environment.IsReachable(r.clusterMap, other.device)) {
			return true
		}
	}
	return false
}

// selectDirectSources reports whether each missing fragment has a responsive device that is expected
// to hold it, and appends those that have not been asked yet.
func (r *extentReader) selectDirectSources(selected []int, missing fragmentSet) ([]int, bool) {
	for index, candidate := range r.sources {
		if r.reads.State(index) == quorum.Pending {
			missing &^= 1 << candidate.expectedFragment &^ candidate.excluded
		}
	}
	for index, candidate := range r.sources {
		if missing.contains(int(candidate.expectedFragment)) && !candidate.wasAsked && r.rankSource(candidate) < catalog.RankShedding {
			missing &^= 1 << candidate.expectedFragment
			selected = append(selected, index)
		}
	}
	return selected, missing == 0
}

func (r *extentReader) rankSource(candidate source) catalog.Rank {
	return r.client.environment.RankDevice(r.clusterMap, r.partition, candidate.device)
}

// selectAnySources appends enough sources for a reconstruction. A device may hold two fragments, so
// one that has answered, or whose fragment came with a probe, is asked after the others and before the suspected ones.
func (r *extentReader) selectAnySources(selected []int, absent fragmentSet) []int {
	requiredCount := CountDataFragments(r.partition.Policy()) - r.blocks.collectFragments().count()
	for index := range r.sources {
		if r.reads.State(index) == quorum.Pending {
			requiredCount--
		}
	}
	for _, pass := range [...]struct {
		allowsAsked bool
		maxRank     catalog.Rank
	}{{false, catalog.RankDelayed}, {false, catalog.RankShedding}, {true, catalog.RankShedding}, {true, catalog.RankUnreachable}} {
		for index, candidate := range r.sources {
			if len(selected) >= requiredCount {
				return selected
			}
			wasAsked := candidate.wasAsked || candidate.expectedFragment != unknownFragment && !absent.contains(int(candidate.expectedFragment))
			if !r.reads.IsUnanswered(index) && absent&^candidate.excluded != 0 && !slices.Contains(selected, index) &&
				(pass.allowsAsked || !wasAsked) && r.rankSource(candidate) <= pass.maxRank {
				selected = append(selected, index)
			}
		}
	}
	return selected
}

// waitForResults waits for all prompt requests, or for any reply while a late one may make the others needless.
func (r *extentReader) waitForResults() {
	requiredCount := len(r.sources)
	for index := range r.sources {
		if r.reads.State(index) == quorum.Late {
			present := r.blocks.collectFragments()
			requiredCount = min((r.fragments &^ present).count(), CountDataFragments(r.partition.Policy())-present.count())
			break
		}
	}
	r.reads.Wait(requiredCount, time.Time{})
	for index := range r.sources {
		if state := r.reads.State(index); state == quorum.Succeeded || state == quorum.Failed {
			reply, err := r.reads.Result(index)
			r.reads.Reset(index)
			r.applyResult(&r.sources[index], reply, err)
		}
	}
}

func (r *extentReader) applyResult(sender *source, reply *readReply, err error) {
	if err != nil {
		sender.excluded, r.lastErr, r.mayRetry = allFragments, err, r.mayRetry || r.client.isRetryable(sender.device, err)
		r.isRouteStale = r.isRouteStale || isStaleMap(err)
		return
	}
	fragment := reply.Fragment
	if int(fragment) >= countFragments(r.partition.Policy()) || sender.excluded.contains(int(fragment)) {
		sender.excluded = allFragments
		r.lastErr = rpc.Errorf(rpc.CodeInternal, "device=%d returned unrequested fragment=%d", sender.device, fragment)
		return
	}
	sender.excluded |= 1 << fragment
	if err := r.verifyReply(reply); err != nil {
		r.lastErr, r.hasCorruptReply = err, true
		reply.Owner.Release()
		return
	}
	r.blocks[fragment].Owner.Release()
	r.blocks[fragment], r.header = reply.Payload, reply.Header
}

func (r *extentReader) verifyReply(reply *readReply) error {
	id := r.makeCopyID(reply.Fragment)
	switch {
	case reply.IsCorrupt || r.ref.Size == 0 && (reply.Header == nil || reply.Header.CopyID() != id):
		return rpc.Errorf(rpc.CodeCorrupt, "fragment=%d is corrupt", reply.Fragment)
	case r.ref.Size == 0:
		return verifyCopy(r.partition.Policy(), reply.Header, reply.Data)
	default:
		return r.ref.Format.verifyBlocks(id, reply.Data, r.firstBlock, r.getStoredSize())
	}
}
