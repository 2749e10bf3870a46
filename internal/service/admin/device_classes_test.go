package admin

import (
	"strings"
	"testing"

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
