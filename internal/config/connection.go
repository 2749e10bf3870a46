package config

import (
	"context"
	"fmt"
	"log/slog"

	"ringstore/internal/catalog"
	"ringstore/internal/control"
	"ringstore/internal/pki"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
)

// Connection is the membership of a node, gateway, daemon or administrator in its cluster.
type Connection struct {
	Credentials *pki.Credentials
	// Endpoint resolves nodes through Follower. It answers no request until its Serve is called.
	Endpoint    *rpc.Endpoint
	Client      *control.Client
	Follower    *control.Follower
	Environment catalog.Environment
}

// LoadCredentials reads the credentials and checks that they were issued for role.
func (c Cluster) LoadCredentials(role rpc.Role) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(c.CredentialsPath)
	if err != nil {
		return nil, err
	}
	if peer := credentials.Peer(); peer.Role != role {
		return nil, fmt.Errorf("credentials=%q were issued to %v, expected role=%v", c.CredentialsPath, peer, role)
	}
	return credentials, nil
}

// Connect waits until the controllers answer, the cluster is initialized and the catalog is current. ctx
// bounds only that wait. stateDirectory is where a node persists the catalog, and is empty for other
// roles. The caller must Close the result.
func (c Cluster) Connect(ctx context.Context, role rpc.Role, stateDirectory string) (*Connection, error) {
	credentials, err := c.LoadCredentials(role)
	if err != nil {
		return nil, err
	}
	follower, err := control.NewFollower(control.FollowerConfig{ControllerAddresses: c.Controllers, StateDirectory: stateDirectory, Logger: slog.Default()})
	if err != nil {
		return nil, err
	}
	endpoint := rpc.NewEndpoint(credentials, follower.ResolveAddress)
	connection := &Connection{
		Credentials: credentials, Endpoint: endpoint, Follower: follower,
		Environment: catalog.Environment{Runtime: sched.System{}, Transport: endpoint, Maps: follower},
	}
	if stored := follower.Current().ClusterID; stored != "" && stored != credentials.ClusterID() {
		err = fmt.Errorf("state_directory=%q belongs to cluster_id=%q, expected %q", stateDirectory, stored, credentials.ClusterID())
	} else {
		err = follower.Start(ctx, endpoint)
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	connection.Client = follower.Client()
	return connection, nil
}

// Close stops following the catalog and closes the endpoint.
func (c *Connection) Close() {
	c.Follower.Close()
	c.Endpoint.Close()
}
