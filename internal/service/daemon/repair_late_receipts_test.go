package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

func TestFragmentThatIsLostAfterCommitIsRepaired(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.skipDeviceEvents()
	isCommitted := false
	c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		isCommitted = isCommitted || method.Name == "register.update"
		isLate := to == rpc.NodePeer(c.getNodeID(c.policy.CopyCount()-1)) || isCommitted
		return 0, from.Role == rpc.RoleGateway && method.Name == "blob.put" && isLate
	}
	c.putObjects(1)
	c.World.RunFor(3 * c.Map().Settings.CheckpointInterval)
	c.requireHealth(repair.Complete)
}
