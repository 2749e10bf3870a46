package register_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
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

// No voter that answers has any trace of the record, as for a key that has never existed.
func TestCreationAfterSilentRecordLossWithoutOtherPrimaries(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.loseCheckpointedRecord()
	c.omitNodes(2, 3)
	// This write is refused or has no effect once the issue is fixed.
	_ = c.runOperation(operation{isWrite: true, isConditional: true, value: 3})
	c.restartNodes(2, 3)
	c.requireActive()
	var value uint64
	c.requireNoError(c.runTask(c.gateway, func() (err error) {
		value, err = executeOperation(c.gateway, firstKey, operation{})
		return err
	}))
	testutil.ExpectFailure(t, "a create-only write replaces a record that the only running primary has silently lost", value == 3)
}
