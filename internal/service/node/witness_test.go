package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// witnessCluster is twelve nodes that only make heartbeats. Node i is at index i-1.
type witnessCluster struct {
	world     *sim.World
	network   *sim.Network
	publisher *sim.Publisher
	processes []*sim.Process
	nodes     []*DiskSet
}

func newWitnessCluster(t *testing.T) *witnessCluster {
	c := &witnessCluster{world: sim.NewWorld(1)}
	t.Cleanup(c.world.Close)
	c.network, c.publisher = sim.NewNetwork(c.world), sim.NewPublisher(c.world, catalogtest.NewMap(catalogtest.Options{NodeCount: 12}))
	for device := range c.publisher.Latest().AllDevices() {
		process, mux := c.world.NewProcess(), rpc.NewMux()
		environment, _ := sim.NewEnvironment(process, c.network, c.publisher, rpc.NodePeer(device.Node), mux)
		store := memstore.New(process, memstore.Options{MinCommitLatency: time.Millisecond})
		disk := register.Disk{ID: device.ID, Incarnation: 1, Store: store, Blobs: blob.NewDevice(device.ID, 1, store)}
		disks := newDiskSet(environment, disk.ID)
		disks.addDisk(disk)
		disks.Register(mux)
		process.Go(func() {
			for ; ; process.Sleep(controlapi.HeartbeatInterval) {
				disks.makeHeartbeat()
			}
		})
		c.processes, c.nodes = append(c.processes, process), append(c.nodes, disks)
	}
	return c
}

// writeToFirstNode returns the nodes on whose disks the position of that write is a few seconds later.
func (c *witnessCluster) writeToFirstNode(t *testing.T) (witnesses []ring.NodeID) {
	var written controlapi.DevicePosition
	c.processes[0].Run(time.Minute, func() {
		c.nodes[0].MarkStopped()
		if testutil.MustSucceed(c.nodes[0].ListDisks()[0].Store.Get(stoppedKey)) == nil {
			t.Error("no disk has recorded the stop")
		}
		written = listPositions(c.nodes[0].ListDisks())[0]
	})
	c.world.RunFor(4 * controlapi.HeartbeatInterval)
	for index, node := range c.nodes {
		if slices.ContainsFunc(testutil.MustSucceed(readDisk(node.ListDisks()[0])).witnessed, func(entry controlapi.DevicePosition) bool {
			return entry.Device == written.Device && entry.Position.Compare(written.Position) >= 0
		}) {
			witnesses = append(witnesses, ring.NodeID(index+1))
		}
	}
	return witnesses
}

func TestReachablePeersStorePositions(t *testing.T) {
	c := newWitnessCluster(t)
	first := c.writeToFirstNode(t)
	for _, id := range first {
		c.processes[id-1].Kill()
	}
	if second := c.writeToFirstNode(t); len(first) != witnessCount || len(second) != witnessCount {
		t.Errorf("witnesses=%v, and %v without those, expected %d each time", first, second, witnessCount)
	}
}

func TestIdleNodesAnnounceNothing(t *testing.T) {
	c := newWitnessCluster(t)
	c.writeToFirstNode(t)
	c.network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		t.Errorf("%v sent method=%s", from, method.Name)
		return 0, false
	}
	c.world.RunFor(5 * controlapi.HeartbeatInterval)
}

func TestStopCountsOnlyForItsIncarnation(t *testing.T) {
	c := newWitnessCluster(t)
	disks := c.nodes[0]
	c.processes[0].Run(time.Minute, func() {
		for _, step := range []struct {
			key             []byte
			expectedStopped bool
		}{{key: incarnationKey}, {key: stoppedKey, expectedStopped: true}, {key: incarnationKey}} {
			if !step.expectedStopped {
				disk := disks.ListDisks()[0]
				disk.Incarnation++
				disks.addDisk(disk)
			}
			testutil.RequireNoError(t, storage.CommitAndWait(c.processes[0], disks.ListDisks()[0].Store,
				makeIncarnationBatch(disks.ListDisks()[0], step.key)))
			if found := testutil.MustSucceed(readDisk(disks.ListDisks()[0])); found.isStopped != step.expectedStopped {
				t.Errorf("after key=%q at incarnation=%d: is_stopped=%t", step.key, found.Incarnation, found.isStopped)
			}
		}
	})
}

func TestFailedAndHungDisksAreOmitted(t *testing.T) {
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	readID := func(disk register.Disk) (ring.DeviceID, error) {
		switch disk.ID {
		case 1:
			process.Sleep(time.Hour)
		case 2:
			return 0, storage.ErrOffline
		}
		return disk.ID, nil
	}
	isFinished := process.Run(time.Minute, func() {
		if ids, err := mapDisks(process, []register.Disk{{ID: 1}, {ID: 2}, {ID: 3}}, readID); err != nil || !slices.Equal(ids, ring.List{3}) {
			t.Errorf("ids=%v error=%v, expected only device 3", ids, err)
		}
		if _, err := mapDisks(process, []register.Disk{{ID: 2}}, readID); !errors.Is(err, storage.ErrOffline) {
			t.Errorf("error=%v, expected that of the only disk", err)
		}
	})
	if !isFinished {
		t.Error("a hung disk blocks the others")
	}
}
