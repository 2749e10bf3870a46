package access

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"ringstore/internal/testing/testutil"
)

func TestWildcardSetMatchesLikeMatchWildcard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The first pattern moves the states of the others across the end of a word.
		patterns := append([]string{"*" + strings.Repeat("x", rapid.IntRange(50, 64).Draw(t, "padding"))},
			rapid.SliceOfN(rapid.StringMatching(`[aqé€*?]{0,5}`), 1, 3).Draw(t, "patterns")...)
		set := compileWildcards(patterns)
		for range 200 {
			characters := rapid.SampledFrom([]string{"a", "q", "é", "€", "*", "\xe2", "\x82", "\xff"})
			text := strings.Join(rapid.SliceOfN(characters, 0, 6).Draw(t, "text"), "")
			expected := slices.ContainsFunc(patterns, func(pattern string) bool { return MatchWildcard(pattern, text) })
			if set.matches(text) != expected {
				t.Fatalf("text=%q: expected %v", text, expected)
			}
		}
	})
}

func getProcessorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}

// TestCostOfRepeatedDecisions compares 100 decisions with one quadratic match, so its limit scales with the machine.
func TestCostOfRepeatedDecisions(t *testing.T) {
	pattern, value := "*"+strings.Repeat("?", 9000)+"b", strings.Repeat("1", 18000)
	startTime := getProcessorTime(t)
	if MatchWildcard(pattern, value) {
		t.Fatal("the pattern matches")
	}
	limit := (getProcessorTime(t) - startTime) / 2
	for _, members := range []string{
		`"Resource":"*","Condition":{"StringLike":{"aws:UserAgent":"` + pattern + `"}}`,
		`"Resource":"*","Condition":{"DateEquals":{"aws:UserAgent":[` + strings.Repeat("1,", 9000) + `1]}}`,
		`"Resource":[` + strings.Repeat(`"arn:aws:s3:::media/*`+strings.Repeat("?", 500)+`b",`, 12) + `"arn:aws:s3:::media"]`,
	} {
		rules := Rules{Owner: owner, Policy: makePolicy(t, `{"Effect":"Allow","Principal":"*","Action":"s3:DeleteObject",`+members+`}`)}
		request := Request{
			Action: DeleteObject, BucketName: "media", Key: value[:1024], Conditions: &ConditionCache{},
			FindValue: func(Key) (string, bool) { return value, true },
		}
		startTime = getProcessorTime(t)
		for index := range 100 {
			if rules.Allows(&request) || getProcessorTime(t)-startTime > limit {
				t.Fatalf("statement=%.60q: decision_index=%d allows the request, or exceeds processor_time=%v", members, index, limit)
			}
		}
	}
}
