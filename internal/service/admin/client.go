// Package admin holds the administrative operations of a cluster, by name instead of by ID. It prints
// nothing: every result is a value with a JSON form.
package admin

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

const (
	// DefaultTimeout covers an election among the controllers.
	DefaultTimeout = 15 * time.Second
	// InitializationTimeout covers building the largest rings.
	InitializationTimeout = 5 * time.Minute
	// querySyncTimeout bounds the wait for the controllers in a query that needs only the nodes.
	querySyncTimeout = time.Second
)

// Client administers one cluster. It is safe for concurrent use.
type Client struct {
	*controlapi.Client
	configuration config.Admin
	credentials   *pki.Credentials
	timeout       time.Duration
	// endpoint reaches only the controllers, so it works before the cluster is initialized.
	endpoint *rpc.Endpoint

	mutex      sync.Mutex
	connection *member.Connection
}

// Open loads the credentials and renews them if that is due. timeout bounds each call to the
// controllers. The caller must Close the result.
func Open(configuration config.Admin, timeout time.Duration) (*Client, error) {
	credentials, err := configuration.LoadAdminCredentials()
	if err != nil {
		return nil, err
	}
	directory := controlapi.OpenDirectory(credentials, configuration.Controllers)
	endpoint := rpc.NewEndpoint(credentials, directory.ResolveAddress)
	client := controlapi.NewDirectoryClient(sched.System{}, endpoint, directory).WithTimeout(timeout)
	// Most administrators lack the authority, and the controllers say when they need it.
	if authority, err := pki.LoadAuthority(configuration.AuthorityPath); err == nil {
		client = client.WithAuthorityProof(authority.ProvePossession(credentials.Peer()))
	}
	if credentials.IsRenewalDue(time.Now()) {
		if err := credentials.Renew(client.RenewCertificate); err != nil {
			slog.Warn("could not renew the certificate", "expires_at", credentials.ExpiresAt(), "error", err)
		}
	}
	return &Client{Client: client, credentials: credentials, configuration: configuration, timeout: timeout, endpoint: endpoint}, nil
}

// Identity returns the administrator that the credentials name.
func (c *Client) Identity() rpc.Peer { return c.credentials.Peer() }

// RequireAdministrator refuses action, which is a verb phrase, to an observer.
func (c *Client) RequireAdministrator(action string) error {
	if c.Identity().Role == rpc.RoleObserver {
		return rpc.Errorf(rpc.CodeForbidden, "identity=%v is read-only, and may not %s", c.Identity(), action)
	}
	return nil
}

// Close closes all connections.
func (c *Client) Close() {
	c.endpoint.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connection != nil {
		c.connection.Close()
	}
}

// Connect returns the connection that follows the catalog and reaches the nodes. Its Map contains every
// change committed before the call. The Client owns it.
func (c *Client) Connect(ctx context.Context) (*member.Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	connection, err := c.connectUnconfirmed(ctx)
	if err != nil {
		return connection, err
	}
	return connection, waitForWitnesses(ctx, connection.Follower)
}

// waitForWitnesses keeps a command from using the catalog of controllers that may have been rolled back.
func waitForWitnesses(ctx context.Context, follower *controlapi.Follower) error {
	_, err := follower.WaitUntilConfirmed(ctx)
	return err
}

func (c *Client) connectUnconfirmed(ctx context.Context) (*member.Connection, error) {
	connection, isNew, err := c.openConnection(ctx)
	if isNew {
		return connection, err
	}
	return connection, PollUntil(ctx, 100*time.Millisecond, func() (bool, error) {
		err := connection.Follower.Sync()
		return rpc.GetCode(err) != rpc.CodeUnavailable, err
	})
}

// connectForQuery is Connect for a query that only the nodes answer. If the controllers do not answer
// within querySyncTimeout, an existing connection keeps its last Map, as the nodes do.
func (c *Client) connectForQuery(ctx context.Context) (*member.Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	connection, isNew, err := c.openConnection(ctx)
	if err != nil {
		return nil, err
	}
	if isNew {
		return connection, waitForWitnesses(ctx, connection.Follower)
	}
	synced := make(chan error, 1)
	go func() { synced <- connection.Follower.Sync() }()
	select {
	case <-synced:
	case <-time.After(querySyncTimeout):
	}
	return connection, nil
}

// openConnection returns isNew if the call has tried to open the connection. Only then can it fail.
func (c *Client) openConnection(ctx context.Context) (_ *member.Connection, isNew bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isNew = c.connection == nil
	if isNew {
		c.connection, err = member.ConnectWithCredentials(ctx, c.Directory(), c.credentials, "")
	}
	return c.connection, isNew, err
}

// FetchMap returns a Map that contains every change committed before the call. After a restart of all controllers,
// it waits until the nodes have confirmed that.
func (c *Client) FetchMap(ctx context.Context) (*catalog.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	connection, err := c.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return connection.Follower.WaitUntilConfirmed(ctx)
}

// FetchUnconfirmedMap is FetchMap for the commands that recover from a loss of most nodes.
func (c *Client) FetchUnconfirmedMap(ctx context.Context) (*catalog.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	connection, err := c.connectUnconfirmed(ctx)
	if err != nil {
		return nil, err
	}
	return connection.Follower.Current(), nil
}
