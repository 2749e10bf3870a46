package controlapi

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/base/storageerr"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// ErrUnconfirmed means that the controllers may have been rolled back, which only the nodes can show.
var ErrUnconfirmed error = &rpc.Error{
	Code:    rpc.CodeUnavailable,
	Message: "controllers have restarted, and most nodes have not confirmed their catalog since: start the nodes, and try again",
}

// FollowerConfig configures a Follower.
type FollowerConfig struct {
	// ControllerAddresses holds the address of the controller with ID i at index i-1.
	ControllerAddresses []string
	// Directory, if set, is used in place of ControllerAddresses.
	Directory *Directory
	// StateDirectory is where a node persists every revision before it is published. Other processes
	// leave it empty.
	StateDirectory string
	Logger         *slog.Logger
	// Runtime defaults to sched.System.
	Runtime sched.Runtime
}

// Follower implements catalog.Source by following the controllers. Create it, give ResolveAddress
// to the RPC endpoint, then call Start.
type Follower struct {
	config     FollowerConfig
	client     *Client
	history    History
	lease      CatalogLease
	bucketAges bucketAges
	runtime    sched.Runtime

	published atomic.Pointer[publication]
	clock     atomic.Pointer[clockSample]
	// isConnected means that the latest poll reached a leader.
	isConnected    atomic.Bool
	hasStateFailed atomic.Bool
	// isRefused means that a poll got rpc.CodeForbidden, and no later one has succeeded.
	isRefused atomic.Bool
	// isUnconfirmed is the PollReply.IsUnconfirmed of the latest poll.
	isUnconfirmed atomic.Bool
	discard       discardDetector
	// searchedAt is the time of the latest request to a node for the controllers.
	searchedAt atomic.Pointer[time.Time]
	// storedClusterTime is the value of the state directory at the start.
	storedClusterTime int64

	// publishMutex orders publications, and guards the fields below it.
	publishMutex sync.Mutex
	file         catalogFile
	subscribers  []func(previous, current *catalog.Map)
	// stopSaveCheck is nil unless the latest write to the state directory runs or has failed.
	stopSaveCheck func() (hasFailed bool)
	// isProbing means that probeStateDirectory runs.
	isProbing bool

	syncs            *Coalescer
	revisionRequests chan revisionRequest
	lifetime         context.Context
	cancel           context.CancelFunc
}

type publication struct {
	current *catalog.Map
	// superseded is closed by the next publication.
	superseded chan struct{}
}

type clockSample struct {
	clusterTime, referenceTime time.Time
	// advancedAt and receivedAt are the sched.Runtime.BootNow at which those values were first current.
	advancedAt, receivedAt time.Time
}

var _ catalog.Source = (*Follower)(nil)

// NewFollower returns a Follower that holds the persisted Map, or an empty one.
func NewFollower(config FollowerConfig) (*Follower, error) {
	if config.Directory == nil {
		config.Directory = NewDirectory(config.ControllerAddresses)
	}
	f := &Follower{config: config, file: catalogFile{directory: config.StateDirectory}, revisionRequests: make(chan revisionRequest, 1)}
	m := catalog.NewMap()
	if config.StateDirectory != "" {
		var err error
		if m, err = f.file.load(); err != nil {
			return nil, err
		}
		f.storedClusterTime = loadClusterTime(config.StateDirectory, m.Fingerprint())
	}
	f.published.Store(&publication{m, make(chan struct{})})
	f.runtime, f.discard.confirmed = cmp.Or[sched.Runtime](config.Runtime, sched.System{}), make(chan struct{})
	now := f.runtime.BootNow()
	f.clock.Store(&clockSample{clusterTime: time.UnixMilli(0), referenceTime: time.Now(), advancedAt: now, receivedAt: now})
	f.bucketAges.recordLastBucket(m.FindLastBucketID(), now)
	f.syncs = NewCoalescer(minSyncInterval, f.syncOnce)
	f.lifetime, f.cancel = context.WithCancel(context.Background())
	return f, nil
}

