package node

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func TestPlainCopyBudgetIncludesLateDisks(t *testing.T) {
	world := sim.NewWorld(1)
	t.Cleanup(world.Close)
	publisher := sim.NewPublisher(world, catalogtest.NewMap(catalogtest.Options{NodeCount: 12}))
	process, mux := world.NewProcess(), rpc.NewMux()
	environment, _ := sim.NewEnvironment(process, sim.NewNetwork(world), publisher, rpc.NodePeer(1), mux)
	disks := newDiskSet(environment, 1)
	var services *Services
	process.Run(time.Minute, func() {
		store, blobs := memstore.New(process, memstore.Options{}), blob.NewClient(environment)
		disks.addDisk(register.Disk{ID: 1, Incarnation: 1, Store: store, Blobs: blob.NewDevice(1, 1, store)})
		records := register.NewClient(environment, blobs)
		services = testutil.MustSucceed(disks.loadServices(Dependencies{
			Environment: environment, Blobs: blobs, Records: records, Objects: object.NewService(environment, records, blobs),
			PlainCopyBytes: 12 << 20, ConfiguredDiskCount: 12,
		}, &object.Machine{}, mux))
	})
	if services.plainCopyBytes != 1<<20 {
		t.Errorf("plain_copy_bytes=%d for each of 12 disks, expected %d", services.plainCopyBytes, 1<<20)
	}
}
