package register_test

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

func (c *scriptedCluster) sumStatistics() (sum register.Statistics) {
	for _, node := range c.Nodes {
		statistics := node.Server.Statistics()
		sum.ReproposalCount += statistics.ReproposalCount
		sum.InstallCount += statistics.InstallCount
	}
	return sum
}

// settleChanges returns once the coordinator has merged and has resolved its uncertain keys.
func (c *scriptedCluster) settleChanges() {
	c.t.Helper()
	c.World.RunFor(3 * time.Second)
	c.requireNoError(c.runTask(c.daemon, func() error {
		_, err := c.daemon.Records.ListChanges(hotPartition, register.ChangePage{}.Through)
		return err
	}))
}

func (c *scriptedCluster) requireKeys(end int) {
	c.t.Helper()
	for index := range end {
		c.requireValue(catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index)), 1)
	}
}

// requireCoordinatorValue reads key through a failing conditional write, which the coordinator evaluates locally.
func (c *scriptedCluster) requireCoordinatorValue(key catalog.Key, expected uint64) {
	c.t.Helper()
	c.requireNoError(c.runTask(c.gateway, func() error {
		value, err := executeOperation(c.gateway, key, failingCondition)
		if value != expected {
			c.t.Errorf("key=%v has value=%d at the coordinator, expected %d", key, value, expected)
		}
		return err
	}))
}

func TestTakeoverProposesOnlyTheLastChangeAgain(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	c := newScriptedCluster(t, swapMachine{})
	c.writeKeys(0, keyCount)
	c.Kill(1)
	c.settleChanges()
	c.requireKeys(keyCount)
	if count := c.sumStatistics().ReproposalCount; count != 1 {
		t.Errorf("reproposal_count=%d, expected 1", count)
	}
}

func TestReturnedPrimaryCopiesMissedChangesWhenItTakesOver(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	c := newScriptedCluster(t, swapMachine{})
	c.Kill(1)
	c.writeValue(firstKey, 7)
	c.writeKeys(0, keyCount)
	c.Restart(1)
	c.requireActive()
	c.Kill(2)
	c.settleChanges()
	c.requireCoordinatorValue(firstKey, 7)
	if count := c.sumStatistics().ReproposalCount; count > 1 {
		t.Errorf("reproposal_count=%d, expected at most 1", count)
	}
}

func TestProposalInProgressIsNotAnnouncedAsChosen(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.dropRequests("register.accept", 3, 4, 5)
	writer := c.NewClient(rpc.RoleGateway)
	for _, key := range []catalog.Key{firstKey, secondKey} {
		writer.Process.Run(100*time.Millisecond, func() { _, _ = executeOperation(writer, key, operation{isWrite: true, value: 2}) })
	}
	writer.Process.Kill()
	c.Kill(1)
	c.dropRequests("")
	c.settleChanges()
	c.requireValue(firstKey, 2)
	c.Kill(2)
	c.requireValue(firstKey, 2)
}

func TestMergeResolvesMoreUncertainKeysThanItKeeps(t *testing.T) {
	t.Parallel()
	const keyCount = 1500
	c := newScriptedCluster(t, swapMachine{})
	c.Kill(1)
	c.writeValue(firstKey, 7)
	c.writeKeys(0, keyCount)
	for id := range ring.NodeID(5) {
		c.Restart(id + 1)
	}
	c.requireActive()
	c.Kill(2)
	c.Kill(4)
	c.settleChanges()
	c.requireCoordinatorValue(firstKey, 7)
}

// Only nodes 1 and 2 accept the writes, so a value that node 2 returns survives its crash only if the merge has resolved the key.
func TestMergeOfManyUnchosenProposalsReturnsOnlyChosenValues(t *testing.T) {
	t.Parallel()
	const keyCount = 1100
	c := newClusterWithoutChanges(t)
	c.dropRequests("register.accept", 3, 4, 5)
	writer, keys := c.NewClient(rpc.RoleGateway), make([]catalog.Key, keyCount)
	for index := range keys {
		keys[index] = catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index))
		writer.Process.Go(func() { _, _ = executeOperation(writer, keys[index], operation{isWrite: true, value: 1}) })
	}
	c.World.RunFor(200 * time.Millisecond)
	writer.Process.Kill()
	c.omitNodes(1)
	c.dropRequests("")
	c.settleChanges()
	c.requireCoordinatorValue(keys[0], 1)
	c.omitNodes(2)
	c.requireKeys(keyCount)
}

func TestRecoveryCopiesNothingThatAnyQuorumHolds(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.Kill(3)
	c.dropRequests("register.accept", 4)
	c.writeKeys(0, 50)
	c.World.RunFor(time.Minute)
	c.Network.Intercept = func(_, to rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.Name == "register.copy" || method.Name == "register.prepare" && to.ID == 5
	}
	c.Restart(3)
	c.requireActive()
}

func TestPrimaryThatIsBehindLeavesRecoveryToCoordinator(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.Kill(1)
	c.writeKeys(0, 10)
	for _, id := range []ring.NodeID{1, 3} {
		c.Restart(id)
		c.requireActive()
	}
	if count := c.Node(1).Server.Statistics().BallotCount; count != 0 {
		t.Errorf("the first primary has ballot_count=%d, expected 0", count)
	}
}

