// Package scenario_test runs each scenario at a small count, with and without the guards that it tests.
package scenario_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
	"ringstore/internal/tools/scenario"
)

func runScenario(t *testing.T, executable, removedGuard string, arguments ...string) (report *scenario.Report, exitCode int) {
	t.Parallel()
	devclustertest.ReserveProcessors(t)
	command := exec.CommandContext(t.Context(), executable, append(append([]string{"scenario"}, arguments...),
		"--nodes=14", "--partitions=64", "--objects=600", "--rate=50", "--seed=1", "--json")...)
	command.Env = append(os.Environ(), "REMOVED_GUARD="+removedGuard, "TMPDIR="+t.TempDir())
	command.Stderr, command.SysProcAttr = t.Output(), devcluster.MakeChildAttributes()
	output, err := command.Output()
	if decodeErr := json.Unmarshal(output, &report); decodeErr != nil {
		t.Fatalf("command error=%v output=%q: %v", err, output, decodeErr)
	}
	return report, command.ProcessState.ExitCode()
}

func TestScenarios(t *testing.T) {
	release, unguarded := devclustertest.BuildExecutable(t), devclustertest.BuildExecutable(t, "unguarded")
	testCases := []struct{ name, expectedCount, guard, expectedViolation string }{
		{"returning-node", "collected_objects paced_collections", "old-records", "revived-object"},
		{"stale-reconstructor", "refused_stale_requests", "removals", "lost-copy"},
		{"misrouted-purge", "restored_objects", "purge-orders", "lost-object"},
		{"paused-transition", "planned_transitions anchored_blobs_on_disk", "transitions", "lost-object"},
		{"site-failover", "repeated_messages unreplicated_versions", "deletions", "revived-object"},
	}
	expectPass := func(t *testing.T, guard, expectedCount string, arguments ...string) {
		if report, exitCode := runScenario(t, release, guard, arguments...); exitCode != 0 || !report.HasPassed ||
			slices.ContainsFunc(strings.Fields(expectedCount), func(name string) bool { return report.Counts[name] == 0 }) ||
			report.Counts["verified_copies_on_disk"] == 0 {
			t.Errorf("exit_code=%d violations=%v counts=%v, expected a pass with %s", exitCode, report.Violations, report.Counts, expectedCount)
		}
	}
	for _, testCase := range testCases {
		// A release build ignores the variable that names the guard.
		t.Run(testCase.name, func(t *testing.T) { expectPass(t, testCase.guard, testCase.expectedCount, testCase.name) })
		t.Run(testCase.name+"-unguarded", func(t *testing.T) {
			if report, exitCode := runScenario(t, unguarded, testCase.guard, testCase.name); exitCode != 1 ||
				report.Violations[testCase.expectedViolation].Count == 0 {
				t.Errorf("exit_code=%d violations=%v, expected %s", exitCode, report.Violations, testCase.expectedViolation)
			}
		})
	}
	t.Run("chaos-operator", func(t *testing.T) {
		expectPass(t, "", "verdicts_checked_on_disk", "chaos", "--duration=2s", "--procedures=suspend_daemons,clone_node,roll_back_controllers")
	})
	t.Run("chaos", func(t *testing.T) {
		expectPass(t, "", "acknowledged_writes", "chaos", "--duration=20s", "--procedures=")
	})
}
