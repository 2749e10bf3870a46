package node

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
)

// createHungDirectory returns a directory whose identity file blocks each reader until the test ends.
func createHungDirectory(t *testing.T) string {
	directory := t.TempDir()
	path := filepath.Join(directory, "identity.json")
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	t.Cleanup(func() { testutil.RequireNoError(t, testutil.MustSucceed(os.OpenFile(path, os.O_RDWR, 0)).Close()) })
	return directory
}

// newTestOpener opens devices that never stall, however slow the disk of the test is.
func newTestOpener(openTimeout time.Duration) deviceOpener {
	m := catalog.NewMap()
	m.Devices = []*catalog.Device{nil, {ID: 1, Node: 1, Name: "hung"}, {ID: 2, Node: 1, Name: "healthy"}}
	return deviceOpener{
		getMap: func() *catalog.Map { return m }, node: 1, allowEmpty: true, openTimeout: openTimeout, stallTimeout: time.Hour,
		mountPoints: new(sync.Map), evidence: newEvidenceSet(nil),
	}
}

func TestHungDiskDoesNotBlockOtherDevices(t *testing.T) {
	t.Parallel()
	settings := []config.Device{{Name: "hung", Directory: createHungDirectory(t)}, {Name: "healthy", Directory: t.TempDir()}}
	devices, err := newTestOpener(5*time.Second).openAll(t.Context(), settings, func(string, <-chan struct{}) {})
	if err != nil || len(devices) != 1 || devices[0].ID != 2 {
		t.Fatalf("openAll() = %v, %v, expected only the healthy device", devices, err)
	}
	testutil.RequireNoError(t, devices[0].store.Close())
}

func TestHungDiskIsNamedByItsPath(t *testing.T) {
	directory := createHungDirectory(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := newTestOpener(time.Second).openAll(ctx, []config.Device{{Name: "hung", Directory: directory}}, func(string, <-chan struct{}) {})
	if err == nil || !strings.Contains(err.Error(), directory) || !strings.Contains(err.Error(), "has not answered") {
		t.Fatalf("openAll() = %v, expected a timeout that names directory=%s", err, directory)
	}
}

func TestNodeWaitsForItsOnlyDisk(t *testing.T) {
	t.Parallel()
	opener := newTestOpener(time.Second)
	m := opener.getMap()
	opener.getMap = func() *catalog.Map {
		time.Sleep(3 * opener.openTimeout)
		return m
	}
	devices, err := opener.openAll(t.Context(), []config.Device{{Name: "healthy", Directory: t.TempDir()}},
		func(_ string, lateClose <-chan struct{}) { <-lateClose })
	if err != nil || len(devices) != 1 {
		t.Fatalf("openAll() = %v, %v, expected the device", devices, err)
	}
	testutil.RequireNoError(t, devices[0].store.Close())
	devices[0].store.WaitUntilClosed()
}
