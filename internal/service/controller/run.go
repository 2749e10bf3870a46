package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/base/sched"
	"ringstore/internal/base/telemetry"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const defaultElectionTimeout = time.Second

type controller struct {
	options   Options
	id        uint32
	logger    *slog.Logger
	endpoint  *rpc.Endpoint
	directory *controlapi.Directory
	store     *raftstore.Store
	writes    writeTimer
	transport *gatedTransport
	machine   *stateMachine
	raft      *raft.Raft
	peers     peerTable
	digests   digestTable
	masterKey *keyring.File
	// isBlank means that neither this controller nor one that it reaches has a log, so none can know a revocation.
	isBlank atomic.Bool
	// isAdmitted means that the controller has caught up with a leader since it started.
	isAdmitted atomic.Bool
	// leader is nil unless the controller leads and has applied the entries of all earlier terms.
	leader atomic.Pointer[leader]
	// initialAddress is the entry of directory for this controller at its start.
	initialAddress string
	// unknownCallerID is 0, or a controller that has sent a probe and that directory lacks.
	unknownCallerID atomic.Uint32
}

// Run serves as one controller until ctx ends, and then returns nil. Controllers that all have empty
// disks form a new Raft group, whose catalog an administrator then initializes or restores.
func Run(ctx context.Context, options Options) error {
	options.ElectionTimeout, options.Logger = cmp.Or(options.ElectionTimeout, defaultElectionTimeout), cmp.Or(options.Logger, slog.Default())
	options.supportedVersion = cmp.Or(options.supportedVersion, rpc.SupportedClusterVersion)
	options.stallTimeout = cmp.Or(options.stallTimeout, defaultStallTimeout)
	if options.readBootClock == nil {
		options.readBootClock = sched.System{}.BootNow
	}
	directory := controlapi.OpenDirectory(options.Credentials, options.ControllerAddresses)
	for {
		listener, err := options.listen(directory.Current())
		if err != nil {
			return err
		}
		options.Listener, options.ListenAddress = nil, listener.Addr().String()
		if isQuarantined, err := serveDirectory(ctx, options, directory, listener); err != nil || !isQuarantined {
			return err
		}
	}
}

// serveDirectory returns early, after it has emptied the data directory, if the state there proves unusable.
func serveDirectory(
	ctx context.Context, options Options, directory *controlapi.Directory, listener net.Listener,
) (isQuarantined bool, err error) {
	defer listener.Close()
	c := &controller{
		options: options, id: options.Credentials.Peer().ID, logger: options.Logger, machine: newStateMachine(options.supportedVersion),
		directory: directory, initialAddress: directory.Current().FindAddress(options.Credentials.Peer().ID),
	}
	c.masterKey, err = keyring.OpenFile(options.MasterKeyPath, options.Credentials.ClusterID())
	if err != nil {
		return false, err
	}
	c.store, err = options.openStore(&c.writes)
	if err != nil {
		return false, err
	}
	err = c.serveUnlessStalled(ctx, listener)
	if errors.Is(err, errDiskStalled) {
		return false, err
	}
	defer c.store.Close()
	if errors.Is(err, raftstore.ErrLostDisk) {
		return true, c.store.Quarantine(err)
	}
	return false, err
}

func (c *controller) serve(ctx context.Context, listener net.Listener) error {
	options := c.options
	c.endpoint = rpc.NewEndpoint(options.Credentials, c.resolveAddress)
	defer c.endpoint.Close()
	c.endpoint.SetDialer(options.dialer)
	c.endpoint.SetRevocationCheck(func(peer rpc.Peer) bool { return c.machine.getMap().IsRevoked(peer) })
	c.endpoint.SetNonceLookup(func(peer rpc.Peer) (uint64, bool) { return c.machine.getMap().FindNonce(peer) })
	c.endpoint.SetClusterVersions(options.supportedVersion, func() rpc.ClusterVersion { return c.machine.getMap().ClusterVersion })

	// The controller outlives ctx by the time that it takes to transfer leadership.
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	if err := c.startRaft(lifetime, listener.Addr()); err != nil {
		return fmt.Errorf("start Raft in data_directory=%q: %w", options.DataDirectory, err)
	}
	var tasks sync.WaitGroup
	mux := c.newMux()
	if options.Authority != nil {
		c.serveCredentials(mux)
		tasks.Go(func() { c.renewOwnCertificate(lifetime) })
	}
	c.endpoint.Serve(listener, mux)
	defer telemetry.RegisterSource(c.collectMetrics)()
	telemetry.SetReadinessCheck(ctx, c.checkReadiness)
	c.logger.Info("controller started", "controller_id", c.id, "address", listener.Addr().String(), "last_index", c.raft.LastIndex())

	defer context.AfterFunc(ctx, func() {
		c.transferLeadership(lifetime, func(uint32) bool { return true })
		stop()
	})()
	tasks.Go(func() { c.watchLeadership(lifetime) })
	tasks.Go(func() { c.watchClockSkew(lifetime) })
	tasks.Go(func() { c.watchSlowDisk(lifetime) })
	tasks.Go(func() { c.computeDigests(lifetime) })
	tasks.Go(func() { c.limitLogSize(lifetime) })
	err := c.watchPeers(lifetime)
	stop()
	tasks.Wait()
	return cmp.Or(err, c.raft.Shutdown().Error())
}

func (o *Options) openStore(writes *writeTimer) (*raftstore.Store, error) {
	return raftstore.Open(raftstore.Options{
		Credentials: o.Credentials, ControllerCount: len(o.ControllerAddresses), DataDirectory: o.DataDirectory, AllowEmpty: o.AllowEmpty,
		StartWrite: writes.startWrite, SyncFile: o.syncFile,
	}, o.Logger)
}

