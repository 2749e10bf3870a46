package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// The gateway's Map lacks the loss and no election has announced it, so only the coordinator's Map can void the receipt.
func TestCoordinatorRefusesReceiptThatItsMapSupersedes(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(secondKey, 1)
	write := c.beginWrite(firstKey)
	upload := c.uploadBlob(write, blob.MaxInlineSize+1)
	m := catalogtest.MarkLost(c.Map(), 3)
	c.publishMapTo(m)
	c.Node(1).Source.RequestRevision(m.Revision, rpc.Peer{})
	c.World.RunFor(5 * time.Millisecond)
	c.dropRequests("blob.inventory", 1, 2, 3, 4, 5)
	c.requireCode(c.commitWrite(write, 1, upload), rpc.CodeOverloaded)
}

// The round holds the lock of a key, which the recovery may need.
func TestRoundThatNeedsRecoveringVoterEndsEarly(t *testing.T) {
	t.Parallel()
	checkRoundWithRecoveringVoter(t, newClusterWithConfirmation(t), rpc.CodeOverloaded, "register.update")
	// A failed Accept has an unknown outcome, so the next attempt starts with a request for a higher ballot.
	checkRoundWithRecoveringVoter(t, newScriptedCluster(t, swapMachine{}), rpc.CodeUnavailable, "register.observe")
}

func checkRoundWithRecoveringVoter(t *testing.T, c *scriptedCluster, expected rpc.Code, retryMethod string) {
	const maxDuration = quorum.UnreachableTimeout + time.Second
	c.writeValue(firstKey, 1)
	write := c.beginWrite(firstKey)
	c.Kill(4)
	c.Kill(5)
	c.dropRequests("register.recover", 1, 2, 3)
	c.Restart(3)
	c.World.RunFor(2 * c.Publisher.MaxDelay)
	var updateTimes []time.Time
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.update" || method.Name == retryMethod && from.Role == rpc.RoleGateway && updateTimes != nil {
			updateTimes = append(updateTimes, c.World.Now())
		}
		return 0, method.Name == "register.recover"
	}
	c.requireCode(c.commitWrite(write, 2, nil), expected)
	if len(updateTimes) < 2 || updateTimes[1].Sub(updateTimes[0]) > maxDuration {
		t.Errorf("update_times=%v, expected a refusal and a second attempt within %v", updateTimes, maxDuration)
	}
}

// No handoff receives the first round, so the vote of a primary that has failed since completes its quorum.
func TestSlowRoundReplacesFailedVoterOfInlineBlob(t *testing.T) {
	t.Parallel()
	const acceptDelay = 800 * time.Millisecond
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(secondKey, 1)
	write := c.beginWrite(firstKey)
	upload := c.uploadBlob(write, 100)
	startedAt, handoffAcceptCount := c.World.Now(), 0
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		switch {
		case method.Name != "register.accept" || to.ID == 3:
			return 0, false
		case c.World.Now().Sub(startedAt) < acceptDelay:
			return acceptDelay, to.ID > 3
		case to.ID > 3:
			handoffAcceptCount++
		}
		return 0, false
	}
	c.daemon.Process.Go(func() {
		c.daemon.Process.Sleep(acceptDelay / 4)
		c.Kill(3)
	})
	c.requireNoError(c.commitWrite(write, 1, upload))
	if handoffAcceptCount == 0 {
		t.Error("the write succeeded with 2 live replicas: no handoff has replaced the failed voter")
	}
}

func TestAcceptsToSlowVoterAreBoundedUnlessQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	const writeCount, maxAcceptCount = 500, 128
	c, acceptCount := newScriptedCluster(t, swapMachine{}), 0
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name != "register.accept" || to.ID != 3 {
			return 0, false
		}
		acceptCount++
		return time.Second, false
	}
	writeConcurrently := func() error {
		return sched.TryEach(c.gateway.Process, writeCount, writeCount, func(index int) error {
			_, err := executeOperation(c.gateway, catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index)),
				operation{isWrite: true, value: 2})
			return err
		})
	}
	c.writeKeys(0, 20)
	c.World.RunFor(2 * time.Second)
	acceptCount = 0
	c.requireNoError(c.runTask(c.gateway, writeConcurrently))
	if acceptCount != maxAcceptCount {
		t.Errorf("the slow voter received %d accepts, expected %d", acceptCount, maxAcceptCount)
	}
	c.Kill(4)
	c.Kill(5)
	c.requireNoError(c.runTask(c.gateway, writeConcurrently))
}
