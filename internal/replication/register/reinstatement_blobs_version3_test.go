package register_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestReinstatedBlobMeetsTheWriteRule(t *testing.T) {
	c, write, images := startBlobWriteWith(t, newReinstatingCluster)
	c.useClusterVersion3()
	c.crashDuringWrite(1, write, 2)
	c.RestartUnclean(2, images[2])
	c.RestartUnclean(3, images[3])
	c.requireActive()
	c.requireValue(firstKey, 1)
	c.restartAfterCrash(1)
	c.requireValue(firstKey, 2)
	c.requireThreeCopies(write)
}

func TestForgottenWriteOutlastsAFailureOfItsBlobHolders(t *testing.T) {
	for _, s := range []imageSchedule{
		{reverted: []ring.NodeID{1}, absent: []ring.NodeID{2, 3}},
		{reverted: []ring.NodeID{3}, absent: []ring.NodeID{1, 2}},
		{reverted: []ring.NodeID{1, 2}, absent: []ring.NodeID{3}},
		{reverted: []ring.NodeID{2, 3}, absent: []ring.NodeID{1}},
	} {
		for _, droppedPrefix := range []string{"blob.", "blob.put"} {
			t.Run(fmt.Sprintf("reverted=%v dropped_prefix=%s", s.reverted, droppedPrefix), func(t *testing.T) {
				c, write, images := startBlobWriteWith(t, newReinstatingCluster)
				c.useClusterVersion3()
				c.dropRequests("register.accept", 4, 5)
				c.requireNoError(c.commitWrite(write, 2, nil))
				c.dropRequests("")
				for _, id := range s.absent {
					c.Kill(id)
					c.SetDown(id, true)
				}
				for _, id := range s.reverted {
					c.RestartUnclean(id, images[id])
				}
				c.requireActive()
				c.writeValue(secondKey, 1)

				c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
					return 0, strings.HasPrefix(method.Name, droppedPrefix)
				}
				for _, id := range s.absent {
					c.RestartUnclean(id, c.Node(id).Store.Snapshot())
				}
				c.World.RunFor(30 * time.Second)
				c.writeValue(secondKey, 3)
				c.dropRequests("")
				c.requireActive()
				c.World.RunFor(10 * time.Second)
				c.requireNoError(c.takeCheckpoint())
				c.requireValue(firstKey, 2)
				c.requireThreeCopies(write)
			})
		}
	}
}

// The coordinator is cut off after its last check, with the reinstated record on its own disk.
func TestRevocationDuringTheProposalOfAReinstatementKeepsWhatWasRead(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("is_restarted=", isRestarted), func(t *testing.T) {
			machine := &surveyHookMachine{}
			c := newReinstatingCluster(t, machine)
			c.writeValue(firstKey, 1)
			c.crashDuringWrite(1, c.beginWrite(firstKey), 2)
			c.restartAfterCrash(2, 3, 4, 5)
			c.writeValue(secondKey, 1)
			var coordinator rpc.Peer
			machine.onSurvey = func() {
				c.Network.Intercept = func(from, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
					if coordinator.ID == 0 && method.Name == "register.accept" {
						coordinator = from
						c.Publisher.Publish(catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}))
					}
					return 0, (from == coordinator) != (to == coordinator)
				}
			}
			c.RestartUnclean(1, c.Node(1).Store.Snapshot())
			c.World.RunFor(10 * time.Second)
			if coordinator.ID == 0 {
				t.Fatal("no coordinator has proposed the write again")
			}
			c.SetDown(ring.NodeID(coordinator.ID), true)
			c.World.RunFor(10 * time.Second)
			seen := c.readValue(firstKey)
			c.SetDown(ring.NodeID(coordinator.ID), false)
			c.dropRequests("")
			if isRestarted {
				c.restartAfterCrash(1, 2, 3, 4, 5)
			}
			c.requireActive()
			c.World.RunFor(time.Minute)
			c.requireValue(firstKey, seen)
			c.requireNoError(c.takeCheckpoint())
			c.requireValue(firstKey, seen)
		})
	}
}
