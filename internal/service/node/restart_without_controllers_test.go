package node

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/member"
	"ringstore/internal/testing/testutil"
)

func TestHungDeviceRestartsWithoutControllers(t *testing.T) {
	t.Parallel()
	setting := config.Device{Name: "healthy", Directory: t.TempDir()}
	manager := &deviceManager{
		opener: newTestOpener(time.Hour), locks: map[string]*sched.Semaphore{}, settings: []config.Device{setting},
		connection: &member.Connection{Follower: new(controlapi.Follower)},
	}
	manager.closeStore(testutil.MustSucceed(manager.opener.openDevice(setting, nil)), func() {}, true)
	manager.restartDevice(manager.restarts.takeDue()[0])
	isOffline := manager.findRunning(setting.Name) == nil
	if due := manager.restarts.takeDue(); isOffline && !slices.Equal(due, []string{setting.Name}) {
		t.Fatalf("due=%v, expected another restart of the offline device", due)
	}
	testutil.ExpectFailure(t, "a device that has failed as hung stays offline until the controllers return", isOffline)
}
