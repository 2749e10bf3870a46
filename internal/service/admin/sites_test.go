package admin

import (
	"fmt"
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

// makeSiteMap returns a catalog in which node i is alone in a rack of the site sites[i]. Its rings respect that if isBuilt.
func makeSiteMap(sites string, isBuilt bool) *catalog.Map {
	m := *catalogtest.NewMap(catalogtest.Options{NodeCount: len(sites), PartitionCount: 64})
	var members []ring.Member
	for device := range m.AllDevices() {
		node := m.Nodes[device.Node]
		node.Zone = fmt.Sprintf("%c/%d", sites[node.ID-1], node.ID)
		members = append(members, ring.Member{Device: device.ID, Node: node.ID, Zone: node.Zone, Weight: 1})
	}
	for policy, policyRing := range m.Rings {
		if isBuilt && policyRing != nil {
			m.Rings[policy] = testutil.MustSucceed(ring.Build(ring.Policy(policy), 64, members, 1))
		}
	}
	return &m
}

func TestReportSaysWhetherTheLayoutSurvivesASite(t *testing.T) {
	for _, testCase := range []struct {
		sites          string
		isBuilt        bool
		expectedSuffix string
		isSafe         bool
	}{
		{"aaaaa", true, "or of any one zone", true},
		{"aaabb", true, `zone, but not of site "a"`, false},
		{"aaaabbbbc", true, "zone, or of any one site", true},
		{"aaaabbbbcccc", true, `any one site; writes need site "a" (cold), "b" (cold), "c" (cold)`, true},
		{"aaaaaabbbbbccccc", true, "or of any one site", true},
		{"aaaaaabbbbbccccc", false, "but not of a site", false},
	} {
		report := Assess(&controlapi.Status{Revision: 1}, makeSiteMap(testCase.sites, testCase.isBuilt))
		if text := report.FaultTolerance.String(); !strings.HasSuffix(text, testCase.expectedSuffix) ||
			strings.Contains(report.Summarize(), "data is safe") != testCase.isSafe || (len(report.Findings) == 0) != testCase.isSafe {
			t.Errorf("fault_tolerance=%q summary=%q findings=%v, expected %+v", text, report.Summarize(), report.Findings, testCase)
		}
	}
}

func TestMovingPartitionNeedsBothListsToSurviveASite(t *testing.T) {
	m := makeSiteMap("aaabbbccc", true)
	change := ring.Change{Current: m.Rings[ring.Hot].Placement(0).Current, Next: ring.List{1, 2, 3, 4, 7}}
	m.Rings[ring.Hot] = testutil.MustSucceed(m.Rings[ring.Hot].Apply(2, []ring.Change{change}))
	if required := computeFaultTolerance(m).RequiredSites; len(required) != 1 || required["a"] == nil {
		t.Errorf("required_sites=%v, expected only a", required)
	}
}
