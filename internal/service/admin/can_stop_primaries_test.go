package admin

import (
	"testing"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

func TestStopVerdictCountsPartitionsWithoutSecondPrimary(t *testing.T) {
	hot, _ := newStopFixture().listDevices()
	for name, testCase := range map[string]struct {
		stopping, down ring.List
		expectedCount  int
	}{
		"one primary":                 {hot[:1], nil, 0},
		"a primary and a handoff":     {hot[2:4], nil, 0},
		"two primaries":               {hot[:2], nil, 1},
		"a primary beside a down one": {hot[:1], hot[1:2], 1},
	} {
		f, selector := newStopFixture(), StopSelector{}
		for _, device := range testCase.down {
			f.markDown(device)
		}
		for _, device := range testCase.stopping {
			selector.Names = append(selector.Names, f.m.FindNode(ring.NodeID(device)).Name)
		}
		if verdict := testutil.MustSucceed(f.judgeStop(selector)); !verdict.CanStop || verdict.SinglePrimaryCount != testCase.expectedCount {
			t.Errorf("%s: verdict=%+v, expected an approval with count=%d", name, verdict, testCase.expectedCount)
		}
	}
}
