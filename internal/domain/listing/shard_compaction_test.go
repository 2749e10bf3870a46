package listing

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
)

func (c *testCluster) countIndexKeys() (count int) {
	for _, partition := range c.partitions {
		for _, key := range partition.records.Keys() {
			if key.Kind() == catalog.KindIndex {
				count++
			}
		}
	}
	return count
}

func TestOverwritesReuseSlotsAndDeletesFreeThem(t *testing.T) {
	t.Parallel()
	const objectCount = 2 * minTombstoneCount
	c := newTestCluster(t, 1, 0)
	var keyCounts []int
	for range 20 {
		c.writeSequence(objectCount)
		keyCounts = append(keyCounts, c.countIndexKeys())
	}
	if keyCounts[19] > keyCounts[5]*5/4 {
		t.Errorf("key_counts=%v, expected no growth after the first compactions", keyCounts)
	}
	c.writeConcurrently(objectCount, func(index int) { c.writeSummary(formatName(index), object.Summary{}) })
	c.dropTombstones()
	if blockCount, directoryCount := c.countLiveRecords(blockTag), c.countLiveRecords(directoryTag); blockCount+directoryCount != 0 {
		t.Errorf("block_count=%d directory_record_count=%d in an empty bucket, expected 0 each", blockCount, directoryCount)
	}
}

func TestLongNamesSpanDirectoryRecords(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeConcurrently(4000, func(index int) {
		name := formatName(index)
		c.writeSummary(name+strings.Repeat("x", catalog.MaxNameLength-len(name)), makeObjectSummary(1))
	})
	c.world.RunFor(5 * time.Second)
	if c.countLiveRecords(directoryTag) < 2 {
		t.Fatalf("directory_record_count=%d, expected at least 2", c.countLiveRecords(directoryTag))
	}
	c.restartRoot()
	c.checkIndex()
}

func TestEvictedSessionsLoseNothing(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 50)
	for _, node := range c.nodes[1:] {
		node.server.memoryBytes.Add(maxMemoryBytes)
	}
	c.writeSequence(1000)
	c.checkIndex()
	c.world.RunFor(5 * time.Second)
	c.checkIndex()
	for _, node := range c.nodes[1:] {
		node.server.Close()
		if node.server.memoryBytes.Load() != maxMemoryBytes {
			t.Errorf("memory_bytes=%d without sessions, expected %d", node.server.memoryBytes.Load(), maxMemoryBytes)
		}
	}
}
