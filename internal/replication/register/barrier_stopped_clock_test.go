package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/transport/rpc"
)

// Node 1 alone holds a proposal that a restricting change forbids. Node 2 misses that change with all clocks stopped, so it keeps its
// catalog lease, and is then the only primary that can coordinate the key.
func TestCoordinatorWithStoppedClockCompletesNoProposalAfterBarrier(t *testing.T) {
	t.Parallel()
	for _, isGatewayStale := range []bool{false, true} {
		t.Run(fmt.Sprint("is_gateway_stale=", isGatewayStale), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.writeValue(firstKey, 1)
			c.crashDuringWrite(1, c.beginWrite(firstKey), 2)
			source := c.Node(2).Source
			source.KeepsCatalogLease, source.IsFrozen, c.gateway.Source.IsFrozen = true, true, isGatewayStale
			c.Node(2).Process.Pause()
			c.Network.Intercept = func(_, to rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				return 0, to == rpc.NodePeer(2)
			}
			c.completeRestriction()
			c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				return 0, from == rpc.NodePeer(1) && method.Name == "register.prepare"
			}
			c.Kill(3)
			c.Restart(1)
			c.Node(2).Process.Resume()
			value, err := c.tryReadValue(firstKey)
			if err == nil && value != 1 {
				t.Fatalf("value=%d under the old catalog, expected 1 or an error", value)
			}
			source.IsFrozen, c.gateway.Source.IsFrozen, c.Network.Intercept = false, false, nil
			c.requireActive()
			c.requireValue(firstKey, 1)
		})
	}
}
