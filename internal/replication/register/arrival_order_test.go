package register_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// timedRequest is a request whose first and last byte arrived at the given times of world.
type timedRequest struct {
	world                  *sim.World
	startedAt, completedAt time.Time
}

func (r timedRequest) MeasureAge() register.RequestAge {
	return register.RequestAge{SinceFirstByte: r.world.Now().Sub(r.startedAt), SinceLastByte: r.world.Now().Sub(r.completedAt)}
}

func (timedRequest) StartWork() func(time.Duration) { return func(time.Duration) {} }

// receiveRequest returns a request that arrives now.
func (c *scriptedCluster) receiveRequest() timedRequest {
	return timedRequest{c.World, c.World.Now(), c.World.Now()}
}

// commitValue writes value to firstKey.
func (r timedRequest) commitValue(gateway *registertest.Client, value uint64) error {
	return r.commitChange(gateway, value, false)
}

func (r timedRequest) commitChange(gateway *registertest.Client, value uint64, isOverwrite bool) error {
	write, err := gateway.Records.Begin(firstKey, blob.Buffered)
	if err == nil {
		_, err = gateway.Records.Commit(write, register.Change{
			Command: operation{value: value}.encode(), Authorizer: registertest.Authorizer{}, Request: r, MayUndoWrites: true,
			IsOverwrite: isOverwrite,
		})
	}
	return err
}

func (c *scriptedCluster) requireCommitCode(request timedRequest, value uint64, expected rpc.Code) {
	c.t.Helper()
	register.RequireCode(c.t, c.runTask(c.gateway, func() error { return request.commitValue(c.gateway, value) }), expected)
}

func (c *scriptedCluster) setReferenceOffset(offset time.Duration) {
	c.gateway.Source.ReferenceOffset = offset
	for _, node := range c.Nodes {
		node.Source.ReferenceOffset = offset
	}
}

func TestDelayedWriteUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scriptedCluster){
		"none":     func(*scriptedCluster) {},
		"takeover": func(c *scriptedCluster) { c.Nodes[0].Process.Kill() },
		"step of reference time": func(c *scriptedCluster) {
			c.setReferenceOffset(time.Hour)
		},
		"takeover after a step of reference time": func(c *scriptedCluster) {
			c.setReferenceOffset(time.Hour)
			c.World.RunFor(3 * time.Second)
			c.Nodes[0].Process.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			abandoned := c.receiveRequest()
			c.World.RunFor(time.Second)
			c.requireCommitCode(c.receiveRequest(), 2, 0)
			// A long upload ends after that write, and must not hide it.
			c.requireCommitCode(timedRequest{c.World, abandoned.startedAt, c.World.Now()}, 3, 0)
			injectFault(c)
			c.requireCommitCode(abandoned, 1, rpc.CodeOverloaded)
			c.requireValue(firstKey, 3)
		})
	}
}

func TestAbsentKeyInheritsTimeOfReclaimedTombstone(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scriptedCluster){
		"none":     func(*scriptedCluster) {},
		"takeover": func(c *scriptedCluster) { c.Nodes[0].Process.Kill() },
		"restart":  func(c *scriptedCluster) { c.restartProcesses(1, 2, 3) },
		"install":  func(c *scriptedCluster) { c.electEmptyCoordinator(2, 3, 4, 5) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			abandoned := c.receiveRequest()
			c.World.RunFor(time.Second)
			c.requireCommitCode(c.receiveRequest(), 0, 0)
			// This request follows the deletion, so its equally long delay is harmless.
			delayed := c.receiveRequest()
			c.requireNoError(c.takeCheckpoint())
			for _, id := range []ring.NodeID{1, 2, 3} {
				c.removeRecords(id)
			}
			injectFault(c)
			c.World.RunFor(10 * time.Second)
			c.requireCommitCode(abandoned, 1, rpc.CodeOverloaded)
			c.requireValue(firstKey, 0)
			c.requireCommitCode(delayed, 2, 0)
		})
	}
}

func TestStepOfReferenceTimeHidesNoReclaimedTombstone(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	abandoned := c.receiveRequest()
	c.World.RunFor(time.Second)
	c.requireCommitCode(c.receiveRequest(), 0, 0)
	c.requireNoError(c.takeCheckpoint())
	for _, id := range []ring.NodeID{1, 2, 3} {
		c.removeRecords(id)
	}
	c.setReferenceOffset(5 * time.Second)
	c.World.RunFor(5 * time.Second)
	c.requireCommitCode(abandoned, 1, rpc.CodeOverloaded)
	c.requireValue(firstKey, 0)
	c.requireCommitCode(c.receiveRequest(), 2, 0)
}

