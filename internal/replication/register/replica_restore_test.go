package register

import (
	"errors"
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
)

// openLostReplica starts a voter of the only hot partition of m, which has its loss.
func openLostReplica(t *testing.T, m *catalog.Map, id ring.DeviceID, store storage.Store) *replica {
	d, err := openDevice(sched.System{}, Disk{ID: id, Incarnation: m.FindDevice(id).Incarnation, Store: store}, m)
	RequireCode(t, err, 0)
	return d.getReplica(testPlacement.Partition)
}

func makeMapWithLoss() (*catalog.Map, ring.Placement) {
	m := catalogtest.NewMap(catalogtest.Options{PartitionCount: 1})
	placement := catalogtest.GetPlacement(m, testPlacement.Partition)
	return catalogtest.MarkLost(m, placement.Current[0]), placement
}

func TestActivationThatAnEarlierReleaseStoredOutsideTheListEndsNoLoss(t *testing.T) {
	t.Parallel()
	m, placement := makeMapWithLoss()
	store := memstore.New(sched.System{}, memstore.Options{})
	r := openLostReplica(t, m, placement.Current[0], store)
	RequireCode(t, r.update(func(batch *replicaBatch) error {
		r.editStateLocked(batch).ActiveIncarnation = r.device.Incarnation
		return nil
	}), 0)
	status, err := openLostReplica(t, m, placement.Current[0], store).getStatus(m)
	RequireCode(t, err, 0)
	if status.IsIntact {
		t.Errorf("status=%+v, expected lost data", status)
	}
}

func TestActivationOutsideTheListEndsNoLossOfAnOldDisk(t *testing.T) {
	t.Parallel()
	m, placement := makeMapWithLoss()
	old := newTestReplica(t)
	RequireCode(t, old.promise(makeBallotHeader(1)), 0)
	id, store := placement.Current[0], old.device.Store
	r := openLostReplica(t, m, id, store)
	placement.Current = ring.List{11, 12, 13, 14, 15}
	RequireCode(t, r.activate(&prepareRequest{Header: header{Incarnation: r.device.Incarnation}}, placement), 0)
	status, err := openLostReplica(t, m, id, store).getStatus(m)
	RequireCode(t, err, 0)
	if status.IsIntact {
		t.Errorf("status=%+v, expected lost data", status)
	}
}

func TestActivationOutsideTheListDoesNotUndoALaterSuspension(t *testing.T) {
	t.Parallel()
	m, placement := makeMapWithLoss()
	r := openLostReplica(t, m, placement.Current[0], memstore.New(sched.System{}, memstore.Options{}))
	restored := catalogtest.Apply(m, catalog.Delta{SkippedEpochs: []catalog.EpochRange{{After: m.Epoch, Before: m.Epoch + 1}}})
	new(Server).suspendForRestore(restored, placement, r)
	placement.Current = ring.List{11, 12, 13, 14, 15}
	RequireCode(t, r.activate(&prepareRequest{Header: header{Incarnation: r.device.Incarnation}, Revision: m.Revision}, placement), 0)
	if !r.isRecovering.Load() {
		t.Errorf("an activation with revision=%d has ended the suspension of revision=%d", m.Revision, restored.Revision)
	}
}

func TestRemovedDeviceMakesNoNewPromise(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t)
	RequireCode(t, r.promise(makeBallotHeader(1)), 0)
	r.device.isRemoved.Store(true)
	if err := r.promise(makeBallotHeader(2)); !errors.Is(err, storage.ErrOffline) {
		t.Errorf("error=%v, expected %v", err, storage.ErrOffline)
	}
}
