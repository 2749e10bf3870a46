package register

import (
	"bytes"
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
		bucket := m.FindKeyBucket(key)
		return bucket == nil || bucket.IsFinished() || !isDivergent(replies, key)
	}), next, nil
}

// isDivergent treats a tombstone as absent. It ignores a key that a later checkpoint has yet to compare.
func isDivergent(replies quorum.Votes[*readReply], key catalog.Key) bool {
	var highest version.Version
	checkpoint, liveVersions := version.Highest, make([]version.Version, len(replies))
	values := make([][]byte, len(replies))
	for index, v := range replies {
		held := findHeld(v.Reply.Records, key)
		checkpoint, highest = version.Min(checkpoint, v.Reply.Markers.CompleteThrough), version.Max(highest, held.Version)
		if !held.IsTombstone {
			liveVersions[index] = held.Version
			// A record that does not decode differs from one that does.
			if record, _ := held.decode(); record != nil {
				values[index] = record.State.Value
			}
		}
	}
	return !checkpoint.Less(highest) && (len(slices.Compact(liveVersions)) > 1 || len(slices.CompactFunc(values, bytes.Equal)) > 1)
}

// RewriteKeys makes the coordinator propose again what a read of all primaries returns for each of the
// distinct keys. The next checkpoint gives the result to every primary.
func (c *Client) RewriteKeys(placement ring.Placement, keys []catalog.Key) error {
	_, err := callPlacement(c, rewriteMethod, placement, callTimeout, func(route catalog.Route) *rewriteRequest {
		return &rewriteRequest{route, keys}
	})
	return err
}

// adoptMajorityContents gives each view the contents that most of the primaries with its version hold.
func (c *coordinator) adoptMajorityContents(keys []catalog.Key, views []view) error {
	replies, err := callDevices(c, fetchMethod, c.placement.Primaries(), func(h header) *readRequest {
		return &readRequest{Header: h, Keys: keys, WithHistory: true}
	})
	for index := 0; err == nil && index < len(views); index++ {
		var records []*Record
		for _, v := range replies {
			// A record that does not decode has no vote.
			if record, _ := v.Reply.Records[index].decode(); record != nil && record.Version == views[index].record.GetVersion() {
				records = append(records, record)
			}
		}
		if len(records) > 0 {
			views[index].record, err = selectMajority(keys[index], records)
		}
	}
	return err
}

func selectMajority(key catalog.Key, records []*Record) (*Record, error) {
	for _, candidate := range records {
		holderCount := 0
		for _, other := range records {
			if bytes.Equal(candidate.State.Value, other.State.Value) {
				holderCount++
			}
		}
		if 2*holderCount > len(records) {
			return candidate, nil
		}
	}
	return nil, rpc.Errorf(rpc.CodeCorrupt, "no majority of the primaries agrees on version=%v of key=%v", records[0].Version, key)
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
		views, err := c.readQuorum(request.Keys, c.placement.Primaries())
		if err == nil {
			err = c.checkNotSuperseded(views)
		}
		if err == nil {
			err = c.adoptMajorityContents(request.Keys, views)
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
