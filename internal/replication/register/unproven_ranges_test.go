package register

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/replication/version"
)

func TestMergedRangeIsUnprovenForEverySkippedKey(t *testing.T) {
	makeRange := func(after uint64, isUnproven bool, skipped ...skippedKey) versionRange {
		return versionRange{
			After: version.Version{Sequence: after}, Before: version.Version{Sequence: after + 10},
			IsUnproven: isUnproven, SkippedKeyHashes: hashSkippedKeys(skipped),
		}
	}
	first, proposed := makeRange(2, true, skippedKey{Key: "a"}), version.Version{Sequence: 5}
	for _, after := range []uint64{1, 3} {
		for expected, second := range map[catalog.Key]versionRange{
			"bc": makeRange(after, false), "c": makeRange(after, true, skippedKey{Key: "b"}), "": makeRange(after, true),
		} {
			merged := mergeObsoleteRanges(version.Version{}, obsoleteRanges{first, second})
			var provenKeys catalog.Key
			for _, key := range []catalog.Key{"a", "b", "c"} {
				if isProvenObsolete(merged, key, proposed, proposed) {
					provenKeys += key
				}
			}
			if provenKeys != expected {
				t.Errorf("ranges=%v: proven_keys=%q, expected %q", merged, string(provenKeys), string(expected))
			}
		}
	}
}
