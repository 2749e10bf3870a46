package node

import (
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage/memstore"
)

func TestHangInLossAcknowledgementOmitsDisk(t *testing.T) {
	environment := catalog.Environment{Runtime: sched.System{}}
	disks := &DiskSet{environment: environment, witness: newWitness(environment, 1)}
	for _, id := range []ring.DeviceID{1, 2} {
		disks.addDisk(register.Disk{ID: id, Store: memstore.New(sched.System{}, memstore.Options{})})
	}
	synctest.Test(t, func(t *testing.T) {
		err := disks.acknowledgeLosses(t.Context(), map[ring.DeviceID]func(){1: func() { time.Sleep(time.Hour) }, 2: func() {}}, nil)
		if started := disks.ListDisks(); err != nil || len(started) != 1 || started[0].ID != 2 {
			t.Errorf("started=%v error=%v, expected only device=2", started, err)
		}
		time.Sleep(time.Hour)
	})
}

// The test uses real time, because the clock of synctest does not advance while a goroutine waits in sync.OnceFunc.
func TestLossAcknowledgementWaitsForOnlyDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for diskStallTimeout")
	}
	t.Parallel()
	environment := catalog.Environment{Runtime: sched.System{}}
	disks := &DiskSet{environment: environment, witness: newWitness(environment, 1)}
	disks.addDisk(register.Disk{ID: 1, Store: memstore.New(sched.System{}, memstore.Options{})})
	err := disks.acknowledgeLosses(t.Context(), map[ring.DeviceID]func(){1: func() { time.Sleep(diskStallTimeout + time.Second) }},
		func() bool { return false })
	if started := disks.ListDisks(); err != nil || len(started) != 1 {
		t.Errorf("started=%v error=%v, expected device=1", started, err)
	}
}
