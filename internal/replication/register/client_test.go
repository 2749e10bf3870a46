package register

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

func TestSequenceOfOneDeviceServesAllOfItsNode(t *testing.T) {
	t.Parallel()
	world := sim.NewWorld(1)
	defer world.Close()
	m := catalogtest.UpdateDevice(catalogtest.NewMap(catalogtest.Options{PartitionCount: 1}), 2, func(d *catalog.Device) { d.Node = 1 })
	process, network, publisher := world.NewProcess(), sim.NewNetwork(world), sim.NewPublisher(world, m)
	environment, _ := sim.NewEnvironment(process, network, publisher, rpc.NodePeer(1), rpc.NewMux())
	client, expected := NewClient(environment, blob.NewClient(environment)), makeVersion(1, 7)
	client.getKnownBallot(testPlacement.Partition).ballot = expected.Ballot
	client.recordSequence(2, expected.Sequence, process.Now())
	client.recordSequence(3, expected.Sequence+1, process.Now())
	// No node has a handler, so only the cache can answer.
	isFinished := process.Run(time.Minute, func() {
		if observed, err := client.observe(m, testPlacement, observeRequest{}, process.Now().Add(time.Second)); observed != expected {
			t.Errorf("observed=%v error=%v, expected %v", observed, err, expected)
		}
	})
	if !isFinished {
		t.Error("the task did not return")
	}
}