// The new processes have only seen the reference time after its step.
func TestStepOfReferenceTimeDuringRestartHidesNoWrite(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.setReferenceOffset(-5 * time.Second)
	c.World.RunFor(2 * time.Minute)
	abandoned := c.receiveRequest()
	c.World.RunFor(time.Second)
	c.requireCommitCode(c.receiveRequest(), 2, 0)
	c.restartProcesses(1, 2, 3)
	c.setReferenceOffset(0)
	c.requireCommitCode(abandoned, 1, rpc.CodeOverloaded)
}

// The isolated nodes have no contact with the controllers from two minutes before a write of node 1, which then fails.
func TestMissedStepOfReferenceTimeHidesNoWrite(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		isolated []ring.NodeID
		step     time.Duration
		expected rpc.Code
	}{
		"previous coordinator": {[]ring.NodeID{1}, time.Hour, rpc.CodeOverloaded},
		"next coordinator":     {[]ring.NodeID{2, 3}, -time.Hour, rpc.CodeOverloaded},
		"no step":              {[]ring.NodeID{1, 2, 3}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			c.World.RunFor(time.Minute)
			c.setReferenceOffset(testCase.step)
			for _, id := range testCase.isolated {
				source := c.Node(id).Source
				source.ReferenceOffset, source.StoppedClusterTime = 0, c.World.Now()
			}
			// The deadline of a write is a reference time.
			c.gateway.Source.ReferenceOffset = max(testCase.step, 0)
			c.World.RunFor(2 * time.Minute)
			delayed := c.receiveRequest()
			c.World.RunFor(time.Second)
			c.requireCommitCode(c.receiveRequest(), 2, 0)
			if testCase.expected == 0 {
				delayed = c.receiveRequest()
				c.World.RunFor(time.Second)
			}
			c.Kill(1)
			c.requireCommitCode(delayed, 1, testCase.expected)
		})
	}
}

func TestStepOfReferenceTimeRefusesNoWriteOfTheSameBallot(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.setReferenceOffset(time.Hour)
	c.requireCommitCode(c.receiveRequest(), 1, 0)
	delayed := c.receiveRequest()
	c.World.RunFor(2 * time.Second)
	c.requireCommitCode(delayed, 2, 0)
}

// A late reply of the controllers sets the reference time of one node back.
func TestArrivalFromClockThatFellBehindRefusesDelayedWrite(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	abandoned := c.receiveRequest()
	c.World.RunFor(time.Second)
	c.Nodes[0].Source.ReferenceOffset = -time.Second
	c.requireCommitCode(c.receiveRequest(), 2, 0)
	c.Nodes[0].Process.Kill()
	c.requireCommitCode(abandoned, 1, rpc.CodeOverloaded)
}

func TestWritesThatWaitInOrderAreAccepted(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	requests := make([]timedRequest, 10)
	for index := range requests {
		requests[index] = c.receiveRequest()
		c.World.RunFor(2 * time.Second)
	}
	for index, request := range requests {
		c.requireCommitCode(request, uint64(index+1), 0)
		if index == len(requests)/2 {
			c.Nodes[0].Process.Kill()
		}
	}
}

func TestWritesThatWaitInOrderInTheNetworkAreAccepted(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.update" {
			return 2 * time.Second, false
		}
		return 0, false
	}
	c.gateway.Process.Run(100*time.Millisecond, func() { _ = c.receiveRequest().commitValue(c.gateway, 2) })
	c.requireCommitCode(c.receiveRequest(), 3, 0)
	c.requireValue(firstKey, 3)
}

func TestArrivalFromClockThatWasAheadRefusesNoPromptWrite(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.gateway.Source.ReferenceOffset, c.Nodes[0].Source.ReferenceOffset = time.Hour, time.Hour
	c.requireCommitCode(c.receiveRequest(), 1, 0)
	c.Nodes[0].Process.Kill()
	c.writeValue(secondKey, 1)
	c.requireCommitCode(c.receiveRequest(), 2, 0)
}

// readFor keeps the sequence number that c.gateway has of the coordinator recent, without a reading of its clock.
func (c *scriptedCluster) readFor(duration time.Duration, expected uint64) {
	for endsAt := c.World.Now().Add(duration); c.World.Now().Before(endsAt); {
		c.World.RunFor(2 * time.Second)
		c.requireValue(firstKey, expected)
	}
}

func TestDelayBetweenGatewayAndCoordinatorCounts(t *testing.T) {
	t.Parallel()
	for name, prepareGateway := range map[string]func(*scriptedCluster){
		"recent reading": func(c *scriptedCluster) { c.writeValue(firstKey, 1) },
		"old reading": func(c *scriptedCluster) {
			c.writeValue(firstKey, 1)
			c.readFor(20*time.Minute, 1)
		},
		"slow reading": func(c *scriptedCluster) {
			c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
				if method.Name == "register.observe" {
					return time.Second, false
				}
				return 0, false
			}
			c.writeValue(firstKey, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, swapMachine{})
			prepareGateway(c)
			checkDelayBeforeCoordinator(t, c)
		})
	}
}

