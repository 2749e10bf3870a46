package jobs

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	// QueryTimeout bounds a call that does no work of a job.
	QueryTimeout = 5 * time.Second
	// WorkTimeout is the time after which a step starts no further read.
	WorkTimeout = 10 * time.Second
	// StepTimeout bounds a call that does one step of a job.
	StepTimeout = 2 * time.Minute
)

// Client calls the Server of one node. Every call makes one attempt.
type Client struct {
	Environment catalog.Environment
	Node        ring.NodeID
}

// CallNode calls method on the node of c.
func CallNode[Input, Output rpc.Message](c Client, method *rpc.Method[Input, Output], input Input, timeout time.Duration) (Output, error) {
	runtime, peer := c.Environment.Runtime, rpc.NodePeer(c.Node)
	output, err := method.Call(runtime, c.Environment.Transport, peer, input, runtime.Now().Add(timeout))
	c.Environment.LearnFromError(peer, err)
	return output, err
}

// Poll publishes the status of the node's daemon, and returns the jobs that have work.
func (c Client) Poll(status *DaemonStatus) ([]Name, error) {
	reply, err := CallNode(c, pollMethod, status, QueryTimeout)
	if err != nil {
		return nil, err
	}
	return reply.Jobs, nil
}

// RunStep makes the next due Worker of job do one step.
func (c Client) RunStep(job Name) (*StepResult, error) {
	return CallNode(c, stepMethod, &stepRequest{Job: job}, StepTimeout)
}

// GetStatus requires the administrator's role.
func (c Client) GetStatus() (*NodeStatus, error) {
	return CallNode(c, statusMethod, &rpc.Empty{}, QueryTimeout)
}
