package node

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

// failingStore goes offline after remainingCount iterators.
type failingStore struct {
	*memstore.Store
	remainingCount int
}

func (s *failingStore) NewIterator(lower, upper []byte) (storage.Iterator, error) {
	s.remainingCount--
	s.SetOffline(s.remainingCount < 0)
	return s.Store.NewIterator(lower, upper)
}

func TestDiskThatFailsToLoadIsOmitted(t *testing.T) {
	for iteratorCount, hasFailed := 0, true; hasFailed; iteratorCount++ {
		world := sim.NewWorld(1)
		t.Cleanup(world.Close)
		publisher := sim.NewPublisher(world, catalogtest.NewMap(catalogtest.Options{NodeCount: 12}))
		process, mux, entries := world.NewProcess(), rpc.NewMux(), publisher.Latest().Devices[1:]
		environment, _ := sim.NewEnvironment(process, sim.NewNetwork(world), publisher, rpc.NodePeer(1), mux)
		disks := newDiskSet(environment, entries[0].ID)
		var err error
		process.Run(time.Minute, func() {
			failing := &failingStore{memstore.New(process, memstore.Options{}), iteratorCount}
			for index, store := range []storage.Store{memstore.New(process, memstore.Options{}), failing} {
				id := entries[index].ID
				disks.addDisk(register.Disk{ID: id, Incarnation: 1, Store: store, Blobs: blob.NewDevice(id, 1, store)})
			}
			blobs := blob.NewClient(environment)
			records := register.NewClient(environment, blobs)
			_, err = disks.loadServices(Dependencies{
				Environment: environment, Blobs: blobs, Records: records, Objects: object.NewService(environment, records, blobs),
			}, &object.Machine{}, mux)
			hasFailed = failing.remainingCount < 0
		})
		if loaded := disks.ListDisks(); err != nil || loaded[0].ID != entries[0].ID || (len(loaded) == 1) != hasFailed {
			t.Fatalf("iterator_count=%d has_failed=%v error=%v disks=%v, expected the healthy disks", iteratorCount, hasFailed, err, loaded)
		}
		if iteratorCount == 0 && !hasFailed {
			t.Fatal("loadServices has opened no iterator")
		}
	}
}
