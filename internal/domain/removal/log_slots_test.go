package removal

import (
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
)

func TestRestartReusesNoSlotThatWasCommittedOutOfOrder(t *testing.T) {
	t.Parallel()
	d := &device{Disk: &jobs.Disk{Disk: register.Disk{Store: memstore.New(sched.System{}, memstore.Options{})}}}
	var first, second storage.Batch
	d.log.appendSlot(&first, destructiveLog, []byte{jobs.FormatVersion})
	d.log.appendSlot(&second, destructiveLog, []byte{jobs.FormatVersion})
	testutil.RequireNoError(t, storage.CommitAndWait(sched.System{}, d.Store, &second))
	testutil.RequireNoError(t, storage.CommitAndWait(sched.System{}, d.Store, &first))

	restarted := &device{Disk: &jobs.Disk{Disk: register.Disk{Store: d.Store}}}
	testutil.RequireNoError(t, restarted.loadLog())
	if offset, expected := restarted.log.getNextOffset(destructiveLog), d.log.getNextOffset(destructiveLog); offset != expected {
		t.Errorf("next_offset=%d, expected %d", offset, expected)
	}
}
