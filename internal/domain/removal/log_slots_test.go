package removal

import (
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
)

func TestRestartReusesNoSlotThatWasCommittedOutOfOrder(t *testing.T) {
	d := &device{store: memstore.New(sched.System{}, memstore.Options{})}
	var first, second storage.Batch
	d.log.appendSlot(&first, destructiveLog, []byte{formatVersion})
	d.log.appendSlot(&second, destructiveLog, []byte{formatVersion})
	testutil.RequireNoError(t, storage.CommitAndWait(sched.System{}, d.store, &second))
	testutil.RequireNoError(t, storage.CommitAndWait(sched.System{}, d.store, &first))

	restarted := &device{store: d.store}
	testutil.RequireNoError(t, restarted.loadLog())
	if offset, expected := restarted.log.getNextOffset(destructiveLog), d.log.getNextOffset(destructiveLog); offset != expected {
		t.Errorf("next_offset=%d, expected %d", offset, expected)
	}
}
