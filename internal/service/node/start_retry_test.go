package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/config"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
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

func TestDeviceRestartsAfterTimeoutOfItsStart(t *testing.T) {
	t.Parallel()
	for repeatsStart, expected := range map[bool][]string{false: nil, true: {"healthy"}} {
		var manager deviceManager
		opened, err := newTestOpener(time.Hour).openDevice(config.Device{Name: "healthy", Directory: t.TempDir()}, nil)
		testutil.RequireNoError(t, err)
		manager.closeStore(opened, func() {}, repeatsStart)
		if due := manager.restarts.takeDue(); !slices.Equal(due, expected) {
			t.Errorf("repeats_start=%v due=%v, expected %v", repeatsStart, due, expected)
		}
	}
}
