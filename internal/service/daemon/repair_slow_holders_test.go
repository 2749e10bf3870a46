package daemon

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestRepairResumesSoonAfterSlowHolderRecovers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(1)
	c.waitForCheckpoint()
	slowPeer, slowMethods := rpc.NodePeer(c.getNodeID(ring.Cold.CopyCount()-1)), []string{"blob.inventory", "blob.put_copies"}
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to == slowPeer && slices.Contains(slowMethods, method.Name)
	}
	c.requestSurveys()
	c.World.RunFor(15 * time.Minute)
	isRepaired := func() bool { return c.sumStatistics() == controlapi.Statistics{} }
	if isRepaired() {
		t.Fatal("the slow holder has left no incomplete object")
	}
	slowMethods = nil
	c.World.RunFor(90 * time.Second)
	if !isRepaired() {
		t.Errorf("statistics=%+v, expected no incomplete object 90 s after the recovery", c.sumStatistics())
	}
}
