package listing

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/version"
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

func FuzzBlockReader(f *testing.F) {
	value := makeTombstone(version.Version{})
	valid := encodeLog(nil, []update{{Name: "ab", Value: value}, {Name: "ac", Value: value}})[0]
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		recodeBlock := func(encoded []byte) ([]byte, error) {
			var reader blockReader
			var writer blockWriter
			err := reader.reset(encoded)
			for ; reader.value != nil; err = reader.advance() {
				writer.appendEntry(reader.name, reader.value)
			}
			return writer.encoded, err
		}
		first, err := recodeBlock(encoded)
		if bytes.HasPrefix(valid, encoded) && (err == nil) != bytes.Equal(first, encoded) {
			t.Errorf("block=%x decodes to %x with error=%v", encoded, first, err)
		}
		if second, err := recodeBlock(first); err != nil || !bytes.Equal(first, second) {
			t.Errorf("block=%x decodes to %x with error=%v", first, second, err)
		}
	})
}
