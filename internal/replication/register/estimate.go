package register

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// EstimateScan is Scan with one attempt at the first reachable primary, from lower to the end of the partition. Its result is no
// evidence: records may be missing, outdated or not chosen.
func (c *Client) EstimateScan(placement ring.Placement, lower catalog.Key, limit int) (entries []Entry, next catalog.Key, err error) {
	m := c.environment.Maps.Current()
	primary := findFirstReachable(c.environment, m, placement.Primaries())
	if primary == 0 {
		return nil, "", rpc.Errorf(rpc.CodeUnreachable, "no primary of partition=%v is reachable", placement.Partition)
	}
	request := &scanRequest{Header: header{Route: m.MakeRoute(placement, primary)}, Lower: lower, Limit: limit}
	reply, err := quorum.CallDevice(c.environment, scanMethod, request.Header.Route, request, c.environment.Runtime.Now().Add(callTimeout))
	if err != nil {
		return nil, "", err
	}
	entries = make([]Entry, len(reply.Records))
	for index, held := range reply.Records {
		entries[index].Key = held.Key
		entries[index].Record, err = held.decode()
		if err != nil {
			return nil, "", err
		}
	}
	if reply.HasMore {
		next = entries[len(entries)-1].Key.Next()
	}
	return entries, next, nil
}