func TestOldClockReadingRefusesNoPromptWrite(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.readFor(20*time.Minute, 1)
	reader := c.gateway
	c.gateway = c.NewClient(rpc.RoleGateway)
	c.requireCommitCode(c.receiveRequest(), 2, 0)
	c.gateway = reader
	c.requireCommitCode(c.receiveRequest(), 3, 0)
}

func checkDelayBeforeCoordinator(t *testing.T, c *scriptedCluster) {
	paused, delayedCount := c.NewClient(rpc.RoleGateway), 0
	// The reply to the first write has no clock, and must not erase its gateway's sample.
	c.gateway, paused = paused, c.gateway
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.update" {
			return 0, false
		}
		delayedCount++
		return 4 * time.Second, false
	}
	paused.Process.Run(200*time.Millisecond, func() { _ = c.receiveRequest().commitValue(paused, 2) })
	paused.Process.Pause()
	c.Network.Intercept = nil
	if delayedCount != 1 {
		t.Fatalf("delayed_count=%d, expected 1", delayedCount)
	}
	c.World.RunFor(time.Second)
	c.requireCommitCode(c.receiveRequest(), 3, 0)
	c.World.RunFor(10 * time.Second)
	c.requireValue(firstKey, 3)
}

// One client writes rising values through random gateways, and abandons each request after 1 s. No read may be below an acknowledged value.
func TestSimulationOfAbandonedWrites(t *testing.T) {
	t.Parallel()
	simulateAbandonedWrites(t, false, "overtaken")
}

// An overtaken overwrite succeeds, and no read returns it.
func TestSimulationOfAbandonedOverwrites(t *testing.T) {
	t.Parallel()
	simulateAbandonedWrites(t, true, "inserted")
}

func simulateAbandonedWrites(t *testing.T, isOverwrite bool, requiredCounter string) {
	simtest.RunSeeds(t, 32, func(seed uint64) (map[string]int, error) { return runAbandonedWrites(t, seed, isOverwrite) }, requiredCounter)
}

func runAbandonedWrites(t *testing.T, seed uint64, isOverwrite bool) (map[string]int, error) {
	c := &scriptedCluster{t: t, Cluster: registertest.NewCluster(registertest.Options{
		Seed: seed, Machine: swapMachine{}, Catalog: catalogtest.Options{SpareNodeCount: 5, PartitionCount: 1},
	})}
	defer c.Close()
	c.setPlacement(ring.List{1, 2, 3, 4, 5}, nil)
	reader, counts := c.NewClient(rpc.RoleGateway), map[string]int{}
	gateways := []*registertest.Client{c.NewClient(rpc.RoleGateway), c.NewClient(rpc.RoleGateway), c.NewClient(rpc.RoleGateway)}
	var acknowledged uint64
	for value := uint64(1); value <= 60; value++ {
		gateway, request := sim.DrawElement(c.World, gateways...), c.receiveRequest()
		if c.World.DrawBool(0.3) {
			process := sim.DrawElement(c.World, gateway.Process, sim.DrawElement(c.World, c.Nodes...).Process)
			c.World.Schedule(c.World.DrawDuration(2*time.Millisecond), process.Pause)
			c.World.Schedule(time.Second+c.World.DrawDuration(5*time.Second), process.Resume)
		}
		var err error
		isAnswered := gateway.Process.Run(time.Second, func() {
			err = request.commitChange(gateway, value, isOverwrite)
			if err == nil && value < acknowledged {
				counts["inserted"]++
			}
			if err != nil && strings.Contains(err.Error(), "a later request") {
				counts["overtaken"]++
			}
		})
		if isAnswered && err == nil {
			acknowledged = value
		}
		var found uint64
		var readErr error
		isRead := reader.Process.Run(time.Second, func() { found, readErr = executeOperation(reader, firstKey, operation{}) })
		if isRead && readErr == nil && found < acknowledged {
			return counts, fmt.Errorf("read value=%d after value=%d was acknowledged", found, acknowledged)
		}
	}
	return counts, nil
}

// The clients of both writes still wait, so either order is linearizable.
func TestWritesThatArriveCloseTogetherCommitInAnyOrder(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	earlier := c.receiveRequest()
	c.World.RunFor(300 * time.Millisecond)
	c.requireCommitCode(c.receiveRequest(), 2, 0)
	c.requireCommitCode(earlier, 1, 0)
	c.requireValue(firstKey, 1)
}

// In these seeds a paused gateway has a poor reading of the clock, so its prompt overwrite is deferred. An older one then arrives.
func TestDeferredWritePrecedesNoOlderOverwrite(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5331, 5578} {
		_, err := runAbandonedWrites(t, seed, true)
		testutil.RequireNoError(t, err)
	}
}
