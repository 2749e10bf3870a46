package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// A false suspicion sends a request to a second primary. If each preempted recovery then moved on to the next
// primary, it would preempt another one, and the contention would outlast its cause.
func TestPrimariesStopPreemptingEachOtherAfterPowerLoss(t *testing.T) {
	const recoveryTimeout = 10 * time.Second
	for seed := range uint64(20) {
		c := &scriptedCluster{t: t, Cluster: registertest.NewCluster(registertest.Options{
			Seed: seed, Machine: swapMachine{}, Catalog: catalogtest.Options{NodeCount: 12, PartitionCount: 1},
		})}
		c.gateway = c.NewClient(rpc.RoleGateway)
		for index := range 20 {
			c.writeValue(catalog.MakeObjectKey(catalogtest.ColdBucket, fmt.Sprint(index)), 1)
		}
		c.Network.MaxDelay, c.Network.FalseSuspicionRate = 100*time.Millisecond, 0.1
		for _, node := range c.Nodes {
			c.Restart(node.ID)
		}
		c.RestartWithLoss(3, nil)
		c.RestartWithLoss(4, nil)
		c.WaitUntilActive(time.Second)
		c.Network.FalseSuspicionRate = 0
		if !c.WaitUntilActive(recoveryTimeout) {
			t.Errorf("seed=%d: replicas are still recovering after %v of simulated time", seed, recoveryTimeout)
		}
		c.Close()
	}
}
