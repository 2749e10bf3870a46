//go:build mutation

package mutation_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"testing"

	"ringstore/internal/testing/testutil"
)

var (
	testFilter = flag.String("tests", "", "run only the tests that match this pattern against each mutant")

	// baselines caches the results of runBaseline.
	baselines sync.Map

	// failurePattern matches the first failed test and its next two lines, or a panic.
	failurePattern = regexp.MustCompile(`(?m)^(--- FAIL: .*\n.*\n.*|panic: .*|fatal error: .*)`)
	// failedTestPattern matches the name of the top-level test in a failure.
	failedTestPattern = regexp.MustCompile(`^--- FAIL: (\w+)`)
	// inconclusivePattern matches failures that show no violated property.
	inconclusivePattern = regexp.MustCompile(`test timed out|no seed covered`)
)

// requiredTests names the test that must catch a mutant whose package can reach the timeout first: the mutant blocks another test,
// or the package is test/cluster, which runs one cluster at a time on two processors.
var requiredTests = map[string]string{
	"wal-keeps-share-for-reserve":           "^TestOrdinaryWritesLeaveHalfOfWALWhileSegmentsLag$",
	"deferred-write-needs-prompt-overwrite": "^TestTwoOvertakenPutsPrecedeOneOverwrite$",
	"stale-gateway-commits-no-plaintext":    "^TestGatewayThatMissedEnablingCommitsNoPlaintext$",
	"start-raises-master-key-id":            "^TestDisksNameMasterKeyThatRestoreHasLost$",
	"seed-refuses-started-cluster":          "^TestSeedingCannotDamageWrittenData$",
	"seed-needs-empty-marker":               "^TestSeedingCannotDamageWrittenData$",
	"seed-is-below-all-ballots":             "^(TestSeededObjectsAreOrdinary|TestSeedingCannotDamageWrittenData)$",
	"declared-loss-silent-device":           "^TestDeclaredDeviceBehindANetworkCutIsFenced$",
	"observer-cannot-verify":                "^TestObserverReadsButChangesNothing$",
	"locate-waits-for-slow-node":            "^TestLocateWaitsForSlowNode$",
}

// runTests returns the first failure of packagePath, or "" if it passes. overlayPath and testPattern may be empty.
func runTests(ctx context.Context, packagePath, overlayPath, testPattern string) (failure string, err error) {
	// A killed `go test` leaves its temporary files.
	temporaryDirectory, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temporaryDirectory)
	command := exec.CommandContext(ctx, "go", "test", "-count=1", "-failfast", "-timeout=10m", "-vet=off", "-ldflags=-s -w",
		"-run="+testPattern, "./"+packagePath)
	// GOFLAGS also applies the overlay to the executable that a test builds for its cluster.
	goFlags := "GOFLAGS=" + os.Getenv("GOFLAGS") + " -overlay=" + overlayPath
	command.Dir, command.Env = moduleDirectory, append(os.Environ(), "GOMAXPROCS=2", "TMPDIR="+temporaryDirectory, goFlags)
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		// The process group includes the compiler and the test binary. It does not receive the terminal's interrupt.
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	}
	output, err := command.CombinedOutput()
	if err == nil {
		return "", nil
	}
	failure = string(failurePattern.Find(output))
	if failure == "" || inconclusivePattern.MatchString(failure) {
		return "", fmt.Errorf("package=%s has no result: %w\n%.4000s", packagePath, cmp.Or(ctx.Err(), err), output)
	}
	return failure, nil
}

func writeOverlay(t *testing.T, m mutation) (overlayPath string) {
	directory := t.TempDir()
	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	relativePath, mutant := m.mutateSource(t)
	sourcePath, pathErr := filepath.Abs(relativePath)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutantPath}})
	if err := errors.Join(pathErr, err, os.WriteFile(mutantPath, mutant, 0o600),
		os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlayPath
}

// runBaseline repeats the failed test without the mutation. A panic names no test, so it repeats the whole package.
func runBaseline(ctx context.Context, packagePath, failure string) (baselineFailure string, err error) {
	var testPattern string
	if match := failedTestPattern.FindStringSubmatch(failure); match != nil {
		testPattern = "^" + match[1] + "$"
	}
	baseline, _ := baselines.LoadOrStore(packagePath+" "+testPattern,
		sync.OnceValues(func() (string, error) { return runTests(ctx, packagePath, "", testPattern) }))
	return baseline.(func() (string, error))()
}

var errSurvived = errors.New("the mutant survived")

// runMutant returns the failure that catches m. A failure counts only if the same test passes without the mutation.
func runMutant(ctx context.Context, t *testing.T, m mutation, packages []string) (failure string, err error) {
	overlayPath := writeOverlay(t, m)
	for _, packagePath := range packages {
		failure, err := runTests(ctx, packagePath, overlayPath, cmp.Or(*testFilter, requiredTests[m.name]))
		if err != nil {
			return "", err
		}
		if failure == "" {
			continue
		}
		if baselineFailure, err := runBaseline(ctx, packagePath, failure); err != nil || baselineFailure != "" {
			return "", errors.Join(fmt.Errorf("package=%s does not pass without the mutation: failure=%q", packagePath, baselineFailure), err)
		}
		return failure, nil
	}
	return "", fmt.Errorf("%w packages=%v", errSurvived, packages)
}

// TestMutantsAreCaught uses two processors for each parallel subtest.
func TestMutantsAreCaught(t *testing.T) {
	runForMutations(t, func(t *testing.T, m mutation, packages []string) {
		t.Parallel()
		failure, err := runMutant(t.Context(), t, m, packages)
		testutil.RequireNoError(t, err)
		t.Logf("caught: failure=%.300q", failure)
	})
}
