package register

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

const (
	// MaxValueSize is the limit of State.Value in bytes.
	MaxValueSize = 100 << 10
	// maxResultSize is the limit of the Outcome.Result of a command that writes.
	maxResultSize = 1 << 10
	// maxQueuedUpdates bounds the queue of one key, and maxSharedUpdates the updates of one proposal.
	maxQueuedUpdates = 4096
	maxSharedUpdates = record.MaxSharedUpdates
	// maxFeedDelay bounds the time from the evaluation of a write until the Feed lets it be answered.
	maxFeedDelay = 2 * callTimeout
)

type queuedUpdate struct {
	*updateRequest
	caller  rpc.Role
	respond func(*updateReply, error)
	reply   updateReply
	// receivedReferenceTime is the reference time at receivedAt, in Unix milliseconds. Both are zero without a Timing.
	receivedAt            clockReading
	receivedReferenceTime int64
}

func (s *Server) handleUpdate(caller rpc.Peer, request *updateRequest, respond func(*updateReply, error)) {
	c, err := s.findCoordinator(caller, request.Route)
	var update *queuedUpdate
	if err == nil {
		update, err = c.admitUpdate(caller, request, respond)
	}
	if err == nil {
		err = c.enqueueUpdate(update)
	}
	if err != nil {
		respond(nil, err)
	}
}

// admitUpdate does not call respond.
func (c *coordinator) admitUpdate(caller rpc.Peer, request *updateRequest, respond func(*updateReply, error)) (*queuedUpdate, error) {
	if err := c.checkUpdate(caller, request); err != nil {
		return nil, err
	}
	s := c.server
	s.recordAccess(request.Access)
	s.acknowledgments.addWrites(request.Acknowledged)
	update := &queuedUpdate{updateRequest: request, caller: caller.Role, respond: respond}
	if request.Timing != nil {
		update.receivedAt, update.receivedReferenceTime = s.readClock(), s.environment.Maps.ReferenceTime().UnixMilli()
	}
	return update, nil
}

func (c *coordinator) checkUpdate(caller rpc.Peer, request *updateRequest) error {
	m := c.server.environment.Maps.Current()
	if err := checkRevision(m, request.BucketRevision); err != nil {
		return err
	}
	if err := m.CheckKey(request.Route, request.Key, request.Access); err != nil {
		return err
	}
	isClient, inline, origin := request.Access != catalog.Access{}, request.Inline, request.Origin
	switch {
	case caller.Role != rpc.RoleNode && !isClient:
		return rpc.Errorf(rpc.CodeForbidden, "role=%v may write only for a client", caller.Role)
	case origin != nil && origin.Class >= blob.ClassCount,
		inline != nil && (origin == nil || inline.Header.ID != request.ID || c.placement.Partition.Policy() != ring.Hot):
		return rpc.Errorf(rpc.CodeInvalid, "blob of write_id=%x does not match its write", request.ID)
	case request.Observed.Ballot != c.ballot || c.observeVersion().Less(request.Observed):
		return rpc.Errorf(rpc.CodeNotLeader, "attempt names version=%v, but partition=%v has ballot=%v", request.Observed,
			c.placement.Partition, c.ballot)
	case isClient && request.RetryBound.IsZero() && (c.server.feed.IsBacklogged() || c.server.feed.IsShardOverloaded(request.Key)):
		return rpc.Errorf(rpc.CodeOverloaded, "the listing index is too far behind")
	}
	return nil
}

func (c *coordinator) enqueueUpdate(update *queuedUpdate) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := c.keys[update.Key]
	if state == nil || !state.isServing {
		state = c.retainKeyLocked(update.Key)
		state.isServing = true
		c.server.environment.Runtime.Go(func() { c.serveUpdates(update.Key, state) })
	}
	if len(state.updates) == maxQueuedUpdates {
		return rpc.Errorf(rpc.CodeOverloaded, "key=%v has %d queued writes", update.Key, maxQueuedUpdates)
	}
	state.updates = append(state.updates, update)
	return nil
}

