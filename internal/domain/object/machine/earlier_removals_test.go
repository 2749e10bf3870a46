package machine

import "testing"

func TestOnlyTheTrashProvesAnExpiryOfTheFourthRelease(t *testing.T) {
	expired := Descriptor{Timestamp: 5000, TrashedBy: ExpireVersion}
	digest := expired.ComputeSourceDigest()
	unknown := removedSource{Digest: digest}
	for name, testCase := range map[string]struct {
		value     Value
		trashedBy RemovalKind
		isExpired bool
	}{
		"expiry":          {Value{ImportMark: &ImportMark{Removed: []removedSource{unknown}}}, ExpireVersion, true},
		"mirrored delete": {Value{ImportMark: &ImportMark{Removed: []removedSource{unknown}}}, MirrorDelete, false},
		"second entry":    {Value{ImportMark: &ImportMark{Removed: []removedSource{unknown, unknown}}}, ExpireVersion, false},
		"later DELETE": {
			Value{ImportMark: &ImportMark{Removed: []removedSource{unknown}}, DeletedRanges: []TimestampRange{{5000, 5000}}}, ExpireVersion, false,
		},
	} {
		expired.TrashedBy = testCase.trashedBy
		testCase.value.ClassifyExpiries([]Descriptor{expired})
		if actual := testCase.value.HasOnlyLocalExpiry(digest); actual != testCase.isExpired {
			t.Errorf("%s: is_expired=%t, expected %t", name, actual, testCase.isExpired)
		}
	}
}
