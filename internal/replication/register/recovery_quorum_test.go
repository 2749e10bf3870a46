package register_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/transport/rpc"
)

// The faults of one voter.
const (
	faultNone      = 'r'
	faultCrash     = 'c'
	faultPowerLoss = 'p'
	faultImage     = 'i'
	faultEmptyDisk = 'e'
	faultAbsence   = 'a'
)

// faultAssignment follows a write that all voters but bypassed have acknowledged. Node i has the fault at index i-1.
type faultAssignment struct {
	bypassed []ring.NodeID
	faults   string
}

// listFaultAssignments returns those with an image, and with at most tolerance bad disks and as many absent voters.
func listFaultAssignments(choices string, voterCount, tolerance int, bypassedSets ...[]ring.NodeID) (assignments []faultAssignment) {
	var addExtensions func(faults string)
	addExtensions = func(faults string) {
		countFaults := func(fault rune) int { return strings.Count(faults, string(fault)) }
		switch {
		case countFaults(faultImage)+countFaults(faultEmptyDisk) > tolerance || countFaults(faultAbsence) > tolerance:
		case len(faults) < voterCount:
			for _, fault := range choices {
				addExtensions(faults + string(fault))
			}
		case countFaults(faultImage) > 0:
			for _, bypassed := range bypassedSets {
				assignments = append(assignments, faultAssignment{bypassed, faults})
			}
		}
	}
	addExtensions("")
	return assignments
}

// hidesWrite reports whether every holder of the write among voters is absent or has lost it.
func (a faultAssignment) hidesWrite(voters ring.List) bool {
	return !slices.ContainsFunc(voters, func(id ring.DeviceID) bool {
		return !slices.Contains(a.bypassed, ring.NodeID(id)) && slices.Contains([]byte{faultNone, faultCrash, faultPowerLoss}, a.faults[id-1])
	})
}

// sampleAssignments returns about count of those that hide the write from voters, and as many of the others.
func sampleAssignments(assignments []faultAssignment, voters ring.List, count int) (sample []faultAssignment) {
	for _, isHidden := range []bool{true, false} {
		group := slices.DeleteFunc(slices.Clone(assignments), func(a faultAssignment) bool { return a.hidesWrite(voters) != isHidden })
		for index := 0; index < len(group); index += len(group)/count | 1 {
			sample = append(sample, group[index])
		}
	}
	return sample
}

// checkWriteSurvives requires that no read misses the write, and that it outlasts all that can void an unchosen proposal.
func (a faultAssignment) checkWriteSurvives(c *scriptedCluster, key catalog.Key) {
	placement, _ := c.Map().Locate(key)
	c.writeValue(key, 1)
	images := c.takeImages()
	c.dropRequests("register.accept", a.bypassed...)
	c.writeValue(key, 2)
	var absent []ring.NodeID
	for index, fault := range a.faults {
		if id := ring.NodeID(index + 1); fault == faultAbsence {
			absent = append(absent, id)
		} else if fault != faultNone {
			c.Kill(id)
		}
	}
	c.omitNodes(absent...)
	for index, fault := range a.faults {
		switch id := ring.NodeID(index + 1); {
		case fault == faultCrash:
			c.RestartProcess(id, c.Node(id).Store.Snapshot())
		case fault == faultPowerLoss:
			c.RestartUnclean(id, c.Node(id).Store.Snapshot())
		case fault == faultImage && strings.ContainsRune(a.faults, faultCrash):
			c.RestartProcess(id, images[id])
		case fault == faultImage:
			c.RestartUnclean(id, images[id])
		case fault == faultEmptyDisk:
			c.RestartWithLoss(id, nil)
		}
	}
	c.dropRequests("")
	c.World.RunFor(15 * time.Second)
	if value, err := c.tryReadValue(key); err == nil && value != 2 {
		c.t.Fatalf("value=%d without nodes=%v, expected 2 or an error", value, absent)
	}
	c.restrictBucket()
	// The checkpoint fails while a primary is absent.
	_ = c.runTask(c.daemon, func() error { return c.daemon.TakeCheckpoint(placement.Partition) })
	c.restartAfterCrash(absent...)
	c.requireValue(key, 2)
}

func (c *scriptedCluster) tryReadValue(key catalog.Key) (value uint64, err error) {
	err = c.runTask(c.gateway, func() (err error) {
		value, err = executeOperation(c.gateway, key, operation{})
		return err
	})
	return value, err
}

func runAssignments(t *testing.T, assignments []faultAssignment, key catalog.Key, newCluster func(*testing.T) *scriptedCluster) {
	for _, assignment := range assignments {
		t.Run(fmt.Sprint(assignment.bypassed, assignment.faults), func(t *testing.T) {
			t.Parallel()
			assignment.checkWriteSurvives(newCluster(t), key)
		})
	}
}

func newHotCluster(t *testing.T) *scriptedCluster { return newScriptedCluster(t, swapMachine{}) }

func TestFaultAssignmentsKeepAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	hotVoters, hotBypassed := ring.List{1, 2, 3, 4, 5}, [][]ring.NodeID{{4, 5}, {2, 3}, {3, 5}}
	t.Run("power_loss", func(t *testing.T) {
		runAssignments(t, listFaultAssignments("rpiea", 5, 2, hotBypassed...), firstKey, newHotCluster)
	})
	t.Run("crash", func(t *testing.T) {
		runAssignments(t, sampleAssignments(listFaultAssignments("rcpiea", 5, 2, hotBypassed...), hotVoters, 200), firstKey, newHotCluster)
	})
	t.Run("joint", func(t *testing.T) {
		next, assignments := ring.List{3, 6, 7, 4, 5}, listFaultAssignments("cpiea", 7, 2, []ring.NodeID{4, 5}, []ring.NodeID{1, 2, 6, 7})
		sample := slices.Concat(sampleAssignments(assignments, hotVoters, 40), sampleAssignments(assignments, next, 40),
			sampleAssignments(assignments, slices.Concat(hotVoters, next), 100))
		runAssignments(t, sample, firstKey, func(t *testing.T) *scriptedCluster {
			c := newHotCluster(t)
			c.setPlacement(hotVoters, next)
			return c
		})
	})
	t.Run("cold", func(t *testing.T) {
		list, key := ring.List{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}, catalog.MakeObjectKey(catalogtest.ColdBucket, "first")
		assignments := listFaultAssignments("cpia", 9, 4, []ring.NodeID{6, 7, 8, 9}, []ring.NodeID{2, 4, 6, 8})
		runAssignments(t, sampleAssignments(assignments, list[:9], 100), key, func(t *testing.T) *scriptedCluster {
			c := &scriptedCluster{t: t, Cluster: registertest.NewCluster(registertest.Options{
				Seed: 1, Machine: swapMachine{}, Catalog: catalogtest.Options{NodeCount: len(list), PartitionCount: 1},
			})}
			t.Cleanup(c.Close)
			c.gateway, c.daemon = c.NewClient(rpc.RoleGateway), c.NewClient(rpc.RoleDaemon)
			c.Publisher.Publish(catalogtest.SetPlacement(c.Map(), ring.MakePartitionID(ring.Cold, 0), list, nil))
			c.World.RunFor(2 * c.Publisher.MaxDelay)
			return c
		})
	})
}

// requireAwaitedDevices requires that the partition serves no read, and waits for expected.
func (c *scriptedCluster) requireAwaitedDevices(expected ...ring.DeviceID) {
	c.t.Helper()
	if c.WaitUntilActive(time.Minute) {
		c.t.Fatalf("the partition has recovered without devices=%v", expected)
	}
	if value, err := c.tryReadValue(firstKey); err == nil {
		c.t.Fatalf("value=%d without devices=%v, expected an error", value, expected)
	}
	inspector := c.NewClient(rpc.RoleAdmin)
	c.requireNoError(c.runTask(inspector, func() error {
		state := register.InspectQuorum(inspector.Environment, c.Map(), catalogtest.GetPlacement(c.Map(), hotPartition))
		if !slices.Equal(state.AwaitedDevices, expected) {
			c.t.Errorf("AwaitedDevices=%v, expected %v", state.AwaitedDevices, expected)
		}
		return nil
	}))
}

func TestDeclaredLossEndsTheWaitAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	c := newHotCluster(t)
	c.writeValue(firstKey, 2)
	c.omitNodes(2, 3)
	for _, id := range []ring.NodeID{1, 4, 5} {
		c.RestartUnclean(id, c.Node(id).Store.Snapshot())
	}
	// Neither a timeout nor a removal states that the disk will not return.
	c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), 2, func(device *catalog.Device) { device.IsOut, device.IsRemoved = true, true }))
	c.requireAwaitedDevices(2, 3)
	c.DeclareLost(2)
	c.requireAwaitedDevices(3)
	c.DeclareLost(3)
	c.requireActive()
	c.requireValue(firstKey, 2)
	c.writeValue(firstKey, 3)
}

func TestRecoveryDoesNotAwaitADeviceThatHasNeverStarted(t *testing.T) {
	t.Parallel()
	c := newHotCluster(t)
	c.omitNodes(5)
	c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), 5, func(device *catalog.Device) { device.Incarnation = 0 }))
	c.writeValue(firstKey, 2)
	c.restartAfterCrash(1, 2, 3, 4)
	c.requireValue(firstKey, 2)
}

func (c *scriptedCluster) restartProcesses(nodes ...ring.NodeID) {
	for _, id := range nodes {
		c.RestartProcess(id, c.Node(id).Store.Snapshot())
	}
}