// serveUpdates runs until the queue of key is empty.
func (c *coordinator) serveUpdates(key catalog.Key, state *keyState) {
	for isServing := true; isServing; {
		state.lock.Acquire(1, time.Time{})
		c.mutex.Lock()
		count := min(len(state.updates), maxSharedUpdates)
		updates := state.updates[:count:count]
		state.updates = state.updates[count:]
		c.mutex.Unlock()

		c.applyUpdates(keyUpdates{key, updates})
		state.lock.Release(1)

		c.mutex.Lock()
		isServing = len(state.updates) > 0
		if !isServing {
			state.isServing = false
			c.releaseKeyLocked(key, state)
		}
		c.mutex.Unlock()
	}
}

// draft is the proposal that the updates of one key build.
type draft struct {
	// keyUpdates holds the updates whose answers depend on the draft.
	keyUpdates
	// current is the chosen record that the proposal replaces.
	current view
	// previousSize is the size of the value in record before the first update.
	previousSize int
	record       Record
	// version is above the Observed of every update, and below the version of the proposal.
	version version.Version
	// inlineUpdates holds the updates whose inline blobs the record references.
	inlineUpdates []*queuedUpdate
	accesses      []catalog.Access
	evidence      writeEvidence
	// deadline is the earliest Deadline of the updates whose commands have changed record, or 0.
	deadline int64
	// isRequired means that the answers are valid only once the proposal is chosen.
	isRequired bool
	// hasIntent means that the proposal replaces a record with StageIntent.
	hasIntent bool
	// ignoresArrivals means that the draft is discarded unless an overwrite follows its overtaken updates.
	ignoresArrivals bool
	// mayBeOutdated is rules.MayBeOutdated for the record that the draft replaces. needsSecondPrimary means that a command with
	// Outcome.IsConditional has changed such a record.
	mayBeOutdated, needsSecondPrimary bool

	retired         []blob.ID
	retiresUnlisted bool
	// freeingGrowth is the number of bytes that commands with Outcome.FreesSpace have added to the value.
	freeingGrowth int
}

func (c *coordinator) newDraft(key catalog.Key, current view) *draft {
	d := &draft{
		keyUpdates: keyUpdates{key: key}, current: current,
		record: c.getTrimmedContents(key, current), hasIntent: current.record.IsIntent(),
		version:       version.Version{Ballot: c.ballot, Sequence: c.server.sequence.Add(1)},
		mayBeOutdated: rules.MayBeOutdated(current.toHeldVersion()),
	}
	d.record.Attached, d.record.Revision, d.record.Stage, d.record.History = nil, 0, 0, d.record.History.Clone()
	d.record.ContentVersion, d.previousSize = nil, len(d.record.State.Value)
	c.server.acknowledgments.trimHistory(d.record.History)
	return d
}

// applyUpdates evaluates the updates of each key in order, and answers them. The keys belong to one bucket, and share their rounds.
func (c *coordinator) applyUpdates(groups ...keyUpdates) {
	views, err := c.loadWithIntents(groups)
	if err != nil {
		for _, group := range groups {
			c.answerUpdates(group.updates, toBatchRefusal(err, len(groups)))
		}
		return
	}
	drafts := make([]*draft, 0, 1)
	for index, group := range groups {
		d := c.newDraft(group.key, views[index])
		d.updates = c.evaluateBatch(d, group.updates)
		if len(d.updates) > 0 {
			drafts = append(drafts, d)
		}
	}
	since, isConfirmed, isRestored := c.server.environment.Runtime.Now(), slices.ContainsFunc(drafts, c.needsConfirmation), false
	if isConfirmed {
		isRestored, err = c.confirmDrafts(drafts)
	}
	var repeated []keyUpdates
	proposed := drafts[:0]
	for _, d := range drafts {
		switch {
		case err != nil:
			c.answerUpdates(d.updates, toBatchRefusal(err, len(drafts)))
		case isRestored:
			repeated = append(repeated, d.keyUpdates)
		case !d.isRequired:
			c.answerWithoutChange(Entry{Key: d.key, Record: d.current.record}, since, d.updates)
		default:
			proposed = append(proposed, d)
		}
	}
	if len(repeated) > 0 {
		c.applyUpdates(repeated...)
	}
	for len(proposed) > 0 {
		count := countRoundProposals(len(proposed), func(index int) int { return proposed[index].record.Msgsize() })
		c.proposeDrafts(proposed[:count], isConfirmed)
		proposed = proposed[count:]
	}
}

