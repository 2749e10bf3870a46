package removal

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	queryTimeout = 5 * time.Second
	// A handler starts no further evidence or page after workTimeout.
	workTimeout = 10 * time.Second
	jobTimeout  = 2 * time.Minute
)

// Client calls the Server of one node. Every call makes one attempt.
type Client struct {
	Environment catalog.Environment
	Node        ring.NodeID
}

func callNode[Input, Output rpc.Message](c Client, method *rpc.Method[Input, Output], input Input, timeout time.Duration) (Output, error) {
	runtime, peer := c.Environment.Runtime, rpc.NodePeer(c.Node)
	output, err := method.Call(runtime, c.Environment.Transport, peer, input, runtime.Now().Add(timeout))
	c.Environment.LearnFromError(peer, err)
	return output, err
}

// Poll publishes the status of the node's daemon, and returns the jobs that have work.
func (c Client) Poll(status *DaemonStatus) ([]Job, error) {
	reply, err := callNode(c, pollMethod, status, queryTimeout)
	if err != nil {
		return nil, err
	}
	return reply.Jobs, nil
}

// Plan returns the next candidates of job. It returns the same Plan until Remove has served it.
func (c Client) Plan(job Job) (*Plan, error) {
	return callNode(c, planMethod, &planRequest{job}, jobTimeout)
}

// Remove is the only way to remove data that no client has asked to delete.
func (c Client) Remove(request *Request) (*Result, error) {
	return callNode(c, removeMethod, request, jobTimeout)
}

// GetStatus requires the administrator's role.
func (c Client) GetStatus() (*NodeStatus, error) {
	return callNode(c, statusMethod, &rpc.Empty{}, queryTimeout)
}

// QueryLog may read all logs of the node. It requires the administrator's role.
func (c Client) QueryLog(query LogQuery) (*LogPage, error) {
	return callNode(c, logMethod, &query, jobTimeout)
}
