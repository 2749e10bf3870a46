package testutil

import "testing"

// ExpectFailure marks the test of a known issue of the README. hasSymptom says whether this run has shown the symptom that
// description names; the test checks everything else as usual. It fails once the symptom is gone.
func ExpectFailure(t testing.TB, description string, hasSymptom bool) {
	t.Helper()
	if !hasSymptom {
		t.Fatalf("known_issue=%q no longer shows: assert the correct behavior, and remove its line from the README", description)
	}
	t.Logf("expected failure: %s", description)
}

// TolerateFailure is ExpectFailure for a trigger that is not deterministic: a run without the symptom passes too.
func TolerateFailure(t testing.TB, description string, hasSymptom bool) {
	t.Helper()
	t.Logf("expected failure: %s: has_symptom=%t", description, hasSymptom)
}
