package admin

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
)

func TestCheckRingSpace(t *testing.T) {
	nodes := []controlapi.NodeStatus{{Devices: []controlapi.DeviceStatus{{ID: 1, CapacityBytes: 1000}, {ID: 2, CapacityBytes: 10_000}}}}
	small, large := []ring.DeviceID{1}, []ring.DeviceID{2}
	for _, testCase := range []struct {
		name                string
		hotMembers          []ring.DeviceID
		hotBytes, coldBytes int64
		expectedError       string
	}{
		{"both fit", small, 200, 4000, ""},
		{"replicas exceed the class", small, 400, 0, "policy=hot needs stored_bytes=1200"},
		{"each fits a shared class alone", large, 2000, 4000, "policy=hot+cold needs stored_bytes=12000"},
	} {
		policies := []controlapi.PolicyPreview{
			{Policy: "hot", MovingPartitionCount: 1, Members: testCase.hotMembers}, {Policy: "cold", Members: large},
		}
		err := checkRingSpace(policies, nodes, PolicyUsage{Hot: Usage{ByteCount: testCase.hotBytes}, Cold: Usage{ByteCount: testCase.coldBytes}})
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: checkRingSpace = %v, expected %q", testCase.name, err, testCase.expectedError)
		}
	}
	policies := []controlapi.PolicyPreview{
		{Policy: "hot", MovingPartitionCount: 1, Members: small}, {Policy: "cold", MovingPartitionCount: 1, Members: large},
	}
	err := checkRingSpace(policies, nodes, PolicyUsage{Hot: Usage{ByteCount: 8100, ColdClassByteCount: 8000}})
	if expected := "policy=cold needs stored_bytes=12000"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("checkRingSpace with cold classes = %v, expected %q", err, expected)
	}
}

func TestCheckRingSpaceCountsWhatStaysOnTheClass(t *testing.T) {
	// The rings have 600 and 1,200 bytes, a third of which are on the small device.
	nodes := []controlapi.NodeStatus{{Devices: []controlapi.DeviceStatus{
		{ID: 1, Weight: 100, CapacityBytes: 1000, UsedBytes: 600}, {ID: 2, Weight: 200, CapacityBytes: 2000, UsedBytes: 1200},
	}}}
	usage, both := PolicyUsage{Hot: Usage{ByteCount: 200}, Cold: Usage{ByteCount: 800}}, []ring.DeviceID{1, 2}
	policies := []controlapi.PolicyPreview{{Policy: "hot", MovingPartitionCount: 1, Members: both[:1]}, {Policy: "cold", Members: both}}
	requireError := func(err error, expected string) {
		t.Helper()
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("err=%v, expected %q", err, expected)
		}
	}
	requireError(checkRingSpace(policies, nodes, usage), "both policies use need stored_bytes=1000")

	policies[1] = controlapi.PolicyPreview{Policy: "cold", MovingPartitionCount: 1, Members: both[1:]}
	previous := map[string][]ring.DeviceID{"hot": both, "cold": both}
	requireError(checkRingSpace(policies, nodes, usage), "")
	requireError(checkSpaceWithTrash(policies, previous, nodes, computeStoredBytes(usage)), "used_bytes=600 and would receive incoming_bytes=400")

	nodes[0].Devices[0].UsedBytes, previous["cold"], policies[1].MovingPartitionCount = 200, both[1:], 0
	requireError(checkSpaceWithTrash(policies, previous, nodes, computeStoredBytes(usage)), "")
}

func TestRingWithTooFewNodesLosesNoMember(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 6, PartitionCount: 1})
	members := listRingMembers(m)["hot"]
	for memberCount, isRefused := range map[int]bool{4: true, 5: false, 6: false} {
		err := checkRingsCanMove(m, []controlapi.PolicyPreview{{Policy: "hot", Members: members[:memberCount]}})
		if (err != nil) != isRefused {
			t.Errorf("checkRingsCanMove with member_count=%d = %v, expected is_refused=%v", memberCount, err, isRefused)
		}
	}
}
