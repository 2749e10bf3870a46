package listing

import (
	"testing"

	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/object/lifecycle"
	"ringstore/internal/replication/version"
)

func TestUsageCountsColdClassVersions(t *testing.T) {
	t.Parallel()
	cold, hot := &object.CurrentVersion{Size: 10, StorageClass: lifecycle.ParseStorageClass("GLACIER_IR")}, &object.CurrentVersion{Size: 10}
	noncurrent := object.HiddenUsage{NoncurrentCount: 4, NoncurrentByteCount: 4000}
	for _, c := range []struct {
		summary       object.Summary
		expectedCount int64
	}{
		{object.Summary{Current: hot}, 0},
		{object.Summary{Current: cold, ColdClassByteCount: 10}, 1},
		{object.Summary{Current: cold, ColdClassByteCount: 10, Hidden: noncurrent}, 1},
		{object.Summary{Current: cold, ColdClassByteCount: 4010, Hidden: noncurrent}, 5},
		{object.Summary{Current: hot, ColdClassByteCount: 2000, Hidden: noncurrent}, 2},
	} {
		if usage := decodeUsage(table.MakeEntry(version.Version{}, c.summary)); usage.withColdClassCount().ColdClassCount != c.expectedCount {
			t.Errorf("summary=%+v has usage=%+v, expected cold_class_count=%d", c.summary, usage, c.expectedCount)
		}
	}
	if usage := (Usage{ObjectCount: 8, ByteCount: 800, ColdClassByteCount: 200}).withColdClassCount(); usage.ColdClassCount != 2 {
		t.Errorf("a block of an earlier release has usage=%+v, expected cold_class_count=2", usage)
	}
}
