//go:build mutation

package mutation_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
)

var (
	sampleSize  = flag.Int("sample", 0, "run only this many mutants; 0 runs all")
	sampleIndex = flag.Int("sample-index", 0, "selects the sample; consecutive indexes cover all mutants")
	testFilter  = flag.String("tests", "", "run only the tests that match this pattern against each mutant")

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
func runTests(packagePath, overlayPath, testPattern string) (failure string, err error) {
	command := exec.Command("go", "test", "-count=1", "-failfast", "-timeout=10m", "-vet=off", "-ldflags=-s -w",
		"-run="+testPattern, "./"+packagePath)
	// GOFLAGS also applies the overlay to the executable that a test builds for its cluster.
	goFlags := "GOFLAGS=" + os.Getenv("GOFLAGS") + " -overlay=" + overlayPath
	command.Dir, command.Env = moduleDirectory, append(os.Environ(), "GOMAXPROCS=2", goFlags)
	output, err := command.CombinedOutput()
	if err == nil {
		return "", nil
	}
	failure = string(failurePattern.Find(output))
	if failure == "" || inconclusivePattern.MatchString(failure) {
		return "", fmt.Errorf("package=%s has no result: %w\n%.4000s", packagePath, err, output)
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

// selectSample returns the names of the mutants to run. Hashes order them, so that a sample spans many packages.
func selectSample() []string {
	var names []string
	for _, group := range groups {
		for _, m := range group.mutations {
			names = append(names, m.name)
		}
	}
	if *sampleSize <= 0 {
		return names
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Compare(crc32.ChecksumIEEE([]byte(a)), crc32.ChecksumIEEE([]byte(b)))
	})
	samples := slices.Collect(slices.Chunk(names, *sampleSize))
	return samples[*sampleIndex%len(samples)]
}

// runBaseline repeats the failed test without the mutation. A panic names no test, so it repeats the whole package.
func runBaseline(baselines *sync.Map, packagePath, failure string) (baselineFailure string, err error) {
	var testPattern string
	if match := failedTestPattern.FindStringSubmatch(failure); match != nil {
		testPattern = "^" + match[1] + "$"
	}
	baseline, _ := baselines.LoadOrStore(packagePath+" "+testPattern,
		sync.OnceValues(func() (string, error) { return runTests(packagePath, "", testPattern) }))
	return baseline.(func() (string, error))()
}

// TestMutantsAreCaught uses two processors for each parallel subtest. A failure counts only if the same
// test passes without the mutation.
func TestMutantsAreCaught(t *testing.T) {
	var baselines sync.Map
	sample := selectSample()
	runForMutations(t, func(t *testing.T, m mutation, packages []string) {
		if !slices.Contains(sample, m.name) {
			t.Skip("not in the sample")
		}
		t.Parallel()
		overlayPath := writeOverlay(t, m)
		for _, packagePath := range packages {
			failure, err := runTests(packagePath, overlayPath, cmp.Or(*testFilter, requiredTests[m.name]))
			if err != nil {
				t.Fatal(err)
			}
			if failure == "" {
				continue
			}
			if baselineFailure, err := runBaseline(&baselines, packagePath, failure); err != nil || baselineFailure != "" {
				t.Fatalf("package=%s fails without the mutation: error=%v failure=%q", packagePath, err, baselineFailure)
			}
			t.Logf("caught: name=%s package=%s failure=%.300q", m.name, packagePath, failure)
			return
		}
		t.Errorf("survived: name=%s packages=%v", m.name, packages)
	})
}
