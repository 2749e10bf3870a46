package state_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/controller/state/statetest"
)

func TestRestoresThatTheClockDoesNotOrderHaveDistantRevisions(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for _, isRestoredBackup := range []bool{false, true} {
		for _, age := range []time.Duration{-10 * time.Minute, -50 * year, 6 * year} {
			d := statetest.NewDriver(t, 5, 4)
			d.RaiseClusterTime(d.ClusterTime() + year.Milliseconds())
			if isRestoredBackup {
				restoreUnconfirmed(d, d.Snapshot().Encode(), 24*time.Hour)
			}
			backup, backupRevision := d.Snapshot().Encode(), d.Map().Revision
			restoreUnconfirmed(d, backup, age)
			first := d.Map().Revision
			restoreUnconfirmed(d, backup, age+time.Second)
			second := d.Map().Revision
			if lower := min(first, second); lower <= backupRevision || max(first, second)-lower <= 2*catalog.ChainLength {
				t.Errorf("age=%v is_restored_backup=%v: revisions %d and %d, expected distant ones above %d", age, isRestoredBackup, first, second, backupRevision)
			}
			restoreUnconfirmed(d, backup, time.Hour)
			if age < 0 && !isRestoredBackup && d.Map().Revision <= max(first, second) {
				t.Errorf("age=%v: revision=%d with a correct clock, expected one above %d and %d", age, d.Map().Revision, first, second)
			}
		}
	}
}
