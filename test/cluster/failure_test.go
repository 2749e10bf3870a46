package cluster_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

func applyToAll(processes []*devcluster.Process, action func(*devcluster.Process) error) (err error) {
	for _, process := range processes {
		err = errors.Join(err, action(process))
	}
	return err
}

func (h *harness) selectTwoNodes() []*devcluster.Process {
	nodes := slices.Clone(h.Nodes())
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	h.t.Logf("selected %s and %s", nodes[0].Name, nodes[1].Name)
	return nodes[:2]
}

func TestHealthyClusterServesContendedKeysWithoutErrors(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{}, func(options *bench.Options) {
		options.Workload, options.KeyCount = "get=4,put=4,delete=1,list=1", 4
	})
	h.runLoad(nil)
	h.verifyObjects()
}

// The workload has no GET, which may return a write before it is acknowledged and listed.
func TestHealthyClusterListsEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	startHarness(t, devcluster.Options{}, func(options *bench.Options) {
		options.Workload, options.KeyCount, options.StrictList = "put=4,delete=1,list=3", 16, true
	}).runLoad(nil)
}

func TestServiceContinuesWithoutTwoNodes(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{}, nil)
	for _, fault := range []struct {
		begin, end func(*devcluster.Process) error
	}{
		{(*devcluster.Process).Kill, (*devcluster.Process).Start},
		{(*devcluster.Process).Pause, (*devcluster.Process).Resume},
	} {
		nodes := h.selectTwoNodes()
		h.runLoad(func() error { return applyToAll(nodes, fault.begin) })
		h.runLoad(nil)
		h.verifyObjects()
		h.runLoad(func() error { return applyToAll(nodes, fault.end) })
		h.requireNoError(h.WaitUntilReady(t.Context()))
		h.verifyObjects()
	}
}

func TestAcknowledgedObjectsSurviveCrashOfAllAndLossOfTwo(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{}, nil)
	h.runLoad(nil)
	h.requireNoError(applyToAll(h.Processes(), (*devcluster.Process).Kill))
	lost, start := h.selectTwoNodes(), time.Now()
	remaining := slices.DeleteFunc(h.Processes(), func(process *devcluster.Process) bool { return slices.Contains(lost, process) })
	h.requireNoError(applyToAll(remaining, (*devcluster.Process).Start))
	h.verifyObjects()
	t.Logf("every object was read %v after the restart", time.Since(start))
	h.requireNoError(h.WaitUntilReady(t.Context()))
	h.runLoad(nil)
}

func TestNodesWithOldOrEmptyDisksReturnNoStaleData(t *testing.T) {
	t.Parallel()
	h := startHarness(t, devcluster.Options{Settings: []string{"checkpoint-interval=200ms"}}, nil)
	nodes, images := h.selectTwoNodes(), map[*devcluster.Process]string{}
	for _, node := range nodes {
		images[node] = t.TempDir()
		h.requireNoError(errors.Join(node.Pause(), node.CopyDataDirectory(images[node]), node.Resume()))
	}
	for _, replaceDisk := range []func(*devcluster.Process) error{
		func(node *devcluster.Process) error { return node.ReplaceDataDirectory(images[node]) },
		(*devcluster.Process).EmptyDataDirectory,
	} {
		h.runLoad(nil)
		h.requireNoError(errors.Join(applyToAll(nodes, (*devcluster.Process).Kill), applyToAll(nodes, replaceDisk)))
		start := time.Now()
		h.requireNoError(applyToAll(nodes, (*devcluster.Process).Start))
		h.runLoad(nil)
		h.requireNoError(h.WaitUntilReady(t.Context()))
		t.Logf("the nodes served again within %v", time.Since(start))
		h.verifyObjects()
	}
}
