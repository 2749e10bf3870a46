//go:build mutation

package mutation_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"hash/crc32"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

var (
	sampleSize    = flag.Int("sample", 0, "number of mutants that TestMutantSample runs")
	sampleTimeout = flag.Duration("sample-timeout", 2*time.Minute, "time after which TestMutantSample abandons its unfinished mutants")
	baseRevision  = flag.String("base-revision", "HEAD", "Git revision since which TestMutantSample looks for changed functions")
)

type sampledMutant struct {
	mutation
	packages []string
	// isChanged means that the mutated declaration differs from that of -base-revision.
	isChanged bool
}

func runGit(t *testing.T, arguments ...string) string {
	t.Helper()
	command := exec.Command("git", arguments...)
	command.Dir, command.Stderr = moduleDirectory, t.Output()
	output, err := command.Output()
	testutil.RequireNoError(t, err)
	return string(output)
}

// readBaseSources returns the content at -base-revision of each file that has changed since, by path. It is empty for a new file.
func readBaseSources(t *testing.T) map[string]string {
	sources := map[string]string{}
	for line := range strings.Lines(runGit(t, "diff", "--name-status", "--no-renames", *baseRevision, "--", "internal/*.go")) {
		status, path, _ := strings.Cut(strings.TrimSpace(line), "\t")
		var source string
		if status != "A" {
			source = runGit(t, "show", *baseRevision+":"+path)
		}
		sources[filepath.Join(moduleDirectory, path)] = source
	}
	return sources
}

// selectSample prefers the mutants of changed declarations, and among those the ones that name their test.
// A hash of the source orders the rest, so that samples span many packages and differ between commits.
func selectSample(t *testing.T) (sample []sampledMutant) {
	baseSources, sourceHash := readBaseSources(t), runGit(t, "rev-parse", "HEAD:internal")
	for _, group := range groups {
		for _, m := range group.mutations {
			d := m.findDeclaration(t)
			baseSource, isFileChanged := baseSources[d.path]
			sample = append(sample, sampledMutant{m, group.packages, isFileChanged && !strings.Contains(baseSource, d.getText())})
		}
	}
	getRank := func(m sampledMutant) int {
		switch {
		case !m.isChanged:
			return 2
		case requiredTests[m.name] == "":
			return 1
		}
		return 0
	}
	hashName := func(m sampledMutant) uint32 { return crc32.ChecksumIEEE([]byte(sourceHash + m.name)) }
	slices.SortFunc(sample, func(a, b sampledMutant) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(hashName(a), hashName(b)))
	})
	return sample[:min(*sampleSize, len(sample))]
}

// TestMutantSample fails only if a mutant of a changed declaration survives. It skips any other mutant that is not caught, and prints why.
func TestMutantSample(t *testing.T) {
	if *sampleSize == 0 {
		t.Skip("-sample is not set")
	}
	ctx, cancel := context.WithTimeout(t.Context(), *sampleTimeout)
	t.Cleanup(cancel)
	for _, m := range selectSample(t) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			failure, err := runMutant(ctx, t, m.mutation, m.packages)
			switch {
			case err == nil:
				t.Logf("caught: is_changed=%t failure=%.300q", m.isChanged, failure)
			case m.isChanged && errors.Is(err, errSurvived):
				t.Errorf("function=%s has changed since base_revision=%s: %v", m.function, *baseRevision, err)
			default:
				t.Skipf("not caught: is_changed=%t: %.300v", m.isChanged, err)
			}
		})
	}
}
