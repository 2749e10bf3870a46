package listing

import (
	"slices"
	"sync"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// A primary without a link to any other primary still wins ballots with the handoffs. The ballots then alternate too
// quickly for either side to skip the other's handover, which also holds acknowledged updates.

// relayHandover sends request through another voter, which retryCount selects. A firewall may refuse the connections of some
// voters, so it fails with rpc.CodeNotFound only if every reachable one does.
func (s *shard) relayHandover(
	placement ring.Placement, request *handoverRequest, retryCount int, deadline time.Time,
) (reply *handoverReply, err error) {
	m := s.server.Maps.Current()
	relays := slices.DeleteFunc(slices.Clone(placement.Voters()), func(device ring.DeviceID) bool {
		return device == s.ballot.Device || device == request.Address.Route.Device || !s.server.IsReachable(m, device)
	})
	if len(relays) == 0 {
		return nil, rpc.Errorf(rpc.CodeUnreachable, "no voter can relay to device=%d", request.Address.Route.Device)
	}
	for index := range relays {
		route := m.MakeRoute(placement, relays[(retryCount+index)%len(relays)])
		reply, err = quorum.CallDevice(s.server.Environment, relayHandoverMethod, route, request, deadline)
		if rpc.GetCode(err) != rpc.CodeNotFound {
			break
		}
	}
	return reply, err
}

// handleRelayHandover fails with rpc.CodeNotFound only if no process listens at the address of the device.
func (s *Server) handleRelayHandover(peer rpc.Peer, request *handoverRequest) (*handoverReply, error) {
	s.LearnFromRoute(peer, request.Address.Route)
	reply, err := quorum.CallDevice(s.Environment, handoverMethod, request.Address.Route, new(*request), s.makeDeadline(attemptTimeout))
	if rpc.IsConnectionRefused(err) {
		return nil, rpc.Errorf(rpc.CodeNotFound, "the node of device=%d has no process: %v", request.Address.Route.Device, err)
	}
	// A full send queue to a silent device also fails with rpc.CodeOverloaded, which would keep the caller waiting.
	if device := request.Address.Route.Device; err != nil && !s.IsReachable(s.Maps.Current(), device) {
		return nil, rpc.Errorf(rpc.CodeNoReply, "device=%d is suspected: %v", device, err)
	}
	return reply, err
}

// While two primaries contend, no session lasts for maxClientDelay. So a task that outlives the session measures the silence
// of a primary whose handover is missing.

type silenceKey struct {
	partition ring.PartitionID
	device    ring.DeviceID
}

type silence struct {
	// usedAt is the last time at which a session needed the result.
	usedAt time.Time
	// hasTimedOut means that every probe has failed for maxClientDelay.
	hasTimedOut bool
}

// silenceTable has an entry for each running probeSilentPrimary.
type silenceTable struct {
	mutex   sync.Mutex
	entries map[silenceKey]*silence
}

// hasSilenceTimedOut reports whether the device of key has been silent for the last maxClientDelay. It prolongs the probes.
func (s *Server) hasSilenceTimedOut(key silenceKey) bool {
	s.silences.mutex.Lock()
	defer s.silences.mutex.Unlock()
	found := s.silences.entries[key]
	if found == nil {
		return false
	}
	found.usedAt = s.Runtime.Now()
	return found.hasTimedOut
}

// startSilenceProbes needs relays. Without them, a primary that only this node cannot reach may be the contending coordinator.
func (s *shard) startSilenceProbes(placement ring.Placement, device ring.DeviceID) {
	silences, key := &s.server.silences, silenceKey{placement.Partition, device}
	silences.mutex.Lock()
	defer silences.mutex.Unlock()
	if silences.entries[key] != nil {
		return
	}
	measured := &silence{usedAt: s.runtime.Now()}
	silences.entries[key] = measured
	s.runtime.Go(func() {
		s.probeSilentPrimary(placement, device, measured)
		silences.mutex.Lock()
		defer silences.mutex.Unlock()
		delete(silences.entries, key)
	})
}

// probeSilentPrimary returns once device is not silent, placement is outdated, or no session has used measured for callTimeout.
func (s *shard) probeSilentPrimary(placement ring.Placement, device ring.DeviceID, measured *silence) {
	deadline := s.server.makeDeadline(maxClientDelay)
	for retryCount, isUsed := 0, true; isUsed; retryCount++ {
		m, startedAt := s.server.Maps.Current(), s.runtime.Now()
		// A request with the zero ballot ends no session.
		request := &handoverRequest{Address: shardAddress{m.MakeRoute(placement, device), s.key.bucket, s.key.id}}
		_, err := s.requestHandover(placement, request, retryCount, s.server.makeDeadline(callTimeout), func() {})
		if err == nil || rpc.GetCode(err) == rpc.CodeOverloaded || quorum.CheckPlacement(s.server.Maps.Current(), placement) != nil {
			return
		}
		s.server.silences.mutex.Lock()
		measured.hasTimedOut, isUsed = !startedAt.Before(deadline), startedAt.Sub(measured.usedAt) < callTimeout
		s.server.silences.mutex.Unlock()
		handoverBackoff.Sleep(s.runtime, retryCount)
	}
}
