package controlapi

import (
	"cmp"
	"fmt"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

const (
	// HeartbeatInterval is the time between the heartbeats of a node.
	HeartbeatInterval = time.Second

	minSyncInterval    = 20 * time.Millisecond
	syncAttemptTimeout = time.Second
	peerFetchTimeout   = time.Second
	maxPollRetryDelay  = time.Second
	// maxClockSampleDelay is the longest round trip whose reference time is used. A longer one may
	// include a pause of this process.
	maxClockSampleDelay = time.Second
)

type revisionRequest struct {
	revision catalog.Revision
	holder   rpc.Peer
}

// Sync returns once Current contains every change committed before the call. Concurrent calls share
// a request, of which there are at most 50 a second. While no leader is reachable it fails at once,
// with rpc.CodeUnavailable.
func (f *Follower) Sync() error { return f.syncs.Run() }

func (f *Follower) syncOnce() error {
	if err := f.CheckStateDirectory(); err != nil {
		return err
	}
	if !f.isConnected.Load() {
		return rpc.Errorf(rpc.CodeUnavailable, "sync the catalog: no controller leader is reachable")
	}
	err := f.runUnlessStateFails(func() error { return f.pollLeader(true, syncAttemptTimeout) })
	if rpc.GetCode(err) == rpc.CodeUnavailable {
		f.isConnected.Store(false)
	}
	return err
}

// RequestRevision implements catalog.Source. A request is dropped while another one waits; its
// sender repeats it with its next refused call.
func (f *Follower) RequestRevision(revision catalog.Revision, holder rpc.Peer) {
	if revision > f.Current().Revision {
		select {
		case f.revisionRequests <- revisionRequest{revision, holder}:
		default:
		}
	}
}

// RegisterHandlers lets other processes fetch recent deltas from this node, so that a revision
// spreads while the controllers are down.
func (f *Follower) RegisterHandlers(mux *rpc.Mux) {
	ListControllersMethod.Handle(mux, func(rpc.Peer, *rpc.Empty) (*catalog.ControllerSet, error) { return new(f.Current().Controllers), nil })
	fetchPeerDeltasMethod.HandleAsync(mux, func(caller rpc.Peer, request *PollRequest, respond func(*PollReply, error)) {
		reply := &PollReply{Revision: f.Current().Revision}
		f.history.FillReply(reply, request.Revision, caller.Role)
		respond(reply, nil)
	})
}

func (f *Follower) serveRevisionRequests() {
	for {
		select {
		case <-f.lifetime.Done():
			return
		case request := <-f.revisionRequests:
			if err := f.fetchRevision(request); err != nil {
				f.config.Logger.Debug("could not fetch a catalog revision", "revision", request.revision, "error", err)
				sched.SleepContext(f.lifetime, minSyncInterval)
			}
		}
	}
}

func (f *Follower) fetchRevision(request revisionRequest) error {
	if revision := f.Current().Revision; revision < request.revision && request.holder.Role == rpc.RoleNode {
		reply, err := fetchPeerDeltasMethod.Call(sched.System{}, f.client.transport, request.holder, &PollRequest{Revision: revision},
			time.Now().Add(peerFetchTimeout))
		if err == nil {
			if err := f.applyDeltas(reply); err != nil {
				return err
			}
		}
	}
	if f.Current().Revision >= request.revision {
		return nil
	}
	return f.Sync()
}

func (f *Follower) followLeader() {
	backoff := sched.Backoff{Initial: leaderBackoff.Initial, Max: maxPollRetryDelay, Factor: 1.25}
	failureCount := 0
	var timer attemptTimer
	for f.lifetime.Err() == nil {
		var err error
		if f.isConnected.Load() {
			err = f.pollLeader(false, MaxPollWait+time.Second)
		} else {
			// After a failure the poll asks for an immediate reply, so that Sync works again without delay.
			err = f.pollLinearizable(&timer)
		}
		f.isConnected.Store(err == nil)
		f.isRefused.Store(err != nil && (f.isRefused.Load() || rpc.GetCode(err) == rpc.CodeForbidden))
		f.discard.recordPoll(err, f.runtime.Now())
		switch {
		case err == nil && failureCount > 0:
			f.config.Logger.Info("following the controllers again", "revision", f.Current().Revision)
		case err != nil && failureCount == 0 && f.lifetime.Err() == nil:
			f.config.Logger.Warn("cannot follow the controllers; using the cached catalog", "revision", f.Current().Revision, "error", err)
		}
		if err != nil {
			backoff.SleepContext(f.lifetime, failureCount)
			failureCount++
		} else {
			failureCount = 0
		}
	}
}

// pollLeader catches up with the revision of the leader's first reply.
func (f *Follower) pollLeader(isLinearizable bool, attemptTimeout time.Duration) error {
	f.updateDirectory()
	defer f.updateDirectory()
	var target *PollReply
	for {
		m, sentAt := f.Current(), f.runtime.BootNow()
		deadline := time.Now().Add(attemptTimeout * time.Duration(len(f.client.listControllerIDs())))
		request := &PollRequest{
			Revision: m.Revision, IsLinearizable: isLinearizable, Fingerprint: m.Fingerprint(), Hash: m.Hash(),
			ClusterTime: f.ClusterTime().UnixMilli(), StoredClusterTime: f.storedClusterTime,
		}
		failures := controllerFailures{}
		reply, err := tryControllers(f.client, PollMethod, request, attemptTimeout, deadline, failures)
		if leaderRetry.Covers(err) {
			f.searchControllers()
			err = wrapUnavailable(f.client.joinFailures(failures))
			if failures.hasSlowLeader() {
				err = fmt.Errorf("%w; %w", err, errSlowLeader)
			}
		}
		if err != nil {
			return err
		}
		if reply.NeedsUpload {
			if err := f.client.upload(m.Snapshot().Append(nil)); err != nil {
				return wrapUnavailable(fmt.Errorf("upload catalog revision=%d: %w", m.Revision, err))
			}
			continue
		}
		target = cmp.Or(target, reply)
		f.isUnconfirmed.Store(reply.IsUnconfirmed)
		isClockSet := f.updateClock(reply, sentAt)
		if err := f.applyDeltas(reply); err != nil {
			return err
		}
		if f.Current().Revision < reply.Revision && len(reply.Deltas) == 0 {
			if err := f.fetchSnapshot(); err != nil {
				return err
			}
		}
		if f.Current().Revision < target.Revision {
			continue
		}
		var answeredAt time.Time
		if isClockSet && reply == target {
			answeredAt = sentAt.Add(reply.WaitDuration)
		}
		f.advanceClusterTime(time.UnixMilli(target.ClusterTime), answeredAt)
		if isClockSet || f.isConnected.Load() {
			return nil
		}
	}
}

// advanceClusterTime must follow the publication of the Map that holds the time gaps through clusterTime.
// answeredAt is zero if the age of clusterTime is unknown. The earlier projection then continues.
func (f *Follower) advanceClusterTime(clusterTime, answeredAt time.Time) {
	for {
		previous := f.clock.Load()
		sample := *previous
		sample.clusterTime, sample.advancedAt = clusterTime, answeredAt
		if answeredAt.IsZero() {
			sample.advancedAt = sched.Earliest(previous.advancedAt.Add(clusterTime.Sub(previous.clusterTime)), f.runtime.BootNow())
		}
		if !clusterTime.After(previous.clusterTime) || f.clock.CompareAndSwap(previous, &sample) {
			return
		}
	}
}

// updateClock reports whether the reply was prompt enough to set the reference time.
func (f *Follower) updateClock(reply *PollReply, sentAt time.Time) bool {
	now := f.runtime.BootNow()
	isPrompt := now.Sub(sentAt)-reply.WaitDuration <= maxClockSampleDelay
	for {
		previous := f.clock.Load()
		sample := *previous
		if isPrompt {
			sample.referenceTime, sample.receivedAt = time.UnixMilli(reply.ReferenceTime), now
		}
		if f.clock.CompareAndSwap(previous, &sample) {
			return isPrompt
		}
	}
}

// fetchSnapshot publishes a recent snapshot, which may be a few revisions behind the leader.
func (f *Follower) fetchSnapshot() error {
	encoded, err := f.client.download(FetchSnapshotMethod)
	if err != nil {
		return err
	}
	m, err := catalog.DecodeSnapshot(encoded)
	if err != nil {
		return err
	}
	f.publishMutex.Lock()
	defer f.publishMutex.Unlock()
	held := f.Current().Revision
	if m.Revision <= held {
		return nil
	}
	// A restore may have omitted the changes of held, and this node may have their last copy.
	if f.config.StateDirectory != "" && held > 0 && !m.CanVerify(held) {
		f.startSaveCheckLocked()
		if err := f.file.preserveCopy(held); err != nil {
			return err
		}
	}
	return f.publishLocked(m, nil)
}
