package devcluster_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestFaultsGrowthAndResumeAtOtherPorts(t *testing.T) {
	options := devcluster.Options{
		Directory: t.TempDir(), Executable: devclustertest.BuildExecutable(t), NodeCount: 5, PartitionCount: 16, SpareNodeCount: 1,
	}
	cluster := devclustertest.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	nodes, image := cluster.Nodes(), filepath.Join(t.TempDir(), "image")
	if nodes[0].EmptyDataDirectory() == nil || nodes[0].Start() == nil {
		t.Fatal("a running node was emptied or started twice")
	}
	testutil.RequireNoError(t, nodes[0].Pause())
	testutil.RequireNoError(t, nodes[0].Resume())
	testutil.RequireNoError(t, nodes[0].Kill())
	testutil.RequireNoError(t, nodes[0].CopyDataDirectory(image))
	testutil.RequireNoError(t, nodes[0].Start())
	testutil.RequireNoError(t, nodes[2].Restart())
	testutil.RequireNoError(t, cluster.WaitUntilReady(ctx))

	testutil.RequireNoError(t, nodes[0].Stop())
	testutil.RequireNoError(t, nodes[0].ReplaceDataDirectory(image))
	testutil.RequireNoError(t, nodes[0].Start())
	testutil.RequireNoError(t, nodes[1].Kill())
	testutil.RequireNoError(t, nodes[1].EmptyDataDirectory())
	testutil.RequireNoError(t, nodes[1].Start())
	testutil.RequireNoError(t, cluster.WaitUntilReady(ctx))
	added, err := cluster.AddNodes(ctx, 1)
	testutil.RequireNoError(t, err)
	m, err := cluster.Admin.FetchMap(ctx)
	testutil.RequireNoError(t, err)
	var incarnations []string
	for device := range m.AllDevices() {
		incarnations = append(incarnations, fmt.Sprintf("%d/%d", device.Incarnation, device.LostIncarnation))
	}
	if expected := "3/3 2/2 2/0 1/0 1/0 1/0"; strings.Join(incarnations, " ") != expected || added[0].Name != "node-5" {
		t.Fatalf("current/lost incarnations=%v added=%s, expected %s and node-5", incarnations, added[0].Name, expected)
	}

	testutil.RequireNoError(t, cluster.Stop())
	options.BasePort, err = devcluster.FindFreePorts(t.Context(), 6)
	testutil.RequireNoError(t, err)
	resumed := devclustertest.Start(t, options).Describe()
	if len(resumed.Endpoints) != 6 || resumed.Endpoints[0] != fmt.Sprint("127.0.0.1:", options.BasePort) ||
		resumed.SecretKey != cluster.Describe().SecretKey {
		t.Fatalf("endpoints=%v, expected 6 from base_port=%d and an unchanged key", resumed.Endpoints, options.BasePort)
	}
}

func TestResumeAtOverlappingPortsFails(t *testing.T) {
	options := devcluster.Options{
		Directory: t.TempDir(), Executable: devclustertest.BuildExecutable(t), NodeCount: 5, PartitionCount: 16,
		BasePort: testutil.MustSucceed(devcluster.FindFreePorts(t.Context(), 6)),
	}
	testutil.RequireNoError(t, devclustertest.Start(t, options).Stop())
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	overlapping := options
	overlapping.BasePort++
	cluster, err := devcluster.Start(ctx, overlapping)
	if err == nil {
		testutil.RequireNoError(t, cluster.Stop())
	}
	if err == nil || ctx.Err() != nil || !strings.Contains(err.Error(), "belongs to node=") {
		t.Fatalf("error=%v, expected an address conflict before the timeout", err)
	}
	expectedEndpoint := fmt.Sprint("127.0.0.1:", options.BasePort)
	options.BasePort = 0
	if endpoint := devclustertest.Start(t, options).Describe().Endpoints[0]; endpoint != expectedEndpoint {
		t.Errorf("endpoint=%s after the refused start, expected %s", endpoint, expectedEndpoint)
	}
}

func TestStartReportsLogOfCrashedProcess(t *testing.T) {
	options := devcluster.Options{Directory: t.TempDir(), Executable: filepath.Join(t.TempDir(), "crash"), NodeCount: 5}
	testutil.RequireNoError(t, os.WriteFile(options.Executable, []byte("#!/bin/sh\necho cause of the crash\nexit 3\n"), 0o700))
	// The second attempt shows that the first has released the directory.
	for range 2 {
		if _, err := devcluster.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "cause of the crash") {
			t.Fatalf("error=%v, expected the end of the log", err)
		}
	}
}
