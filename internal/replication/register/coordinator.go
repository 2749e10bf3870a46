package register

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// coordinator is the volatile state of one ballot.
//
// Invariants, until isEnded:
//   - The local replica has queued every proposal before any other device sees it.
//   - Every proposal that is not in rounds is chosen, because an unknown outcome ends the ballot.
//   - Once merged, the latest local record of a key that is neither uncertain nor in a round is the
//     latest chosen record of that key.
type coordinator struct {
	server    *Server
	replica   *replica
	placement ring.Placement
	ballot    version.Ballot
	// incarnations holds those that the ballot sent or received in Prepare.
	incarnations []deviceIncarnation
	// participants is set for a recovery that has no quorum of active voters. Such a ballot serves
	// no client, and each of its rounds needs all participants.
	participants quorum.Votes[*statusReply]
	// handBackAt is the earliest time at which the ballot yields to a preferred primary.
	handBackAt time.Time
	startedAt  time.Time
	// obsoleteRanges holds those of the promises.
	obsoleteRanges rules.ObsoleteRanges
	// promisedRevision is the highest Revision of the promises.
	promisedRevision catalog.Revision
	// outageEndedAt is the BootNow of a recent recovery without an active quorum, or zero.
	outageEndedAt time.Time

	// isClosed means that the ballot starts no further proposal. isEnded implies it.
	isClosed, isEnded atomic.Bool
	// mergeEvents holds an event for each mergeStage, which is set when the merge has reached that or the ballot has closed.
	mergeEvents [stageMerged]sched.Event
	// changeCount is the number of proposals since the last attempt of a checkpoint.
	changeCount atomic.Int64
	// uncheckedCount is the number of proposals since scheduleFeedCheck last set isCheckingFeed.
	uncheckedCount atomic.Int64
	isCheckingFeed atomic.Bool
	// lateMoveCount is the number of attempts of the move that have failed after a whole round timeout.
	lateMoveCount atomic.Int32
	// fedSequence is the sequence number of progress.FedThrough if that is a version of this ballot, or 0.
	fedSequence atomic.Uint64

	mutex  sync.Mutex
	keys   map[catalog.Key]*keyState
	rounds []*round
	// deferredUpdates holds, for each key, the overtaken updates that wait for its next overwrite.
	deferredUpdates map[catalog.Key][]*queuedUpdate
	// failedRounds holds the rounds whose outcome is unknown.
	failedRounds []*round
	// lastSequence is that of the latest round. unsentSpans holds the spans of the rounds since then that no device has received.
	lastSequence uint64
	unsentSpans  spanSet
	mergeStage   mergeStage
	catchUp      catchUp
	// confirmedAt is the BootNow at the start of the last chosen proposal, or else of the coordinator.
	confirmedAt time.Time
	// undecided holds, for each key, the last proposal whose resolution has needed a silent voter.
	undecided map[catalog.Key]version.Version
	// uncertain holds, for each key on which the merged replicas disagree, their highest version.
	uncertain         map[catalog.Key]version.Version
	replicationStatus replicationStatus
	settlements       settlementState
}

// keyState exists while a task holds or waits for the lock of a key.
type keyState struct {
	lock           *sched.Semaphore
	referenceCount int
	// updates is the queue of client writes. A task serves it while isServing is set.
	updates   []*queuedUpdate
	isServing bool
}

// round is an Accept in progress. Its versions have the sequence numbers first to last.
type round struct {
	first, last uint64
	// chosenSequence is below every round of the ballot that was in progress when this one began.
	chosenSequence uint64
	// spans becomes acceptRequest.Spans. firstSpan is its memory unless it includes coordinator.unsentSpans.
	spans     []versionSpan
	firstSpan [1]versionSpan
	finished  sched.Event
}

// end may be called under replica.mutex.
func (c *coordinator) end() {
	c.isClosed.Store(true)
	c.isEnded.Store(true)
}

// retire ends the ballot, if there is one, without giving any write an unknown outcome.
func (c *coordinator) retire() {
	if c != nil {
		c.isClosed.Store(true)
		// The ballot ends whatever the outcome of its last rounds is.
		_ = c.waitForRounds()
		c.end()
	}
}

func (c *coordinator) makeEndedError() error {
	return rpc.Errorf(rpc.CodeNotLeader, "ballot=%v of partition=%v has ended", c.ballot, c.placement.Partition)
}

// IsCurrent implements Coordinator.
func (c *coordinator) IsCurrent() bool {
	// An election that was in progress can end after the removal of its device.
	return !c.isClosed.Load() && !c.replica.device.isRemoved.Load() &&
		quorum.CheckPlacement(c.server.environment.Maps.Current(), c.placement) == nil
}

// observeVersion returns a version below all that the ballot has yet to assign.
func (c *coordinator) observeVersion() version.Version {
	return version.Version{Ballot: c.ballot, Sequence: c.server.sequence.Load()}
}

// waitForRounds succeeds if every proposal that began before the call is chosen.
func (c *coordinator) waitForRounds() error {
	c.mutex.Lock()
	rounds := slices.Clone(c.rounds)
	c.mutex.Unlock()
	for _, r := range rounds {
		r.finished.Wait(c.server.environment.Runtime, time.Time{})
	}
	if c.isEnded.Load() {
		return c.makeEndedError()
	}
	return nil
}

// findRound returns the round in progress that proposes v, or nil.
func (c *coordinator) findRound(v version.Version) *round {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, r := range c.rounds {
		if v.Ballot == c.ballot && r.first <= v.Sequence && v.Sequence <= r.last {
			return r
		}
	}
	return nil
}

