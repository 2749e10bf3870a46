package blob

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// ConfirmInlineReplicas reports whether a quorum of the voters of a hot partition holds the blob name, which has one extent.
// Unlike a survey, it waits for no slow device that cannot change the result.
func (c *Client) ConfirmInlineReplicas(name Name, deadline time.Time) bool {
	placement, err := c.locateOwner(name.Owner)
	if err != nil {
		return false
	}
	round := quorum.NewRound(c.environment, inventoryMethod, placement, deadline)
	round.Hedge = &c.inventoryHedge
	round.IsUnusable = func(page *InventoryPage) bool { return len(page.Copies) == 0 || !page.Copies[0].IsLive() }
	round.IsSufficient = func(votes quorum.Votes[*InventoryPage]) bool {
		return placement.HasQuorum(func(device ring.DeviceID) bool {
			return slices.ContainsFunc(votes, func(vote quorum.Vote[*InventoryPage]) bool {
				return vote.Device == device && !round.IsUnusable(vote.Reply)
			})
		})
	}
	round.Check = func(*catalog.Map) error {
		mayHoldReplica := func(device ring.DeviceID) bool {
			return !round.Votes().Contains(device) || !round.IsUnusable(round.Votes().Find(device).Reply)
		}
		if !placement.HasQuorum(mayHoldReplica) {
			return rpc.Errorf(rpc.CodeNotFound, "no quorum of partition=%v holds blob=%v", placement.Partition, name.ID)
		}
		return nil
	}
	_, err = round.Run(func(m *catalog.Map, device ring.DeviceID) *inventoryRequest {
		return &inventoryRequest{Route: m.MakeRoute(placement, device), Query: Query{Blobs: []Name{name}}}
	})
	return err == nil
}
