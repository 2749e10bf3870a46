package cluster_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/cluster/config"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

// No daemon runs from the loss of the index to the verification, so every copy that it finds comes from the node's own disk.
func TestLostIndexIsRecoveredFromItsDisk(t *testing.T) {
	t.Parallel()
	flashDirectory := t.TempDir()
	h := startHarness(t, devcluster.Options{NodeCount: 14, EditConfig: func(name string, file config.File) {
		if node, isNode := file.(*config.Node); isNode {
			node.Devices[0].IndexDirectory = filepath.Join(flashDirectory, name)
			testutil.MustSucceed(0, config.CreateEmptyMarker(node.Devices[0].IndexDirectory))
		}
	}}, func(options *bench.Options) {
		options.Sizes, options.KeyCount, options.OperationCount, options.ConnectionCount = "4KiB-5MiB", 60, 400, 8
	})
	h.runLoad(nil)
	h.waitUntilHealthy()
	for _, daemon := range h.Daemons() {
		h.requireNoError(daemon.Stop())
	}
	node := h.Nodes()[0]
	indexDirectory := filepath.Join(flashDirectory, node.Name)
	recoverIndex := func() (string, error) {
		configPath := node.Command[slices.Index(node.Command, "--config")+1]
		command := exec.CommandContext(t.Context(), node.Command[0], "node", "recover-index", devcluster.DeviceName, "--config", configPath, "--json")
		output, err := command.Output()
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
			output = append(output, exit.Stderr...)
		}
		return string(output), err
	}
	expectRefusal := func(message string) {
		if output, err := recoverIndex(); err == nil || !strings.Contains(output, message) {
			t.Fatalf("output=%q error=%v, expected a refusal with %q", output, err, message)
		}
	}
	expectRefusal(config.EmptyMarkerName)
	h.requireNoError(config.CreateEmptyMarker(indexDirectory))
	expectRefusal("another process")
	h.requireNoError(errors.Join(node.Stop(), os.RemoveAll(indexDirectory), config.CreateEmptyMarker(indexDirectory)))

	var result struct{ Devices []struct{ Result string } }
	for _, expected := range []string{"recovered", "unchanged"} {
		output, err := recoverIndex()
		if errors.Join(err, json.Unmarshal([]byte(output), &result)) != nil || result.Devices[0].Result != expected {
			t.Fatalf("output=%q error=%v, expected result=%s", output, err, expected)
		}
	}
	h.requireNoError(errors.Join(node.Start(), h.WaitUntilReady(t.Context())))
	if log := string(testutil.MustSucceed(os.ReadFile(node.LogPath))); !strings.Contains(log, "the disk is empty, old or damaged") {
		t.Fatalf("the start has not counted as a loss:\n%s", node.ReadLogTail())
	}
	verified := testutil.MustSucceed(h.Admin.VerifyObjects(t.Context(), admin.VerifyOptions{FindingLimit: admin.DefaultFindingLimit}))
	if verified.ObjectCount == 0 || verified.DegradedObjectCount+verified.LostObjectCount > 0 {
		t.Fatalf("verification found %+v", verified)
	}
	for _, daemon := range h.Daemons() {
		h.requireNoError(daemon.Start())
	}
	h.runLoad(nil)
	h.waitUntilHealthy()
	h.verifyObjects()
}
