package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
)

// The first probe is an hour away, so only a heartbeat can find that the directory is gone.
func TestHeartbeatReportsUnmountedIdleDisk(t *testing.T) {
	t.Parallel()
	opener, directory := newTestOpener(time.Hour), filepath.Join(t.TempDir(), "disk")
	opened := testutil.MustSucceed(opener.openDevice(config.Device{Name: "healthy", Directory: directory}, nil))
	defer opened.store.Close()
	controller := grantingController{m: opener.getMap()}
	disks := testutil.MustSucceed(StartDisks(catalog.Environment{Runtime: sched.System{}, Maps: controller},
		controlapi.NewClient(sched.System{}, controller, 1), []register.Disk{opened.Disk}))
	waitUntilOffline := func(timeout time.Duration) bool {
		for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			if disks.makeHeartbeat().Devices[0].IsOffline {
				return true
			}
		}
		return false
	}
	// The background writes that follow the start end meanwhile.
	if waitUntilOffline(3 * time.Second) {
		t.Fatal("the mounted disk is offline")
	}
	testutil.RequireNoError(t, os.Rename(directory, directory+".unmounted"))
	if !waitUntilOffline(10 * time.Second) {
		t.Error("no heartbeat reports the unmounted disk as offline")
	}
}
