package register_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// runWithOutdatedProposal calls run once node 1 has silently lost the checkpointed value 2 of firstKey, has proposed value 3 in its
// place, and has crashed. Only receivers have received that proposal.
func runWithOutdatedProposal(t *testing.T, receivers ring.List, run func(c *scriptedCluster)) {
	for _, isAbsent := range []bool{false, true} {
		t.Run(fmt.Sprintf("receivers=%v,is_absent=%t", receivers, isAbsent), func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.writeValue(firstKey, 1)
			if key, older := c.readStoredRecord(1); isAbsent {
				c.loseCheckpointedRecord()
			} else {
				c.writeValue(firstKey, 2)
				c.requireNoError(c.takeCheckpoint())
				c.overwriteStoredRecord(1, key, older)
			}
			writer, isProposed := c.NewClient(rpc.RoleGateway), false
			c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				isAccept := method.Name == "register.accept"
				isProposed = isProposed || isAccept
				return 0, isProposed && (!isAccept || !slices.Contains(receivers, ring.DeviceID(to.ID)))
			}
			writer.Process.Run(200*time.Millisecond, func() { _, _ = executeOperation(writer, firstKey, operation{isWrite: true, value: 3}) })
			writer.Process.Kill()
			c.Kill(1)
			c.Network.Intercept = nil
			if !isProposed {
				t.Fatal("node 1 has not proposed the write")
			}
			run(c)
		})
	}
}

func TestOutdatedProposalIsDroppedAfterRestarts(t *testing.T) {
	t.Parallel()
	for _, receivers := range []ring.List{nil, {2}, {2, 3}, {4}} {
		for _, restarted := range [][]ring.NodeID{{1}, {1, 2, 3}, {1, 2, 3, 4, 5}} {
			for _, isClean := range []bool{false, true} {
				t.Run(fmt.Sprintf("restarted=%v,is_clean=%t", restarted, isClean), func(t *testing.T) {
					runWithOutdatedProposal(t, receivers, func(c *scriptedCluster) {
						if isClean {
							c.restartNodes(restarted...)
							c.requireActive()
						} else {
							c.restartAfterCrash(restarted...)
						}
						c.requireValue(firstKey, 2)
					})
				})
			}
		}
	}
}

// Node 1 has retained the outdated record as the predecessor of its proposal.
func TestObsoleteOutdatedProposalDoesNotRestoreItsPredecessor(t *testing.T) {
	t.Parallel()
	runWithOutdatedProposal(t, nil, func(c *scriptedCluster) {
		c.SetDown(1, true)
		c.completeRestriction()
		c.omitNodes(3, 4)
		c.restartNodes(1)
		c.World.RunFor(10 * time.Second)
		_ = c.runOperation(operation{})
		c.restartNodes(3, 4)
		c.requireActive()
		c.requireValue(firstKey, 2)
	})
}

// The coordinator's disk loses a checkpointed record before each write. One voter then misses the proposal, or all do, and any set of
// nodes restarts. Another primary stays in each quorum, because the handoffs receive no request of the write.
func TestSimulationWithSilentRecordLoss(t *testing.T) {
	t.Parallel()
	simtest.RunSeeds(t, 100, func(seed uint64) (map[string]int, error) {
		s := newSimulation(seed)
		defer s.Close()
		gateway := s.NewClient(rpc.RoleGateway)
		for range 3 {
			var err error
			gateway.Process.Run(progressTimeout, func() {
				s.lastValue++
				_, err = s.runOperation(gateway, operation{isWrite: true, value: s.lastValue})
			})
			if err != nil {
				return nil, err
			}
			s.World.RunFor(20 * s.faults.TimeScale)
			s.writeAfterRecordLoss()
			if !s.WaitUntilActive(progressTimeout) {
				return nil, errors.New("a recovery did not finish")
			}
			gateway.Process.Run(progressTimeout, func() { _, err = s.runOperation(gateway, operation{}) })
			if err != nil {
				return nil, err
			}
		}
		return s.faults.Counts, s.checkHistories()
	}, "record_loss")
}

// writeAfterRecordLoss sends a write whose condition holds only if the key is absent, as it is on the coordinator's disk.
func (s *simulation) writeAfterRecordLoss() {
	placement, writer := s.getPlacement(), s.NewClient(rpc.RoleGateway)
	coordinator := s.Node(ring.NodeID(sim.DrawElement(s.World, placement.Primaries()...)))
	s.hasSilentLoss = true
	var batch storage.Batch
	batch.Delete(register.MakeRecordKey(s.partition, s.keys[0]))
	coordinator.Process.Run(time.Minute, func() {
		if coordinator.Server.TakeOver(coordinator.Disk.ID, s.partition) == nil && coordinator.TakeCheckpoint(s.partition) == nil &&
			storage.CommitAndWait(coordinator.Process, coordinator.Store, &batch) == nil {
			s.faults.Counts["record_loss"]++
		}
	})
	lossProbability := s.World.Random.Float64()
	s.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		isHandoff := !slices.Contains(placement.Primaries(), ring.DeviceID(to.ID))
		return 0, to.Role == rpc.RoleNode && isHandoff || method.Name == "register.accept" && s.World.DrawBool(lossProbability)
	}
	s.lastValue++
	write := operation{isWrite: true, isConditional: true, value: s.lastValue}
	writer.Process.Go(func() { _, _ = executeOperation(writer, s.keys[0], write) })
	s.World.RunFor(s.World.DrawDuration(20 * time.Millisecond))
	writer.Process.Kill()
	for _, node := range s.Nodes {
		if node == coordinator || s.World.DrawBool(0.5) {
			s.Restart(node.ID)
		}
	}
	s.Network.Intercept = nil
}

