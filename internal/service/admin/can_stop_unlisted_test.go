package admin

import (
	"slices"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

func TestUnlistedHolderCanStopOnlyOnceItsPartitionIsConfirmed(t *testing.T) {
	for _, testCase := range []struct {
		name             string
		holdsCopies      bool
		edit             func(*controlapi.Survey)
		expectedApproval bool
	}{
		{"aborted move", true, func(survey *controlapi.Survey) { survey.Epoch = 0 }, false},
		{"repair in progress", true, func(survey *controlapi.Survey) { survey.Incomplete.Degraded = 1 }, false},
		{"surplus copies", true, func(*controlapi.Survey) {}, true},
		{"unrelated device", false, func(survey *controlapi.Survey) { survey.Epoch = 0 }, true},
	} {
		f := newStopFixture()
		hot, onlyCold := f.listDevices()
		partition := ring.MakePartitionID(ring.Hot, 0)
		survey := f.surveys[partition]
		testCase.edit(&survey)
		f.surveys[partition], f.holders = survey, hot
		if testCase.holdsCopies {
			f.holders = slices.Concat(hot, onlyCold[:1])
		}
		verdict := testutil.MustSucceed(f.judgeStop(StopSelector{Names: []string{f.m.FindNode(ring.NodeID(onlyCold[0])).Name}}))
		if verdict.CanStop != testCase.expectedApproval || !verdict.CanStop && verdict.Obstacles[0].Code != "unlisted_copies" {
			t.Errorf("%s: verdict=%+v, expected can_stop=%t", testCase.name, verdict, testCase.expectedApproval)
		}
	}
}

func TestDrainedHolderCanStopAfterARestoreOnlyOnceItsPartitionIsConfirmed(t *testing.T) {
	for _, testCase := range []struct{ isRestored, isConfirmed, expectedApproval bool }{
		{expectedApproval: true}, {isRestored: true}, {isRestored: true, isConfirmed: true, expectedApproval: true},
	} {
		f := newStopFixture()
		hot, onlyCold := f.listDevices()
		f.holders = slices.Concat(hot, onlyCold[:1])
		f.m = catalogtest.UpdateDevice(f.m, onlyCold[0], func(device *catalog.Device) { device.Weight, device.IsDrained = 0, true })
		if testCase.isRestored {
			f.m = catalogtest.Apply(f.m, catalog.Delta{SkippedEpochs: []catalog.EpochRange{{Before: 1}}})
		}
		if partition := ring.MakePartitionID(ring.Hot, 0); !testCase.isConfirmed {
			survey := f.surveys[partition]
			survey.Incomplete.Degraded = 1
			f.surveys[partition] = survey
		}
		verdict := testutil.MustSucceed(f.judgeStop(StopSelector{Names: []string{f.m.FindNode(ring.NodeID(onlyCold[0])).Name}}))
		if verdict.CanStop != testCase.expectedApproval || !verdict.CanStop && verdict.Obstacles[0].Code != "unlisted_copies" {
			t.Errorf("case=%+v: verdict=%+v", testCase, verdict)
		}
	}
}
