package devcluster_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringstore/internal/devcluster"
	"ringstore/internal/devcluster/devclustertest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFaultsGrowthAndResumeAtOtherPorts(t *testing.T) {
	options := devcluster.Options{Directory: t.TempDir(), Executable: devclustertest.BuildExecutable(t), NodeCount: 5, PartitionCount: 16, SpareNodeCount: 1}
	cluster := devclustertest.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	nodes, image := cluster.Nodes(), filepath.Join(t.TempDir(), "image")
	if nodes[0].EmptyDataDirectory() == nil || nodes[0].Start() == nil {
		t.Fatal("a running node was emptied or started twice")
	}
	requireNoError(t, nodes[0].Pause())
	requireNoError(t, nodes[0].Resume())
	requireNoError(t, nodes[0].Kill())
	requireNoError(t, nodes[0].CopyDataDirectory(image))
	requireNoError(t, nodes[0].Start())
	requireNoError(t, nodes[2].Restart())
	requireNoError(t, cluster.WaitUntilReady(ctx))

	requireNoError(t, nodes[0].Stop())
	requireNoError(t, nodes[0].ReplaceDataDirectory(image))
	requireNoError(t, nodes[0].Start())
	requireNoError(t, nodes[1].Kill())
	requireNoError(t, nodes[1].EmptyDataDirectory())
	requireNoError(t, nodes[1].Start())
	requireNoError(t, cluster.WaitUntilReady(ctx))
	added, err := cluster.AddNodes(ctx, 1)
	requireNoError(t, err)
	m, err := cluster.Admin.FetchMap(ctx)
	requireNoError(t, err)
	var incarnations []string
	for device := range m.AllDevices() {
		incarnations = append(incarnations, fmt.Sprintf("%d/%d", device.Incarnation, device.LostIncarnation))
	}
	if expected := "3/3 2/2 2/0 1/0 1/0 1/0"; strings.Join(incarnations, " ") != expected || added[0].Name != "node-5" {
		t.Fatalf("current/lost incarnations=%v added=%s, expected %s and node-5", incarnations, added[0].Name, expected)
	}

	requireNoError(t, cluster.Stop())
	options.BasePort, err = devcluster.FindFreePorts(6)
	requireNoError(t, err)
	resumed := devclustertest.Start(t, options).Describe()
	if len(resumed.Endpoints) != 6 || resumed.Endpoints[0] != fmt.Sprint("127.0.0.1:", options.BasePort) || resumed.SecretKey != cluster.Describe().SecretKey {
		t.Fatalf("endpoints=%v, expected 6 from base_port=%d and an unchanged key", resumed.Endpoints, options.BasePort)
	}
}

func TestStartReportsLogOfCrashedProcess(t *testing.T) {
	options := devcluster.Options{Directory: t.TempDir(), Executable: filepath.Join(t.TempDir(), "crash"), NodeCount: 5}
	requireNoError(t, os.WriteFile(options.Executable, []byte("#!/bin/sh\necho cause of the crash\nexit 3\n"), 0o700))
	// The second attempt shows that the first has released the directory.
	for range 2 {
		if _, err := devcluster.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "cause of the crash") {
			t.Fatalf("error=%v, expected the end of the log", err)
		}
	}
}
