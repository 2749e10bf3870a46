package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// skipDeviceEvents lets the early checkpoints after the start of the daemons end, and then elects a coordinator.
func (c *testCluster) skipDeviceEvents() {
	c.World.RunFor(2 * eventDuration)
	c.putObjects(1)
	c.World.RunFor(c.Map().Settings.GetCheckpointDeferral() + 10*time.Second)
}

// putObjectsWithout writes while the node at position receives no write.
func (c *testCluster) putObjectsWithout(position, count int) {
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, to == rpc.NodePeer(c.getNodeID(position)) && (method.Name == "blob.put" || method.Name == "register.accept")
	}
	c.putObjects(count)
	c.World.RunFor(time.Second)
	c.Network.Intercept = nil
}

func (c *testCluster) listUnconfirmed(generation register.Generation) (page *register.ChangePage) {
	client := c.NewClient(rpc.RoleDaemon)
	if err := c.runTask(client.Process, func() (err error) {
		page, err = client.Records.ListUnconfirmedChanges(c.partition, version.Version{}, generation)
		return err
	}); err != nil {
		c.t.Fatal(err)
	}
	return page
}

func (c *testCluster) computeGeneration() register.Generation {
	return register.ComputeGeneration(c.Map(), c.getPlacement())
}

func TestConfirmedWritesShareCheckpointsAndNeedNoSurvey(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.skipDeviceEvents()
		counts := map[string]int{}
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			counts[method.Name]++
			return 0, false
		}
		settings := c.Map().Settings
		for range 40 {
			c.putObjects(1)
			c.World.RunFor(settings.CheckpointInterval)
		}
		c.World.RunFor(settings.GetCheckpointDeferral())
		if counts["register.checkpoint"] > 7 || counts["register.list_changes"] > 7 || counts["blob.inventory"] != 0 ||
			counts["register.status"] != 0 {
			t.Errorf("requests=%v, expected at most 7 checkpoints and no survey", counts)
		}
		if keys := c.listUnconfirmed(0).Keys; len(keys) > 0 {
			t.Errorf("key_count=%d without a checkpoint after the deferral", len(keys))
		}
	})
}

func TestUnconfirmedWritesAreRepairedBeforeTheirDeferredCheckpoint(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.skipDeviceEvents()
		c.putObjectsWithout(c.policy.CopyCount()-1, 2)
		c.putObjects(2)
		c.World.RunFor(3 * c.Map().Settings.CheckpointInterval)
		c.requireHealth(repair.Complete)
	})
}

func TestConfirmedWriteDoesNotHideUnconfirmedWriteOfItsKey(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.killDaemons()
		c.putObjectsWithout(c.policy.CopyCount()-1, 2)
		c.World.RunFor(time.Minute)
		clear(c.contents)
		c.putObjects(4)
		if keys := c.listUnconfirmed(c.computeGeneration()).Keys; len(keys) != 2 {
			t.Errorf("keys=%v, expected the 2 that were overwritten", keys)
		}
	})
}

func TestLossOfDataVoidsReceipts(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.killDaemons()
		c.putObjects(2)
		before := c.computeGeneration()
		c.RestartWithLoss(c.getNodeID(c.policy.CopyCount()-1), nil)
		c.WaitUntilActive(time.Minute)
		if keys := c.listUnconfirmed(c.computeGeneration()).Keys; len(keys) != 2 {
			t.Errorf("keys=%v, expected both", keys)
		}
		c.putObjects(1)
		page := c.listUnconfirmed(c.computeGeneration())
		if len(page.Keys) != 2 {
			t.Errorf("keys=%v, expected the 2 from before the loss", page.Keys)
		}
		client := c.NewClient(rpc.RoleDaemon)
		if c.runTask(client.Process, func() error { return client.Records.CheckpointConfirmed(c.partition, page.Through, before) }) == nil {
			t.Error("a checkpoint has relied on receipts from before the loss")
		}
	})
}

func TestCheckpointRefusesReceiptsWhileSurveyKnowsLaterRevision(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.killDaemons()
	c.putObjects(1)
	client, page := c.NewClient(rpc.RoleDaemon), c.listUnconfirmed(c.computeGeneration())
	environment, later := client.Environment, *c.Map()
	later.Revision++
	environment.Maps = fixedMap{Source: environment.Maps, m: &later}
	err := c.runTask(client.Process, func() error {
		if _, _, err := register.NewClient(environment, client.Blobs).Scan(c.partition, "", "", 1, register.ReadOptions{}); err != nil {
			t.Error(err)
		}
		return client.Records.CheckpointConfirmed(c.partition, page.Through, c.computeGeneration())
	})
	if err == nil {
		t.Error("primaries that lack the revision of a survey have relied on receipts")
	}
}

type fixedMap struct {
	catalog.Source
	m *catalog.Map
}

func (f fixedMap) Current() *catalog.Map { return f.m }

func TestCheckpointIsNotDeferredWhilePrimaryLacksRecord(t *testing.T) {
	t.Parallel()
	runForPolicies(t, func(t *testing.T, c *testCluster) {
		c.skipDeviceEvents()
		c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, to == rpc.NodePeer(c.getNodeID(1)) && method.Name == "register.accept"
		}
		c.putObjects(1)
		c.World.RunFor(2 * c.Map().Settings.CheckpointInterval)
		if keys := c.listUnconfirmed(0).Keys; len(keys) > 0 {
			t.Errorf("keys=%v have no checkpoint", keys)
		}
	})
}
