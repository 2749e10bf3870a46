package candidates

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/blob"
)

func TestFullQueueRemembersOnlyThePartition(t *testing.T) {
	var queue nameQueue
	name, now := blob.Name{Owner: catalog.MakeObjectKey(1, strings.Repeat("x", 1000))}, time.Time{}
	for range maxQueueSize / 1000 {
		queue.addNames(1, now, name)
	}
	queue.addNames(2, now, name)
	if queue.size > maxQueueSize+2000 {
		t.Fatalf("size=%d exceeds %d", queue.size, maxQueueSize)
	}
	var last *nameBatch
	for queue.isDue(now) {
		last = queue.popBatch(now)
	}
	if queue.size != 0 || last.partition != 2 || !last.hasOverflowed || len(last.names) != 0 {
		t.Fatalf("size=%d last_batch=%+v, expected an empty queue and an overflow of partition 2", queue.size, last)
	}
}
