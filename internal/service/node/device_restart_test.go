package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
)

func TestStopWaitsForAbandonedOpen(t *testing.T) {
	t.Parallel()
	names, directory := []string{"hung"}, createHungDirectory(t)
	// The opening reads the identity file until this writer fills it.
	writer := testutil.MustSucceed(os.OpenFile(filepath.Join(directory, "identity.json"), os.O_RDWR, 0))
	defer writer.Close()
	manager := &deviceManager{
		opener: newTestOpener(100 * time.Millisecond), locks: map[string]*sched.Semaphore{},
		settings: []config.Device{{Name: names[0], Directory: directory}},
	}
	if outcome := manager.changeDevices(names, false)[0]; outcome.Result != controlapi.DeviceFailed {
		t.Fatalf("outcome=%+v of the start, expected a failure", outcome)
	}
	stopped := make(chan controlapi.DeviceOutcome, 1)
	go func() { stopped <- manager.changeDevices(names, true)[0] }()
	select {
	case outcome := <-stopped:
		t.Fatalf("outcome=%+v of the stop while the opening holds the directory", outcome)
	case <-time.After(time.Second):
	}
	testutil.MustSucceed(writer.WriteString("{}"))
	if outcome := <-stopped; outcome.Result != controlapi.DeviceStopped {
		t.Fatalf("outcome=%+v after the disk has answered, expected a stop", outcome)
	}
	if due := manager.restarts.takeDue(); !slices.Equal(due, names) {
		t.Fatalf("due=%v, expected %v", due, names)
	}
	// A start would use the nil connection.
	manager.restartDevice(names[0])
}
