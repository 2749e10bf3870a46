package blob

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// The creation of the cold ring changes no hot placement, so no ordinary request fails because its sender has missed it.

// noColdRingMethod fails with rpc.CodeStaleMap if the Map of the node has a cold ring.
var noColdRingMethod = rpc.NewMethod[rpc.Empty, rpc.Empty](rpc.BlobMethods+23, "blob.confirm_no_cold_ring", writerRoles)

func (s *Server) handleConfirmNoColdRing(_ rpc.Peer, _ *rpc.Empty, respond func(*rpc.Empty, error)) {
	if m := s.environment.Maps.Current(); m.HasRing(ring.Cold) {
		respond(nil, &rpc.Error{Code: rpc.CodeStaleMap, Message: "stale map: the cold ring exists", Revision: uint64(m.Revision)})
		return
	}
	respond(&rpc.Empty{}, nil)
}

// DiscoverColdRing succeeds once the current Map has the cold ring, or a quorum of the voters of owner has none either.
func (c *Client) DiscoverColdRing(owner catalog.Key) error {
	source := c.environment.Maps
	if source.Current().HasRing(ring.Cold) {
		return nil
	}
	for deadline := c.makeExtentDeadline(); ; {
		placement, err := source.Current().Locate(owner)
		if err != nil {
			return err
		}
		round := quorum.NewRound(c.environment, noColdRingMethod, placement, deadline)
		round.Hedge, round.Check = &c.coldRingHedge, func(m *catalog.Map) error {
			if m.HasRing(ring.Cold) {
				return rpc.Errorf(rpc.CodeStaleMap, "revision=%d has the cold ring", m.Revision)
			}
			return nil
		}
		_, err = round.Run(func(*catalog.Map, ring.DeviceID) *rpc.Empty { return &rpc.Empty{} })
		if m := source.Current(); m.HasRing(ring.Cold) {
			return nil
		} else if err == nil || quorum.CheckPlacement(m, placement) == nil {
			return err
		}
	}
}

// coldRingTimeout bounds WaitForColdRing.
const coldRingTimeout = 2 * time.Second

// WaitForColdRing fetches a Map with the cold ring, unless the current one has it. The record of owner holds a cold class, so
// its primaries have such a Map, even while this process cannot reach the controllers.
func (c *Client) WaitForColdRing(owner catalog.Key) {
	source := c.environment.Maps
	if source.Current().HasRing(ring.Cold) {
		return
	}
	deadline := c.environment.Runtime.Now().Add(coldRingTimeout)
	for retryCount := 0; ; retryCount++ {
		m := source.Current()
		placement, err := m.Locate(owner.ObjectKey())
		if err != nil || m.HasRing(ring.Cold) {
			return
		}
		primaries := placement.Primaries()
		source.RequestRevision(m.Revision+1, m.DevicePeer(primaries[retryCount%len(primaries)]))
		if !c.waitBeforeRetry(retryCount, deadline) {
			return
		}
	}
}
