// Package tracer collects and evaluates what package trace records on all nodes, for `ringstore trace` and `ringstore top`.
package tracer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/cluster/trace"
	"ringstore/internal/transport/rpc"
)

const (
	// pollTimeout is long, because the batches of slow nodes matter most.
	pollTimeout = 10 * time.Second
	// finalTimeout is below the time that an interrupted command has to return.
	finalTimeout = 600 * time.Millisecond
)

// NodeBatch is a Batch whose times are on the local clock.
type NodeBatch struct {
	*trace.Batch
	Node ring.NodeID
}

// poller keeps at most one poll outstanding at each node, so a slow node delays no other.
type poller struct {
	environment  catalog.Environment
	subscription trace.Subscription

	mutex   sync.Mutex
	nodes   map[ring.NodeID]*polledNode
	batches []NodeBatch
}

type polledNode struct {
	pendingCount int
	hasAnswered  bool
	// hasGap means that the node has restarted or that the subscription has expired there.
	hasGap bool
	// err is that of the latest poll that has failed.
	err   error
	clock clockEstimate
}

// clockEstimate follows the offset of the local clock from that of a node.
type clockEstimate struct{ offset, roundTripTime time.Duration }

// addSample prefers a short round trip, which bounds the error. That preference decays, so the estimate follows a step of a clock.
func (e *clockEstimate) addSample(sentAt, receivedAt time.Time, remoteClock int64) {
	roundTripTime := max(receivedAt.Sub(sentAt), 1)
	e.roundTripTime += e.roundTripTime / 8
	if e.roundTripTime == 0 || roundTripTime <= e.roundTripTime {
		e.offset, e.roundTripTime = sentAt.Add(roundTripTime/2).Sub(time.Unix(0, remoteClock)), roundTripTime
	}
}

// startPoller subscribes to all nodes that are up. It fails if one refuses.
func startPoller(environment catalog.Environment, subscription trace.Subscription) (*poller, error) {
	if version := environment.Maps.Current().ClusterVersion; !version.Permits(rpc.GateVersion6) {
		return nil, fmt.Errorf("cluster_version=%d is below %d: finish the upgrade first", version, rpc.GateVersion6)
	}
	subscription.ID = rand.Uint64()
	p := &poller{environment: environment, subscription: subscription, nodes: map[ring.NodeID]*polledNode{}}
	p.sendPolls()
	p.waitForPolls(finalTimeout)
	if err := p.findRefusal(); err != nil {
		p.stop()
		return nil, err
	}
	return p, nil
}

func (p *poller) findRefusal() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.nodes) == 0 {
		return errors.New("no node is up")
	}
	for id, node := range p.nodes {
		if code := rpc.GetCode(node.err); node.err != nil && (code == rpc.CodeForbidden || code == rpc.CodeOverloaded) {
			return fmt.Errorf("node=%s: %w", getNodeName(p.environment.Maps.Current(), id), node.err)
		}
	}
	return nil
}

func (p *poller) sendPolls() {
	subscription := p.subscription
	for _, peer := range activity.ListUpNodes(p.environment.Maps.Current()) {
		id := ring.NodeID(peer.ID)
		if !p.beginPoll(id) {
			continue
		}
		sentAt := time.Now()
		trace.PollMethod.Send(p.environment.Transport, peer, &subscription, sentAt.Add(pollTimeout), func(batch *trace.Batch, err error) {
			p.finishPoll(id, sentAt, batch, err)
		})
	}
}

func (p *poller) beginPoll(id ring.NodeID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.nodes[id] == nil {
		p.nodes[id] = new(polledNode)
	}
	node := p.nodes[id]
	if node.pendingCount > 0 && !p.subscription.IsFinal {
		return false
	}
	node.pendingCount++
	return true
}

func (p *poller) finishPoll(id ring.NodeID, sentAt time.Time, batch *trace.Batch, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	node := p.nodes[id]
	node.pendingCount--
	if err != nil {
		node.err = err
		return
	}
	node.hasGap, node.hasAnswered = node.hasGap || batch.IsFirst && node.hasAnswered, true
	node.clock.addSample(sentAt, time.Now(), batch.Clock)
	p.batches = append(p.batches, NodeBatch{batch, id})
	batch.ShiftTimes(node.clock.offset)
}

func (p *poller) hasPendingPolls() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(p.nodes)), func(node *polledNode) bool { return node.pendingCount > 0 })
}

func (p *poller) waitForPolls(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); p.hasPendingPolls() && time.Now().Before(deadline); {
		time.Sleep(2 * time.Millisecond)
	}
}

// stop ends the subscription, and waits briefly for the last batches.
func (p *poller) stop() {
	p.subscription.IsFinal = true
	p.sendPolls()
	p.waitForPolls(finalTimeout)
}

// takeBatches returns the batches that have arrived since its last call.
func (p *poller) takeBatches() []NodeBatch {
	p.mutex.Lock()
	batches := p.batches
	p.batches = nil
	p.mutex.Unlock()
	m := p.environment.Maps.Current()
	for _, batch := range batches {
		batch.SetGateway(getNodeName(m, batch.Node), p.subscription.GroupBy)
	}
	return batches
}

// takeIncompleteNodes returns the names of the nodes with a failed poll or a gap since its last call, or with a pending poll.
func (p *poller) takeIncompleteNodes() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	names := []string{}
	for id, node := range p.nodes {
		if node.err != nil || node.hasGap || node.pendingCount > 0 {
			names = append(names, getNodeName(p.environment.Maps.Current(), id))
		}
		node.err, node.hasGap = nil, false
	}
	slices.Sort(names)
	return names
}
