package node

import (
	"errors"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
)

func TestUndrainedDiskOpensAfterItsNameWasReused(t *testing.T) {
	opener, original := newTestOpener(time.Minute), t.TempDir()
	requireDeviceID := func(directory string, expected ring.DeviceID) {
		t.Helper()
		devices, err := opener.openAll(t.Context(), []config.Device{{Name: "healthy", Directory: directory}}, nil)
		if err != nil || devices[0].ID != expected {
			t.Fatalf("openAll() = %v, %v, expected device_id=%d", devices, err, expected)
		}
		testutil.RequireNoError(t, devices[0].store.Close())
	}
	requireDeviceID(original, 2)
	m := opener.getMap()
	m.Devices[2].IsRemoved, m.Devices = true, append(m.Devices, &catalog.Device{ID: 3, Node: 1, Name: "healthy"})
	requireDeviceID(original, 2)
	requireDeviceID(t.TempDir(), 3)
	m.Devices[2].IsDrained = true
	_, err := opener.openAll(t.Context(), []config.Device{{Name: "healthy", Directory: original}}, nil)
	if !errors.Is(err, storage.ErrWrongIdentity) {
		t.Errorf("error=%v, expected the refusal of the drained disk", err)
	}
}
