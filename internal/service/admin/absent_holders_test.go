package admin

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/controlapi"
)

func TestRebuildIsRefusedWithoutAPossibleHolder(t *testing.T) {
	partitions := []Partition{{Name: "cold/0"}, {Name: "cold/1", AbsentHolders: []string{"node-1/disk"}}}
	if err := CheckRebuildHolders(partitions[:1]); err != nil {
		t.Errorf("error=%v, expected none", err)
	}
	if err := CheckRebuildHolders(partitions); err == nil || !strings.Contains(err.Error(), "devices=node-1/disk are down") {
		t.Errorf("error=%v, expected one that names node-1/disk", err)
	}
}

func TestOnlyAnOpenRebuildReportsItsAbsentHolders(t *testing.T) {
	for isRebuildOpen, expectedCount := range map[bool]int{false: 0, true: 1} {
		report := Report{Status: &controlapi.Status{}}
		report.addWaitingRebuilds([]Partition{{AbsentHolders: []string{"node-1/disk"}, isRebuildOpen: isRebuildOpen}})
		if len(report.Findings) != expectedCount || (report.Health == HealthCritical) != isRebuildOpen {
			t.Errorf("is_rebuild_open=%t: health=%v findings=%+v", isRebuildOpen, report.Health, report.Findings)
		}
	}
}
