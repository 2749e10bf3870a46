package repair

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/guard"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

const (
	// DaemonPollInterval is the mean time between two calls of Client.PollAssignments.
	DaemonPollInterval = 2 * time.Second
	// DaemonTimeout is the time without a poll after which a daemon counts as silent.
	DaemonTimeout = 15 * time.Second
	// A search for substitutes asks searchWidth nodes in each searchInterval, and pauses for DaemonTimeout after all of them.
	searchInterval = 2 * time.Second
	searchWidth    = 16
	offerTimeout   = time.Second
)

// roleState is what a node knows of one daemon role.
type roleState struct {
	// polledAt is the time of the last poll of the node's own daemon, or zero.
	polledAt time.Time
	// substitute is the node whose daemon may act in the role, or 0. substituteSeenAt is the time of its assignment or last poll.
	substitute       ring.NodeID
	substituteSeenAt time.Time
	isSubstituting   bool
}

// substitutes has the daemon of another node take over each role for which the node's own daemon is silent, until that
// polls again. It needs no controller. Safety does not depend on it: the node checks every request of either daemon.
type substitutes struct {
	environment catalog.Environment
	node        ring.NodeID
	startedAt   time.Time
	// candidates holds the nodes that the current search has not asked. It belongs to the task of searchUntil.
	candidates []ring.NodeID

	mutex sync.Mutex
	roles map[string]*roleState
	// pending holds the assignments to the node's own daemon that it has not fetched.
	pending map[ring.NodeID][]string
	// assignedCount is the number of other nodes for which the node's own daemon works.
	assignedCount int
}

func newSubstitutes(environment catalog.Environment, node ring.NodeID) *substitutes {
	s := &substitutes{
		environment: environment, node: node, startedAt: environment.Runtime.Now(),
		roles: map[string]*roleState{}, pending: map[ring.NodeID][]string{},
	}
	for _, role := range config.ListDaemonRoles() {
		s.roles[role] = &roleState{}
	}
	return s
}

func (s *substitutes) isRecent(seenAt time.Time) bool {
	return s.environment.Runtime.Now().Sub(seenAt) < DaemonTimeout
}

func (s *substitutes) isSilent(state *roleState) bool {
	return !s.isRecent(state.polledAt) && !s.isRecent(s.startedAt)
}

// listRoles returns the roles for which isSelected holds. It calls isSelected under s.mutex.
func (s *substitutes) listRoles(isSelected func(role string, state *roleState) bool) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(config.ListDaemonRoles(), func(role string) bool { return !isSelected(role, s.roles[role]) })
}

func (s *substitutes) isSubstitute(daemon rpc.Peer) bool {
	return len(s.listRoles(func(_ string, state *roleState) bool {
		return state.substitute != 0 && state.substitute == ring.NodeID(daemon.ID)
	})) > 0
}

// listSilentRoles omits a role that the node's daemon has never had, unless repair needs it.
func (s *substitutes) listSilentRoles() (silent, unserved []string) {
	hasColdRing := s.environment.Maps.Current().HasRing(ring.Cold)
	silent = s.listRoles(func(role string, state *roleState) bool {
		isExpected := !state.polledAt.IsZero() || role == config.RoleReplicator || role == config.RoleReconstructor && hasColdRing
		return isExpected && s.isSilent(state)
	})
	return silent, s.listRoles(func(role string, state *roleState) bool {
		return slices.Contains(silent, role) && (!state.isSubstituting || !s.isRecent(state.substituteSeenAt))
	})
}

