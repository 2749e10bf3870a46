package register_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringstore/internal/catalog"
	"ringstore/internal/catalog/catalogtest"
	"ringstore/internal/register"
	"ringstore/internal/rpc"
	"ringstore/internal/storage"
)

// A coordinator that misses a change of versioning would replace the version that a PUT must keep.
func TestStaleCoordinatorLearnsBucketChangeBeforeItApplies(t *testing.T) {
	var appliedRevision catalog.Revision
	c := newScriptedCluster(t, machineFunc(func(input register.Input) (register.Outcome, error) {
		appliedRevision = input.Map.FindBucket(catalogtest.HotBucket).Revision
		return swapMachine{}.Apply(input)
	}))
	c.writeValue(firstKey, 1)
	c.publishMapTo(catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}), c.gateway)
	if c.writeValue(firstKey, 2); appliedRevision != c.Map().Revision {
		t.Errorf("the write applied under bucket_revision=%d, expected %d", appliedRevision, c.Map().Revision)
	}
}

func TestPartitionLargerThanOneBatchIsInstalled(t *testing.T) {
	c := newScriptedCluster(t, machineFunc(func(input register.Input) (register.Outcome, error) {
		value := make([]byte, register.MaxValueSize)
		copy(value, input.Command)
		return register.Outcome{Next: &register.State{Value: value}}, nil
	}))
	c.writeValue(firstKey, 1)
	for index := range storage.MaxBatchBytes / register.MaxValueSize {
		c.writeValue(catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprint(index)), 1)
	}
	c.requireNoError(c.takeCheckpoint())
	c.RestartWithLoss(3, nil)
	c.requireActive()
	c.Kill(1)
	c.Kill(2)
	c.requireValue(firstKey, 1)
}

func TestWriteAuthorizedBeforeRestrictingChangeIsNotCompleted(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	write, authorizer := c.beginWrite(firstKey), revokedAuthorizer(c.Map().Revision+1)
	restricted := catalogtest.UpdateBucket(c.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {})
	c.publishMapTo(restricted, &c.Node(2).Client, &c.Node(3).Client, &c.Node(4).Client, &c.Node(5).Client)
	c.requireCode(c.runTask(c.gateway, func() error {
		_, err := c.gateway.Records.Commit(write, register.Change{Command: operation{value: 2}.encode(), Authorizer: authorizer})
		return err
	}), rpc.CodeUnavailable)
	c.requireValue(firstKey, 1)
}

func TestInstallDropsMoreVoidRecordsThanOneBatchHolds(t *testing.T) {
	c := newScriptedCluster(t, swapMachine{})
	c.writeValue(firstKey, 1)
	keys := make([]catalog.Key, storage.MaxBatchBytes/catalog.MaxNameLength)
	for index := range keys {
		keys[index] = catalog.MakeObjectKey(catalogtest.HotBucket, fmt.Sprintf("%-*d", catalog.MaxNameLength, index))
	}
	c.storeState(keys, register.State{Value: operation{value: 1}.encode()})
	image := c.Node(3).Store.Snapshot()
	c.storeState(keys, register.State{IsTombstone: true})
	for _, node := range c.Nodes[:3] {
		c.requireNoError(c.runTask(&node.Client, func() error {
			for {
				plan, err := node.Server.PlanRecordRemoval(node.Disk.ID, hotPartition)
				if plan == nil || err != nil {
					return err
				}
				if _, err := node.Server.ExecuteRecordRemoval(plan, func() error { return nil }); err != nil {
					return err
				}
			}
		}))
	}
	c.RestartWithLoss(3, image)
	c.requireActive()
	c.Kill(1)
	c.Kill(2)
	c.requireValue(firstKey, 1)
	for index := 0; index < len(keys); index += 1000 {
		c.requireValue(keys[index], 0)
	}
}

// storeState writes keys through the coordinator on node 1, and takes a checkpoint.
func (c *scriptedCluster) storeState(keys []catalog.Key, state register.State) {
	c.t.Helper()
	leader, err := c.Node(1).Server.FindLeader(rpc.NodePeer(1), c.Map().MakeRoute(catalogtest.GetPlacement(c.Map(), hotPartition), 1))
	c.requireNoError(err)
	for batch := range slices.Chunk(keys, register.MaxBatchSize) {
		c.requireNoError(c.runTask(&c.Node(1).Client, func() error {
			return leader.Modify(batch, false, time.Time{}, func(int, *register.Record) *register.State { return &state })
		}))
	}
	c.requireNoError(c.takeCheckpoint())
}
