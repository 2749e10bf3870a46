package register

import (
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// FindDivergentKeys compares one page of the records of all primaries, from the key lower on. It returns the
// keys that differ at or below the checkpoint, which only a fault outside the fault model can cause. next is
// the lower bound of the following page, or empty after the last.
func (c *Client) FindDivergentKeys(placement ring.Placement, lower catalog.Key) (divergent []catalog.Key, next catalog.Key, err error) {
	scans := newRound(c.environment, scanMethod, placement, placement.Primaries())
	replies, err := scans.Run(func(m *catalog.Map, device ring.DeviceID) *scanRequest {
		return &scanRequest{Header: header{Route: m.MakeRoute(placement, device)}, Lower: lower, Limit: recordBatchSize}
	})
	if err != nil {
		return nil, "", err
	}
	keys, next := mergeScannedKeys(replies, recordBatchSize)
	m := c.environment.Maps.Current()
	return slices.DeleteFunc(keys, func(key catalog.Key) bool {
		// Each primary removes the records of a finished bucket at its own time.
		bucket := m.FindBucket(key.Bucket())
		return bucket == nil || bucket.IsFinished() || !isDivergent(replies, key)
	}), next, nil
}

// isDivergent treats a tombstone as absent. It ignores a key that a later checkpoint has yet to compare.
func isDivergent(replies quorum.Votes[*readReply], key catalog.Key) bool {
	var highest version.Version
	checkpoint, liveVersions := version.Highest, make([]version.Version, len(replies))
	for index, v := range replies {
		held := findHeld(v.Reply.Records, key)
		checkpoint, highest = version.Min(checkpoint, v.Reply.Markers.CompleteThrough), version.Max(highest, held.Version)
		if !held.IsTombstone {
			liveVersions[index] = held.Version
		}
	}
	return !checkpoint.Less(highest) && len(slices.Compact(liveVersions)) > 1
}

// RewriteKeys makes the coordinator propose again what a read of all primaries returns for each of the
// distinct keys. The next checkpoint gives the result to every primary.
func (c *Client) RewriteKeys(placement ring.Placement, keys []catalog.Key) error {
	_, err := callPlacement(c, rewriteMethod, placement, callTimeout, func(route catalog.Route) *rewriteRequest {
		return &rewriteRequest{route, keys}
	})
	return err
}

func (s *Server) handleRewrite(caller rpc.Peer, request *rewriteRequest) (*rpc.Empty, error) {
	if len(request.Keys) > recordBatchSize {
		return nil, rpc.Errorf(rpc.CodeInvalid, "key_count=%d exceeds %d", len(request.Keys), recordBatchSize)
	}
	c, err := s.findCoordinator(caller, request.Route)
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, c.withKeysLocked(request.Keys, s.environment.Runtime.Now().Add(callTimeout), func() error {
		// The local record may be the wrong one. The primaries validate the keys.
		views, err := c.readQuorum(request.Keys, c.placement.Primaries(), func(*readReply) bool { return true })
		if err == nil {
			err = c.checkNotSuperseded(views)
		}
		if err != nil {
			return err
		}
		indexes := make([]int, len(views))
		for index := range indexes {
			indexes[index] = index
		}
		return c.repropose(makeChanges(request.Keys), indexes, views)
	})
}
