package controller

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/controller/monitor"
	"ringstore/internal/service/controller/state"
)

const (
	enqueueTimeout     = 5 * time.Second
	minConfirmInterval = 2 * time.Millisecond
	maxWaitInterval    = 10 * time.Millisecond
)

// leader is the work of a controller during one Raft term.
type leader struct {
	*controller
	term     uint64
	lifetime context.Context
	// monitor, heldRevisions and witnessedRevision are guarded by stateMachine.mutex.
	monitor           *monitor.Monitor
	heldRevisions     state.HeldRevisions
	witnessedRevision catalog.Revision
	// confirmations proves to concurrent callers that the state is current, and holds every entry that was appended before.
	confirmations *controlapi.Coalescer
	// reads shares confirmRead among concurrent callers.
	reads *controlapi.Coalescer
	// ticket is the only controlapi.AdminChange.Ticket that is valid.
	ticket       atomic.Uint64
	progress     atomic.Pointer[rebalanceProgress]
	polls        pollQueue
	downloads    downloadCache
	restoration  restoration
	followers    followerSet
	largeChanges changeQueue
	barrier      *register.Barrier
	// leaseLimit is the sched.Runtime.BootNow beyond which no catalog lease may last. The monitor's clock stops while
	// the host is suspended, and another leader may be elected meanwhile. It is guarded by stateMachine.mutex.
	leaseLimit time.Time

	// membershipMutex orders the changes that add nodes, so that each is judged with those before it.
	membershipMutex sync.Mutex

	// reconfigurationMutex orders the changes of the controllers, so that each is judged with those before it.
	reconfigurationMutex sync.Mutex

	// sealingMutex keeps a rotation from missing an access key whose creation is in progress.
	sealingMutex sync.RWMutex
	// keyExchangeErrors holds the outcome of the latest exchange with each controller that has failed.
	keyExchangeErrors atomic.Pointer[[]keyExchangeError]

	quorumMutex  sync.Mutex
	quorumFinder monitor.QuorumFinder
}

// watchLeadership runs one leader at a time, and none while the disk is stalled.
func (c *controller) watchLeadership(ctx context.Context) {
	stallChecks := time.NewTicker(stallPollInterval)
	defer stallChecks.Stop()
	for isLeader := false; ctx.Err() == nil; {
		lifetime, cancel := context.WithCancel(ctx)
		var tasks sync.WaitGroup
		isStalled := c.isDiskStalled()
		if isStalled {
			c.logger.Error("neither leading nor voting", "data_directory", c.options.DataDirectory, "error", errDiskStalled)
		} else if isLeader {
			tasks.Go(func() { c.runLeader(lifetime) })
		}
		for hasChanged := false; !hasChanged && ctx.Err() == nil; {
			select {
			case isLeader = <-c.raft.LeaderCh():
				hasChanged = true
			case <-stallChecks.C:
				hasChanged = c.isDiskStalled() != isStalled
				// Raft steps down only after its writes. Until then, the nodes' heartbeats would not reach the new leader.
				if l := c.leader.Load(); l != nil && l.term == c.transport.deposedTerm.Load() {
					cancel()
				}
			case <-ctx.Done():
			}
		}
		cancel()
		tasks.Wait()
	}
}

func (c *controller) runLeader(ctx context.Context) {
	l := &leader{controller: c, lifetime: ctx, barrier: c.newBarrier(), heldRevisions: state.HeldRevisions{}}
	first, err := l.appendEntry(nil)
	for ; err != nil; first, err = l.appendEntry(nil) {
		if !sched.SleepContext(ctx, replicationRetryDelay) {
			return
		}
	}
	// Nothing is served from a state that no other controller has confirmed or disputed.
	if !l.compareStates() {
		return
	}
	l.term, l.monitor = first.position.Term, monitor.New(time.Now())
	l.progress.Store(new(rebalanceProgress))
	l.ticket.Store(drawTicket())
	l.confirmations = controlapi.NewCoalescer(minConfirmInterval, func() error {
		_, err := l.appendEntry(nil)
		return err
	})
	l.reads = controlapi.NewCoalescer(minConfirmInterval, l.confirmRead)
	// An initialization or a restore checks the nodes' catalogs itself.
	if c.machine.getMap().Revision == 0 {
		c.transport.terms.confirm(l.term)
	}
	c.leader.Store(l)
	c.logger.Info("leading the controllers", "term", l.term, "revision", c.machine.getMap().Revision)
	// These may outlive the term while they plan a ring. Command.Term voids what they then propose.
	go l.runHistoryConfirmation()
	go l.runRebalancer()
	go l.runTicks()
	go l.runComparisons()
	go l.runActivation()
	go l.runKeyExchanges()
	go l.runPromotions()
	go l.watchOwnAddress()
	go l.runFirstBarrier()
	go l.runBackgroundBarriers()
	go l.runCreationConfirmations()
	l.servePolls()
	c.leader.Store(nil)
	c.logger.Info("no longer leading the controllers", "term", l.term)
}

