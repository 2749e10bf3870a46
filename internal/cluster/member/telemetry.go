package member

import (
	"errors"

	"ringstore/internal/base/telemetry"
)

// CollectMetrics adds the state of the cached catalog, the certificate and the endpoint to samples.
func (c *Connection) CollectMetrics(samples telemetry.Samples) {
	m := c.Follower.Current()
	samples.AddGauge("catalog_revision", "Catalog revision that this process uses.", float64(m.Revision))
	samples.AddGauge("catalog_ring_epoch", "Ring epoch that this process uses.", float64(m.Epoch))
	samples.AddFlag("catalog_connected", "Whether the latest poll reached the controllers' leader.", c.Follower.IsConnected())
	c.Credentials.CollectMetrics(samples)
	c.Endpoint.CollectMetrics(samples)
	c.Endpoint.Load().CollectMetrics(samples)
}

// CheckLeader returns an error unless the latest poll reached the controllers' leader.
func (c *Connection) CheckLeader() error {
	if !c.Follower.IsConnected() {
		return errors.New("the controllers are unreachable or have no leader")
	}
	return nil
}

// CheckAccepted returns an error if the cluster is known to refuse the requests of this process.
func (c *Connection) CheckAccepted() error {
	if c.Follower.IsRefused() || c.Follower.Current().IsRevoked(c.Credentials.Peer()) {
		return errors.New("the credentials are revoked, or the release is below the cluster version")
	}
	return nil
}