func (o *Options) listen(set catalog.ControllerSet) (net.Listener, error) {
	peer, count := o.Credentials.Peer(), len(set.ListIDs())
	address, found := controlapi.ResolveController(set.Addresses, peer)
	switch err := checkNotRemoved(set, peer.ID); {
	case err != nil:
		return nil, err
	case count%2 == 0 && set.Version == 0:
		return nil, fmt.Errorf("controller_count=%d: expected an odd number, normally 3 or 5", count)
	case !found:
		return nil, fmt.Errorf("the credentials were issued to %v, expected one of controller_count=%d controllers", peer, count)
	case o.Listener != nil:
		return o.Listener, nil
	}
	return net.Listen("tcp", cmp.Or(o.ListenAddress, address))
}

func (c *controller) startRaft(ctx context.Context, address net.Addr) (err error) {
	config := raft.DefaultConfig()
	config.LocalID, config.Logger = raftstore.FormatServerID(c.id), raftstore.NewLogger(c.logger)
	timeout := c.options.ElectionTimeout
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout, config.CommitTimeout = timeout, timeout, timeout, timeout/4
	config.SnapshotInterval = cmp.Or(c.options.snapshotInterval, 30*time.Second)
	config.SnapshotThreshold = cmp.Or(c.options.snapshotThreshold, 4096)
	config.TrailingLogs = config.SnapshotThreshold / 2
	config.BatchApplyCh = true
	c.transport = newGatedTransport(ctx, c.endpoint, address, c.store.GroupID, config.Logger)
	c.transport.isDiskStalled = c.isDiskStalled
	if c.options.observeTerms != nil {
		c.options.observeTerms(&c.transport.terms)
	}
	c.raft, err = raft.NewRaft(config, c.machine, c.store, c.store, c.store.Snapshots(), c.transport)
	c.transport.owner.Store(c.raft)
	return err
}

// Options configures one controller.
type Options struct {
	// Credentials names the cluster and the ID of the controller, from 1.
	Credentials *pki.Credentials
	// Authority signs the certificates of joins and renewals. Without it, the controller serves neither.
	Authority *pki.Authority
	// MasterKeyPath is where the controller keeps the master key. The file need not exist.
	MasterKeyPath string
	// ControllerAddresses holds the address of the controller with ID i at index i-1, until the
	// controlapi.Directory of Credentials holds a later set.
	ControllerAddresses []string
	// ListenAddress defaults to the controller's entry of ControllerAddresses. One port serves both
	// RPC and Raft.
	ListenAddress string
	// Listener, if set, is used in place of ListenAddress. Run closes it.
	Listener      net.Listener
	DataDirectory string
	// AllowEmpty permits a DataDirectory without a Raft log, which is otherwise a missing mount.
	AllowEmpty bool
	// ElectionTimeout defaults to 1 s.
	ElectionTimeout time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger

	// Raft takes a snapshot at most every snapshotInterval, after snapshotThreshold entries.
	snapshotInterval  time.Duration
	snapshotThreshold uint64
	// followerTimeout defaults to witnessDelayFactor times ElectionTimeout.
	followerTimeout time.Duration
	// transferTimeout defaults to transferTimeoutFactor times ElectionTimeout.
	transferTimeout time.Duration
	// stallTimeout defaults to defaultStallTimeout.
	stallTimeout time.Duration
	// syncFile, if set, replaces os.File.Sync for the Raft log.
	syncFile func(*os.File) error
	// dialer, if set, replaces TCP.
	dialer rpc.Dialer
	// nodeTransport, if set, replaces the endpoint for the requests to nodes.
	nodeTransport rpc.Transport
	// supportedVersion defaults to rpc.SupportedClusterVersion.
	supportedVersion rpc.ClusterVersion
	// readWallClock, if set, replaces time.Now in probe replies.
	readWallClock func() time.Time
	// observeTerms, if set, receives the confirmed terms of the controller before Raft starts.
	observeTerms func(*confirmedTerms)
	// readBootClock defaults to sched.System.BootNow.
	readBootClock func() time.Time
}

const (
	// maxLogGrowth bounds the log between snapshots, which Raft schedules by the number of entries alone.
	maxLogGrowth = 64 << 20
	// minTrailingEntryCount is what a log that has exceeded maxLogGrowth keeps for controllers that are behind.
	minTrailingEntryCount = 8
)

// limitLogSize runs until ctx ends.
func (c *controller) limitLogSize(ctx context.Context) {
	for baseSize := int64(0); sched.SleepContext(ctx, c.options.ElectionTimeout); {
		baseSize = min(baseSize, c.store.Size())
		mustErase := c.machine.dueSnapshotCount.Load() > 0
		if c.store.Size() < baseSize+maxLogGrowth && !mustErase || !c.isAdmitted.Load() {
			continue
		}
		normal := c.raft.ReloadableConfig()
		reduced := normal
		reduced.TrailingLogs = minTrailingEntryCount
		if mustErase {
			reduced.TrailingLogs = 0
			c.machine.dueSnapshotCount.Add(-1)
		}
		if err := cmp.Or(c.raft.ReloadConfig(reduced), c.raft.Snapshot().Error(), c.raft.ReloadConfig(normal)); err != nil {
			c.logger.Warn("could not compact the Raft log", "size", c.store.Size(), "error", err)
		}
		baseSize = c.store.Size()
	}
}
