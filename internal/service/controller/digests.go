package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/transport/rpc"
)

const (
	// digestIntervalFactor, times the election timeout, is the time between two comparisons that succeed.
	digestIntervalFactor = 30
	retainedDigestCount  = 4
)

// digestVerdict compares a controller's state at one log index with that of the others.
type digestVerdict uint8

const (
	// verdictUnknown means that too few controllers have reported, and that none differs.
	verdictUnknown digestVerdict = iota
	verdictConfirmed
	// verdictDisputed means that some controller differs, and that no state has a majority.
	verdictDisputed
	verdictOutvoted
)

func judgeDigest(own uint64, others []uint64, controllerCount int) digestVerdict {
	counts := map[uint64]int{own: 1}
	for _, digest := range others {
		counts[digest]++
	}
	for digest, count := range counts {
		if count > controllerCount/2 && digest == own {
			return verdictConfirmed
		} else if count > controllerCount/2 {
			return verdictOutvoted
		}
	}
	if len(counts) > 1 {
		return verdictDisputed
	}
	return verdictUnknown
}

// digestTable holds the latest digests of each controller of the group, this one included.
type digestTable struct {
	mutex   sync.Mutex
	digests map[uint32][]stateDigest
}

func (t *digestTable) get(id uint32) []stateDigest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.digests[id]
}

func (t *digestTable) set(id uint32, digests []stateDigest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.digests == nil {
		t.digests = map[uint32][]stateDigest{}
	}
	t.digests[id] = digests
}

// findVerdict returns the newest known verdict on controller ownID, and its log index.
func (t *digestTable) findVerdict(ownID uint32, voterIDs []uint32) (digestVerdict, uint64) {
	controllerCount := len(voterIDs)
	if !slices.Contains(voterIDs, ownID) {
		controllerCount++
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, own := range slices.Backward(t.digests[ownID]) {
		var others []uint64
		for id, digests := range t.digests {
			for _, other := range digests {
				if id != ownID && slices.Contains(voterIDs, id) && other.Index == own.Index {
					others = append(others, other.Value)
				}
			}
		}
		if verdict := judgeDigest(own.Value, others, controllerCount); verdict != verdictUnknown {
			return verdict, own.Index
		}
	}
	return verdictUnknown, 0
}

// computeDigests hashes the snapshots that the state machine takes, outside of its mutex, until ctx ends.
func (c *controller) computeDigests(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case job := <-c.machine.digestJobs:
			digests := c.digests.get(c.id)
			digests = digests[max(0, len(digests)+1-retainedDigestCount):]
			c.digests.set(c.id, slices.Concat(digests, []stateDigest{{Index: job.index, Value: job.snapshot.Digest()}}))
		}
	}
}

func (c *controller) listDigests(rpc.Peer, *rpc.Empty) (*digestList, error) {
	return &digestList{GroupID: c.store.GroupID(), Digests: c.digests.get(c.id)}, nil
}

// requestDigests does not wait for the replies, so a paused controller delays no verdict.
func (c *controller) requestDigests() {
	for _, id := range c.listVoterIDs() {
		if id == c.id {
			continue
		}
		deadline := time.Now().Add(probeTimeout)
		listDigestsMethod.Send(c.endpoint, controlapi.ControllerPeer(id), &rpc.Empty{}, deadline, func(reply *digestList, err error) {
			if err == nil && reply.GroupID == c.store.GroupID() {
				c.digests.set(id, reply.Digests)
			}
		})
	}
}

// checkNotOutvoted returns an raftstore.ErrLostDisk if a majority agrees on another state.
func (c *controller) checkNotOutvoted() error {
	if verdict, index := c.digests.findVerdict(c.id, c.listVoterIDs()); verdict == verdictOutvoted {
		return fmt.Errorf("%w: a majority of the controllers have another state at log_index=%d", raftstore.ErrLostDisk, index)
	}
	return nil
}

// isStateDisputed reports whether the state of this controller may be the wrong one of several.
func (c *controller) isStateDisputed() bool {
	verdict, _ := c.digests.findVerdict(c.id, c.listVoterIDs())
	return verdict == verdictDisputed || verdict == verdictOutvoted
}

// compareStates makes every controller hash its state at a new log index. It returns once there is a verdict on
// that index or a later one, or false at the end of the term.
func (l *leader) compareStates() bool {
	for firstIndex := uint64(0); ; {
		response, err := l.appendCommand(state.Command{ComputeDigest: true})
		if err == nil {
			if firstIndex == 0 {
				firstIndex = response.position.Index
			}
			// The next entry tells the others that this one is committed.
			_, err = l.appendEntry(nil)
		}
		hasVerdict := func() bool {
			l.requestDigests()
			_, index := l.digests.findVerdict(l.id, l.listVoterIDs())
			return index >= firstIndex
		}
		// A controller that installs a later snapshot skips the index, so a long wait starts again.
		if err == nil && l.waitUntil(5*l.options.ElectionTimeout, hasVerdict) {
			return true
		}
		if !sched.SleepContext(l.lifetime, replicationRetryDelay) {
			return false
		}
	}
}

// runComparisons repeats compareStates until the end of the term, and sooner during a dispute.
func (l *leader) runComparisons() {
	for comparedAt := time.Now(); sched.SleepContext(l.lifetime, l.options.ElectionTimeout); {
		if l.isStateDisputed() || time.Since(comparedAt) >= digestIntervalFactor*l.options.ElectionTimeout {
			l.compareStates()
			comparedAt = time.Now()
		}
	}
}

// checkTrusted refuses while the leader's state must not be used. A dispute ends when the other controllers have
// reported, so its error makes the client repeat the request.
func (l *leader) checkTrusted() error {
	if l.isStateDisputed() {
		return rpc.Errorf(rpc.CodeNotLeader, "the controllers have different states, and no majority confirms that of the leader")
	}
	return accessState(l, (*state.State).CheckHistory)
}
