package register

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// leader is the volatile state of one ballot.
//
// Invariants, until isEnded:
//   - The local replica has queued every proposal before any other device sees it.
//   - Every proposal that is not in rounds is chosen, because an unknown outcome ends the ballot.
//   - Once merged, the latest local record of a key that is neither uncertain nor in a round is the
//     latest chosen record of that key.
type leader struct {
	server    *Server
	replica   *replica
	placement ring.Placement
	ballot    version.Ballot
	// incarnations holds those that the ballot sent or received in Prepare.
	incarnations []deviceIncarnation
	// participants is set for a recovery that has no quorum of active voters. Such a ballot serves
	// no client, and each of its rounds needs all participants.
	participants votes[*statusReply]
	// handBackAt is the earliest time at which the ballot yields to a preferred primary.
	handBackAt time.Time

	// isClosed means that the ballot starts no further proposal. isEnded implies it.
	isClosed, isEnded atomic.Bool
	// mergeFinished is set when the merge has succeeded or the ballot has closed.
	mergeFinished sched.Event
	// changeCount is the number of proposals since the last attempt of a checkpoint.
	changeCount atomic.Int64
	// uncheckedCount is the number of proposals since scheduleFeedCheck last set isCheckingFeed.
	uncheckedCount atomic.Int64
	isCheckingFeed atomic.Bool
	// fedSequence is the sequence number of progress.FedThrough if that is a version of this ballot, or 0.
	fedSequence atomic.Uint64

	mutex  sync.Mutex
	keys   map[catalog.Key]*keyState
	rounds []*round
	// failedRounds holds the rounds whose outcome is unknown.
	failedRounds []*round
	isMerged     bool
	// uncertain holds, for each key on which the merged replicas disagree, their highest version.
	uncertain map[catalog.Key]version.Version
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
	finished       sched.Event
}

// end may be called under replica.mutex.
func (l *leader) end() {
	l.isClosed.Store(true)
	l.isEnded.Store(true)
}

// retire ends the ballot, if there is one, without giving any write an unknown outcome.
func (l *leader) retire() {
	if l != nil {
		l.isClosed.Store(true)
		// The ballot ends whatever the outcome of its last rounds is.
		_ = l.waitForRounds()
		l.end()
	}
}

func (l *leader) makeEndedError() error {
	return rpc.Errorf(rpc.CodeNotLeader, "ballot=%v of partition=%v has ended", l.ballot, l.placement.Partition)
}

// IsCurrent implements Leader.
func (l *leader) IsCurrent() bool {
	return !l.isClosed.Load() && checkPlacement(l.server.environment.Maps.Current(), l.placement) == nil
}

// observeVersion returns a version below all that the ballot has yet to assign.
func (l *leader) observeVersion() version.Version {
	return version.Version{Ballot: l.ballot, Sequence: l.server.sequence.Load()}
}

// waitForRounds succeeds if every proposal that began before the call is chosen.
func (l *leader) waitForRounds() error {
	l.mutex.Lock()
	rounds := slices.Clone(l.rounds)
	l.mutex.Unlock()
	for _, r := range rounds {
		r.finished.Wait(l.server.environment.Runtime, time.Time{})
	}
	if l.isEnded.Load() {
		return l.makeEndedError()
	}
	return nil
}

// findRound returns the round in progress that proposes v, or nil.
func (l *leader) findRound(v version.Version) *round {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, r := range l.rounds {
		if v.Ballot == l.ballot && r.first <= v.Sequence && v.Sequence <= r.last {
			return r
		}
	}
	return nil
}

// findUncertain returns the zero version unless key is uncertain.
func (l *leader) findUncertain(key catalog.Key) (isMerged bool, highest version.Version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isMerged, l.uncertain[key]
}

// isKnownChosen judges a version of key that the local replica has held.
func (l *leader) isKnownChosen(key catalog.Key, held version.Version) bool {
	if held.Ballot == l.ballot {
		return l.findRound(held) == nil && !l.isEnded.Load()
	}
	if isMerged, uncertain := l.findUncertain(key); l.ballot.Less(held.Ballot) || !isMerged || !uncertain.IsZero() {
		return false
	}
	// The key may have been uncertain when held was read.
	latest, _, err := l.replica.readLatest(key)
	return err == nil && latest.GetVersion() == held && !l.isEnded.Load()
}

