package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) writeKeys(first, end int) {
	for index := first; index < end; index++ {
		c.writeValue(catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index)), 1)
	}
}

func TestRecoveryProposesOnlyMissedChanges(t *testing.T) {
	t.Parallel()
	const heldCount, missedCount = 500, 10
	c := newScriptedCluster(t, swapMachine{})
	c.writeKeys(0, heldCount)
	c.World.RunFor(time.Second)
	c.Kill(3)
	c.writeKeys(heldCount, heldCount+missedCount)
	c.Restart(3)
	c.requireActive()
	c.requireNoError(c.takeCheckpoint())
	if reproposalCount := c.sumStatistics().ReproposalCount; reproposalCount > 2*missedCount {
		t.Errorf("reproposal_count=%d after missed_count=%d", reproposalCount, missedCount)
	}
}

func TestNewBallotOfSameCoordinatorProposesNoSettledChange(t *testing.T) {
	t.Parallel()
	const keyCount = 100
	c := newScriptedCluster(t, swapMachine{})
	c.writeKeys(0, keyCount)
	c.Kill(3)
	c.Restart(5)
	c.requireActive()
	for index := range keyCount {
		c.requireValue(catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index)), 1)
	}
	if statistics := c.Node(1).Server.Statistics(); statistics.BallotCount < 2 || statistics.ReproposalCount != 0 {
		t.Errorf("statistics=%+v, expected a second ballot without a re-proposal", statistics)
	}
}

func TestGatewayLearnsAllBallotsOfCoordinatorAtOnce(t *testing.T) {
	t.Parallel()
	const nodeCount, keyCount = 5, 100
	c := &scriptedCluster{t: t, Cluster: registertest.NewCluster(registertest.Options{
		Seed: 1, Machine: swapMachine{}, Catalog: catalogtest.Options{NodeCount: nodeCount, PartitionCount: 1024},
	})}
	defer c.Close()
	c.gateway = c.NewClient(rpc.RoleGateway)
	c.writeKeys(0, keyCount)
	observeCount := 0
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if from.Role == rpc.RoleGateway && method.Name == "register.observe" {
			observeCount++
		}
		return 0, false
	}
	c.gateway = c.NewClient(rpc.RoleGateway)
	c.writeKeys(0, keyCount)
	if observeCount != nodeCount {
		t.Errorf("observe_count=%d for key_count=%d, expected %d", observeCount, keyCount, nodeCount)
	}
}

func TestReadRenewsRecentVersionForWrites(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.World.RunFor(time.Minute)
	writer := c.gateway
	c.gateway = c.NewClient(rpc.RoleGateway)
	c.writeValue(firstKey, 2)
	c.gateway = writer
	var written register.ReadResult
	c.requireNoError(c.runTask(c.gateway, func() (err error) {
		written, err = c.gateway.Records.Read(firstKey, register.ReadOptions{})
		return err
	}))
	c.dropRequests("register.observe", 1, 2, 3)
	if write := c.beginWrite(secondKey); write.Origin.UploadStartVersion != written.Record.Version {
		t.Errorf("upload_start_version=%v, expected the last version=%v", write.Origin.UploadStartVersion, written.Record.Version)
	}
	c.writeValue(secondKey, 1)
}
