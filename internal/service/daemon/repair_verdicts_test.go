package daemon

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

// canStop returns the verdict of `node can-stop` on the nodes at positions.
func (c *testCluster) canStop(positions ...int) (canStop bool) {
	c.t.Helper()
	status, selector := &controlapi.Status{}, admin.StopSelector{}
	for _, node := range c.Nodes {
		server := c.servers[node.ID]
		status.Nodes = append(status.Nodes, controlapi.NodeStatus{
			ID: node.ID, IsDown: c.Map().FindNode(node.ID).IsDown, HasHeartbeat: true,
			Repair: server.DescribeRepair(), Statistics: server.Statistics(),
		})
		status.Redundancy.MisplacedObjectCount += server.DescribeRepair().MisplacedObjectCount
	}
	for _, position := range positions {
		selector.Names = append(selector.Names, c.Map().FindNode(c.getNodeID(position)).Name)
	}
	client := c.NewClient(rpc.RoleAdmin)
	if err := c.runTask(client.Process, func() error {
		verdict, err := admin.JudgeStop(client.Environment, reporter{testCluster: c}, status, selector)
		canStop = err == nil && verdict.CanStop
		return err
	}); err != nil {
		c.t.Fatal(err)
	}
	return canStop
}

// No evidence covers a copy on a handoff, and repair may reach the partition long after that has lost its disk.
func TestCopyOnHandoffPermitsNoStopOnceItsPrimaryIsUp(t *testing.T) {
	t.Parallel()
	c := newTestClusterWithNodes(t, 1, ring.Cold, 14)
	// These four leave the hot partition its quorum.
	hot := c.Map().Rings[ring.Hot].Placement(0).Current
	positions := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, func(position int) bool {
		return slices.Contains(hot, c.getPlacement().Current[position])
	})[:4]
	primary := c.getNodeID(11)
	c.stopNode(primary)
	c.putObjects(3)
	c.waitForCheckpoint()
	if !c.canStop(positions[0]) {
		t.Fatal("one node cannot stop beside a primary that is down")
	}
	c.killDaemons()
	c.Restart(primary)
	for position := ring.Cold.CopyCount(); position < len(c.getPlacement().Current); position++ {
		c.RestartWithLoss(c.getNodeID(position), nil)
	}
	c.WaitUntilActive(time.Minute)
	c.requireHealth(repair.Degraded)
	if c.canStop(positions...) {
		t.Fatal("four nodes can stop, which leaves 7 fragments")
	}
	c.restartDaemons()
	c.waitUntil("the nodes can stop", func() bool { return c.canStop(positions...) })
	c.requireHealth(repair.Complete)
}

// The resumed daemon counts one degraded object as before, but its substitute has replaced that count by 0.
func TestResumedDaemonStoresItsCountBeforeCheckpoint(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	owner := c.getNodeID(0)
	putDegradedObject := func() {
		c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			isRefusing := slices.Index(c.getPlacement().Current, ring.DeviceID(to.ID)) >= ring.Cold.CopyCount()-1
			return 0, strings.HasPrefix(method.Name, "blob.put") && isRefusing || method.Name == "redundancy.exchange_surveys"
		}
		clear(c.contents)
		c.putObjects(1)
	}
	putDegradedObject()
	c.waitForCheckpoint()
	c.daemons[owner].Pause()
	c.Network.Intercept = nil
	c.waitForStatistics(controlapi.Statistics{})
	for _, process := range c.daemons {
		process.Pause()
	}
	putDegradedObject()
	c.daemons[owner].Resume()
	c.waitForCheckpoint()
	c.requireHealth(repair.Degraded)
	if statistics := c.sumStatistics(); statistics.DegradedObjectCount != 1 {
		t.Errorf("statistics=%+v, expected one degraded object", statistics)
	}
}
