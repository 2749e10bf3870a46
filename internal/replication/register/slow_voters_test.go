package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
)

func TestAcceptsToSlowVoterAreBoundedUnlessQuorumNeedsIt(t *testing.T) {
	const writeCount, maxAcceptCount = 500, 128
	c, acceptCount := newScriptedCluster(t, swapMachine{}), 0
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.accept" || to.ID != 3 {
			return 0, false
		}
		acceptCount++
		return time.Second, false
	}
	writeConcurrently := func() error {
		return sched.TryEach(c.gateway.Process, writeCount, writeCount, func(index int) error {
			_, err := executeOperation(c.gateway, catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index)),
				operation{isWrite: true, value: 2})
			return err
		})
	}
	c.writeKeys(0, 20)
	c.World.RunFor(2 * time.Second)
	acceptCount = 0
	c.requireNoError(c.runTask(c.gateway, writeConcurrently))
	if acceptCount != maxAcceptCount {
		t.Errorf("the slow voter received %d accepts, expected %d", acceptCount, maxAcceptCount)
	}
	c.Kill(4)
	c.Kill(5)
	c.requireNoError(c.runTask(c.gateway, writeConcurrently))
}
