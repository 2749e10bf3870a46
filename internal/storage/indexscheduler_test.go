package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// backloggedDatabase has a limit of three compactions.
type backloggedDatabase struct{ pebble.DBForCompaction }

func (backloggedDatabase) GetAllowedWithoutPermission() int { return 3 }

func TestIndexSchedulerGrantsLimitOfDatabase(t *testing.T) {
	scheduler := newIndexScheduler()
	scheduler.Register(1, backloggedDatabase{})
	scheduler.isEnabled.Store(true)
	for runningCount := range 4 {
		if isGranted, _ := scheduler.TrySchedule(); isGranted != (runningCount < 3) {
			t.Errorf("running_count=%d: TrySchedule() = %t", runningCount, isGranted)
		}
	}
}