func (c *controller) makeRedirect() error {
	_, leaderID := c.raft.LeaderWithID()
	return controlapi.MakeVersionedRedirect(c.id, parseServerID(string(leaderID)), c.directory.Current())
}

// appendEntry waits until a quorum has stored data and this controller has applied it. After an
// error the outcome is unknown, and the error makes the client repeat its request.
func (l *leader) appendEntry(data []byte) (*outcome, error) {
	if l.lifetime.Err() != nil {
		return nil, l.makeRedirect()
	}
	future := l.raft.Apply(data, enqueueTimeout)
	if err := l.waitForRaft(future); err != nil {
		return nil, err
	}
	return future.Response().(*outcome), nil
}

func (l *leader) appendCommand(command state.Command) (*outcome, error) {
	if err := l.checkGates(&command); err != nil {
		return nil, err
	}
	if err := l.useTicket(&command); err != nil {
		return nil, err
	}
	command.Term, command.ReferenceTime = l.term, l.getReferenceTime()
	if command.ChangeBucket != nil || command.Administer != nil {
		command.SkippedIDCount = uint32(sched.System{}.Uint64()) % state.MaxIDStep
	}
	data, err := command.Encode()
	if err != nil {
		return nil, err
	}
	response, err := l.appendEntry(data)
	if err == nil && errors.Is(response.err, raft.ErrLeadershipLost) {
		return nil, l.makeRedirect()
	}
	return response, err
}

// propose commits command, unless the leader's state may be an old one.
func (l *leader) propose(command state.Command) (state.Result, error) {
	if err := l.waitUntilConfirmed(changeConfirmationTimeout); err != nil {
		return state.Result{}, err
	}
	return l.commitCommand(command)
}

// commitCommand is propose for the commands that record what the witnesses have shown.
func (l *leader) commitCommand(command state.Command) (state.Result, error) {
	if err := l.checkTrusted(); err != nil {
		return state.Result{}, err
	}
	response, err := l.appendCommand(command)
	if err != nil {
		return state.Result{}, err
	}
	if response.delta != nil {
		logDelta(l.logger, response.previous, response.delta)
	}
	return response.result, response.err
}

// accessState returns the result of access, which runs with exclusive use of the state and the monitor.
func accessState[T any](l *leader, access func(*state.State) T) T {
	l.machine.mutex.Lock()
	defer l.machine.mutex.Unlock()
	return access(l.machine.state)
}

// updateMonitor is accessState for a function without a result.
func (l *leader) updateMonitor(update func(*state.State)) {
	l.machine.mutex.Lock()
	defer l.machine.mutex.Unlock()
	update(l.machine.state)
}

// waitUntil reports whether isDone held within timeout and before the end of the term.
func (l *leader) waitUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := time.Now().Add(timeout)
	backoff := sched.Backoff{Initial: time.Millisecond, Max: maxWaitInterval, Factor: 1.5}
	for retryCount := 0; !isDone(); retryCount++ {
		if time.Now().After(deadline) || !sched.SleepContext(l.lifetime, backoff.Delay(retryCount)) {
			return false
		}
	}
	return true
}

func (l *leader) runTicks() {
	for sched.SleepContext(l.lifetime, monitor.PlanInterval) {
		if l.isUnconfirmed() {
			continue
		}
		timeLimit, leaseLimit := l.getMedianTime(), l.options.readBootClock().Add(controlapi.CatalogLeaseDuration)
		if tick := accessState(l, func(s *state.State) *state.Tick { return l.monitor.PlanTick(s, time.Now(), timeLimit) }); tick != nil {
			l.updateMonitor(func(s *state.State) { s.AddWitnessProgress(tick, l.heldRevisions) })
			// A tick fails only at the end of the term.
			if _, err := l.propose(state.Command{Tick: tick}); err == nil {
				l.updateMonitor(func(*state.State) {
					l.monitor.ConfirmTick()
					l.leaseLimit = leaseLimit
				})
			}
		}
		l.downloads.removeIdle()
	}
}

// proposeWithoutPermits commits command at a time at which no node holds a live permit.
func (l *leader) proposeWithoutPermits(command state.Command) (state.Result, error) {
	l.updateMonitor(func(*state.State) { l.monitor.Permits.Stop() })
	defer l.updateMonitor(func(*state.State) { l.monitor.Permits.Resume() })
	areSettled := func(s *state.State) bool {
		// Before the first ring there is nothing to remove.
		return s.Map().Epoch == 0 || l.monitor.Permits.AreSettled(time.Now())
	}
	if !l.waitUntil(2*monitor.PermitLapseDuration, func() bool { return accessState(l, areSettled) }) {
		return state.Result{}, l.makeRedirect()
	}
	return l.propose(command)
}
