package cli

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

func TestPurgePlanStatesTermsOfEarlierOrder(t *testing.T) {
	var active, purging admin.BucketUsage
	active.Name, purging.Name, purging.PurgeAfter = "active", "purging", time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	for name, testCase := range map[string]struct {
		buckets                      []admin.BucketUsage
		hasNewOrder, hasEarlierOrder bool
	}{
		"first order":          {buckets: []admin.BucketUsage{active}, hasNewOrder: true},
		"repeated order":       {buckets: []admin.BucketUsage{purging}, hasEarlierOrder: true},
		"tenant of that order": {buckets: []admin.BucketUsage{active, purging}, hasNewOrder: true, hasEarlierOrder: true},
	} {
		var output strings.Builder
		writePurgePlan(&output, admin.PurgePlan{Buckets: testCase.buckets, GracePeriod: "72h"})
		for text, isExpected := range map[string]bool{
			"after 72h": testCase.hasNewOrder, "breakers count this purge": testCase.hasNewOrder,
			"purging keeps the terms of its earlier order: removals from 2030-01-02T03:04:05Z": testCase.hasEarlierOrder,
		} {
			if strings.Contains(output.String(), text) != isExpected {
				t.Errorf("%s: output=%q, expected has_text=%t for text=%q", name, output.String(), isExpected, text)
			}
		}
	}
}

func TestRepeatedPurgeOrderStatesItsAllowance(t *testing.T) {
	plan := admin.PurgePlan{Buckets: make([]admin.BucketUsage, 1)}
	plan.Selector.IsAllowed, plan.Buckets[0].PurgeAfter = true, time.Unix(1, 0)
	var output strings.Builder
	writePurgePlan(&output, plan)
	if text := output.String(); !strings.Contains(text, "adds --allow") || strings.Contains(text, "keeps the terms") {
		t.Errorf("output=%q, expected that the order adds the allowance", text)
	}
}

func TestStopVerdictStatesRefusalOfConditionalWrites(t *testing.T) {
	var output strings.Builder
	writeStopVerdict(&output, &admin.StopVerdict{CanStop: true, PartitionCount: 16, SinglePrimaryCount: 4})
	if text := output.String(); !strings.Contains(text, "conditional writes then get 503 in 4 ") || strings.Contains(text, "stay available") {
		t.Errorf("output=%q, expected that it names the refusals", text)
	}
}

func TestDeviceStopStatesRefusalOfConditionalWrites(t *testing.T) {
	outcomes := &controlapi.DeviceOutcomes{Devices: []controlapi.DeviceOutcome{{Name: "disk", Result: controlapi.DeviceStopped}}}
	for _, count := range []int{0, 4} {
		var output strings.Builder
		writeDeviceStop(&output, &admin.DeviceStopResult{DeviceOutcomes: outcomes, SinglePrimaryCount: count})
		if text := output.String(); !strings.Contains(text, "can be unmounted") || strings.Contains(text, "get 503 in 4 ") != (count > 0) {
			t.Errorf("output=%q for single_primary_count=%d", text, count)
		}
	}
}
