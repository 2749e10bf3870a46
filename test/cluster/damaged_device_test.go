package cluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

// The nodes stop in order and their logs are whole, so only the devices can tell that something is missing.
func TestDevicesWithMissingFilesAreRepaired(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{NodeCount: 5}, func(options *bench.Options) {
		options.Sizes, options.ColdShare, options.KeyCount = "600KiB", 0, 40
	})
	h.waitUntilHealthy()
	for index, damageFile := range []func(path string) error{os.Remove, func(path string) error { return os.Truncate(path, 4096) }} {
		node := h.Nodes()[index]
		h.requireNoError(node.Stop())
		paths := testutil.MustSucceed(filepath.Glob(filepath.Join(node.DataDirectory, devcluster.DeviceName, "containers", "*")))
		if len(paths) == 0 {
			t.Fatalf("%s has no container", node.Name)
		}
		for _, path := range paths {
			h.requireNoError(damageFile(path))
		}
		h.requireNoError(node.Start())
		h.requireNoError(h.WaitUntilReady(t.Context()))
		h.waitUntilHealthy()
		result := testutil.MustSucceed(h.Admin.VerifyObjects(t.Context(), admin.VerifyOptions{FindingLimit: admin.DefaultFindingLimit}))
		if result.DegradedObjectCount+result.LostObjectCount > 0 {
			t.Fatalf("the health is ok, but verification found %+v", result)
		}
	}
	h.verifyObjects()
}
