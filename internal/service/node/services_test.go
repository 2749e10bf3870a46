package node

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestRemovedDiskIsGarbageCollected(t *testing.T) {
	world := sim.NewWorld(1)
	t.Cleanup(world.Close)
	publisher := sim.NewPublisher(world, catalogtest.NewMap(catalogtest.Options{NodeCount: 12}))
	process, mux, entry := world.NewProcess(), rpc.NewMux(), publisher.Latest().FindDevice(1)
	environment, _ := sim.NewEnvironment(process, sim.NewNetwork(world), publisher, rpc.NodePeer(entry.Node), mux)
	var services *Services
	var weakStore weak.Pointer[memstore.Store]
	disks := newDiskSet(environment, entry.ID)
	process.Run(time.Minute, func() {
		store, blobs := memstore.New(process, memstore.Options{}), blob.NewClient(environment)
		weakStore = weak.Make(store)
		disks.addDisk(register.Disk{ID: entry.ID, Incarnation: 1, Store: store, Blobs: blob.NewDevice(entry.ID, 1, store)})
		records := register.NewClient(environment, blobs)
		services = testutil.MustSucceed(NewServices(Dependencies{
			Environment: environment, Blobs: blobs, Records: records, Objects: object.NewService(environment, records, blobs),
			Disks: disks.ListDisks(),
		}, &object.Machine{}, listing.ServerOptions{}, mux))
		services.RemoveDisk(disks, entry.ID)
	})
	// The commits that are queued hold the Store until they finish.
	world.RunFor(time.Second)
	runtime.GC()
	if weakStore.Value() != nil {
		t.Error("the services still refer to the Store of a removed disk, and so to its caches")
	}
	runtime.KeepAlive(services)
}