func TestRepeatedCrashesAwaitNoAbsentVoter(t *testing.T) {
	t.Parallel()
	c := newHotCluster(t)
	// Node 6 joins the list after a power loss, so it has no activation in the partition.
	c.restartAfterCrash(1, 6)
	c.setPlacement(ring.List{1, 2, 3, 4, 6}, nil)
	c.writeValue(firstKey, 2)
	c.omitNodes(2, 3)
	c.restartProcesses(1, 4, 6, 1, 4, 6)
	c.requireActive()
	c.requireValue(firstKey, 2)
}

func TestRestartsDoNotMakeAnImageTrusted(t *testing.T) {
	t.Parallel()
	c := newHotCluster(t)
	c.writeValue(firstKey, 1)
	images := c.takeImages()
	c.dropRequests("register.accept", 4, 5)
	c.writeValue(firstKey, 2)
	c.omitNodes(2, 3)
	c.dropRequests("")
	c.RestartProcess(1, images[1])
	c.requireAwaitedDevices(2, 3)
	c.restartProcesses(1)
	c.requireAwaitedDevices(2, 3)
	c.Restart(1)
	c.requireAwaitedDevices(2, 3)
	c.restartProcesses(2)
	c.requireActive()
	c.requireValue(firstKey, 2)
}

// detachPrimaries kills the primaries, and returns a function that starts them on their present disks as returned ones.
func (c *scriptedCluster) detachPrimaries() (returnDisks func()) {
	before, images := c.Map(), map[ring.NodeID]*memstore.Snapshot{}
	for id := ring.NodeID(1); id <= 3; id++ {
		c.Kill(id)
		images[id] = c.Node(id).Store.Snapshot()
	}
	return func() {
		c.omitNodes(1, 2, 3)
		for id := ring.NodeID(1); id <= 3; id++ {
			c.RestartWithLoss(id, images[id])
			c.Publisher.Publish(catalogtest.UpdateDevice(c.Map(), ring.DeviceID(id), func(device *catalog.Device) {
				original := before.FindDevice(device.ID)
				device.ReturnedDisk = &catalog.ReturnedDisk{
					StartIncarnation: device.Incarnation, LastIncarnation: original.Incarnation, LostIncarnation: original.LostIncarnation,
					Epoch: before.Epoch,
				}
			}))
		}
		c.World.RunFor(10 * time.Second)
	}
}

func TestReturnedDisksRestoreTheQuorum(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	c.writeValue(secondKey, 2)
	returnDisks := c.detachPrimaries()
	c.eraseNodes(1, 2, 3)
	c.requireUnavailable(firstKey)
	returnDisks()
	c.requireActive()
	c.requireValueOnEveryPrimary(firstKey, 1)
	c.requireValueOnEveryPrimary(secondKey, 2)
}

func TestReturnedDisksDoNotCountAfterTheirReplacementsHaveVoted(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	returnDisks := c.detachPrimaries()
	c.restartNodes(1, 2, 3)
	c.requireActive()
	c.writeValue(firstKey, 2)
	returnDisks()
	c.requireUnavailable(firstKey)
}

func TestReturnedDisksDoNotCountInALaterPlacement(t *testing.T) {
	t.Parallel()
	c := newCheckpointedCluster(t)
	returnDisks := c.detachPrimaries()
	c.setPlacement(ring.List{2, 1, 3, 4, 5}, nil)
	returnDisks()
	c.requireUnavailable(firstKey)
}

func TestReturnedDisksThatWereNeverRefilledDoNotCount(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.eraseNodes(1, 2, 3)
	c.World.RunFor(time.Second)
	c.detachPrimaries()()
	c.requireUnavailable(firstKey)
}

// A false suspicion sends a request to a second primary. If each preempted recovery then moved on to the next
// primary, it would preempt another one, and the contention would outlast its cause.
func TestPrimariesStopPreemptingEachOtherAfterPowerLoss(t *testing.T) {
	t.Parallel()
	const recoveryTimeout = 10 * time.Second
	for seed := range uint64(20) {
		c := &scriptedCluster{t: t, Cluster: registertest.NewCluster(registertest.Options{
			Seed: seed, Machine: swapMachine{}, Catalog: catalogtest.Options{NodeCount: 12, PartitionCount: 1},
		})}
		c.gateway = c.NewClient(rpc.RoleGateway)
		for index := range 20 {
			c.writeValue(catalog.MakeObjectKey(catalogtest.ColdBucket, fmt.Sprint(index)), 1)
		}
		c.Network.MaxDelay, c.Network.FalseSuspicionRate = 100*time.Millisecond, 0.1
		for _, node := range c.Nodes {
			c.Restart(node.ID)
		}
		c.RestartWithLoss(3, nil)
		c.RestartWithLoss(4, nil)
		c.WaitUntilActive(time.Second)
		c.Network.FalseSuspicionRate = 0
		if !c.WaitUntilActive(recoveryTimeout) {
			t.Errorf("seed=%d: replicas are still recovering after %v of simulated time", seed, recoveryTimeout)
		}
		c.Close()
	}
}