func (l *leader) retainKeyLocked(key catalog.Key) *keyState {
	state := l.keys[key]
	if state == nil {
		state = &keyState{lock: sched.NewSemaphore(l.server.environment.Runtime, 1)}
		l.keys[key] = state
	}
	state.referenceCount++
	return state
}

func (l *leader) releaseKeyLocked(key catalog.Key, state *keyState) {
	if state.referenceCount--; state.referenceCount == 0 {
		delete(l.keys, key)
	}
}

// withKeysLocked runs body while it holds the lock of each of the distinct keys.
func (l *leader) withKeysLocked(keys []catalog.Key, deadline time.Time, body func() error) error {
	keys = slices.Sorted(slices.Values(keys))
	if keyCount := len(keys); len(slices.Compact(keys)) != keyCount {
		return rpc.Errorf(rpc.CodeInvalid, "a batch for partition=%v names a key twice", l.placement.Partition)
	}
	states, lockedCount := make([]*keyState, len(keys)), 0
	l.mutex.Lock()
	for index, key := range keys {
		states[index] = l.retainKeyLocked(key)
	}
	l.mutex.Unlock()
	defer func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for index, state := range states {
			if index < lockedCount {
				state.lock.Release(1)
			}
			l.releaseKeyLocked(keys[index], state)
		}
	}()
	for ; lockedCount < len(keys); lockedCount++ {
		if !states[lockedCount].lock.Acquire(1, deadline) {
			return rpc.Errorf(rpc.CodeOverloaded, "key=%v stayed locked until the deadline", keys[lockedCount])
		}
	}
	return body()
}

func (l *leader) makeHeader(m *catalog.Map, device ring.DeviceID) header {
	h := header{Route: m.MakeRoute(l.placement, device), Ballot: l.ballot}
	h.Route.Incarnation = max(h.Route.Incarnation, findIncarnation(l.incarnations, device))
	if participant := l.participants.find(device); participant != nil {
		h.Incarnation = participant.reply.Incarnation
	}
	return h
}

// newBallotFanOut returns a fan-out under the ballot of l: to all targets or, if there are none, to a quorum.
// The caller sets its send function.
func newBallotFanOut[Reply any](l *leader, targets ring.List) *fanOut[Reply] {
	environment := l.server.environment
	f := &fanOut[Reply]{environment: environment, placement: l.placement, deadline: environment.Runtime.Now().Add(callTimeout), targets: targets, blocksRecovery: true}
	if targets == nil {
		f.targets = l.participants.listDevices()
	}
	if f.targets == nil {
		f.first, f.hedge = l.replica.device.ID, &l.server.readHedge
	}
	return f
}

// newRound is newBallotFanOut for the requests of one method.
func newRound[Request, Reply rpc.Message](l *leader, method *rpc.Method[Request, Reply], targets ring.List, makeRequest func(header) Request) *fanOut[Reply] {
	f, environment := newBallotFanOut[Reply](l, targets), l.server.environment
	f.send = func(m *catalog.Map, device ring.DeviceID, done func(Reply, error)) {
		method.Send(environment.Transport, m.DevicePeer(device), makeRequest(l.makeHeader(m, device)), f.deadline, done)
	}
	return f
}

// runRound ends the ballot if f shows that it has been superseded.
func runRound[Reply any](l *leader, f *fanOut[Reply]) (votes[Reply], error) {
	replies, err := f.run()
	if rpc.GetCode(err) == rpc.CodeNotLeader {
		l.end()
	}
	return replies, err
}

// CallDevices runs newRound.
func CallDevices[Request, Reply rpc.Message](l *leader, method *rpc.Method[Request, Reply], targets ring.List, makeRequest func(header) Request) (votes[Reply], error) {
	return runRound(l, newRound(l, method, targets, makeRequest))
}

func makeStatusRequest(h header) *header { return &h }

// confirmBallot succeeds if no higher ballot had chosen a record when it was called.
func (l *leader) confirmBallot() error {
	_, err := CallDevices(l, statusMethod, nil, makeStatusRequest)
	return err
}
