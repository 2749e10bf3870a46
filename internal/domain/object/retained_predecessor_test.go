package object

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/storage/memstore"
)

// crashDuring is startDuring with a coordinator whose disk has nothing from after the failure of its round.
func (o *outage) crashDuring(update func(issuer *Service) error) {
	var image *memstore.Snapshot
	o.cluster.World.Schedule(200*time.Millisecond, func() { image = o.process.Store.Snapshot() })
	o.startDuring(update)
	o.cluster.Kill(o.process.ID)
	o.process.Store = memstore.Open(o.runtime, image, memstore.Options{})
	o.restartNodes(o.holders[:1])
}

func TestKeyOfAFailedWriteIsReadableWithoutTheOtherPrimaries(t *testing.T) {
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		expected, _ := f.stopPrimariesAfterOutage((*outage).startDuring)
		if actual, err := f.readAsClient(); !bytes.Equal(actual, expected) {
			t.Errorf("the value has changed, or error=%v", err)
		}
	})
}

func TestFailedWriteIsNotCompletedAfterTheLossOfADisk(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		checkEqual(t, "has_changed", f.loseDiskAfterOutage((*outage).startDuring), false)
	})
}
