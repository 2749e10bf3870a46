package admin

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
)

func TestReportSaysWhetherTheLayoutSurvivesAZone(t *testing.T) {
	for _, testCase := range []struct {
		// zones holds one letter for each node.
		zones, expectedSuffix, expectedFinding string
	}{
		{"aaaaa", "any 2 nodes", ""},
		{"aabbc", "or of any one zone", ""},
		{"aaabb", `but not of zone "a"`, `: "a" (hot)`},
		{"aabbccddeeff", "or of any one zone", ""},
		{"aaaaaabbbbbb", "but not of a zone", `: "a" (hot and cold), "b" (hot and cold)`},
	} {
		m := catalogtest.NewMap(catalogtest.Options{NodeCount: len(testCase.zones), PartitionCount: 64})
		var delta catalog.Delta
		for node := range m.AllNodes() {
			delta.Nodes = append(delta.Nodes, &catalog.Node{ID: node.ID, Name: node.Name, Zone: testCase.zones[node.ID-1 : node.ID]})
		}
		report := Assess(&controlapi.Status{Revision: 1}, catalogtest.Apply(m, delta))
		if text := report.FaultTolerance.String(); report.Health != HealthOK || !strings.HasSuffix(text, testCase.expectedSuffix) {
			t.Errorf("zones=%s: health=%v fault_tolerance=%q, expected ok and %q", testCase.zones, report.Health, text, testCase.expectedSuffix)
		}
		isSafe := testCase.expectedFinding == ""
		if strings.Contains(report.Summarize(), "data is safe") != isSafe || (len(report.Findings) == 0) != isSafe ||
			!isSafe && !strings.HasSuffix(report.Findings[0].Message, testCase.expectedFinding) {
			t.Errorf("summary=%q findings=%+v, expected %+v", report.Summarize(), report.Findings, testCase)
		}
	}
}
