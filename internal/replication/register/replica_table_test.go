package register_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/replication/register/versiontable"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
)

func (c *scriptedCluster) sumLookups() (sum memstore.LookupCounts) {
	for _, node := range c.Nodes {
		counts := node.Store.CountLookups()
		sum.RecordCount, sum.BlobCount = sum.RecordCount+counts.RecordCount, sum.BlobCount+counts.BlobCount
	}
	return sum
}

// requireLookups fails unless run makes the expected lookups in the indexes of all nodes.
func (c *scriptedCluster) requireLookups(name string, expected memstore.LookupCounts, run func()) {
	c.t.Helper()
	before := c.sumLookups()
	run()
	after := c.sumLookups()
	actual := memstore.LookupCounts{RecordCount: after.RecordCount - before.RecordCount, BlobCount: after.BlobCount - before.BlobCount}
	if actual != expected {
		c.t.Errorf("%s: lookups=%+v, expected %+v", name, actual, expected)
	}
}

func (c *scriptedCluster) countMissingTables() (missingCount int) {
	for _, node := range c.Nodes {
		_, count := node.Server.MeasureVersionTables()
		missingCount += count
	}
	return missingCount
}

func TestAbsentKeyNeedsNoLookupAfterRestart(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeKeys(0, 10)
	c.requireNoError(c.takeCheckpoint())
	c.restartAfterCrash(1, 2, 3, 4, 5)
	c.writeKeys(0, 1)
	c.World.RunFor(time.Second)
	c.requireLookups("read an absent key", memstore.LookupCounts{}, func() { c.requireValue(firstKey, 0) })
	c.requireLookups("write a new key", memstore.LookupCounts{}, func() { c.writeValue(firstKey, 1) })
}

func TestRefusedCommitLeavesTableUsable(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(secondKey, 1)
	c.Node(2).Store.SetFull(true)
	c.writeValue(firstKey, 1)
	c.Node(2).Store.SetFull(false)
	before := c.Node(2).Store.CountLookups()
	c.requireValue(firstKey, 1)
	if after := c.Node(2).Store.CountLookups(); after != before {
		t.Errorf("node 2 has lookups=%+v after %+v, expected none for the record that it has refused", after, before)
	}
}

func TestVoterRetainsSentPredecessorUnchanged(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.requireNoError(c.takeCheckpoint())
	_, expected := c.readStoredRecord(2)
	c.writeValue(firstKey, 2)
	iterator := testutil.MustSucceed(c.Node(2).Store.NewIterator([]byte{storage.PrefixPredecessor}, []byte{storage.PrefixPredecessor + 1}))
	defer iterator.Close()
	if !iterator.Last() || !bytes.Equal(iterator.Value(), expected) {
		t.Errorf("node 2 has not retained the predecessor %x", expected)
	}
}

func TestTableIsBuiltAgainOnceItFits(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	c := newScriptedClusterWithOptions(t, registertest.Options{Machine: swapMachine{}, Tables: versiontable.Options{MaxBytes: 1000}})
	c.writeKeys(0, keyCount)
	c.World.RunFor(5 * time.Second)
	if count := c.countMissingTables(); count != 3 {
		t.Fatalf("missing_table_count=%d, expected those of the 3 primaries", count)
	}
	for index := range keyCount {
		key := catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index))
		c.requireValue(key, 1)
		c.writeValue(key, 0)
	}
	c.requireNoError(c.takeCheckpoint())
	c.World.RunFor(time.Second)
	for _, node := range c.Nodes[:3] {
		plan, err := node.Server.PlanRecordRemoval(node.Disk.ID, hotPartition)
		c.requireNoError(err)
		c.requireNoError(c.executeRemoval(plan))
	}
	c.World.RunFor(time.Minute)
	if count := c.countMissingTables(); count != 0 {
		t.Errorf("missing_table_count=%d after the removal of all records", count)
	}
}

// Stores refuse commits, or fail them with an unknown outcome, between the other faults.
func TestSimulationWithFailingCommits(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 100, func(seed uint64) (map[string]int, error) {
		s := newSimulation(seed)
		defer s.Close()
		s.startLoad()
		for range 5 {
			s.injectFaults(3)
			s.faults.InjectFaults(3, []sim.Fault{
				{Name: "full_disk", Weight: 1, Inject: s.fillDisk},
				{Name: "offline_disk", Weight: 1, Inject: s.failDisk},
			})
		}
		return s.faults.Counts, errors.Join(s.checkProgress(), s.checkHistories())
	}, "fault.full_disk", "fault.offline_disk", "verified_table")
}

func (s *simulation) fillDisk() bool {
	store := s.Node(s.drawNode()).Store
	store.SetOutOfSpace(true)
	s.faults.ScheduleUndo(func() { store.SetOutOfSpace(false) })
	return true
}

func (s *simulation) failDisk() bool {
	node := s.Node(s.drawNode())
	node.Store.Close()
	s.faults.ScheduleUndo(func() {
		if s.Node(node.ID) == node {
			s.Restart(node.ID)
		}
	})
	return true
}

// A table from the part of the scan before an error would report all later keys as absent.
func TestFailedScanLeavesNoTable(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.writeValue(secondKey, 2)
	c.requireNoError(c.takeCheckpoint())
	for id := ring.NodeID(1); id <= 3; id++ {
		c.overwriteStoredRecord(id, register.MakeRecordKey(hotPartition, firstKey), []byte("no record"))
	}
	c.restartAfterCrash(1, 2, 3)
	if count := c.countMissingTables(); count != 3 {
		t.Errorf("missing_table_count=%d, expected those of the 3 primaries", count)
	}
	c.requireValue(secondKey, 2)
}
