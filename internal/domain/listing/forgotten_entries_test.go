package listing

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

func TestIndexOnRecentImageWhileOtherHoldersAreDown(t *testing.T) {
	c := newObjectClusterWithCatalog(t, 1, catalogtest.Options{NodeCount: 9, PartitionCount: testPartitionCount})
	primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
	// The reverted device does not hold the record of the object.
	key := catalog.MakeObjectKey(testBucket, "n")
	for slices.Contains(testutil.MustSucceed(c.Map().Locate(key)).Voters(), primaries[0]) {
		key = catalog.MakeObjectKey(testBucket, key.Name()+"n")
	}
	c.putObject("first")
	c.checkIndex()
	image := c.Node(ring.NodeID(primaries[0])).Store.Snapshot()
	c.putObject(key.Name())
	c.checkIndex()
	runTask(t, c.daemon.Process, func() error { return c.daemon.TakeCheckpoint(testutil.MustSucceed(c.Map().Locate(key)).Partition) })
	for _, device := range primaries[1:] {
		c.Kill(ring.NodeID(device))
		c.SetDown(ring.NodeID(device), true)
	}
	c.RestartUnclean(ring.NodeID(primaries[0]), image)
	listAfterRecovery := func() (sizes map[string]int64) {
		c.World.RunFor(time.Minute)
		runTask(t, c.daemon.Process, func() (err error) {
			sizes, err = listSizes(c.client, MaxPageSize)
			return err
		})
		return sizes
	}
	listAfterRecovery()
	for _, device := range primaries[1:] {
		c.RestartUnclean(ring.NodeID(device), c.Node(ring.NodeID(device)).Store.Snapshot())
	}
	sizes := listAfterRecovery()
	runTask(t, c.gateway.Process, func() error {
		_, err := c.objects.Head(object.GetInput{Target: makeTarget(key.Name())})
		return err
	})
	testutil.ExpectFailure(t, "listings omit an object whose entry a disk image lacks", len(sizes) == 1 && sizes["first"] == 1)
}
