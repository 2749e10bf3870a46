// Package controller runs one of the 3 or 5 processes that replicate the cluster's state with Raft.
// Its subpackages make the decisions, without I/O: state is the replicated state machine, monitor is
// the leader's volatile state, and scheduler chooses the ring changes.
package controller

import (
	"log/slog"
	"net"
	"os"
	"time"

	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// Options configures one controller.
type Options struct {
	// Credentials names the cluster and the ID of the controller, from 1.
	Credentials *pki.Credentials
	// Authority signs the certificates of joins and renewals. Without it, the controller serves neither.
	Authority *pki.Authority
	// MasterKeyPath is where the controller keeps the master key. The file need not exist.
	MasterKeyPath string
	// ControllerAddresses holds the address of the controller with ID i at index i-1. Its length
	// never changes; an address may.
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
	// followerTimeout defaults to followerTimeoutFactor times ElectionTimeout.
	followerTimeout time.Duration
	// transferTimeout defaults to transferTimeoutFactor times ElectionTimeout.
	transferTimeout time.Duration
	// stallTimeout defaults to defaultStallTimeout.
	stallTimeout time.Duration
	// syncFile, if set, replaces os.File.Sync for the Raft log.
	syncFile func(*os.File) error
	// nodeTransport, if set, replaces the endpoint for the requests to nodes.
	nodeTransport rpc.Transport
	// supportedVersion defaults to rpc.SupportedClusterVersion.
	supportedVersion rpc.ClusterVersion
	// readWallClock, if set, replaces time.Now in probe replies.
	readWallClock func() time.Time
	// readBootClock defaults to sched.System.BootNow.
	readBootClock func() time.Time
}