// findUncertain returns the zero version unless key is uncertain.
func (c *coordinator) findUncertain(key catalog.Key) (isMerged bool, highest version.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isKeyMergedLocked(key), c.uncertain[key]
}

// isKnownChosen judges a version of key that the local replica has held.
func (c *coordinator) isKnownChosen(key catalog.Key, held version.Version) bool {
	if held.Ballot == c.ballot {
		return c.findRound(held) == nil && !c.isEnded.Load()
	}
	if isMerged, uncertain := c.findUncertain(key); c.ballot.Less(held.Ballot) || !isMerged || !uncertain.IsZero() {
		return false
	}
	// The key may have been uncertain when held was read.
	latest, _, err := c.replica.readLatest(key)
	return err == nil && latest.GetVersion() == held && !c.isEnded.Load()
}

func (c *coordinator) retainKeyLocked(key catalog.Key) *keyState {
	state := c.keys[key]
	if state == nil {
		state = &keyState{lock: sched.NewSemaphore(c.server.environment.Runtime, 1)}
		c.keys[key] = state
	}
	state.referenceCount++
	return state
}

func (c *coordinator) releaseKeyLocked(key catalog.Key, state *keyState) {
	if state.referenceCount <= 0 {
		panic(fmt.Sprintf("ballot=%v releases key=%v with reference_count=%d", c.ballot, key, state.referenceCount))
	}
	state.referenceCount--
	if state.referenceCount == 0 {
		delete(c.keys, key)
	}
}

// withKeysLocked runs body while it holds the lock of each of the distinct keys.
func (c *coordinator) withKeysLocked(keys []catalog.Key, deadline time.Time, body func() error) error {
	keys = slices.Sorted(slices.Values(keys))
	if keyCount := len(keys); len(slices.Compact(keys)) != keyCount {
		return rpc.Errorf(rpc.CodeInvalid, "a batch for partition=%v names a key twice", c.placement.Partition)
	}
	states, lockedCount := make([]*keyState, len(keys)), 0
	c.mutex.Lock()
	for index, key := range keys {
		states[index] = c.retainKeyLocked(key)
	}
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for index, state := range states {
			if index < lockedCount {
				state.lock.Release(1)
			}
			c.releaseKeyLocked(keys[index], state)
		}
	}()
	for ; lockedCount < len(keys); lockedCount++ {
		if !states[lockedCount].lock.Acquire(1, deadline) {
			return rpc.Errorf(rpc.CodeOverloaded, "key=%v stayed locked until the deadline", keys[lockedCount])
		}
	}
	return body()
}

func (c *coordinator) makeHeader(m *catalog.Map, device ring.DeviceID) header {
	h := header{Route: m.MakeRoute(c.placement, device), Ballot: c.ballot}
	h.Route.Incarnation = max(h.Route.Incarnation, findIncarnation(c.incarnations, device))
	if participant := c.participants.Find(device); participant != nil {
		h.Incarnation = participant.Reply.Incarnation
	}
	return h
}

// newBallotRound returns a round for requests under the ballot of c: to all targets or, if there are none, to a quorum.
func newBallotRound[Request, Reply rpc.Message](
	c *coordinator, method *rpc.Method[Request, Reply], targets ring.List,
) *quorum.Round[Request, Reply] {
	r := newRound(c.server.environment, method, c.placement, targets)
	r.BlocksRecovery = true
	if targets == nil {
		r.Targets = c.participants.ListDevices()
	}
	if r.Targets == nil {
		r.First, r.Hedge = c.replica.device.ID, &c.server.readHedge
		// A hung disk answers at once under the ballots that it has already promised, so readHedge does not find it.
		r.WriteHedge = &c.server.writeHedge
	}
	return r
}

// runBallotRound ends the ballot if r shows that it has been superseded.
func runBallotRound[Request, Reply rpc.Message](
	c *coordinator, r *quorum.Round[Request, Reply], makeRequest func(header) Request,
) (quorum.Votes[Reply], error) {
	replies, err := r.Run(func(m *catalog.Map, device ring.DeviceID) Request { return makeRequest(c.makeHeader(m, device)) })
	if rpc.GetCode(err) == rpc.CodeNotLeader {
		c.end()
	}
	return replies, err
}

// callDevices runs an unchanged newBallotRound.
func callDevices[Request, Reply rpc.Message](
	c *coordinator, method *rpc.Method[Request, Reply], targets ring.List, makeRequest func(header) Request,
) (quorum.Votes[Reply], error) {
	return runBallotRound(c, newBallotRound(c, method, targets), makeRequest)
}

// callTargets is callDevices if timeout is 0. Otherwise the round belongs to a checkpoint or a move, which no client awaits and which
// would only be repeated at the same targets. So it lasts up to timeout, also while one of them is suspected.
func callTargets[Request, Reply rpc.Message](
	c *coordinator, method *rpc.Method[Request, Reply], targets ring.List, timeout time.Duration, makeRequest func(header) Request,
) (quorum.Votes[Reply], error) {
	r := newBallotRound(c, method, targets)
	if timeout > 0 {
		r.Deadline, r.AwaitsSuspected = c.server.environment.Runtime.Now().Add(timeout), true
	}
	return runBallotRound(c, r, makeRequest)
}

func makeStatusRequest(h header) *header { return &h }

// confirmBallot succeeds if no higher ballot had chosen a record when it was called.
func (c *coordinator) confirmBallot() error {
	_, err := callDevices(c, statusMethod, nil, makeStatusRequest)
	return err
}
