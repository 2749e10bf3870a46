package control

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
)

const (
	// probeTargetCount is the number of peers that each node probes, and so the number that probe it.
	probeTargetCount = 3
	probeTimeout     = 2 * HeartbeatInterval
)

var probeMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](rpc.NodeMethods+130, "control.probe", rpc.RoleNode)

// Prober tests whether a few other nodes accept calls. A heartbeat shows only that a node reaches the controllers.
type Prober struct {
	environment catalog.Environment
	node        ring.NodeID

	mutex   sync.Mutex
	targets map[ring.NodeID]*probeTarget
}

type probeTarget struct {
	isInFlight, hasResult bool
	failingFor            time.Duration
}

// NewProber returns the Prober of node, and registers the handler that answers the probes of others.
func NewProber(environment catalog.Environment, node ring.NodeID, mux *rpc.Mux) *Prober {
	probeMethod.HandleAsync(mux, func(_ rpc.Peer, request *rpc.Empty, respond func(*rpc.Empty, error)) { respond(request, nil) })
	return &Prober{environment: environment, node: node}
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

// Probe starts the next probes without waiting for them, and returns the results of the earlier ones.
func (p *Prober) Probe() (results []PeerProbe) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.targets
	p.targets = map[ring.NodeID]*probeTarget{}
	for _, node := range listProbeTargets(p.environment.Maps.Current(), p.node) {
		target := previous[node]
		if target == nil {
			target = new(probeTarget)
		}
		p.targets[node] = target
		if target.hasResult {
			results = append(results, PeerProbe{Node: node, FailingFor: target.failingFor})
		}
		if !target.isInFlight {
			p.sendProbeLocked(node, target)
		}
	}
	return results
}

func (p *Prober) sendProbeLocked(node ring.NodeID, target *probeTarget) {
	sentAt := p.environment.Runtime.Now()
	target.isInFlight = true
	probeMethod.Send(p.environment.Transport, rpc.NodePeer(node), &rpc.Empty{}, sentAt.Add(probeTimeout), func(_ *rpc.Empty, err error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if err == nil || rpc.GetCode(err) == rpc.CodeOverloaded {
			*target = probeTarget{hasResult: true}
			return
		}
		// A refused probe stands for the interval until the next, and a pause of this process for at most one timeout.
		target.failingFor += min(max(p.environment.Runtime.Now().Sub(sentAt), HeartbeatInterval), probeTimeout)
		target.isInFlight, target.hasResult = false, true
	})
}
