// Package cluster_test checks the promises on clusters of real processes, through S3.
package cluster_test

import (
	"path/filepath"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// harness is a cluster with both policies, and a load generator that verifies every answer.
type harness struct {
	*devcluster.Cluster
	t         *testing.T
	generator *bench.Generator
}

func startHarness(t *testing.T, clusterOptions devcluster.Options, editOptions func(*bench.Options)) *harness {
	t.Helper()
	clusterOptions.Directory, clusterOptions.PartitionCount = t.TempDir(), 64
	h := &harness{Cluster: devclustertest.Start(t, clusterOptions), t: t}
	options := bench.DefaultOptions()
	h.requireNoError(options.LoadCluster(filepath.Join(clusterOptions.Directory, devcluster.DescriptionFileName)))
	options.Workload, options.Sizes, options.ColdShare, options.KeyCount = "archive", "1KiB-128KiB", 0.3, 500
	options.ConnectionCount, options.Warmup, options.Duration, options.OperationCount = 64, 0, 0, 4000
	options.RetryTimeout = 30 * time.Second
	if editOptions != nil {
		editOptions(&options)
	}
	var err error
	h.generator, err = bench.New(options)
	h.requireNoError(err)
	h.requireNoError(h.generator.Prepare(t.Context()))
	_, err = h.generator.Preload(t.Context())
	h.requireNoError(err)
	return h
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	testutil.RequireNoError(h.t, err)
}

// runLoad fails on a wrong answer, and on any error through a gateway that is alive. injectFault,
// if set, runs while requests are in progress.
func (h *harness) runLoad(injectFault func() error) {
	h.t.Helper()
	injected := make(chan error, 1)
	if injectFault == nil {
		close(injected)
	} else {
		time.AfterFunc(20*time.Millisecond, func() { injected <- injectFault() })
	}
	report, err := h.generator.Run(h.t.Context())
	h.requireNoError(<-injected)
	if err != nil || report.Total.LiveErrorCount > 0 || report.Total.SuccessCount == 0 {
		h.t.Fatalf("load failed: %v\n%v", err, report)
	}
}

// verifyObjects reads back every key.
func (h *harness) verifyObjects() {
	h.t.Helper()
	if report, err := h.generator.Verify(h.t.Context()); err != nil {
		h.t.Fatalf("verification failed: %v\n%v", err, report)
	}
}
