package removal_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

func (c *testCluster) setDevicesFull(isFull bool) {
	for _, device := range c.getPlacement().Current {
		c.Node(ring.NodeID(device)).Store.SetFull(isFull)
	}
}

func TestAbandonedWritesLeaveTheReserve(t *testing.T) {
	t.Parallel()
	const writeCount = 150
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(1)
	c.setDevicesFull(true)
	// abandonWrites returns the number of keys with a record, apart from that of the object.
	abandonWrites := func(class blob.Class) int {
		for index := range writeCount {
			key := catalog.MakeObjectKey(c.bucket, fmt.Sprintf("%d-%-1000d", class, index))
			write := callGateway(c, func() (register.Write, error) { return c.gateway.Records.Begin(key, class) })
			c.requireNoError(c.runTask(c.gateway.Process, func() error { c.gateway.Records.Abandon(write); return nil }))
		}
		c.World.RunFor(10 * time.Second)
		return c.readInventory().recordCount/c.makeInventory(0, 0, 1).recordCount - 1
	}
	// Each record holds its name twice, and a node uses 256 KiB.
	bufferedCount, totalCount := abandonWrites(blob.Buffered), abandonWrites(blob.Streamed)
	if bufferedCount == 0 || bufferedCount > 65 || totalCount <= bufferedCount || totalCount > 130 {
		t.Errorf("buffered_count=%d total_count=%d, expected 1 to 65, and more up to 130", bufferedCount, totalCount)
	}
	c.setDevicesFull(false)
	c.World.RunFor(30 * time.Second)
	requireEqual(c, "record_count", c.readInventory().recordCount, c.makeInventory(0, 0, 1+2*writeCount).recordCount)
}

func TestUploadThatAllDevicesRefuseLeavesNoRecord(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.setDevicesFull(true)
		for _, size := range []int{100_000, streamedSize} {
			c.requirePutError(object.PutInput{Target: c.makeTarget("refused"), Payload: makePayload(make([]byte, size))}, object.CodeSlowDown)
		}
		c.World.RunFor(10 * time.Second)
		requireEqual(c, "inventory", c.readInventory(), inventory{})
	})
}

func TestUploadThatOneDeviceStoresIsFreedOnFullDevices(t *testing.T) {
	runForPolicies(t, func(c *testCluster) {
		c.setDevicesFull(true)
		c.Node(c.getNodeID(1)).Store.SetFull(false)
		c.requirePutError(object.PutInput{Target: c.makeTarget("refused"), Payload: makePayload(make([]byte, 2<<20))}, object.CodeSlowDown)
		c.World.RunFor(time.Second)
		requireEqual(c, "live_count", c.readInventory().liveCount, 1)
		c.startDaemons()
		c.waitUntil("the copy is freed", func() bool { return c.readInventory().liveCount == 0 })
	})
}

// Two devices have space. Their copies of refused uploads cannot be freed once the abandonments have used their share of the reserve.
func TestRefusedUploadsDoNotFillTheDevicesWithSpace(t *testing.T) {
	t.Parallel()
	const uploadCount, maxLiveCount = 200, 4
	for _, size := range []int{100_000, 1<<20 + 1} {
		c := newTestCluster(t, 1, ring.Hot)
		c.setDevicesFull(true)
		for _, position := range []int{3, 4} {
			c.Node(c.getNodeID(position)).Store.SetFull(false)
		}
		c.startDaemons()
		for index := range uploadCount {
			target := c.makeTarget(fmt.Sprintf("%-1000d", index))
			c.requirePutError(object.PutInput{Target: target, Payload: makePayload(make([]byte, size))}, object.CodeSlowDown)
			c.World.RunFor(100 * time.Millisecond)
		}
		c.World.RunFor(3 * time.Minute)
		if liveCount := c.readInventory().liveCount; liveCount > maxLiveCount {
			t.Errorf("size=%d leaves live_count=%d, expected at most %d", size, liveCount, maxLiveCount)
		}
		c.setDevicesFull(false)
		c.World.RunFor(time.Second)
		c.putObjects(1)
	}
}

// The second extent is sent before the first is refused.
func TestUploadWhoseSecondExtentIsStoredIsFreed(t *testing.T) {
	t.Parallel()
	for _, size := range []int{8 << 20, 12 << 20} {
		c := newTestCluster(t, 1, ring.Hot)
		c.setDevicesFull(true)
		startedAt, putCount := c.World.Now(), 0
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name == "blob.put" && c.World.Now().Sub(startedAt) < 50*time.Millisecond {
				putCount++
				if putCount > 3 && putCount <= 6 {
					return 200 * time.Millisecond, false
				}
			}
			return 0, false
		}
		c.gateway.Process.Go(func() {
			c.gateway.Process.Sleep(150 * time.Millisecond)
			c.setDevicesFull(false)
		})
		c.requirePutError(object.PutInput{Target: c.makeTarget("refused"), Payload: makePayload(make([]byte, size))}, object.CodeSlowDown)
		c.World.RunFor(time.Second)
		if c.readInventory().liveCount == 0 {
			t.Fatalf("size=%d: no copy of the second extent was stored", size)
		}
		c.startDaemons()
		c.waitUntil("the copies are freed", func() bool { return c.readInventory().liveCount == 0 })
	}
}
