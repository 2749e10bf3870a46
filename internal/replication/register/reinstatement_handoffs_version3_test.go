package register_test

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

// forgetHandoffWrite has all voters but bypassed acknowledge value 2 of firstKey. It then pauses handoffs, and starts reverted from images.
func forgetHandoffWrite(t *testing.T, reverted, handoffs, bypassed []ring.NodeID) *scriptedCluster {
	c := newReinstatingCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	images := c.takeImages()
	c.dropRequests("register.accept", bypassed...)
	c.writeValue(firstKey, 2)
	c.pauseNodes(handoffs...)
	for _, id := range reverted {
		c.RestartUnclean(id, images[id])
	}
	c.dropRequests("")
	c.requireActive()
	return c
}

// requireCanCheckpoint compares expected with whether any primary reports Work.CanCheckpoint.
func (c *scriptedCluster) requireCanCheckpoint(expected bool) {
	c.t.Helper()
	canCheckpoint := false
	for _, id := range []ring.NodeID{1, 2, 3} {
		c.requireNoError(c.runTask(c.daemon, func() error {
			work, err := c.daemon.Records.ListWork(id)
			canCheckpoint = canCheckpoint || len(work) > 0 && work[0].CanCheckpoint
			return err
		}))
	}
	if canCheckpoint != expected {
		c.t.Errorf("CanCheckpoint=%t, expected %t", canCheckpoint, expected)
	}
}

func TestPrimariesAreRepairedWhileHandoffsAreSilent(t *testing.T) {
	c := newReinstatingCluster(t, swapMachine{})
	c.restartAfterCrash(2)
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 2, 3)
	c.writeValue(firstKey, 2)
	c.pauseNodes(4, 5)
	c.dropRequests("")
	c.World.RunFor(time.Minute)
	checkpoint := c.readCheckpoint(1)
	for range 2 {
		c.requireCanCheckpoint(true)
		c.requireCode(c.takeCheckpoint(), rpc.CodeConflict)
		c.requireCanCheckpoint(false)
		_, expected := c.readStoredRecord(1)
		for _, id := range []ring.NodeID{2, 3} {
			if _, record := c.readStoredRecord(id); !bytes.Equal(record, expected) {
				t.Errorf("node=%d has record=%x, expected %x", id, record, expected)
			}
		}
		c.World.RunFor(c.Map().Settings.CheckpointInterval)
	}
	if actual := c.readCheckpoint(1); actual != checkpoint {
		t.Errorf("checkpoint=%v, expected %v", actual, checkpoint)
	}
	c.resumeNodes(4, 5)
	c.requireCheckpointedValue(2)
}

func TestForgottenWriteThatOnlyHandoffsHold(t *testing.T) {
	for name, returnHandoffs := range map[string]func(*scriptedCluster){
		"both restart": func(c *scriptedCluster) { c.restartAfterCrash(4, 5) },
		"both resume":  func(c *scriptedCluster) { c.resumeNodes(4, 5) },
		"one resumes":  func(c *scriptedCluster) { c.resumeNodes(5) },
	} {
		t.Run(name, func(t *testing.T) {
			c := forgetHandoffWrite(t, []ring.NodeID{1}, []ring.NodeID{4, 5}, []ring.NodeID{2, 3})
			c.requireCode(c.takeCheckpoint(), rpc.CodeConflict)
			c.requireCanCheckpoint(false)
			returnHandoffs(c)
			c.requireNoError(c.takeCheckpoint())
			c.resumeNodes(4)
			c.requireCheckpointedValue(2)
		})
	}
}

func TestCheckpointDoesNotWaitForHandoffsThatAreOut(t *testing.T) {
	c := forgetHandoffWrite(t, []ring.NodeID{1}, []ring.NodeID{4, 5}, []ring.NodeID{2, 3})
	for _, id := range (ring.List{4, 5}) {
		c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), id, func(device *catalog.Device) { device.IsOut = true }))
	}
	c.World.RunFor(time.Second)
	c.requireNoError(c.takeCheckpoint())
}
