package node

import (
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
)

func TestStartIsRetriedForHungDiskButNotForFailedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for duration, expected := range map[time.Duration]bool{0: false, 2 * diskStallTimeout: true} {
			_, err := mapDisks(sched.System{}, []register.Disk{{ID: 1}}, func(register.Disk) (struct{}, error) {
				time.Sleep(duration)
				return struct{}{}, storage.ErrOffline
			})
			if isStartRetryable(err) != expected {
				t.Errorf("duration=%v error=%v, expected is_retryable=%v", duration, err, expected)
			}
			time.Sleep(duration)
		}
	})
}
