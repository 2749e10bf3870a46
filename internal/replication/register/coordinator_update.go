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
	if err == nil {
		err = c.checkUpdate(caller, request)
	}
	if err == nil {
		s.recordAccess(request.Access)
		s.acknowledgments.addWrites(request.Acknowledged)
		update := &queuedUpdate{updateRequest: request, caller: caller.Role, respond: respond}
		if request.Timing != nil {
			update.receivedAt, update.receivedReferenceTime = s.readClock(), s.environment.Maps.ReferenceTime().UnixMilli()
		}
		err = c.enqueueUpdate(update)
	}
	if err != nil {
		respond(nil, err)
	}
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

		c.applyUpdates(key, updates)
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

// draft is the proposal that a batch of updates builds.
type draft struct {
	record Record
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
		record: c.getTrimmedContents(key, current), hasIntent: current.record.IsIntent(),
		version:       version.Version{Ballot: c.ballot, Sequence: c.server.sequence.Add(1)},
		mayBeOutdated: rules.MayBeOutdated(current.toHeldVersion()),
	}
	d.record.Attached, d.record.Revision, d.record.Stage, d.record.History = nil, 0, 0, d.record.History.Clone()
	d.record.ContentVersion = nil
	c.server.acknowledgments.trimHistory(d.record.History)
	return d
}

// applyUpdates evaluates updates in order, and answers them. They share one proposal unless it lacks space.
func (c *coordinator) applyUpdates(key catalog.Key, updates []*queuedUpdate) {
	s := c.server
	current, err := c.loadWithIntent(key, updates)
	if err != nil {
		c.answerUpdates(updates, toRefusal(err))
		return
	}
	d := c.newDraft(key, current)
	previousSize := len(d.record.State.Value)
	evaluated := c.evaluateBatch(d, updates)
	if len(evaluated) == 0 {
		return
	}
	var restored *view
	since, isConfirmed := s.environment.Runtime.Now(), d.needsSecondPrimary || c.needsConfirmation(d)
	if isConfirmed {
		restored, err = c.confirmOnQuorum(key, current, d.accesses, d.needsSecondPrimary)
	}
	switch {
	case err != nil:
		c.answerUpdates(evaluated, toRefusal(err))
	case restored != nil:
		c.applyUpdates(key, evaluated)
	case !d.isRequired:
		c.answerWithoutChange(Entry{Key: key, Record: current.record}, since, evaluated)
	case d.deadline != 0 && s.environment.Maps.ReferenceTime().UnixMilli() > d.deadline:
		c.answerUpdates(evaluated, rpc.Errorf(rpc.CodeOverloaded, "a write to key=%v has passed its deadline since its evaluation", key))
	default:
		if d.record.State.IsTombstone {
			// A retry proposes this tombstone although its command has changed nothing.
			d.record.WrittenAt = s.environment.GetStampTime()
		}
		request, since := d.makeAcceptRequest(key, previousSize), s.environment.Runtime.Now()
		d.evidence.previous, request.Proposals[0].Predecessor = current.record.GetVersion(), c.makePredecessorVersion(current.record)
		if !isConfirmed && rules.MayBeOutdated(current.toHeldVersion()) {
			request.Proposals[0].Checkpoint = new(current.markers.CompleteThrough)
		}
		err := c.propose(request, &d.evidence, func() {
			c.replica.device.Blobs.EvictPlainCopies(d.retired)
			if s.OnRetirement != nil && (len(d.retired) > 0 || d.retiresUnlisted) {
				s.OnRetirement(c.placement.Partition, key, d.retired, d.retiresUnlisted)
			}
			s.feed.PublishRecord(c.placement.Partition, Entry{Key: key, Record: &d.record}, since, c.makeFeedCallback(evaluated))
		})
		if rpc.HasUnknownOutcome(err) {
			c.retainAfterFailure(request.Proposals[0], current.record)
		}
		if errors.Is(err, storage.ErrCompacting) {
			// No device has stored the proposal. The delete waits in the retries of its client, where it delays no election.
			err = rpc.Errorf(rpc.CodeConflict, "%v", err)
		}
		if rpc.GetCode(err) == rpc.CodeNoSpace && !request.UsesReserve && len(evaluated) > 1 {
			// No device has stored the proposal, and a delete among its updates may use the reserve.
			for _, update := range evaluated {
				c.applyUpdates(key, []*queuedUpdate{update})
			}
		} else if err != nil {
			c.answerUpdates(evaluated, err)
		}
	}
}

