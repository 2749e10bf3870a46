package lifecycle

import (
	"strings"
	"testing"
	"time"
)

const day = 24 * time.Hour

func makeDate(dayOfMonth int) time.Time { return time.Date(2030, 1, dayOfMonth, 0, 0, 0, 0, time.UTC) }

func TestFindExpiration(t *testing.T) {
	current := ObjectVersion{Name: "logs/a", Size: 100, Tags: []Tag{{"class", "temporary"}}, ModifiedAt: makeDate(1).Add(10 * time.Hour)}
	noncurrent := current
	noncurrent.NoncurrentSince, noncurrent.NewerNoncurrentCount = makeDate(10), 1
	marker := ObjectVersion{Name: "logs/a", IsDeleteMarker: true, ModifiedAt: makeDate(2)}
	onlyMarker := marker
	onlyMarker.IsOnlyVersion = true
	for _, testCase := range []struct {
		name    string
		rule    Rule
		version ObjectVersion
		// expectedDay is 0 if the rule does not apply.
		expectedDay int
	}{
		{"days round up to midnight", Rule{ExpirationDays: 3}, current, 5},
		{"date", Rule{ExpirationDate: makeDate(20).UnixMilli()}, current, 20},
		{"all conditions", Rule{ExpirationDays: 1, Filter: Filter{"logs/", current.Tags, new(int64(99)), new(int64(101))}}, current, 3},
		{"other prefix", Rule{ExpirationDays: 1, Filter: Filter{Prefix: "log/"}}, current, 0},
		{"other tag value", Rule{ExpirationDays: 1, Filter: Filter{Tags: []Tag{{"class", "master"}}}}, current, 0},
		{"lower bound is exclusive", Rule{ExpirationDays: 1, Filter: Filter{SizeGreaterThan: new(int64(100))}}, current, 0},
		{"upper bound is exclusive", Rule{ExpirationDays: 1, Filter: Filter{SizeLessThan: new(int64(100))}}, current, 0},
		{"current action on a noncurrent version", Rule{ExpirationDays: 1}, noncurrent, 0},
		{"noncurrent action on a current version", Rule{NoncurrentDays: 1, AbortUploadDays: 1}, current, 0},
		{"noncurrent age", Rule{NoncurrentDays: 2, NewerNoncurrentVersions: 1}, noncurrent, 12},
		{"exempt noncurrent version", Rule{NoncurrentDays: 2, NewerNoncurrentVersions: 2}, noncurrent, 0},
		{"marker above older versions", Rule{ExpiredObjectDeleteMarker: true}, marker, 0},
		{"only marker", Rule{ExpiredObjectDeleteMarker: true}, onlyMarker, 2},
	} {
		configuration := &Configuration{Rules: []Rule{testCase.rule}}
		if _, applies := configuration.FindExpiration(testCase.version, day); applies {
			t.Errorf("%s: a disabled rule applies", testCase.name)
		}
		configuration.Rules[0].IsEnabled = true
		actual, applies := configuration.FindExpiration(testCase.version, day)
		if applies != (testCase.expectedDay != 0) || applies && !actual.DueAt.Equal(makeDate(testCase.expectedDay)) {
			t.Errorf("%s: FindExpiration = %v, %t, expected day %d", testCase.name, actual, applies, testCase.expectedDay)
		}
	}
}

func TestFindAbortSelectsEarliestRule(t *testing.T) {
	configuration := &Configuration{Rules: []Rule{
		{ID: "late", IsEnabled: true, AbortUploadDays: 9},
		{ID: "early", IsEnabled: true, AbortUploadDays: 2},
		{ID: "other", IsEnabled: true, AbortUploadDays: 1, Filter: Filter{Prefix: "b"}},
	}}
	if actual, applies := configuration.FindAbort("a", makeDate(1), day); !applies || actual.RuleID != "early" ||
		!actual.DueAt.Equal(makeDate(3)) {
		t.Errorf("FindAbort = %v, %t, expected rule early on day 3", actual, applies)
	}
}

func TestValidate(t *testing.T) {
	if err := (&Configuration{Rules: []Rule{{ExpirationDays: 1, NoncurrentDays: 1, AbortUploadDays: 1}}}).Validate(); err != nil {
		t.Error(err)
	}
	for name, rules := range map[string][]Rule{
		"no rule":          nil,
		"no action":        {{}},
		"repeated ID":      {{ID: "a", ExpirationDays: 1}, {ID: "a", ExpirationDays: 1}},
		"long ID":          {{ID: strings.Repeat("a", 256), ExpirationDays: 1}},
		"negative days":    {{ExpirationDays: -1}},
		"days and date":    {{ExpirationDays: 1, ExpirationDate: makeDate(1).UnixMilli()}},
		"not midnight":     {{ExpirationDate: makeDate(1).UnixMilli() + 1}},
		"abort with tag":   {{AbortUploadDays: 1, Filter: Filter{Tags: []Tag{{"a", "b"}}}}},
		"empty size range": {{ExpirationDays: 1, Filter: Filter{SizeGreaterThan: new(int64(5)), SizeLessThan: new(int64(5))}}},
	} {
		if (&Configuration{Rules: rules}).Validate() == nil {
			t.Errorf("%s: Validate succeeded", name)
		}
	}
}
