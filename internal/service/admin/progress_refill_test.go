package admin

import (
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
)

func TestDrainVerdictWhileAnotherNodeRefillsItsDisk(t *testing.T) {
	status := &controlapi.Status{Nodes: []controlapi.NodeStatus{
		{Name: "drained", Devices: []controlapi.DeviceStatus{{IsRemoved: true, IsDrained: true}}},
		{Name: "emptied", HasHeartbeat: true, Devices: []controlapi.DeviceStatus{{Weight: 1, PartitionCount: 1}}},
	}}
	status.Statistics.DegradedObjectCount, status.Statistics.ScanningPartitionCount = 1, 1
	progress := testutil.MustSucceed(DescribeProgress(status, "drained"))
	if progress.IsSafeToSwitchOff || progress.IsDone {
		t.Errorf("progress=%+v, expected no verdict while objects lack copies", progress)
	}
}
