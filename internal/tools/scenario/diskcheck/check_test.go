package diskcheck_test

import (
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/tools/scenario/diskcheck"
)

func TestCheckDisksFollowsManifestsAndFindsLosses(t *testing.T) {
	// The devices outnumber those that CheckDisks keeps open.
	const objectCount, deviceCount = 40, 8
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory, options := t.TempDir(), bench.DefaultOptions()
	cluster := devclustertest.Start(t, devcluster.Options{Directory: directory, NodeCount: 5, DeviceCount: deviceCount, PartitionCount: 32})
	check(options.LoadCluster(filepath.Join(directory, devcluster.DescriptionFileName)))
	options.Workload, options.Sizes, options.KeyDistribution, options.ColdShare, options.ConnectionCount = "multipart",
		"1KiB", "sequential", 0, 1
	options.KeyCount, options.OperationCount, options.Warmup, options.Duration = objectCount, objectCount, 0, 0
	generator, err := bench.New(options)
	check(err)
	check(generator.Prepare(t.Context()))
	_, err = generator.Run(t.Context())
	check(err)
	m, err := cluster.Admin.FetchMap(t.Context())
	check(err)
	check(cluster.Stop())
	// A device has about 8 open files, so the 40 devices do not fit together.
	limitOpenFiles(t, 200)
	var disks []*diskcheck.Disk
	for index, node := range cluster.Nodes() {
		for _, name := range node.ListDevices() {
			disk, err := diskcheck.ReadDisk(filepath.Join(node.DataDirectory, name), m.ClusterID, m.FindDeviceByName(ring.NodeID(index+1), name))
			check(err)
			disks = append(disks, disk)
		}
	}

	// Each object has a manifest and a part.
	expected := diskcheck.Summary{RecordCount: objectCount, CopyCount: 2 * objectCount * ring.Hot.CopyCount()}
	actual, err := diskcheck.CheckDisks(m, disks, func(kind, detail string) { t.Error(kind, detail) })
	check(err)
	if actual.RecordCount != expected.RecordCount || actual.CopyCount < expected.CopyCount {
		t.Errorf("summary=%+v, expected %+v", actual, expected)
	}
	for _, disk := range disks[:2*deviceCount] {
		disk.Copies = nil
	}
	kinds := map[string]bool{}
	_, err = diskcheck.CheckDisks(m, disks, func(kind, _ string) { kinds[kind] = true })
	check(err)
	if !kinds["lost-copy"] {
		t.Errorf("violations=%v, expected lost-copy", slices.Sorted(maps.Keys(kinds)))
	}
}

// limitOpenFiles lowers the soft limit of this process until the test ends.
func limitOpenFiles(t *testing.T, fileCount uint64) {
	var original syscall.Rlimit
	testutil.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: fileCount, Max: original.Max}))
	t.Cleanup(func() { testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) })
}