// toBatchRefusal is toRefusal for a step that keyCount keys have shared. One of them may be the only cause of err, so
// the client repeats each by itself.
func toBatchRefusal(err error, keyCount int) error {
	if keyCount > 1 && rpc.GetCode(err) != rpc.CodeStaleMap {
		return rpc.Errorf(rpc.CodeConflict, "%v", err)
	}
	return toRefusal(err)
}

// proposeDrafts has drafts chosen in one round, and answers their updates. isConfirmed means that confirmDrafts has followed their evaluation.
func (c *coordinator) proposeDrafts(drafts []*draft, isConfirmed bool) {
	s := c.server
	drafts = slices.DeleteFunc(drafts, func(d *draft) bool {
		isLate := d.deadline != 0 && s.environment.Maps.ReferenceTime().UnixMilli() > d.deadline
		if isLate {
			c.answerUpdates(d.updates, rpc.Errorf(rpc.CodeOverloaded, "a write to key=%v has passed its deadline since its evaluation", d.key))
		}
		return isLate
	})
	if len(drafts) == 0 {
		return
	}
	request, evidence := acceptRequest{Proposals: make([]proposal, 0, len(drafts)), UsesReserve: true}, make([]*writeEvidence, 0, 1)
	for _, d := range drafts {
		if d.record.State.IsTombstone {
			// A retry proposes this tombstone although its command has changed nothing.
			d.record.WrittenAt = s.environment.GetStampTime()
		}
		p := d.addProposal(&request, len(drafts) > 1)
		d.evidence.previous = d.current.record.GetVersion()
		c.setPredecessor(p, d.current)
		if !isConfirmed && d.mayBeOutdated {
			p.Checkpoint = new(d.current.markers.CompleteThrough)
		}
		evidence = append(evidence, &d.evidence)
	}
	since := s.environment.Runtime.Now()
	err := c.propose(request, evidence, func() {
		for _, d := range drafts {
			c.replica.device.Blobs.EvictPlainCopies(d.retired)
			if s.OnRetirement != nil && (len(d.retired) > 0 || d.retiresUnlisted) {
				s.OnRetirement(c.placement.Partition, d.key, d.retired, d.retiresUnlisted)
			}
			s.feed.PublishRecord(c.placement.Partition, Entry{Key: d.key, Record: &d.record}, since, c.makeFeedCallback(d.updates))
		}
	})
	if err == nil {
		return
	}
	if errors.Is(err, storage.ErrCompacting) {
		// No device has stored the proposals. A delete waits in the retries of its client, where it delays no election.
		err = rpc.Errorf(rpc.CodeConflict, "%v", err)
	}
	if half := len(drafts) / 2; half > 0 && rpc.GetCode(err) == rpc.CodeNoSpace {
		// No device has stored the proposals, and the reserve may have space for some of them.
		c.proposeDrafts(drafts[:half], isConfirmed)
		c.proposeDrafts(drafts[half:], isConfirmed)
		return
	}
	for index, d := range drafts {
		if rpc.HasUnknownOutcome(err) {
			c.retainAfterFailure(request.Proposals[index], d.current.record)
		}
		if rpc.GetCode(err) != rpc.CodeNoSpace || request.UsesReserve || len(d.updates) == 1 {
			c.answerUpdates(d.updates, err)
			continue
		}
		// No device has stored the proposal, and a delete among its updates may use the reserve.
		for _, update := range d.updates {
			c.applyUpdates(keyUpdates{d.key, []*queuedUpdate{update}})
		}
	}
}

// addProposal appends the proposal of d, with its inline blobs, to request. isShared means that request has other proposals too.
func (d *draft) addProposal(request *acceptRequest, isShared bool) *proposal {
	isNoLarger := d.record.State.IsTombstone || len(d.record.State.Value) <= d.previousSize+d.freeingGrowth
	request.Accesses = mergeAccesses(request.Accesses, d.accesses)
	request.UsesReserve = request.UsesReserve && len(d.inlineUpdates) == 0 && isNoLarger
	var blobs []*blob.Copy
	for _, update := range d.inlineUpdates {
		inline := update.Inline
		if len(d.inlineUpdates) == 1 && !isShared {
			request.Payload = update.Payload
		} else {
			// A slow voter's request can outlast the payload of update, which is valid until its answer.
			inline = &blob.Copy{Header: inline.Header, Data: bytes.Clone(update.Data)}
		}
		blobs, d.record.Attached = append(blobs, inline), append(d.record.Attached, inline.Header.ID)
	}
	request.Proposals = append(request.Proposals, proposal{Key: d.key, Record: &d.record, Blobs: blobs})
	return &request.Proposals[len(request.Proposals)-1]
}

