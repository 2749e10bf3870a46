package admin

import (
	"slices"
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
)

func TestAdviceForLostObjectsLimitsTheirDeletion(t *testing.T) {
	status := &controlapi.Status{Revision: 1, Statistics: controlapi.Statistics{LostObjectCount: 1}}
	findings := Assess(status, catalogtest.NewMap(catalogtest.Options{})).Findings
	index := slices.IndexFunc(findings, func(finding Finding) bool { return finding.Code == "lost_objects" })
	if index < 0 {
		t.Fatalf("findings=%+v, expected lost_objects", findings)
	}
	remainder := findings[index].Action
	for _, expected := range []string{
		"bring back every missing disk", "`ringstore verify`", "delete those that stay lost and whose GET fails",
		"`ringstore removals drop-lost-pages`", "delete none in a replicated bucket",
	} {
		var found bool
		_, remainder, found = strings.Cut(remainder, expected)
		if !found {
			t.Fatalf("action=%q, expected %q after the earlier steps", findings[index].Action, expected)
		}
	}
}
