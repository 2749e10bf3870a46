package budget

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// waitTimeout also bounds the delay that a lost request causes.
const waitTimeout = MaxStepDelay + 2*time.Second

// Client is a daemon's access to the Budget of a node for which it works. It is safe for concurrent use.
type Client struct {
	environment catalog.Environment
	node        ring.NodeID
	// fallback applies while the node does not answer, and before rpc.GateVersion6. It has the floors of a saturated core.
	fallback *Budget
}

// NewClient returns a Client that starts no task.
func NewClient(environment catalog.Environment, node ring.NodeID) *Client {
	measureLoad := func(time.Duration) Load { return Load{ClientRate: minClientRate, UsedCores: 1} }
	return &Client{environment: environment, node: node, fallback: New(environment.Runtime, measureLoad)}
}

// WaitForStep implements Waiter.
func (c *Client) WaitForStep(step Step) {
	e := c.environment
	if e.Maps.Current().ClusterVersion.Permits(rpc.GateVersion6) {
		if _, err := WaitMethod.Call(e.Runtime, e.Transport, rpc.NodePeer(c.node), &step, e.Runtime.Now().Add(waitTimeout)); err == nil {
			return
		}
	}
	c.fallback.WaitForStep(step)
}

// WithClass returns an Environment for the clients of background work. Each node that executes one of their requests
// charges it to class, if it is an rpc.CostEstimator. No update, fence or read of a single key is.
func WithClass(environment catalog.Environment, class rpc.Class) catalog.Environment {
	environment.Transport = &backgroundTransport{Transport: environment.Transport, maps: environment.Maps, class: class}
	return environment
}

type backgroundTransport struct {
	rpc.Transport
	maps  catalog.Source
	class rpc.Class
}

func (t *backgroundTransport) Send(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	estimator, isDeferrable := request.(rpc.CostEstimator)
	if isDeferrable && estimator.EstimateCost() > 0 && t.maps.Current().ClusterVersion.Permits(rpc.GateVersion6) {
		method = method.WithClass(t.class)
	}
	t.Transport.Send(peer, method, request, deadline, done)
}
