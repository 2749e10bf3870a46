package listing

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register"
)

// BenchmarkFeedEntry measures Feeder, encoding and Server for one entry, with the simulation and the model.
func BenchmarkFeedEntry(b *testing.B) {
	c := newTestCluster(b, 1, 0)
	c.writeSequence(100)
	node := c.nodes[1]
	record := &register.Record{Version: c.partitions[0].latest, State: encodeTestState(makeObjectSummary(1))}
	b.ReportAllocs()
	for index := 100; b.Loop(); index++ {
		node.feeder.PublishRecord(0, register.Entry{Key: catalog.MakeObjectKey(testBucket, formatName(index)), Record: record},
			node.process.Now(), func(bool) {})
		if index%8 == 0 {
			c.world.RunFor(5 * time.Millisecond)
		}
	}
}

// BenchmarkListPage measures Server, encoding and Client for a page of 1,000 objects.
func BenchmarkListPage(b *testing.B) {
	c := newTestCluster(b, 1, 0)
	c.writeSequence(5000)
	b.ReportAllocs()
	for b.Loop() {
		c.runTask(func() error {
			_, err := c.client.ListObjects(Query{Bucket: testBucket, Marker: formatName(2000), MaxKeys: MaxPageSize})
			return err
		})
	}
}
