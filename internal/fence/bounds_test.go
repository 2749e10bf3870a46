package fence

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/blob"
	"ringstore/internal/catalog"
	"ringstore/internal/register"
	"ringstore/internal/register/registertest"
	"ringstore/internal/rpc"
)

func TestLogDropsOldestRoutineEntriesAndKeepsRefusals(t *testing.T) {
	var server *Server
	var err error
	cluster := registertest.NewCluster(registertest.Options{OnStart: func(node *registertest.Node) {
		if server, err = NewServer(Dependencies{Environment: node.Environment, Replicas: node.Server, Disks: []register.Disk{node.Disk}}); err != nil {
			t.Fatal(err)
		}
	}})
	defer cluster.Close()
	slotCount, token := logSlotCounts[routineLog], uint64(0)
	for range 3 {
		cluster.Restart(1)
		cluster.Node(1).Process.Run(time.Minute, func() {
			server.writeLog([]Entry{{Action: ActionRefused, Detail: strings.Repeat("x", 2*maxTextLength)}})
			for range slotCount * 2 / 3 {
				token++
				server.Runtime.Sleep(time.Millisecond)
				server.writeLog([]Entry{{Action: ActionTrashed, Reason: ReasonGarbage, LeaseToken: token}})
			}
		})
	}
	routine, err := server.handleQueryLog(rpc.Peer{}, &LogQuery{Action: ActionTrashed, Limit: MaxLogLimit})
	if err != nil || uint64(len(routine.Entries)) != slotCount || routine.Entries[0].LeaseToken != token-slotCount+1 {
		t.Fatalf("error=%v, expected the newest %d entries", err, slotCount)
	}
	refusals, err := server.handleQueryLog(rpc.Peer{}, &LogQuery{Action: ActionRefused, Limit: MaxLogLimit})
	if err != nil || len(refusals.Entries) != 3 || len(refusals.Entries[0].Detail) != maxTextLength {
		t.Fatalf("error=%v, expected 3 truncated refusals", err)
	}
}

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
