package repair

import (
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage/memstore"
)

func TestLateDuplicateOfSaveChangesNothing(t *testing.T) {
	store, err := loadProgressStore(sched.System{}, []register.Disk{{ID: 1, Store: memstore.New(sched.System{}, memstore.Options{})}})
	if err != nil {
		t.Fatal(err)
	}
	started, finished := []Progress{{Cursor: FirstCursor}}, []Progress{{Incomplete: Counts{Degraded: 1}}}
	// Each load begins a new sequence.
	for range 2 {
		loaded, err := store.listEntries(&loadRequest{})
		if err != nil {
			t.Fatal(err)
		}
		saves := []progressList{{Entries: started, Sequence: 1}, {Entries: finished, Sequence: 2}, {Entries: started, Sequence: 1}}
		for index, save := range saves {
			err := store.saveEntries(save.Entries, loaded.Token, save.Sequence)
			if isScanning := store.getStatistics().ScanningPartitionCount > 0; err != nil || isScanning != (index == 0) {
				t.Fatalf("after save_index=%d: statistics=%+v error=%v, expected a scan only after the first", index, store.getStatistics(), err)
			}
		}
	}
}
