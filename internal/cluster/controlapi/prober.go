package controlapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	// probeTargetCount is the number of peers that each node probes, and so the number that probe it.
	probeTargetCount = 3
	probeTimeout     = 2 * HeartbeatInterval
	// probeInterval follows a successful probe. Each probe costs a TLS handshake.
	probeInterval = 10 * time.Second
	// A probe that ends maxProbeLateness after its timeout shows that this process was not running.
	maxProbeLateness = 250 * time.Millisecond
)

// Prober tests whether a few other nodes accept connections. A heartbeat shows only that a node reaches the controllers.
type Prober struct {
	endpoint *rpc.Endpoint
	follower *Follower

	mutex   sync.Mutex
	targets map[ring.NodeID]*probeTarget
}

type probeTarget struct {
	address               string
	isInFlight, hasResult bool
	failingFor            time.Duration
	dueAt                 time.Time
}

// NewProber returns the Prober of the node that owns endpoint.
func NewProber(endpoint *rpc.Endpoint, follower *Follower) *Prober {
	return &Prober{endpoint: endpoint, follower: follower}
}

// listProbeTargets spreads the targets evenly over the nodes that send heartbeats, because nodes with
// adjacent IDs often share a rack.
func listProbeTargets(m *catalog.Map, prober ring.NodeID) (targets []ring.NodeID) {
	var nodes []ring.NodeID
	for node := range m.AllNodes() {
		if !node.IsRevoked && (!node.IsDown || node.IsUnreachable) {
			nodes = append(nodes, node.ID)
		}
	}
	index, otherCount := slices.Index(nodes, prober), len(nodes)-1
	if index < 0 {
		return nil
	}
	targetCount := min(probeTargetCount, otherCount)
	for step := range targetCount {
		targets = append(targets, nodes[(index+1+step*otherCount/targetCount)%len(nodes)])
	}
	return targets
}

// Probe starts the probes that are due, and returns the results of the earlier ones. It is called once per heartbeat.
func (p *Prober) Probe(ctx context.Context) (results []PeerProbe) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m, previous := p.follower.Current(), p.targets
	p.targets = map[ring.NodeID]*probeTarget{}
	for _, node := range listProbeTargets(m, ring.NodeID(p.endpoint.Peer().ID)) {
		target := previous[node]
		if address := m.Nodes[node].Address; target == nil || target.address != address {
			target = &probeTarget{address: address}
		}
		p.targets[node] = target
		if target.hasResult {
			results = append(results, PeerProbe{Node: node, FailingFor: target.failingFor})
		}
		if !target.isInFlight && time.Now().After(target.dueAt) {
			target.isInFlight = true
			go p.probeNode(ctx, node, target)
		}
	}
	return results
}

func (p *Prober) probeNode(ctx context.Context, node ring.NodeID, target *probeTarget) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := p.endpoint.ProbeAddress(ctx, rpc.NodePeer(node))

	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.recordResult(startedAt, time.Since(startedAt), err)
}

func (t *probeTarget) recordResult(startedAt time.Time, duration time.Duration, err error) {
	t.isInFlight, t.hasResult = false, true
	switch {
	case err == nil:
		t.failingFor, t.dueAt = 0, startedAt.Add(probeInterval)
	case duration >= probeTimeout+maxProbeLateness:
		// A process that lacks processor time learns nothing about the link.
		t.hasResult, t.failingFor = false, 0
	default:
		// A refused probe stands for the interval until the next.
		t.failingFor += min(max(duration, HeartbeatInterval), probeTimeout)
	}
}
