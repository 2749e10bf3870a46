// Package member connects a process to its cluster: credentials, transport, controllers and the cached catalog.
package member

import (
	"context"
	"fmt"
	"log/slog"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/trace"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// Connection is the membership of a node, gateway, daemon or administrator in its cluster.
type Connection struct {
	Credentials *pki.Credentials
	// Endpoint resolves nodes through Follower. It answers no request until its Serve is called.
	Endpoint    *rpc.Endpoint
	Client      *controlapi.Client
	Follower    *controlapi.Follower
	Environment catalog.Environment

	stopRenewal context.CancelFunc
}

// Connect waits until the controllers answer, the cluster is initialized and the catalog is current. All roles but the administrator
// also wait for rpc.MinClusterVersion. ctx bounds only those waits. stateDirectory is where a node persists the catalog,
// and is empty for other roles. The caller must Close the result.
func Connect(ctx context.Context, settings config.Cluster, role rpc.Role, stateDirectory string) (*Connection, error) {
	credentials, err := settings.LoadCredentials(role)
	if err != nil {
		return nil, err
	}
	return ConnectWithCredentials(ctx, controlapi.OpenDirectory(credentials, settings.Controllers), credentials, stateDirectory)
}

// ConnectWithCredentials is Connect for credentials that the caller uses too. The connection renews them.
func ConnectWithCredentials(
	ctx context.Context, directory *controlapi.Directory, credentials *pki.Credentials, stateDirectory string,
) (*Connection, error) {
	follower, err := controlapi.NewFollower(controlapi.FollowerConfig{
		Directory: directory, StateDirectory: stateDirectory, Logger: slog.Default(),
	})
	if err != nil {
		return nil, err
	}
	endpoint := rpc.NewEndpoint(credentials, follower.ResolveAddress)
	endpoint.SetRevocationCheck(func(peer rpc.Peer) bool { return follower.Current().IsRevoked(peer) })
	endpoint.SetNonceLookup(func(peer rpc.Peer) (uint64, bool) { return follower.Current().FindNonce(peer) })
	endpoint.SetClusterVersions(rpc.SupportedClusterVersion, func() rpc.ClusterVersion { return follower.Current().ClusterVersion })
	lifetime, stopRenewal := context.WithCancel(context.WithoutCancel(ctx))
	connection := &Connection{
		Credentials: credentials, Endpoint: endpoint, Follower: follower, stopRenewal: stopRenewal,
		Environment: catalog.Environment{Runtime: trace.Process.WrapRuntime(endpoint.Runtime()), Transport: endpoint, Maps: follower},
	}
	// The certificate may become due during the wait for the initialization.
	go credentials.RunRenewal(lifetime, controlapi.NewDirectoryClient(sched.System{}, endpoint, directory).RenewCertificate)
	if stored := follower.Current().ClusterID; stored != "" && stored != credentials.ClusterID() {
		err = fmt.Errorf("state_directory=%q belongs to cluster_id=%q, expected %q", stateDirectory, stored, credentials.ClusterID())
	} else {
		err = follower.Start(ctx, endpoint)
	}
	if err == nil {
		err = checkControllerReleases(endpoint, follower.Current())
	}
	// An administrator must be able to find and revoke the nodes that prevent the activation.
	if err == nil && !credentials.Peer().Role.IsOperator() {
		err = waitForMinClusterVersion(ctx, follower)
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	if !credentials.Peer().Role.IsOperator() {
		follower.Subscribe(logEpochChange)
		connection.Environment.Load = endpoint.Load()
		go connection.Environment.RunLoadMonitor()
	}
	connection.Client = follower.Client()
	return connection, nil
}

// checkControllerReleases refuses a cluster that an earlier release still serves with protocols which this one lacks.
func checkControllerReleases(endpoint *rpc.Endpoint, m *catalog.Map) error {
	for peer, supported := range endpoint.ListPeerVersions() {
		if peer.Role == rpc.RoleController && supported < rpc.SupportedClusterVersion && !m.IsMigrated() {
			return rpc.NewRunningClusterError(peer, supported)
		}
	}
	return nil
}

// waitForMinClusterVersion relies on the polls of follower, whose connection tells the leader which version this process supports.
func waitForMinClusterVersion(ctx context.Context, follower *controlapi.Follower) error {
	versionErr := follower.Current().ClusterVersion.CheckMinimum()
	if versionErr == nil {
		return nil
	}
	slog.Warn("waiting for the activation of a cluster version", "error", versionErr)
	if _, err := follower.WaitUntil(ctx, func(m *catalog.Map) bool { return m.ClusterVersion.CheckMinimum() == nil }); err != nil {
		return fmt.Errorf("%w: %w", versionErr, err)
	}
	return nil
}

func logEpochChange(previous, current *catalog.Map) {
	if current.Epoch != previous.Epoch {
		slog.Info("ring epoch applied", "epoch", current.Epoch)
	}
}

// Close stops following the catalog and closes the endpoint.
func (c *Connection) Close() {
	c.stopRenewal()
	c.Endpoint.Load().Stop()
	c.Follower.Close()
	c.Endpoint.Close()
}
