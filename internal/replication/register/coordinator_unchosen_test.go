package register_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/transport/rpc"
)

// restartFromImages restarts all voters uncleanly at once, those in reverted from their images.
func (c *scriptedCluster) restartFromImages(images map[ring.NodeID]*memstore.Snapshot, reverted ...ring.NodeID) {
	current := c.takeImages()
	for _, id := range reverted {
		current[id] = images[id]
	}
	for id := ring.NodeID(1); id <= 5; id++ {
		c.RestartUnclean(id, current[id])
	}
	c.World.RunFor(30 * time.Second)
}

// acceptLossOfFirstKey requires that firstKey, whose chosen record no voter has, is unavailable until a rebuild.
func (c *scriptedCluster) acceptLossOfFirstKey() {
	c.t.Helper()
	c.requireActive()
	c.requireOnlyFirstKeyUnavailable()
	c.requireUndecidableKey(true)
	c.completeRebuild()
}

func TestImagesThatLackThePredecessorDoNotDropAProposal(t *testing.T) {
	t.Parallel()
	for name, strandProposal := range map[string]func(c *scriptedCluster, takeImages func()){
		"acknowledged write": func(c *scriptedCluster, takeImages func()) {
			for range 4 {
				c.writeValue(firstKey, 1)
			}
			takeImages()
			c.writeValue(firstKey, 2)
			c.strandObsoleteProposal()
		},
		"discarded first write": func(c *scriptedCluster, takeImages func()) {
			takeImages()
			c.writeValue(firstKey, 2)
			c.World.RunFor(time.Minute)
			c.strandObsoleteProposal()
		},
		"proposal without a write": func(c *scriptedCluster, takeImages func()) {
			c.writeValue(firstKey, 1)
			takeImages()
			c.writeValue(firstKey, 2)
			c.writeValue(secondKey, 1)
			origin := c.beginWrite(firstKey).Origin
			c.crashDuringProposal(1, rpc.RoleNode, func(client *registertest.Client) error {
				_, err := client.Records.RaiseFence(firstKey, origin)
				return err
			})
			c.restrictBucket()
			c.requireValue(secondKey, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			var images map[ring.NodeID]*memstore.Snapshot
			strandProposal(c, func() { images = c.takeImages() })
			c.restartFromImages(images, 2, 3)
			// That proposal has the value of its predecessor.
			if name != "proposal without a write" {
				c.acceptLossOfFirstKey()
			}
			if value := c.readValue(firstKey); value < 2 {
				t.Fatalf("value=%d, expected the acknowledged 2 or its successor", value)
			}
		})
	}
}

func TestPredecessorKeepsAFenceThatImagesLack(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 2)
	write := c.beginWrite(firstKey)
	images, node := c.takeImages(), c.Node(1)
	c.requireNoError(c.runTask(&node.Client, func() error { _, err := node.Records.RaiseFence(firstKey, write.Origin); return err }))
	c.strandObsoleteProposal()
	c.restartFromImages(images, 2, 3)
	c.requireFenced(write)
	c.requireValue(firstKey, 2)
}

func TestObsoleteProposalIsReplacedByItsPredecessorWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for name, failDisks := range map[string]func(c *scriptedCluster){
		"crashes":    func(c *scriptedCluster) { c.restartProcesses(1, 2, 4, 5) },
		"lost disk":  func(c *scriptedCluster) { c.eraseNodes(4); c.World.RunFor(time.Minute); c.resumeNodes(2) },
		"lost disks": func(c *scriptedCluster) { c.eraseNodes(3, 4); c.World.RunFor(time.Minute); c.resumeNodes(2) },
		"power loss": func(c *scriptedCluster) { c.DeclareLost(3); c.restartAfterCrash(1, 2, 4, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
				failDisks(c)
				c.requireActive()
				c.requireValue(firstKey, 2)
			})
		})
	}
}

// Node 1 has a corrupt copy, node 2 is an image, and node 3 is down.
// hideInlineBlob leaves value 2 of firstKey on node 3, which is paused, and on node 1, whose blob is corrupt. Node 2 is an image.
func (c *scriptedCluster) hideInlineBlob() {
	c.writeValue(firstKey, 1)
	images, write := c.takeImages(), c.beginWrite(firstKey)
	c.requireNoError(c.commitWrite(write, 2, c.uploadBlob(write, 100)))
	c.pauseNodes(3)
	c.restrictBucket()
	c.RestartUnclean(1, c.Node(1).Store.Snapshot())
	c.Node(1).Store.CorruptBlob(makeAddress(write).StorageKey(), 0)
	c.RestartUnclean(2, images[2])
}

func TestImageDoesNotVoteToDropAWriteWithAnUnreadableInlineBlob(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.hideInlineBlob()
	c.requireAwaitedDevices(3)
	c.resumeNodes(3)
	c.requireActive()
	c.requireCheckpointedValue(2)
}

func (c *scriptedCluster) dropBlobRequests() {
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, strings.HasPrefix(method.Name, "blob.")
	}
}

func TestImageDoesNotVoteToDropAWriteWhoseBlobHoldersAreSilent(t *testing.T) {
	t.Parallel()
	for _, isSettled := range []bool{false, true} {
		t.Run(fmt.Sprint("is_settled=", isSettled), func(t *testing.T) {
			c, write, images := startBlobWrite(t)
			c.requireNoError(c.commitWrite(write, 2, nil))
			c.World.RunFor(10 * time.Second)
			c.dropBlobRequests()
			c.restrictBucket()
			if isSettled {
				c.pauseNodes(2, 3)
				c.restartNodes(1, 4, 5)
				c.requireActive()
				c.requireOnlyFirstKeyUnavailable()
				c.dropRequests("")
			}
			c.restartFromImages(images, 2)
			c.dropRequests("")
			c.requireActive()
			c.requireCheckpointedValue(2)
		})
	}
}

// All primaries store the write, and a client reads it, although its round fails.
func TestRetainedPredecessorDoesNotReplaceAChosenWrite(t *testing.T) {
	t.Parallel()
	c, write, _ := startBlobWrite(t)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.prepare" || method.Name == "register.accept" && to.ID > 3
	}
	c.Node(3).Store.SetCommitDelay(30 * time.Second)
	c.requireCode(c.commitWrite(write, 2, nil), rpc.CodeUnavailable)
	c.Node(3).Store.SetCommitDelay(0)
	c.World.RunFor(time.Minute)
	c.requireValue(firstKey, 2)
	c.settleWithUnreadableBlob()
	c.dropRequests("")
	c.requireValue(firstKey, 2)
}

// Nodes 3 and 5 are no quorum, but node 3 has the predecessor.
func TestObsoleteProposalWaitsForOneSilentVoter(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(c *scriptedCluster){
		"voter returns": func(c *scriptedCluster) { c.resumeNodes(3); c.requireCheckpointedValue(2) },
		"voter loses its disk": func(c *scriptedCluster) {
			c.RestartWithLoss(3, nil)
			c.acceptLossOfFirstKey()
			c.requireCheckpointedValue(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUndecidedKey(t, func(c *scriptedCluster, _ map[ring.NodeID]*memstore.Snapshot) {
				for _, id := range []ring.NodeID{2, 4} {
					c.RestartWithLoss(id, nil)
					c.requireActive()
					c.requireOnlyFirstKeyUnavailable()
				}
				endWait(c)
			})
		})
	}
}