func (s *substitutes) handlePoll(caller rpc.Peer, poll *assignmentPoll) (*Assignments, error) {
	now, daemon := s.environment.Runtime.Now(), ring.NodeID(caller.ID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reply := &Assignments{}
	for _, role := range poll.Roles {
		switch state := s.roles[role]; {
		case state == nil:
			return nil, rpc.Errorf(rpc.CodeInvalid, "unknown role=%.64q", role)
		case daemon == s.node:
			*state = roleState{polledAt: now}
		case daemon == state.substitute:
			state.substituteSeenAt, state.isSubstituting = now, true
		default:
			continue
		}
		reply.Roles = append(reply.Roles, role)
	}
	if daemon != s.node {
		return reply, nil
	}
	// Each role may run in a process of its own.
	isPolled := func(role string) bool { return slices.Contains(poll.Roles, role) }
	for _, node := range slices.Sorted(maps.Keys(s.pending)) {
		if slices.ContainsFunc(s.pending[node], isPolled) && len(reply.NewNodes) < maxListLength {
			reply.NewNodes = append(reply.NewNodes, node)
			s.pending[node] = slices.DeleteFunc(s.pending[node], isPolled)
			if len(s.pending[node]) == 0 {
				delete(s.pending, node)
			}
		}
	}
	s.assignedCount = poll.AssignedCount + len(reply.NewNodes)
	return reply, nil
}

// handleRequest offers those of the requested roles for which the node's own daemon has polled lately.
func (s *substitutes) handleRequest(caller rpc.Peer, request *substituteRequest) (*substituteOffer, error) {
	now := s.environment.Runtime.Now()
	offer := &substituteOffer{Roles: s.listRoles(func(role string, state *roleState) bool {
		return slices.Contains(request.Roles, role) && now.Sub(state.polledAt) < 2*DaemonPollInterval
	})}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if node := ring.NodeID(caller.ID); request.IsAssignment && len(offer.Roles) > 0 {
		s.pending[node] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.pending[node], offer.Roles))))
	}
	offer.AssignedCount = s.assignedCount + len(s.pending)
	return offer, nil
}

func (s *substitutes) needsSubstitute(_ string, state *roleState) bool {
	return s.isSilent(state) && !s.isRecent(state.substituteSeenAt)
}

func (s *substitutes) searchUntil(stopped *sched.Event) {
	runtime := s.environment.Runtime
	for delay := DaemonTimeout; guard.AssignsSubstitutes && !stopped.Wait(runtime, runtime.Now().Add(delay)); {
		delay = sched.Jitter(runtime, searchInterval)
		roles := s.listRoles(s.needsSubstitute)
		if len(roles) == 0 {
			s.candidates = nil
		} else if !s.assignRoles(roles) && len(s.candidates) == 0 {
			delay = DaemonTimeout
		}
	}
}

// drawCandidates returns random nodes that the current search has not asked.
func (s *substitutes) drawCandidates() (drawn []ring.NodeID) {
	if len(s.candidates) == 0 {
		for node := range s.environment.Maps.Current().AllNodes() {
			if node.ID != s.node && !node.IsDown && !node.IsRevoked {
				s.candidates = append(s.candidates, node.ID)
			}
		}
	}
	for len(drawn) < searchWidth && len(s.candidates) > 0 {
		index := int(s.environment.Runtime.Uint64() % uint64(len(s.candidates)))
		drawn = append(drawn, s.candidates[index])
		s.candidates = slices.Delete(s.candidates, index, index+1)
	}
	return drawn
}

// requestOffer returns an empty offer after a failure.
func (s *substitutes) requestOffer(node ring.NodeID, request *substituteRequest) *substituteOffer {
	runtime := s.environment.Runtime
	offer, err := substituteMethod.Call(runtime, s.environment.Transport, rpc.NodePeer(node), request, runtime.Now().Add(offerTimeout))
	if err != nil {
		return &substituteOffer{}
	}
	return offer
}

// assignRoles gives roles to the candidate that offers most of them and works for the fewest nodes.
func (s *substitutes) assignRoles(roles []string) (isAssigned bool) {
	drawn := s.drawCandidates()
	offers := make([]*substituteOffer, len(drawn))
	sched.ForEach(s.environment.Runtime, len(drawn), searchWidth, func(index int) {
		offers[index] = s.requestOffer(drawn[index], &substituteRequest{Roles: roles})
	})
	if len(offers) == 0 {
		return false
	}
	best := slices.MinFunc(offers, func(a, b *substituteOffer) int {
		return cmp.Or(cmp.Compare(len(b.Roles), len(a.Roles)), cmp.Compare(a.AssignedCount, b.AssignedCount))
	})
	node := drawn[slices.Index(offers, best)]
	// The substitute is admitted before its daemon can learn of the assignment.
	roles = s.listRoles(func(role string, state *roleState) bool {
		isSelected := slices.Contains(best.Roles, role) && s.needsSubstitute(role, state)
		if isSelected {
			state.substitute, state.substituteSeenAt, state.isSubstituting = node, s.environment.Runtime.Now(), false
		}
		return isSelected
	})
	if len(roles) == 0 {
		return false
	}
	slog.Warn("the daemon is silent, and that of another node takes over", "node_id", s.node, "roles", roles, "substitute_node_id", node)
	// A substitute that never polls is replaced after DaemonTimeout.
	s.requestOffer(node, &substituteRequest{Roles: roles, IsAssignment: true})
	return true
}
