package diskcheck_test

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/tools/scenario/diskcheck"
)

func TestCheckDisksFollowsManifestsAndFindsLosses(t *testing.T) {
	const objectCount = 20
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory, options := t.TempDir(), bench.DefaultOptions()
	cluster := devclustertest.Start(t, devcluster.Options{Directory: directory, NodeCount: 5, PartitionCount: 16})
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
	var disks []*diskcheck.Disk
	for index, node := range cluster.Nodes() {
		disk, err := diskcheck.OpenDisk(filepath.Join(node.DataDirectory, devcluster.DeviceName), m.ClusterID, m.Devices[index+1])
		check(err)
		t.Cleanup(func() { check(disk.Close()) })
		disks = append(disks, disk)
	}

	// Each object has a manifest and a part.
	expected := diskcheck.Summary{RecordCount: objectCount, CopyCount: 2 * objectCount * ring.Hot.CopyCount()}
	if actual := diskcheck.CheckDisks(m, disks,
		func(kind, detail string) { t.Error(kind, detail) }); actual.RecordCount != expected.RecordCount ||
		actual.CopyCount < expected.CopyCount {
		t.Errorf("summary=%+v, expected %+v", actual, expected)
	}
	kinds := map[string]bool{}
	disks[0].Copies, disks[1].Copies = nil, nil
	diskcheck.CheckDisks(m, disks, func(kind, _ string) { kinds[kind] = true })
	if !kinds["lost-copy"] {
		t.Errorf("violations=%v, expected lost-copy", slices.Sorted(maps.Keys(kinds)))
	}
}
