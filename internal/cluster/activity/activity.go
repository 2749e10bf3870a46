// Package activity lets the web console read request counts and repair backlogs from the nodes, over the
// cluster's own transport. A gateway process accepts no calls, so it forwards its counts to a node.
package activity

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

const (
	callTimeout     = time.Second
	forwardInterval = 250 * time.Millisecond
)

var (
	reportMethod  = rpc.NewMethod[rpc.Empty, Report](rpc.NodeMethods+128, "activity.get_report", rpc.OperatorRoles)
	forwardMethod = rpc.NewMethod[Traffic, rpc.Empty](rpc.NodeMethods+129, "activity.forward_traffic", rpc.RoleGateway)
)

// RegisterHandlers serves the reports of a node. collect returns one with the node's own Traffic.
func RegisterHandlers(mux *rpc.Mux, collect func() *Report) {
	var mutex sync.Mutex
	var forwarded Traffic
	processID := rand.Uint64()
	forwardMethod.Handle(mux, func(_ rpc.Peer, increase *Traffic) (*rpc.Empty, error) {
		mutex.Lock()
		defer mutex.Unlock()
		forwarded.AddIncrease(&Traffic{}, increase)
		return &rpc.Empty{}, nil
	})
	reportMethod.Handle(mux, func(rpc.Peer, *rpc.Empty) (*Report, error) {
		report := collect()
		report.ProcessID = processID
		mutex.Lock()
		defer mutex.Unlock()
		report.Traffic.AddIncrease(&Traffic{}, &forwarded)
		return report, nil
	})
}

// ListUpNodes returns the nodes that are not marked down.
func ListUpNodes(m *catalog.Map) (peers []rpc.Peer) {
	for node := range m.AllNodes() {
		if !node.IsDown {
			peers = append(peers, rpc.NodePeer(node.ID))
		}
	}
	return peers
}

// FetchReports asks all nodes that are up at once. silentCount is the number that did not answer.
func FetchReports(environment catalog.Environment) (reports map[rpc.Peer]*Report, silentCount int) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	reports, deadline := map[rpc.Peer]*Report{}, time.Now().Add(callTimeout)
	peers := ListUpNodes(environment.Maps.Current())
	for _, peer := range peers {
		calls.Add(1)
		reportMethod.Send(environment.Transport, peer, &rpc.Empty{}, deadline, func(report *Report, err error) {
			defer calls.Done()
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				reports[peer] = report
			}
		})
	}
	calls.Wait()
	return reports, len(peers) - len(reports)
}

// ForwardTraffic sends each increase of getTraffic to the first reachable node, until ctx ends.
func ForwardTraffic(ctx context.Context, environment catalog.Environment, getTraffic func() Traffic) {
	var previous Traffic
	for sched.SleepContext(ctx, forwardInterval) {
		current, increase := getTraffic(), new(Traffic)
		if current == previous {
			continue
		}
		increase.AddIncrease(&previous, &current)
		previous = current
		for _, peer := range ListUpNodes(environment.Maps.Current()) {
			if !environment.Transport.IsSuspected(peer) {
				// A failed call may have been counted, so it is not repeated.
				forwardMethod.Send(environment.Transport, peer, increase, time.Now().Add(callTimeout), func(*rpc.Empty, error) {})
				break
			}
		}
	}
}
