package cluster_test

import (
	"testing"

	"ringstore/internal/testing/testutil"
)

func TestHotRingMovesToItsDeviceClass(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, nil)
	h.runCommand("device set-class ssd node-1 node-2 node-3 node-4", 0, "Applied")
	h.runCommand("ring set-class hot=ssd", 1, "node_count=4")
	h.runCommand("ring set-class warm=ssd", 2, "hot=CLASS or cold=CLASS")
	h.runCommand("device set-class ssd node-5", 0, "Applied")
	h.runCommand("ring set-class hot=ssd --dry-run --json", 0, `"positions_after": 0`)
	h.runCommand("ring progress", 0, "0 partitions to move")
	h.runUnderLoad(func() {
		h.runCommand("ring set-class hot=ssd", 0, "Applied")
		h.runCommand("ring progress --wait", 0, "0 partitions to move")
	})
	h.runCommand("status", 0, "for hot and cold data")
	for _, node := range testutil.MustSucceed(h.Admin.GetStatus()).Nodes {
		if device := node.Devices[0]; (device.PartitionCount > 0) != (device.Class == "ssd") {
			t.Errorf("%s has class=%q and partition_count=%d", node.Name, device.Class, device.PartitionCount)
		}
	}
	h.waitUntilHealthy()
	h.verifyObjects()
}
