package cluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/domain/removal"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// seededHarness is a cluster whose nodes have not started, with the buckets of a dataset.
type seededHarness struct {
	*harness
	datasetPath string
}

func startSeededHarness(t *testing.T, options devcluster.Options, planFlags string) *seededHarness {
	options.AreNodesStopped, options.PartitionCount = true, 16
	h := &seededHarness{&harness{Cluster: devclustertest.Start(t, options), t: t}, filepath.Join(t.TempDir(), "dataset.json")}
	h.writePlan(h.datasetPath, planFlags)
	h.runCommand("seed buckets "+h.datasetPath, 0, "buckets of the dataset")
	return h
}

func (h *seededHarness) writePlan(path, flags string) {
	plan, err := exec.CommandContext(h.t.Context(), h.Nodes()[0].Command[0], strings.Fields("seed plan "+flags)...).Output()
	h.requireNoError(err)
	h.requireNoError(os.WriteFile(path, plan, 0o600))
}

func (h *seededHarness) seedNode(node *devcluster.Process, arguments, expected string) {
	h.t.Helper()
	configPath := node.Command[slices.Index(node.Command, "--config")+1]
	line := strings.Fields("seed devices --shard-entries 700 --config " + configPath + " " + arguments)
	output, err := exec.CommandContext(h.t.Context(), node.Command[0], line...).CombinedOutput()
	if !strings.Contains(string(output), expected) {
		h.t.Fatalf("ringstore %s: error=%v, expected %q in:\n%s", line, err, expected, output)
	}
}

func (h *seededHarness) startProcesses(processes ...*devcluster.Process) {
	for _, process := range processes {
		h.requireNoError(process.Start())
	}
}

func (h *seededHarness) createGenerator(sliceIndex int, editOptions func(*bench.Options)) {
	options := bench.DefaultOptions()
	options.Endpoints = h.Describe().Endpoints[1:]
	options.Dataset, options.SliceIndex = testutil.MustSucceed(bench.ReadDataset(h.datasetPath)), sliceIndex
	options.Duration, options.ConnectionCount = 0, 16
	editOptions(&options)
	h.generator = testutil.MustSucceed(bench.New(options))
}

func (h *seededHarness) requireExactListings() {
	h.t.Helper()
	_, _, err := h.generator.VerifyListing(h.t.Context())
	h.requireNoError(err)
}

// requireCompleteObjects returns the number of objects.
func (h *seededHarness) requireCompleteObjects() int64 {
	h.t.Helper()
	result := testutil.MustSucceed(h.Admin.VerifyObjects(h.t.Context(), admin.VerifyOptions{BytesPerSecond: 1 << 40, FindingLimit: 3}))
	var usedCount int64
	for _, bucket := range testutil.MustSucceed(h.Admin.GetUsage(h.t.Context(), "")).Buckets {
		usedCount += bucket.ObjectCount
	}
	if len(result.Impaired) > 0 || result.CorruptCopyCount > 0 || result.UnreadablePartitionCount > 0 || usedCount != result.ObjectCount {
		h.t.Fatalf("verification=%+v, expected only complete objects, and the usage's object_count=%d", result, usedCount)
	}
	return result.ObjectCount
}

func TestSeededObjectsAreOrdinary(t *testing.T) {
	t.Parallel()
	const objectCount = 4000
	settings := []string{"checkpoint-interval=500ms", "trash-retention=1s", "tombstone-retention=1s"}
	h := startSeededHarness(t, devcluster.Options{NodeCount: 13, Settings: settings},
		"--objects 4000 --tenants 2 --cold-share 0.3 --slices 2 --size 200")
	for _, node := range h.Nodes() {
		h.seedNode(node, h.datasetPath+" --allow-empty", "Stored")
	}
	h.startProcesses(h.Nodes()...)
	h.requireNoError(h.WaitUntilReady(t.Context()))
	// No daemon has run yet, so none has repaired a copy.
	if verifiedCount := h.requireCompleteObjects(); verifiedCount != objectCount {
		t.Fatalf("verified_count=%d, expected %d", verifiedCount, objectCount)
	}
	h.startProcesses(h.Daemons()...)
	h.createGenerator(0, func(options *bench.Options) {
		options.Workload, options.KeyDistribution, options.OperationCount = "get", "sequential", 2200
	})
	h.runLoad(nil)
	h.requireExactListings()

	// Each key is written about once, so the garbage consists mostly of seeded blobs.
	reader := h.generator
	h.createGenerator(1, func(options *bench.Options) {
		options.Workload, options.KeyDistribution, options.OperationCount = "get=4,put=3,delete=2,list=1", "sequential", 1000
	})
	h.runLoad(nil)
	h.waitForLogEntry(removal.ActionRemoved, removal.ReasonGarbage)
	h.requireNoError(h.Nodes()[0].Kill())
	h.requireNoError(h.Nodes()[0].EmptyDataDirectory())
	h.startProcesses(h.Nodes()[0])
	h.waitUntilHealthy()
	h.runCommand("node remove node-1", 0, "Applied")
	h.runCommand("node progress node-1 --wait", 0, "node-1 is safe to switch off")
	h.verifyObjects()
	h.requireExactListings()
	h.generator = reader
	h.runLoad(nil)
	h.requireExactListings()
	h.waitUntilHealthy()
	h.requireCompleteObjects()
}

// Only one node is seeded, and it first starts after the others have taken writes.
func TestSeedingCannotDamageWrittenData(t *testing.T) {
	t.Parallel()
	h := startSeededHarness(t, devcluster.Options{NodeCount: 5, IsUnencrypted: true}, "--objects 300")
	seeded, unseeded, otherPath := h.Nodes()[0], h.Nodes()[1], filepath.Join(t.TempDir(), "other.json")
	h.writePlan(otherPath, "--objects 300")
	h.seedNode(seeded, otherPath+" --allow-empty", "the cluster has no bucket")
	h.seedNode(seeded, h.datasetPath, "lacks the file allow-empty")
	h.seedNode(seeded, h.datasetPath+" --allow-empty", "Stored")
	h.seedNode(seeded, h.datasetPath+" --allow-empty", "Stored")
	h.requireNoError(unseeded.ReplaceDataDirectory(seeded.DataDirectory))
	h.seedNode(unseeded, h.datasetPath+" --allow-empty", "directory already holds a device")

	h.requireNoError(unseeded.EmptyDataDirectory())
	h.requireNoError(seeded.EmptyDataDirectory())
	h.seedNode(seeded, h.datasetPath+" --allow-empty", "Stored")

	h.startProcesses(h.Nodes()[2:]...)
	h.waitUntil("a device has started", func() bool { return testutil.MustSucceed(h.Admin.FetchMap(t.Context())).Devices[3].Incarnation > 0 })
	h.seedNode(unseeded, h.datasetPath+" --allow-empty", "no node has ever started")
	h.runCommand("seed buckets "+otherPath, 1, "no node has ever started")
	h.startProcesses(unseeded)
	h.createGenerator(-1, func(options *bench.Options) { options.KeyCount, options.OperationCount = 200, 500 })
	h.waitUntil("the gateways serve", func() bool { return h.generator.Prepare(t.Context()) == nil })
	testutil.MustSucceed(h.generator.Preload(t.Context()))

	h.startProcesses(seeded)
	h.requireNoError(h.WaitUntilReady(t.Context()))
	h.verifyObjects()
	h.startProcesses(h.Daemons()...)
	h.runLoad(nil)
	h.verifyObjects()
}
