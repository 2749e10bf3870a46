package register

import (
	"errors"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
)

// A scan sees a record before the callback of its commit has run. No later probe may deny it.
func TestProbeSeesRecordAsSoonAsStoreShowsIt(t *testing.T) {
	t.Parallel()
	var r testReplica
	var reply *readReply
	store := memstore.New(sched.System{}, memstore.Options{OnDurable: func(*storage.Batch) {
		reply, _ = r.readKeys(&readRequest{Keys: []catalog.Key{testKey}, MayOmit: true})
	}})
	r = openTestReplica(t, Disk{ID: 1, Incarnation: 1, IsNew: true, Store: store})
	for sequence := uint64(1); sequence <= 2; sequence++ {
		RequireCode(t, r.acceptVersion(makeVersion(1, sequence)), 0)
		if reply == nil || reply.Records[0].Version != makeVersion(1, sequence) {
			t.Errorf("reply=%+v, expected sequence=%d", reply, sequence)
		}
	}
}

func TestOfflineDeviceDoesNotAnswerFromItsTable(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	r.device.Store.(*memstore.Store).SetOffline(true)
	if _, err := r.readDurable(testKey, false); !errors.Is(err, storage.ErrOffline) {
		t.Errorf("error=%v, expected %v", err, storage.ErrOffline)
	}
}
