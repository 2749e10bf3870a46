package daemon

import (
	"slices"
	"sync"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

// nodeSet holds the nodes, other than its own, that a daemon polls.
type nodeSet struct {
	mutex sync.Mutex
	// requestCounts holds the number of times that each node has asked for the daemon.
	requestCounts map[ring.NodeID]int
}

// addNode reports whether node is new.
func (s *nodeSet) addNode(node ring.NodeID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCounts[node]++
	return s.requestCounts[node] == 1
}

// removeNode keeps node, and returns false, if it has asked again since the previous call.
func (s *nodeSet) removeNode(node ring.NodeID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestCounts[node] > 1 {
		s.requestCounts[node] = 1
		return false
	}
	delete(s.requestCounts, node)
	return true
}

func (s *nodeSet) countNodes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.requestCounts)
}

// pollAssignments shows the daemon's own node that the daemon runs, and starts to work for the nodes that have asked for it.
func (d *Daemon) pollAssignments() {
	own, assigned := repair.Client{Environment: d.environment, Node: d.options.Node}, &nodeSet{requestCounts: map[ring.NodeID]int{}}
	for ; !d.stopped.IsSet(); d.waitForInterval(repair.DaemonPollInterval) {
		assignments, err := own.PollAssignments(d.options.Roles, assigned.countNodes())
		if err != nil {
			d.options.Logger.Debug("the poll for assignments failed and will be repeated", "error", err)
			continue
		}
		for _, node := range assignments.NewNodes {
			if assigned.addNode(node) {
				d.environment.Runtime.Go(func() {
					for isRemoved := false; !isRemoved; isRemoved = assigned.removeNode(node) {
						d.substituteAt(node)
					}
				})
			}
		}
	}
}

// substituteAt runs the roles that node assigns, until it assigns none or has not answered for repair.DaemonTimeout.
func (d *Daemon) substituteAt(node ring.NodeID) {
	runtime, client := d.environment.Runtime, repair.Client{Environment: d.environment, Node: node}
	worker := &Daemon{}
	defer func() { worker.Stop() }()
	for answeredAt := runtime.Now(); !d.stopped.IsSet(); d.waitForInterval(repair.DaemonPollInterval) {
		assignments, err := client.PollAssignments(d.options.Roles, 0)
		if err != nil && runtime.Now().Sub(answeredAt) < repair.DaemonTimeout {
			continue
		}
		if err != nil || len(assignments.Roles) == 0 {
			d.options.Logger.Info("the work for another node has ended", "node_id", node, "error", err)
			return
		}
		answeredAt = runtime.Now()
		if !slices.Equal(assignments.Roles, worker.options.Roles) {
			options := d.options
			options.Node, options.Roles, options.Logger = node, assignments.Roles, options.Logger.With("for_node_id", node)
			options.Logger.Info("taking over from a silent daemon", "roles", options.Roles)
			worker.Stop()
			worker = startJobs(d.clients, options)
		}
	}
}