// answerWithoutChange answers updates that leave current as it is. The Feed may not have delivered a recent
// record yet, and a listing must reflect a repeated DELETE even while the first is unanswered. since precedes the confirmation.
func (c *coordinator) answerWithoutChange(current Entry, since time.Time, updates []*queuedUpdate) {
	environment := c.server.environment
	if current.Record == nil || current.Record.WrittenAt < environment.Maps.ReferenceTime().Add(-maxFeedDelay).UnixMilli() {
		c.answerUpdates(updates, nil)
		return
	}
	c.server.feed.PublishRecord(c.placement.Partition, current, since, c.makeFeedCallback(updates))
}

func (c *coordinator) answerUpdates(updates []*queuedUpdate, err error) {
	err = c.replica.device.reclassifyOverload(err)
	for _, update := range updates {
		update.reply.Sequence, update.reply.Clock = c.server.sequence.Load(), update.receivedAt
		update.respond(&update.reply, err)
	}
}

// evaluateUpdate applies update to d and sets its reply. After an error, d is unchanged.
func (c *coordinator) evaluateUpdate(d *draft, update *queuedUpdate) error {
	update.reply = updateReply{}
	maps := c.server.environment.Maps
	clusterTime := maps.ClusterTime()
	m, now, history, isRetry := maps.Current(), maps.ReferenceTime(), d.record.History, !update.RetryBound.IsZero()
	if err := checkAccess(m, update.Route, update.Key, update.Access); err != nil {
		return err
	}
	switch applied := history.FindWrite(update.ID); {
	case applied != nil:
		update.reply.Result = applied.Result
	case isRetry && update.RetryBound.Less(history.DiscardedThrough):
		update.reply.Status = statusHistoryTruncated
	case now.UnixMilli() > update.Deadline:
		return rpc.Errorf(rpc.CodeOverloaded, "write to key=%v has passed its deadline", update.Key)
	case !d.ignoresArrivals && c.isOvertaken(history, update):
		update.reply.Status = statusOvertaken
	case update.Origin != nil && update.Origin.UploadStartVersion.Less(history.BlobFences[update.Origin.Class]):
		update.reply.Status = statusBlobFenced
	case !blob.CheckWriteRule(c.placement, update.Receipts, func(device ring.DeviceID) catalog.Incarnation {
		return max(m.FindDevice(device).GetSurveyIncarnation(), findIncarnation(c.incarnations, device))
	}):
		update.reply.Status = statusMissingCopies
	default:
		input := Input{
			Key: update.Key, Command: update.Command, Current: d.record.State, WrittenAt: d.record.WrittenAt, Version: d.version,
			Map: m, ClusterTime: clusterTime, ReferenceTime: now, Caller: update.caller,
		}
		if err := c.applyCommand(d, input, update); err != nil {
			return err
		}
	}
	// The proposal of a retry supersedes whatever an earlier attempt has left on a minority.
	d.isRequired = d.isRequired || isRetry
	if update.Access != (catalog.Access{}) && !slices.Contains(d.accesses, update.Access) {
		d.accesses = append(d.accesses, update.Access)
		d.record.Revision = min(cmp.Or(d.record.Revision, update.Access.Revision), update.Access.Revision)
	}
	return nil
}

