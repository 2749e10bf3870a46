package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
)

func TestSlowDiskDoesNotBlockOtherDevices(t *testing.T) {
	t.Parallel()
	opener, directory := newTestOpener(3*time.Second), createHungDirectory(t)
	// With this stallTimeout, each read below lasts long enough to count as progress.
	opener.stallTimeout, opener.mustStayOpen = diskStallTimeout, func() bool { return true }
	writer := testutil.MustSucceed(os.OpenFile(filepath.Join(directory, "identity.json"), os.O_RDWR, 0))
	defer writer.Close()
	settings := []config.Device{{Name: "hung", Directory: directory}, {Name: "healthy", Directory: t.TempDir()}}
	var devices []*device
	var abandoned []string
	results := make(chan error, 1)
	go func() {
		var err error
		devices, err = opener.openAll(t.Context(), settings, func(name string, _ <-chan struct{}) { abandoned = append(abandoned, name) })
		results <- err
	}()
	testutil.WaitUntil(t, time.Minute, "openAll returns while the slow disk makes progress", func() bool {
		// Each byte completes one slow read of the identity file.
		time.Sleep(opener.openTimeout / 10)
		testutil.MustSucceed(writer.WriteString(" "))
		return len(results) > 0
	})
	testutil.RequireNoError(t, <-results)
	testutil.RequireNoError(t, devices[0].store.Close())
	if names := strings.Join(abandoned, ","); names != "hung" {
		t.Errorf("abandoned=%q, expected a later start of the slow device", names)
	}
}
