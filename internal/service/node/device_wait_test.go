package node

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
)

func TestWaitForOnlyDiskLogsItsPath(t *testing.T) {
	directory, logFile := createHungDirectory(t), testutil.MustSucceed(os.Create(filepath.Join(t.TempDir(), "log")))
	defer logFile.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(logFile)
	var opening sync.WaitGroup
	defer opening.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	opening.Go(func() {
		// TestHungDiskIsNamedByItsPath checks the error.
		_, _ = newTestOpener(time.Second).openAll(ctx, []config.Device{{Name: "hung", Directory: directory}}, func(string, <-chan struct{}) {})
	})
	warning := regexp.MustCompile("waiting for a disk that does not answer.*" + regexp.QuoteMeta(directory))
	testutil.WaitUntil(t, time.Minute, "a warning names the directory", func() bool {
		return warning.Match(testutil.MustSucceed(os.ReadFile(logFile.Name())))
	})
}
