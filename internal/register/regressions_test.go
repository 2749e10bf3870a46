package register_test

import (
	"fmt"
	"testing"

	"ringstore/internal/catalog"
	"ringstore/internal/catalog/catalogtest"
	"ringstore/internal/register"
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
