package blob

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// A version that its own proposal has replaced has no replica. The silent device could not complete a quorum for it.
func TestConfirmationOfInlineReplicasAwaitsOnlyDecisiveDevice(t *testing.T) {
	t.Parallel()
	const delay = time.Second
	c := newTestCluster(t, 1, ring.Hot, 14)
	stored, _ := c.uploadBlob(100)
	absentID, _ := c.generateContents(0)
	slow := rpc.NodePeer(c.publisher.Latest().FindDevice(c.placement.Current[0]).Node)
	c.network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if to == slow {
			return delay, false
		}
		return 0, false
	}
	for _, id := range []ID{absentID, stored.Ref.ID} {
		startedAt, isConfirmed := c.world.Now(), false
		c.requireSuccess(func() error {
			isConfirmed = c.client.ConfirmInlineReplicas(Name{Owner: c.owner, ID: id}, c.gateway.Now().Add(2*delay))
			return nil
		})
		if duration, isStored := c.world.Now().Sub(startedAt), id != absentID; isConfirmed != isStored || duration >= delay != isStored {
			t.Errorf("is_stored=%t is_confirmed=%t duration=%v", isStored, isConfirmed, duration)
		}
	}
}
