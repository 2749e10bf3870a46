package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/config"
	"ringstore/internal/replication/register"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

func TestDeviceIsFormattedOnlyWithMarkersOnMountedFilesystems(t *testing.T) {
	opener := newTestOpener(time.Hour)
	opener.allowEmpty = false
	setting := config.Device{Name: "healthy", Directory: t.TempDir(), IndexDirectory: t.TempDir()}
	expectRefusal := func(expected string) {
		t.Helper()
		if err := opener.openUnlessStalled(setting).err; !errors.Is(err, storage.ErrEmptyDirectory) || !strings.Contains(err.Error(), expected) {
			t.Fatalf("error=%v, expected an empty directory and %q", err, expected)
		}
	}
	for _, directory := range []string{setting.Directory, setting.IndexDirectory} {
		expectRefusal("create " + filepath.Join(directory, config.EmptyMarkerName))
		testutil.RequireNoError(t, config.CreateEmptyMarker(directory))
	}
	opener.mountPoints.Store(setting.Directory, setting.Directory)
	expectRefusal("where none is mounted now")
	opener.mountPoints.Clear()
	result := opener.openUnlessStalled(setting)
	testutil.RequireNoError(t, result.err)
	testutil.RequireNoError(t, result.device.store.Close())
	if config.HasEmptyMarker(setting.Directory) || config.HasEmptyMarker(setting.IndexDirectory) {
		t.Error("a marker remains after the format")
	}
}

func TestReloadThatDropsOrChangesRunningDeviceIsRefused(t *testing.T) {
	running := config.Device{Name: "healthy", Directory: "/disk"}
	manager := &deviceManager{
		opener: newTestOpener(time.Hour), settings: []config.Device{running}, syncCatalog: func() error { return nil },
		running: map[string]*device{running.Name: {Disk: register.Disk{ID: 2}, setting: running}},
	}
	// The path of a socket is limited to about 100 bytes, which t.TempDir may exceed.
	t.Chdir(t.TempDir())
	listener := testutil.MustSucceed(listenForReloads(t.Context(), "reload.sock"))
	defer listener.Close()
	go manager.serveReloads(listener)
	if mode := testutil.MustSucceed(os.Stat("reload.sock")).Mode().Perm(); mode != 0o600 {
		t.Errorf("socket_mode=%v, expected access for its owner only", mode)
	}
	for expected, setting := range map[string]config.Device{
		"has changed":                     {Name: running.Name, Directory: "/other"},
		"has no table and is not drained": {Name: "misspelled", Directory: running.Directory},
	} {
		_, err := RequestReload(t.Context(), config.Node{ReloadSocketPath: "reload.sock", Devices: []config.Device{setting}})
		if err == nil || !strings.Contains(err.Error(), expected) || manager.listSettings()[0] != running {
			t.Errorf("error=%v settings=%v, expected %q and no change", err, manager.listSettings(), expected)
		}
	}
}

func TestNodeRemembersStoppedDisk(t *testing.T) {
	c := newWitnessCluster(t)
	disks := c.nodes[0]
	last := getPosition(disks.ListDisks()[0])
	disks.removeDisk(last.Device)
	if heartbeat := disks.makeHeartbeat(); len(heartbeat.Devices) > 0 || !slices.Contains(heartbeat.Witnessed, last) {
		t.Errorf("heartbeat=%+v, expected no device, and position=%+v among the witnessed", heartbeat, last)
	}
	if err := disks.CheckNotSuperseded(catalogtest.IncrementIncarnation(c.publisher.Latest(), last.Device)); !errors.Is(err, ErrSuperseded) {
		t.Errorf("error=%v after another process has started the device, expected %v", err, ErrSuperseded)
	}
}

func TestReloadKnowsDeviceThatWasJustAdded(t *testing.T) {
	manager := &deviceManager{opener: newTestOpener(time.Hour), locks: map[string]*sched.Semaphore{}}
	cached, current := catalog.NewMap(), manager.opener.getMap()
	manager.opener.allowEmpty, manager.opener.getMap = false, func() *catalog.Map { return cached }
	manager.syncCatalog = func() error {
		cached = current
		return nil
	}
	err := testutil.MustSucceed(manager.reloadDevices([]config.Device{{Name: "healthy", Directory: t.TempDir()}})).JoinErrors()
	if err == nil || !strings.Contains(err.Error(), config.EmptyMarkerName) {
		t.Errorf("error=%v, expected that only the marker is missing", err)
	}
}
