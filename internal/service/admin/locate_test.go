package admin

import (
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/blob"
)

func TestVerifiedCopiesAreDistinctFragmentsOnDistinctDevices(t *testing.T) {
	makeLocation := func(device ring.DeviceID, fragment uint8) blob.Location {
		return blob.Location{Receipt: blob.Receipt{Device: device, Fragment: fragment}}
	}
	corrupt := makeLocation(2, 1)
	corrupt.IsCorrupt = true
	for name, testCase := range map[string]struct {
		policy        ring.Policy
		second        blob.Location
		expectedCount int
	}{
		"two replicas":                {policy: ring.Hot, second: makeLocation(2, 0), expectedCount: 2},
		"two fragments":               {policy: ring.Cold, second: makeLocation(2, 1), expectedCount: 2},
		"one fragment on two devices": {policy: ring.Cold, second: makeLocation(2, 0), expectedCount: 1},
		"two fragments on one device": {policy: ring.Cold, second: makeLocation(1, 1), expectedCount: 1},
		"corrupt fragment":            {policy: ring.Cold, second: corrupt, expectedCount: 1},
	} {
		extent := blob.ExtentStatus{Locations: []blob.Location{makeLocation(1, 0), testCase.second}}
		if count := countVerifiedCopies(testCase.policy, extent); count != testCase.expectedCount {
			t.Errorf("%s: count=%d, expected %d", name, count, testCase.expectedCount)
		}
	}
}
