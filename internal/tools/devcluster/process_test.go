package devcluster

import (
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func startShellProcess(t *testing.T, script string) *Process {
	p := &Process{cluster: &Cluster{options: Options{RetainsCrashes: true}}}
	p.LogPath, p.Command = filepath.Join(t.TempDir(), "log"), []string{"sh", "-c", script}
	testutil.RequireNoError(t, p.Start())
	t.Cleanup(func() { testutil.RequireNoError(t, p.Kill()) })
	return p
}

func TestRestartDoesNotHideCrash(t *testing.T) {
	healthy, crashed := startShellProcess(t, "exec sleep 600"), startShellProcess(t, "exit 1")
	<-crashed.exited
	crashed.Command = healthy.Command
	for _, p := range []*Process{healthy, crashed, healthy, crashed} {
		testutil.RequireNoError(t, p.Restart())
		if err := p.CheckCrash(); (err != nil) != (p == crashed) {
			t.Errorf("has_crashed=%t error=%v", p == crashed, err)
		}
	}
}

func TestPanicDuringStopIsCrash(t *testing.T) {
	p := startShellProcess(t, "trap 'exit 2' TERM; echo ready; while :; do sleep 0.01; done")
	testutil.WaitUntil(t, time.Minute, "the signal handler is installed", func() bool { return p.ReadLogTail() == "ready" })
	testutil.RequireNoError(t, p.Stop())
	if p.CheckCrash() == nil {
		t.Error("exit_code=2 after SIGTERM is not reported")
	}
}
