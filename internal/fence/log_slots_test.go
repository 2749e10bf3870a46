package fence

import (
	"testing"

	"ringstore/internal/sched"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testutil"
)

func TestRestartReusesNoSlotThatWasCommittedOutOfOrder(t *testing.T) {
	d := &device{store: memstore.New(sched.System{}, memstore.Options{})}
	var first, second storage.Batch
	d.log.allocateSlot(destructiveLog).setContents(&first, []byte{formatVersion})
	d.log.allocateSlot(destructiveLog).setContents(&second, []byte{formatVersion})
	testutil.RequireNoError(t, storage.CommitAndWait(sched.System{}, d.store, &second))
	testutil.RequireNoError(t, storage.CommitAndWait(sched.System{}, d.store, &first))

	restarted := &device{store: d.store}
	testutil.RequireNoError(t, restarted.loadLog())
	if slot := restarted.log.allocateSlot(destructiveLog); slot.sequence != 2 {
		t.Errorf("sequence=%d, expected 2", slot.sequence)
	}
}
