package daemon

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
	"ringstore/internal/transport/rpc"
)

func TestRequestCountsOfSmallMove(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Cold)
	c.putObjects(4)
	c.stopNode(c.getNodeID(11))
	c.waitForCheckpoint()
	c.World.RunFor(10 * time.Second)
	c.putObjects(1)
	// The daemon scans one primary. The node scans a quorum, and surveys the 12 new primaries and the handoff.
	expected := map[string]int{
		"register.prepare": 5, "register.status": 5, "register.changes": 5, "register.scan": 1 + 5, "blob.inventory": 12 + 1,
		"blob.put_copies": 1,
	}
	counts := map[string]int{}
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		isForeignScan := method.Name == "register.scan" &&
			reflect.ValueOf(request).Elem().FieldByName("Header").FieldByName("Route").Interface().(catalog.Route).Partition != c.partition
		if method.Name == "blob.inventory" && len(getInventoryQuery(request).Blobs) == 0 {
			counts["holder_probe"]++
		} else if expected[method.Name] > 0 && !isForeignScan {
			counts[method.Name]++
		}
		return 0, false
	}
	c.removeDevice(11)
	c.carryOverSurvey()
	c.waitUntil("move", c.isMoveReported)
	expected["holder_probe"] = 12 * len(c.reports)
	if !maps.Equal(counts, expected) {
		t.Errorf("request_counts=%v, expected %v", counts, expected)
	}
	c.requireHealth(repair.Complete)
}

func TestDaemonCopiesPartitionOfSeveralPages(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(repair.PageLength + 1)
	c.waitForCheckpoint()
	counts := c.countDaemonRequests()
	c.removeDevice(1)
	c.waitUntil("move", c.isMoveReported)
	if counts[putCopyCount] != len(c.contents) {
		t.Errorf("daemon_request_counts=%v, expected %d copies", counts, len(c.contents))
	}
}

func TestVerificationDoesNotStopTheCopying(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.limitDaemons()
	c.putObjects(2)
	c.dropRequests("redundancy.finish_moves")
	c.removeDevice(1)
	c.World.RunFor(2 * time.Second)
	// The request for the aborted move is unanswered for 30 s.
	counts, current := c.countDaemonRequests(), c.getPlacement().Current
	next := slices.Clone(current)
	next[2] = slices.Max(slices.DeleteFunc(ring.List{6, 7, 8, 9, 10, 11}, func(device ring.DeviceID) bool {
		return slices.Contains(current, device)
	}))
	c.Publisher.Publish(catalogtest.SetPlacement(c.Map(), c.partition, current, next))
	c.World.RunFor(5 * time.Second)
	if counts[putCopyCount] != 2 {
		t.Errorf("daemon_request_counts=%v, expected 2 copies", counts)
	}
}

func TestCheckpointWaitsOneIntervalForExpectedMove(t *testing.T) {
	t.Parallel()
	m, partition := catalogtest.NewMap(catalogtest.Options{SpareNodeCount: 1, PartitionCount: 2}), ring.MakePartitionID(ring.Hot, 0)
	state, now := &changedPartition{}, time.Unix(1, 0)
	state.work.Partition = partition
	m = catalogtest.UpdateDevice(m, catalogtest.GetPlacement(m, partition).Current[1],
		func(device *catalog.Device) { device.IsRemoved = true })
	if state.awaitsMove(m, now) {
		t.Error("the checkpoint waits although the ring does not move")
	}
	m = catalogtest.StartReplacement(m, partition+1, 0, ring.DeviceID(len(m.Devices)-1))
	if first, later := state.awaitsMove(m, now), state.awaitsMove(m, now.Add(m.Settings.CheckpointInterval)); !first || later {
		t.Errorf("awaitsMove=%v at first and %v after the interval, expected true and false", first, later)
	}
}

func TestCheckpointFollowsTheLastMoveAtOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	m := *c.Map()
	m.Settings.CheckpointInterval, m.Revision = time.Hour, m.Revision+1
	c.Publisher.Publish(&m)
	c.World.RunFor(time.Minute)
	c.putObjects(2)
	c.removeDevice(1)
	c.waitUntil("move", c.isMoveReported)
	c.World.RunFor(time.Minute)
	counts := c.countDaemonRequests()
	c.commitMove()
	c.World.RunFor(10 * time.Second)
	if counts["register.checkpoint"] != 1 {
		t.Errorf("daemon_request_counts=%v, expected one checkpoint", counts)
	}
}