func (c *coordinator) applyCommand(d *draft, input Input, update *queuedUpdate) error {
	outcome, err := c.server.machine.Apply(input)
	if rpc.HasUnknownOutcome(err) {
		err = rpc.Errorf(rpc.CodeInvalid, "apply command to key=%v: %v", input.Key, err)
	}
	update.reply.Result = outcome.Result
	if err != nil || outcome.Next == nil {
		return err
	}
	if d.ignoresArrivals && outcome.KeepsHistory {
		return errOvertaken
	}
	if len(outcome.Next.Value) > MaxValueSize+MaxOutboxSize || len(outcome.Result) > maxResultSize {
		return rpc.Errorf(rpc.CodeInvalid, "key=%v: value_size=%d or result_size=%d exceeds %d or %d bytes",
			input.Key, len(outcome.Next.Value), len(outcome.Result), MaxValueSize+MaxOutboxSize, maxResultSize)
	}
	needsIndexSpace := outcome.NeedsIndexSpace || input.Current.IsTombstone && !outcome.Next.IsTombstone
	if needsIndexSpace && !update.isInternal() && update.RetryBound.IsZero() && c.server.feed.IsShardFull(input.Key) {
		return rpc.Errorf(rpc.CodeOverloaded, "the listing index has no space for key=%v", input.Key)
	}
	needsSecondPrimary := outcome.IsConditional && d.mayBeOutdated
	if needsSecondPrimary {
		if err := c.checkSecondPrimary(); err != nil {
			return err
		}
	}
	if update.isInternal() {
		if err := d.addInternalChange(input.Map); err != nil {
			return err
		}
	}
	if outcome.FreesSpace {
		d.freeingGrowth += max(len(outcome.Next.Value)-len(d.record.State.Value), 0)
	}
	d.record.State, d.record.WrittenAt, d.isRequired = *outcome.Next, max(input.ReferenceTime.UnixMilli(), input.ClusterTime.UnixMilli()), true
	d.deadline = min(cmp.Or(d.deadline, update.Deadline), update.Deadline)
	d.needsSecondPrimary = d.needsSecondPrimary || needsSecondPrimary
	if update.Inline != nil {
		d.inlineUpdates = append(d.inlineUpdates, update)
	}
	d.evidence.receipts = append(d.evidence.receipts, update.Receipts...)
	d.inlineUpdates = slices.DeleteFunc(d.inlineUpdates, func(earlier *queuedUpdate) bool {
		return outcome.Next.IsTombstone || slices.Contains(outcome.Retired, earlier.Inline.Header.ID)
	})
	d.retired, d.retiresUnlisted = append(d.retired, outcome.Retired...), d.retiresUnlisted || outcome.RetiresUnlisted
	write := AppliedWrite{ID: update.ID, Version: d.version, AppliedAt: uint32(input.ReferenceTime.Unix()), Result: outcome.Result}
	if update.Origin != nil {
		write.Class = update.Origin.Class
	}
	d.record.History.AddWrite(write, input.Map.Settings.OrphanAge)
	c.recordArrival(d.record.History, update)
	// Collecting the blob of a dropped write raises the fence, which would fail streamed uploads in progress.
	update.reply.NeedsAcknowledgment = write.Class == blob.Buffered && len(d.record.History.Writes) > shortHistoryLength
	return nil
}

// handleRaiseFence makes the record of a key exclude every blob of the given class and upload start version.
func (s *Server) handleRaiseFence(caller rpc.Peer, request *fenceRequest) (*fenceReply, error) {
	c, err := s.findCoordinator(caller, request.Route)
	if err == nil {
		err = s.environment.Maps.Current().CheckKey(request.Route, request.Key, catalog.Access{})
	}
	if err != nil {
		return nil, err
	}
	if request.Origin.Class >= blob.ClassCount {
		return nil, rpc.Errorf(rpc.CodeInvalid, "unknown blob class=%d", request.Origin.Class)
	}
	reply := &fenceReply{}
	return reply, c.withKeysLocked([]catalog.Key{request.Key}, s.environment.Runtime.Now().Add(callTimeout), func() error {
		// If the disk has returned to an older record, the blobs of the lost one look like orphans, and this proposal would replace it.
		views, err := c.loadForUpdate([]catalog.Key{request.Key}, true)
		if err != nil {
			return err
		}
		p, err := c.makeReproposal(request.Key, views[0])
		if err != nil {
			return err
		}
		reply.WasAlreadyRaised = views[0].record != nil &&
			request.Origin.UploadStartVersion.Less(p.Record.History.BlobFences[request.Origin.Class])
		p.Record.History, p.Record.ContentVersion = p.Record.History.Clone(), nil
		c.setPredecessor(&p, views[0])
		// The bound keeps an upload start version from the future from fencing later writes.
		bound := version.Version{Ballot: c.ballot, Sequence: s.sequence.Add(1)}
		p.Record.History.RaiseBlobFence(request.Origin.Class, version.Min(request.Origin.UploadStartVersion.Next(), bound))
		return c.proposeAll([]proposal{p}, proposeOptions{usesReserve: true, publishesToFeed: true})
	})
}