// runWithoutOtherPrimaries calls write while no voter that answers has any trace of firstKey, and then returns the value of that key.
func runWithoutOtherPrimaries(t *testing.T, write func(c *scriptedCluster)) (value uint64) {
	c := newScriptedCluster(t, swapMachine{})
	c.loseCheckpointedRecord()
	c.omitNodes(2, 3)
	write(c)
	c.restartNodes(2, 3)
	c.requireActive()
	return c.readValue(firstKey)
}

func TestCreationAfterSilentRecordLossWithoutOtherPrimaries(t *testing.T) {
	t.Parallel()
	value := runWithoutOtherPrimaries(t, func(c *scriptedCluster) {
		c.requireCode(c.runOperation(operation{isWrite: true, isConditional: true, value: 3}), rpc.CodeOverloaded)
	})
	if value != 2 {
		t.Errorf("value=%d, expected 2", value)
	}
}

// The other primaries are silent, but not known to be down.
func TestCreationAfterSilentRecordLossWaitsForSlowPrimaries(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.loseCheckpointedRecord()
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, (to == rpc.NodePeer(2) || to == rpc.NodePeer(3)) && (method.Name == "register.accept" || method.Name == "register.fetch")
	}
	c.requireCode(c.runOperation(operation{isWrite: true, isConditional: true, value: 3}), rpc.CodeUnavailable)
	c.Network.Intercept = nil
	c.requireValue(firstKey, 2)
}

func TestAbandonedCreationReplacesNoSilentlyLostRecord(t *testing.T) {
	t.Parallel()
	value := runWithoutOtherPrimaries(t, func(c *scriptedCluster) {
		write := c.beginWrite(firstKey)
		write.IsUnconfirmed = true
		c.Node(1).Server.RegisterAbandonment(c.Node(1).Mux, func(ring.PartitionID, blob.Name, blob.Class) {})
		c.gateway.Process.Go(func() { c.gateway.Records.Abandon(write) })
		c.World.RunFor(10 * time.Second)
		if c.countRequests("register.abandon_write") == 0 {
			t.Error("the gateway has not abandoned its write")
		}
	})
	if value != 2 {
		t.Errorf("value=%d, expected 2", value)
	}
}

func (c *scriptedCluster) raiseFence(key catalog.Key) error {
	write, node := c.beginWrite(key), &c.Node(4).Client
	return c.runTask(node, func() error { _, err := node.Records.RaiseFence(key, write.Origin); return err })
}

func TestFenceReplacesNoSilentlyLostRecord(t *testing.T) {
	t.Parallel()
	value := runWithoutOtherPrimaries(t, func(c *scriptedCluster) { c.requireCode(c.raiseFence(firstKey), rpc.CodeUnreachable) })
	if value != 2 {
		t.Errorf("value=%d, expected 2", value)
	}
}

func TestOtherUpdatesNeitherNeedNorAwaitSecondPrimary(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.writeValue(secondKey, 1)
	c.requireNoError(c.takeCheckpoint())
	c.omitNodes(2, 3)
	c.World.RunFor(time.Second)
	// The fence of a key that has changed since the checkpoint depends on no primary.
	c.writeValue(secondKey, 2)
	c.requireNoError(c.raiseFence(secondKey))
	for range 4 {
		c.gateway.Process.Go(func() {
			_, _ = executeOperation(c.gateway, firstKey, operation{isWrite: true, isConditional: true, expected: 1, value: 2})
		})
	}
	c.World.RunFor(time.Second)
	startedAt := c.World.Now()
	c.writeValue(firstKey, 3)
	if duration := c.World.Now().Sub(startedAt); duration > 500*time.Millisecond {
		t.Errorf("the write without a condition took duration=%v", duration)
	}
}

func TestCreationNeedsOneOtherPrimaryOrTheirDeclaredLoss(t *testing.T) {
	t.Parallel()
	for _, isDeclared := range []bool{false, true} {
		c := newScriptedCluster(t, swapMachine{})
		c.writeValue(secondKey, 1)
		c.requireNoError(c.takeCheckpoint())
		if isDeclared {
			c.omitNodes(2, 3)
			c.DeclareLost(2)
			c.DeclareLost(3)
		} else {
			c.omitNodes(2, 4)
		}
		c.requireNoError(c.runOperation(operation{isWrite: true, isConditional: true, value: 3}))
		c.requireValue(firstKey, 3)
	}
}

func TestReadAfterSilentRecordLossWithoutOtherPrimaries(t *testing.T) {
	t.Parallel()
	runWithoutOtherPrimaries(t, func(c *scriptedCluster) {
		testutil.ExpectFailure(t, "a key counts as absent if the only running primary has silently lost its record", c.readValue(firstKey) == 0)
	})
}

func TestWriteAfterSilentRecordLossWithoutOtherPrimaries(t *testing.T) {
	t.Parallel()
	var replaced uint64
	runWithoutOtherPrimaries(t, func(c *scriptedCluster) {
		c.requireNoError(c.runTask(c.gateway, func() (err error) {
			replaced, err = executeOperation(c.gateway, firstKey, operation{isWrite: true, value: 3})
			return err
		}))
	})
	testutil.ExpectFailure(t, "a write without a condition replaces a record that the only running primary has silently lost", replaced == 0)
}
