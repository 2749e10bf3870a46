package listing

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
)

// Until rpc.GateDurableShardMove, a move may remove a primary that holds acknowledged updates. The replicas remember such
// devices in memory, and a session also asks those that its own replica or a reply names.

func (s *shard) listFormerPrimaries() ring.List { return s.coordinator.FormerPrimaries() }

// makeHandoverReply returns a reply without updates that names the former primaries which route.Device knows.
func (s *Server) makeHandoverReply(route catalog.Route) *handoverReply {
	return &handoverReply{FormerPrimaries: s.coordinators.ListFormerPrimaries(route.Device, route.Partition)}
}

// openNextSession sends the shard a scan of no names, which succeeds only after a later session has collected its handovers.
func (s *shard) openNextSession(deadline time.Time) error {
	_, err := callShard(s.server.caller, scanMethod, s.key, deadline, func(_ *catalog.Map, address shardAddress) (*scanRequest, error) {
		return &scanRequest{Address: address, From: table.EndOfNames, Limit: 1}, nil
	})
	return err
}
