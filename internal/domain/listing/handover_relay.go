package listing

import (
	"slices"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// A primary without a link to any other primary still wins ballots with the handoffs. The ballots then alternate too
// quickly for either side to skip the other's handover, which also holds acknowledged updates.

// relayHandover sends request through another voter, which retryCount selects.
func (s *shard) relayHandover(placement ring.Placement, request *handoverRequest, retryCount int, deadline time.Time) (*handoverReply, error) {
	m := s.server.Maps.Current()
	relays := slices.DeleteFunc(slices.Clone(placement.Voters()), func(device ring.DeviceID) bool {
		return device == s.ballot.Device || device == request.Address.Route.Device || !s.server.IsReachable(m, device)
	})
	if len(relays) == 0 {
		return nil, rpc.Errorf(rpc.CodeUnreachable, "no voter can relay to device=%d", request.Address.Route.Device)
	}
	route := m.MakeRoute(placement, relays[retryCount%len(relays)])
	return quorum.CallDevice(s.server.Environment, relayHandoverMethod, route, request, deadline)
}

func (s *Server) handleRelayHandover(peer rpc.Peer, request *handoverRequest) (*handoverReply, error) {
	s.LearnFromRoute(peer, request.Address.Route)
	reply, err := quorum.CallDevice(s.Environment, handoverMethod, request.Address.Route, new(*request), s.makeDeadline(attemptTimeout))
	// A full send queue to a silent device also fails with rpc.CodeOverloaded, which would keep the caller waiting.
	if device := request.Address.Route.Device; err != nil && !s.IsReachable(s.Maps.Current(), device) {
		return nil, rpc.Errorf(rpc.CodeNoReply, "device=%d is suspected: %v", device, err)
	}
	return reply, err
}
