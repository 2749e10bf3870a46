package rules

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
)

func TestMergedRangeIsUnprovenForEverySkippedKey(t *testing.T) {
	makeRange := func(after uint64, isUnproven bool, skipped ...record.SkippedKey) record.VersionRange {
		return record.VersionRange{
			After: version.Version{Sequence: after}, Before: version.Version{Sequence: after + 10},
			IsUnproven: isUnproven, SkippedKeyHashes: record.HashSkippedKeys(skipped),
		}
	}
	first, proposed := makeRange(2, true, record.SkippedKey{Key: "a"}), version.Version{Sequence: 5}
	for _, after := range []uint64{1, 3} {
		for expected, second := range map[catalog.Key]record.VersionRange{
			"bc": makeRange(after, false), "c": makeRange(after, true, record.SkippedKey{Key: "b"}), "": makeRange(after, true),
		} {
			merged := MergeObsoleteRanges(version.Version{}, ObsoleteRanges{first, second})
			var provenKeys catalog.Key
			for _, key := range []catalog.Key{"a", "b", "c"} {
				if IsProvenObsolete(merged, key, proposed, proposed) {
					provenKeys += key
				}
			}
			if provenKeys != expected {
				t.Errorf("ranges=%v: proven_keys=%q, expected %q", merged, string(provenKeys), string(expected))
			}
		}
	}
}
