package repair

import (
	"testing"
	"time"

	"ringstore/internal/replication/register"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
)

func TestSaveOfProgressDoesNotWaitForHungDisk(t *testing.T) {
	world := sim.NewWorld(1)
	defer world.Close()
	process := world.NewProcess()
	hung, healthy := memstore.New(process, memstore.Options{}), memstore.New(process, memstore.Options{})
	hung.SetCommitDelay(time.Hour)
	store := testutil.MustSucceed(loadProgressStore(process, []register.Disk{{ID: 1, Store: hung}, {ID: 2, Store: healthy}}))
	isSaved := false
	process.Go(func() {
		token := testutil.MustSucceed(store.listEntries(&loadRequest{})).Token
		isSaved = store.saveEntries([]Progress{{Cursor: FirstCursor}}, token, 1) == nil
	})
	world.RunFor(2 * laggingDiskTimeout)
	if !isSaved || healthy.Status().Sequence != 1 {
		t.Errorf("is_saved=%v status=%+v, expected one batch on the healthy disk", isSaved, healthy.Status())
	}
}
