package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

func formatLongName(index int) string { return fmt.Sprintf("%-1000d", index) }

func TestFullShardKeepsAcceptingDeletes(t *testing.T) {
	const objectCount = maxMemtableBytes / 1000
	c := newTestCluster(t, 1, 0)
	c.isFull = true
	c.writeConcurrently(objectCount, func(index int) {
		c.gateway.Sleep(10 * time.Millisecond)
		key := catalog.MakeObjectKey(testBucket, formatLongName(index))
		if _, _, node := c.locateKey(key); !c.isWriteRefused(key.Name()) && !node.feeder.IsShardFull(key) {
			c.writeSummary(key.Name(), makeObjectSummary(1))
		}
	})
	refusedCount := 0
	// The tombstones alone exceed a memtable.
	c.writeConcurrently(objectCount, func(index int) {
		if c.isWriteRefused(formatLongName(index)) || refusedCount > 0 {
			refusedCount++
			return
		}
		c.writeSummary(formatLongName(index), object.Summary{})
	})
	if refusedCount != 0 {
		t.Fatalf("refused_count=%d of %d deletes, expected 0", refusedCount, objectCount)
	}
	c.checkIndex()
}

func TestFullShardRefusesOnlyNewKeys(t *testing.T) {
	c := newObjectClusterWithCatalog(t, 1, catalogtest.Options{NodeCount: 9, PartitionCount: testPartitionCount})
	c.putObject("first")
	primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
	setFull := func(isFull bool) {
		for _, device := range primaries {
			c.Node(ring.NodeID(device)).Store.SetFull(isFull)
		}
	}
	setFull(true)
	var writtenName, refusedName string
	runTask(t, c.gateway.Process, func() error {
		for index := range 4 * commitThreshold * testPartitionCount {
			name := formatLongName(index)
			placement := testutil.MustSucceed(c.Map().Locate(catalog.MakeObjectKey(testBucket, name)))
			if !placement.HasQuorum(func(device ring.DeviceID) bool { return !c.Node(ring.NodeID(device)).Store.Status().IsFull }) {
				continue
			}
			_, err := c.objects.Put(object.PutInput{Target: makeTarget(name), Payload: makePayload()})
			if object.GetCode(err) == object.CodeSlowDown && len(c.sizes) > commitThreshold {
				refusedName = name
				return nil
			} else if err != nil {
				return err
			}
			c.sizes[name], writtenName = 1, name
			c.gateway.Process.Sleep(10 * time.Millisecond)
		}
		return fmt.Errorf("object_count=%d, and no PUT was refused", len(c.sizes))
	})
	c.putObject(writtenName)
	runTask(t, c.gateway.Process, func() error {
		testutil.MustSucceed(c.objects.Delete(object.DeleteInput{Target: makeTarget(refusedName)}))
		_, err := c.objects.Delete(object.DeleteInput{Target: makeTarget(writtenName)})
		return err
	})
	delete(c.sizes, writtenName)
	c.checkIndex()
	setFull(false)
	c.World.RunFor(time.Minute)
	c.putObject(refusedName)
	c.checkIndex()
}