func TestPrimaryThatMissedOnlyTheCommitNeedsNoInstall(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	c.dropRequests("register.commit", 3)
	c.requireCode(c.takeCheckpoint(), rpc.CodeUnavailable)
	c.Restart(3)
	c.requireActive()
	if count := c.sumStatistics().InstallCount; count != 0 {
		t.Errorf("install_count=%d, expected 0", count)
	}
	c.Kill(1)
	c.Kill(2)
	c.requireValue(firstKey, 1)
}

func TestDiskFromBetweenSealAndRepairIsInstalled(t *testing.T) {
	t.Parallel()
	c := newScriptedCluster(t, swapMachine{})
	c.dropRequests("register.accept", 3)
	c.writeValue(firstKey, 1)
	image := c.Node(3).Store.Snapshot()
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method.Name == "register.copy" {
			image = c.Node(3).Store.Snapshot()
		}
		return 0, false
	}
	c.requireNoError(c.takeCheckpoint())
	c.RestartWithLoss(3, image)
	c.requireActive()
	c.Kill(1)
	c.Kill(2)
	c.requireValue(firstKey, 1)
}

// boundedFeed drops the changes beyond its capacity, and stores the others in index during WaitUntilFed.
type boundedFeed struct {
	capacity   *int
	index      map[catalog.Key]bool
	pending    []catalog.Key
	hasDropped bool
	keyCount   int
}

func (f *boundedFeed) PublishRecord(partition ring.PartitionID, entry register.Entry, _ time.Time, done func(isOverloaded bool)) {
	f.PublishKeys(partition, []catalog.Key{entry.Key})
	if done != nil {
		done(false)
	}
}

func (f *boundedFeed) PublishKeys(_ ring.PartitionID, keys []catalog.Key) {
	admittedCount := min(len(keys), *f.capacity-len(f.pending))
	f.pending, f.keyCount = append(f.pending, keys[:admittedCount]...), f.keyCount+len(keys)
	f.hasDropped = f.hasDropped || admittedCount < len(keys)
}

func (f *boundedFeed) WaitUntilFed(ring.PartitionID, time.Time) (isFed, hasDropped bool) {
	for _, key := range f.pending {
		f.index[key] = true
	}
	f.pending, f.hasDropped, hasDropped = nil, false, f.hasDropped
	return true, hasDropped
}

func (f *boundedFeed) HasDropped(ring.PartitionID) bool { return f.hasDropped }

func (*boundedFeed) AnnounceProposal(catalog.Key, version.Version) {}

func (*boundedFeed) IsBacklogged() bool { return false }

func (*boundedFeed) IsShardOverloaded(catalog.Key) bool { return false }

func (*boundedFeed) IsShardFull(catalog.Key) bool { return false }

type fedCluster struct {
	*scriptedCluster
	capacity int
	index    map[catalog.Key]bool
	feeds    map[ring.NodeID]*boundedFeed
}

func newFedCluster(t *testing.T, capacity int) *fedCluster {
	c := &fedCluster{capacity: capacity, index: map[catalog.Key]bool{}, feeds: map[ring.NodeID]*boundedFeed{}}
	c.scriptedCluster = newScriptedClusterWithFeed(t, swapMachine{}, func(node *registertest.Node) register.Feed {
		c.feeds[node.ID] = &boundedFeed{capacity: &c.capacity, index: c.index}
		return c.feeds[node.ID]
	})
	return c
}

func (c *fedCluster) requireIndexLength(expected int) {
	c.t.Helper()
	c.requireActive()
	c.requireNoError(c.takeCheckpoint())
	if len(c.index) != expected {
		c.t.Errorf("the index has %d keys, expected %d", len(c.index), expected)
	}
}

func TestTakeoverFeedsOnlyRecentChangesAgain(t *testing.T) {
	t.Parallel()
	const keyCount, maxFedCount = 1000, 130
	c := newFedCluster(t, keyCount)
	c.Kill(3)
	c.writeKeys(0, keyCount)
	c.Kill(1)
	c.settleChanges()
	if count := c.feeds[2].keyCount; count > maxFedCount {
		t.Errorf("the new coordinator fed %d keys, expected at most %d", count, maxFedCount)
	}
	c.Restart(1)
	c.Restart(3)
	c.requireIndexLength(keyCount)
}

func TestCheckpointFeedsMoreDroppedChangesThanTheFeedHolds(t *testing.T) {
	t.Parallel()
	const keyCount = 2*register.MaxBatchSize + 1
	c := newFedCluster(t, 0)
	c.writeKeys(0, keyCount)
	c.capacity = register.MaxBatchSize
	c.requireIndexLength(keyCount)
}

func TestDroppedChangesAreFedWithoutCheckpoint(t *testing.T) {
	t.Parallel()
	for _, keyCount := range []int{1, 64, 3*register.MaxBatchSize + 1} {
		c := newFedCluster(t, 0)
		c.writeKeys(0, keyCount)
		c.World.RunFor(time.Second)
		c.capacity = register.MaxBatchSize
		c.World.RunFor(5 * time.Second)
		if len(c.index) != keyCount {
			t.Errorf("the index has key_count=%d, expected %d", len(c.index), keyCount)
		}
	}
}
