package testutil

import "testing"

// ExpectFailure marks the test of a known issue. hasSymptom says whether this run has shown the symptom that
// description names; the test checks everything else as usual. It fails once the symptom is gone.
func ExpectFailure(t testing.TB, description string, hasSymptom bool) {
	t.Helper()
	if !hasSymptom {
		t.Fatalf("known_issue=%q no longer shows: assert the correct behavior, and remove its line from the known issues", description)
	}
	t.Logf("expected failure: %s", description)
}
