package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
)

func TestSlowDiskDelaysOtherDevices(t *testing.T) {
	t.Parallel()
	opener, directory := newTestOpener(3*time.Second), createHungDirectory(t)
	opener.mustStayOpen = func() bool { return true }
	writer := testutil.MustSucceed(os.OpenFile(filepath.Join(directory, "identity.json"), os.O_RDWR, 0))
	settings := []config.Device{{Name: "hung", Directory: directory}, {Name: "healthy", Directory: t.TempDir()}}
	var devices []*device
	results := make(chan error, 1)
	go func() {
		var err error
		devices, err = opener.openAll(t.Context(), settings, func(string, <-chan struct{}) {})
		results <- err
	}()
	// Each byte completes one slow read of the identity file.
	for range 30 {
		time.Sleep(opener.stallTimeout / 10)
		testutil.MustSucceed(writer.WriteString(" "))
	}
	isWaiting := len(results) == 0
	testutil.RequireNoError(t, writer.Close())
	testutil.RequireNoError(t, <-results)
	testutil.RequireNoError(t, devices[0].store.Close())
	testutil.ExpectFailure(t, "a slow disk delays the start of a healthy device for 3 stall timeouts", isWaiting)
}