// Start waits until a leader answers and the cluster is initialized, catches up with every committed
// change, and then follows in the background until Close. ctx bounds only the wait.
func (f *Follower) Start(ctx context.Context, transport rpc.Transport) error {
	f.client = NewDirectoryClient(f.runtime, transport, f.config.Directory)
	warningDelay, startedAt := 5*time.Second, time.Now()
	var timer attemptTimer
	for retryCount := 0; ; retryCount++ {
		err := f.pollLinearizable(&timer)
		if err == nil && f.Current().Revision > 0 {
			break
		}
		if err == nil {
			err = rpc.Errorf(rpc.CodeUnavailable, "the cluster is not initialized")
		}
		if time.Since(startedAt) > warningDelay {
			f.config.Logger.Warn("waiting for the controllers", "controllers", f.config.Directory.Current().Addresses, "error", err)
			warningDelay *= 2
		}
		if storageerr.IsOutOfSpace(err) && sched.SleepContext(ctx, outOfSpaceRetryDelay) {
			continue
		}
		if !IsControllerBusy(err) || !leaderBackoff.SleepContext(ctx, retryCount) {
			return fmt.Errorf("fetch the catalog: %w", err)
		}
	}
	f.isConnected.Store(true)
	if f.config.StateDirectory != "" {
		f.startClusterTimeWriter()
	}
	go f.followLeader()
	go f.serveRevisionRequests()
	return nil
}

// IsControllerBusy reports whether a process that starts should repeat the call that failed with err, instead of exiting.
func IsControllerBusy(err error) bool {
	code := rpc.GetCode(err)
	return code == rpc.CodeUnavailable || code == rpc.CodeOverloaded
}

// Close stops the Follower. After it returns, no revision is published. It does not wait for a state directory that hangs.
func (f *Follower) Close() {
	f.cancel()
	_ = f.runUnlessStateFails(func() error { // The failure has been logged.
		f.publishMutex.Lock()
		defer f.publishMutex.Unlock()
		f.file.close()
		return nil
	})
}

// Client returns the Client that Start created.
func (f *Follower) Client() *Client { return f.client }

// IsConnected reports whether the latest poll reached a leader.
func (f *Follower) IsConnected() bool { return f.isConnected.Load() }

// IsRefused reports whether the controllers refuse this process. It then gets no catalog that would show its revocation.
func (f *Follower) IsRefused() bool { return f.isRefused.Load() }

// WaitUntilConfirmed returns the Map of an administrator once the leader no longer reports that nodes may hold changes which it lacks.
func (f *Follower) WaitUntilConfirmed(ctx context.Context) (*catalog.Map, error) {
	for retryCount := 0; f.isUnconfirmed.Load(); retryCount++ {
		if !leaderBackoff.SleepContext(ctx, retryCount) {
			return nil, ErrUnconfirmed
		}
		if err := f.Sync(); err != nil && !IsControllerBusy(err) {
			return nil, err
		}
	}
	return f.Current(), nil
}

// Current implements catalog.Source.
func (f *Follower) Current() *catalog.Map { return f.published.Load().current }

// HoldsCatalogLease implements catalog.Source. RunHeartbeat renews the lease.
func (f *Follower) HoldsCatalogLease() bool {
	return f.lease.IsLive(f.Current().Revision, f.runtime.BootNow())
}

// ClusterTime implements catalog.Source. It is the latest committed value, a few seconds old at most
// while the controllers are up.
func (f *Follower) ClusterTime() time.Time { return f.clock.Load().clusterTime }

// ProjectedClusterTime implements catalog.Source.
func (f *Follower) ProjectedClusterTime() time.Time {
	sample := f.clock.Load()
	return sample.clusterTime.Add(f.runtime.BootNow().Sub(sample.advancedAt))
}

// ReferenceTime implements catalog.Source.
func (f *Follower) ReferenceTime() time.Time {
	sample := f.clock.Load()
	return sample.referenceTime.Add(f.runtime.BootNow().Sub(sample.receivedAt))
}

// ResolveAddress returns the address of a controller or node. Other processes do not listen.
func (f *Follower) ResolveAddress(peer rpc.Peer) (string, bool) {
	if peer.Role == rpc.RoleNode {
		if node := f.Current().FindNode(ring.NodeID(peer.ID)); node != nil {
			return node.Address, true
		}
	}
	return f.config.Directory.ResolveAddress(peer)
}

// ResolveController returns the address of peer if it is one of the controllers.
func ResolveController(addresses []string, peer rpc.Peer) (string, bool) {
	if peer.Role != rpc.RoleController || peer.ID == 0 || int(peer.ID) > len(addresses) {
		return "", false
	}
	return addresses[peer.ID-1], addresses[peer.ID-1] != ""
}

