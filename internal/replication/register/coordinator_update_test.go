package register_test

import (
	"testing"
	"time"

	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/transport/rpc"
)

// The coordinator evaluates the write after 17 s, and its round that confirms the access ends after 23 s.
func TestWriteDoesNotStartIfItsDeadlinePassesDuringTheConfirmation(t *testing.T) {
	t.Parallel()
	c := newClusterWithConfirmation(t)
	c.writeValue(firstKey, 1)
	write, client := c.beginWrite(firstKey), c.NewClient(rpc.RoleGateway)
	delayedCount := 0
	delayRequests := func(name string, delay time.Duration) {
		c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			if method.Name != name {
				return 0, false
			}
			delayedCount++
			return delay, false
		}
	}
	delayRequests("register.update", 17*time.Second)
	client.Process.Run(200*time.Millisecond, func() {
		_, _ = client.Records.Commit(write, register.Change{Command: operation{value: 2}.encode(), Authorizer: registertest.Authorizer{}})
	})
	client.Process.Pause()
	c.Network.Intercept, delayedCount = nil, 0
	c.World.RunFor(10 * time.Second)
	c.writeValue(secondKey, 1)
	delayRequests("register.fetch", 6*time.Second)
	c.World.RunFor(20 * time.Second)
	if delayedCount == 0 {
		t.Fatal("the coordinator has not confirmed the access")
	}
	c.Network.Intercept = nil
	c.requireValue(firstKey, 1)
}

// A delayed write and a recent one queue behind a third. The first one's deadline passes while their batch is confirmed.
func TestBatchHasTheEarliestDeadlineOfItsWrites(t *testing.T) {
	t.Parallel()
	c := newClusterWithConfirmation(t)
	c.writeValue(firstKey, 1)
	delays := map[string]time.Duration{}
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return delays[method.Name], false
	}
	sendWrite := func(o operation) {
		write, client := c.beginWrite(firstKey), c.NewClient(rpc.RoleGateway)
		client.Process.Run(200*time.Millisecond, func() {
			_, _ = client.Records.Commit(write, register.Change{Command: o.encode(), Authorizer: registertest.Authorizer{}})
		})
		client.Process.Pause()
	}
	delays["register.update"] = 18 * time.Second
	sendWrite(operation{value: 2})
	clear(delays)
	c.World.RunFor(17 * time.Second)
	c.writeValue(secondKey, 1)
	delays["register.fetch"] = 1500 * time.Millisecond
	sendWrite(operation{value: 3})
	delays["register.fetch"] = 3 * time.Second
	c.World.RunFor(800 * time.Millisecond)
	sendWrite(operation{value: 4, isConditional: true, expected: 2})
	c.World.RunFor(20 * time.Second)
	clear(delays)
	c.requireValue(firstKey, 3)
}

// The command applies in the trial, and no longer after its intent, as if its permit had lapsed in between.
func TestReadReplacesIntentThatIsKnownToBeChosen(t *testing.T) {
	t.Parallel()
	evaluationCount := 0
	c := newScriptedCluster(t, machineFunc(func(input register.Input) (register.Outcome, error) {
		evaluationCount++
		if evaluationCount > 2 {
			return register.Outcome{}, nil
		}
		return swapMachine{}.Apply(input)
	}))
	c.writeValue(firstKey, 1)
	write, node := c.beginWrite(firstKey), &c.Node(2).Client
	c.requireNoError(c.runTask(node, func() error {
		_, err := node.Records.Commit(write, register.Change{Command: operation{value: 2}.encode()})
		return err
	}))
	c.requireValue(firstKey, 1)
	if count := c.Node(1).Server.Statistics().ReproposalCount; count != 1 {
		t.Errorf("reproposal_count=%d, expected 1", count)
	}
}

func TestWriteOutvotesSilentlyOlderRecordOfCoordinator(t *testing.T) {
	t.Parallel()
	const olderValue, latestValue = 1, 2
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, olderValue)
	key, older := c.readStoredRecord(1)
	c.writeValue(firstKey, latestValue)
	c.requireNoError(c.takeCheckpoint())
	c.overwriteStoredRecord(1, key, older)
	var replaced uint64
	c.requireNoError(c.runTask(c.gateway, func() (err error) {
		replaced, err = executeOperation(c.gateway, firstKey, operation{isWrite: true, value: 3})
		return err
	}))
	if replaced != latestValue {
		t.Errorf("the write has replaced value=%d, expected %d", replaced, latestValue)
	}
}

// A tombstone without a time would be reclaimed at once, which fences the uploads to all absent keys of its partition.
func TestTombstoneOfRepeatedFailedWriteHasItsTime(t *testing.T) {
	t.Parallel()
	c, updateCount := newScriptedCluster(t, swapMachine{}), 0
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.update" {
			return 0, false
		}
		updateCount++
		return 0, updateCount == 1
	}
	// The key is absent in the first round, and has an old tombstone in the second.
	for range 2 {
		c.World.RunFor(time.Second)
		updateCount = 0
		startedAt := c.World.Now().UnixMilli()
		c.requireNoError(c.runOperation(failingCondition))
		var read register.ReadResult
		c.requireNoError(c.runTask(c.gateway, func() (err error) {
			read, err = c.gateway.Records.Read(firstKey, register.ReadOptions{})
			return err
		}))
		if read.Record == nil || read.Record.WrittenAt < startedAt {
			t.Errorf("record=%+v, expected a tombstone with WrittenAt of at least %d", read.Record, startedAt)
		}
	}
}