// makeAcceptRequest attaches the inline blobs to the record. previousSize is the size of the value that d replaces.
func (d *draft) makeAcceptRequest(key catalog.Key, previousSize int) acceptRequest {
	isNoLarger := d.record.State.IsTombstone || len(d.record.State.Value) <= previousSize+d.freeingGrowth
	request := acceptRequest{Accesses: d.accesses, UsesReserve: len(d.inlineUpdates) == 0 && isNoLarger}
	var blobs []*blob.Copy
	for _, update := range d.inlineUpdates {
		inline := update.Inline
		if len(d.inlineUpdates) == 1 {
			request.Payload = update.Payload
		} else {
			// A slow voter's request can outlast the payload of update, which is valid until its answer.
			inline = &blob.Copy{Header: inline.Header, Data: bytes.Clone(update.Data)}
		}
		blobs, d.record.Attached = append(blobs, inline), append(d.record.Attached, inline.Header.ID)
	}
	request.Proposals = []proposal{{Key: key, Record: &d.record, Blobs: blobs}}
	return request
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
		views, err := c.loadForUpdate(request.Key, true)
		if err != nil {
			return err
		}
		p, err := c.makeReproposal(request.Key, views[0])
		if err != nil {
			return err
		}
		reply.WasAlreadyRaised = views[0].record != nil &&
			request.Origin.UploadStartVersion.Less(p.Record.History.BlobFences[request.Origin.Class])
		p.Record.History, p.Record.ContentVersion, p.Predecessor = p.Record.History.Clone(), nil, c.makePredecessorVersion(views[0].record)
		// The bound keeps an upload start version from the future from fencing later writes.
		bound := version.Version{Ballot: c.ballot, Sequence: s.sequence.Add(1)}
		p.Record.History.RaiseBlobFence(request.Origin.Class, version.Min(request.Origin.UploadStartVersion.Next(), bound))
		return c.proposeAll([]proposal{p}, proposeOptions{usesReserve: true, publishesToFeed: true})
	})
}

func (u *queuedUpdate) isInternal() bool { return u.Access == catalog.Access{} }

// loadWithIntent returns the chosen record of key to which updates apply.
func (c *coordinator) loadWithIntent(key catalog.Key, updates []*queuedUpdate) (view, error) {
	if !slices.ContainsFunc(updates, (*queuedUpdate).isInternal) {
		views, err := c.loadChosen([]change{{Key: key}})
		if err != nil {
			return view{}, err
		}
		return views[0], nil
	}
	views, err := c.loadForUpdate(key, false)
	if err != nil {
		return view{}, err
	}
	err = c.proposeIntent(key, &views[0], updates)
	return views[0], err
}

// proposeIntent replaces current, the chosen record of key, with an intent if an internal one of updates would change it.
func (c *coordinator) proposeIntent(key catalog.Key, current *view, updates []*queuedUpdate) error {
	trial := c.newDraft(key, *current)
	trial.hasIntent = true
	for _, update := range updates {
		// The evaluation after the intent reports the error.
		_ = c.evaluateUpdate(trial, &queuedUpdate{updateRequest: update.updateRequest, caller: update.caller})
	}
	if trial.record.Stage != StageExecution {
		return nil
	}
	p, err := c.makeReproposal(key, *current)
	if err != nil {
		return err
	}
	p.Record.Stage, current.record = StageIntent, p.Record
	return c.proposeAll([]proposal{p}, proposeOptions{usesReserve: true, publishesToFeed: true})
}

// addInternalChange precedes the change of an internal update that was evaluated under m.
func (d *draft) addInternalChange(m *catalog.Map) error {
	if !d.hasIntent {
		return rpc.Errorf(rpc.CodeOverloaded, "the update became applicable at revision=%d, and has no intent yet", m.Revision)
	}
	d.record.Stage = StageExecution
	// Voters that know a later change of the bucket refuse the proposal, as they do that of a client.
	if access := m.MakeAccess(0); !slices.Contains(d.accesses, access) {
		d.accesses = append(d.accesses, access)
	}
	return nil
}

// checkExecutionAge refuses the first proposal of an internal update more than writeTimeout after its evaluation.
func (s *Server) checkExecutionAge(request *acceptRequest, p proposal) error {
	if p.Record.Stage != StageExecution || len(request.Accesses) == 0 {
		return nil
	}
	if age := s.environment.GetStampTime() - p.Record.WrittenAt; age > writeTimeout.Milliseconds() {
		return rpc.Errorf(rpc.CodeConflict, "proposal for key=%v has age_ms=%d, above timeout=%v", p.Key, age, writeTimeout)
	}
	return nil
}