// Subscribe returns the current Map and calls notify after each later publication, in order and one
// call at a time. A publication may skip revisions. The next one waits for notify, which must not
// call Subscribe, Sync, WaitUntil or Close.
func (f *Follower) Subscribe(notify func(previous, current *catalog.Map)) *catalog.Map {
	f.publishMutex.Lock()
	defer f.publishMutex.Unlock()
	f.subscribers = append(f.subscribers, notify)
	return f.Current()
}

// WaitUntil returns the first Map it sees for which isReady holds, or the error of ctx.
func (f *Follower) WaitUntil(ctx context.Context, isReady func(*catalog.Map) bool) (*catalog.Map, error) {
	for {
		published := f.published.Load()
		if isReady(published.current) {
			return published.current, nil
		}
		select {
		case <-published.superseded:
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for the catalog at revision=%d: %w", published.current.Revision, ctx.Err())
		}
	}
}

// RunHeartbeat sends the result of collect to the leader at once and then every second, until Close.
func (f *Follower) RunHeartbeat(collect func() Heartbeat) {
	var clock LeaderClock
	for isAnswered := true; ; {
		for f.hasStateFailed.Load() {
			if !sched.SleepContext(f.lifetime, HeartbeatInterval) {
				return
			}
		}
		startedAt, leaseStart := time.Now(), f.runtime.BootNow()
		heartbeat := collect()
		heartbeat.Revision, heartbeat.CollectedAt = f.Current().Revision, clock.ComputeTime(startedAt)
		if !isAnswered {
			f.client.broadcastHeartbeat(&heartbeat)
		}
		reply, err := callLeader(f.client.WithTimeout(HeartbeatInterval), HeartbeatMethod, &heartbeat, HeartbeatInterval)
		if err == nil {
			clock.RecordReply(reply, time.Now())
			f.lease.Renew(reply, leaseStart, f.Current().Revision)
		}
		isAnswered = rpc.GetCode(err) != rpc.CodeUnavailable
		if err != nil && isAnswered {
			f.config.Logger.Warn("the controller refused a heartbeat", "error", err)
		}
		if !sched.SleepContext(f.lifetime, HeartbeatInterval-time.Since(startedAt)) {
			return
		}
	}
}

func applyEncodedDelta(m *catalog.Map, encoded []byte) (*catalog.Map, *catalog.Delta, error) {
	delta, err := catalog.DecodeDelta(encoded)
	if err != nil {
		return nil, nil, err
	}
	m, err = m.Apply(delta)
	return m, delta, err
}

// applyDeltas publishes the deltas of reply that are still new.
func (f *Follower) applyDeltas(reply *PollReply) error {
	f.publishMutex.Lock()
	defer f.publishMutex.Unlock()
	m, last := f.Current(), reply.Revision-catalog.Revision(reply.OmittedCount)
	if last <= m.Revision || last-m.Revision > catalog.Revision(len(reply.Deltas)) {
		return nil
	}
	deltas := reply.Deltas[len(reply.Deltas)-int(last-m.Revision):]
	hasRotation := false
	for _, encoded := range deltas {
		next, delta, err := applyEncodedDelta(m, encoded)
		if err != nil {
			return err
		}
		m, hasRotation = next, hasRotation || delta.MasterKey != 0
		if f.config.StateDirectory != "" {
			f.history.Append(delta, encoded)
		}
	}
	if hasRotation {
		// A snapshot replaces the file, which holds the secrets in plaintext or under an earlier key.
		deltas = nil
	}
	return f.publishLocked(m, deltas)
}

func (f *Follower) publishLocked(m *catalog.Map, deltas [][]byte) error {
	if f.config.StateDirectory != "" && f.lifetime.Err() == nil {
		f.startSaveCheckLocked()
		if err := f.file.save(m, deltas); err != nil {
			return err
		}
		f.recordSaveLocked()
	}
	if f.lifetime.Err() != nil {
		return rpc.Errorf(rpc.CodeUnavailable, "the follower is closed")
	}
	f.bucketAges.recordLastBucket(m.FindLastBucketID(), f.runtime.BootNow())
	previous := f.published.Swap(&publication{m, make(chan struct{})})
	close(previous.superseded)
	for _, notify := range f.subscribers {
		notify(previous.current, m)
	}
	return nil
}
