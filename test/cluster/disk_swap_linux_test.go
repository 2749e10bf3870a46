package cluster_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

// swapHarness changes the disks of its first node.
type swapHarness struct {
	*harness
	node *devcluster.Process
}

func startSwapHarness(t *testing.T) swapHarness {
	h := startRunbookHarness(t, nil)
	h.waitUntilHealthy()
	return swapHarness{harness: h, node: h.Nodes()[0]}
}

func (h swapHarness) getDirectory(name string) string {
	return filepath.Join(h.node.DataDirectory, name)
}

func (h swapHarness) findDevice(name string) *catalog.Device {
	m := testutil.MustSucceed(h.Admin.FetchMap(h.t.Context()))
	return m.FindDeviceByName(m.FindNodeByName(h.node.Name).ID, name)
}

func (h swapHarness) hasOpenFile(directory string) bool {
	descriptors := testutil.MustSucceed(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", h.node.PID())))
	return slices.ContainsFunc(descriptors, func(path string) bool {
		target, _ := os.Readlink(path)
		return strings.HasPrefix(target, directory+"/")
	})
}

// reloadNode sends SIGHUP, and requires expected in the log line with the result.
func (h swapHarness) reloadNode(expected string) {
	h.t.Helper()
	offset := len(testutil.MustSucceed(os.ReadFile(h.node.LogPath)))
	h.requireNoError(h.node.Reload())
	var result string
	h.waitUntil("the reload ends", func() (hasEnded bool) {
		_, result, hasEnded = strings.Cut(string(testutil.MustSucceed(os.ReadFile(h.node.LogPath))[offset:]), `msg="reload f`)
		return hasEnded
	})
	if line, _, _ := strings.Cut("f"+result, "\n"); !strings.Contains(line, expected) {
		h.t.Fatalf("reload %s, expected %q", line, expected)
	}
}

// runWhileReady is runUnderLoad, and also fails if the gateway of the node is ever not ready.
func (h swapHarness) runWhileReady(procedure func()) {
	stop, done, url := make(chan struct{}), make(chan struct{}), "http://"+h.Describe().Endpoints[0]+"/-/ready"
	defer func() { close(stop); <-done }()
	go func() {
		defer close(done)
		for {
			response, err := http.DefaultClient.Do(testutil.MustSucceed(http.NewRequestWithContext(h.t.Context(), http.MethodGet, url, nil)))
			if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				h.t.Errorf("the gateway is not ready: response=%v error=%v", response, err)
				return
			}
			select {
			case <-stop:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	h.runUnderLoad(procedure)
}

func (h swapHarness) requireFullRedundancy() {
	h.t.Helper()
	h.waitUntilHealthy()
	h.runCommand("verify --json", 0, `"degraded_objects": 0`)
	h.verifyObjects()
}

func TestOnlyDiskOfRunningNodeIsReturnedRolledBackAndReplaced(t *testing.T) {
	t.Parallel()
	h := startSwapHarness(t)
	directory, image, device := h.getDirectory(devcluster.DeviceName), h.t.TempDir(), " node-0 "+devcluster.DeviceName
	h.runWhileReady(func() {
		h.runCommand("device stop node-0 missing", 1, `has no device="missing"`)
		h.runCommand("device start"+device, 0, "running")
		h.runCommand("device stop --force"+device, 0, "can be unmounted")
		if h.hasOpenFile(directory) {
			t.Errorf("the node holds a file in directory=%s open", directory)
		}
		h.runCommand("status --check", 1, "devices offline")
		h.requireNoError(os.CopyFS(image, os.DirFS(directory)))
		h.runCommand("device start --json"+device, 0, `"lost_data": false`)
		h.waitUntilHealthy()

		h.runCommand("device stop --force"+device, 0, "stopped")
		h.requireNoError(os.RemoveAll(directory))
		h.requireNoError(os.CopyFS(directory, os.DirFS(image)))
		h.runCommand("device start --json"+device, 0, `"lost_data": true`)
		h.waitUntilHealthy()

		h.runCommand("device stop --force"+device, 0, "stopped")
		h.requireNoError(os.RemoveAll(directory))
		h.requireNoError(os.Mkdir(directory, 0o700))
		// The node runs with --allow-empty, which applies only to its start.
		h.runCommand("device start"+device, 1, "check that its disk is mounted")
		h.reloadNode("check that its disk is mounted")
		if entries := testutil.MustSucceed(os.ReadDir(directory)); len(entries) > 0 {
			t.Errorf("the empty mount point now holds %v", entries)
		}
		h.requireNoError(config.CreateEmptyMarker(directory))
		h.runCommand("device start"+device, 0, "repair refills it")
		h.waitUntilHealthy()
	})
	h.requireFullRedundancy()
	h.runCommand("device stop"+device, 0, "stopped")
	h.runCommand("device stop --force node-1 "+devcluster.DeviceName, 0, "stopped")
	h.runCommand("device stop node-2 "+devcluster.DeviceName, 1, "objects may become unavailable")
}

func TestDiskIsAddedFailsAndIsRetiredBesideAnother(t *testing.T) {
	t.Parallel()
	h := startSwapHarness(t)
	first, added := h.findDevice(devcluster.DeviceName), h.getDirectory("added")
	configPath := h.node.Command[slices.Index(h.node.Command, "--config")+1]
	h.runWhileReady(func() {
		h.requireNoError(config.CreateEmptyMarker(added))
		h.requireNoError(h.node.SetDevices(first.Name, "added"))
		h.reloadNode("run `ringstore device add` first")
		h.runCommand("device add node-0 added", 0, "reload the node")

		h.requireNoError(os.WriteFile(configPath, []byte("[[device]\n"), 0o600))
		h.reloadNode("the configuration was not loaded")
		h.requireNoError(h.node.SetDevices("misspelled", "added"))
		h.reloadNode("has no table and is not drained")
		if h.findDevice("added").Incarnation != 0 {
			t.Error("a refused configuration has started a device")
		}
		h.requireNoError(h.node.SetDevices(first.Name, "added"))
		h.runCommand("device start node-0 added", 0, "started")
		h.runCommand("ring progress --wait", 0, "0 partitions")
		h.waitUntilHealthy()

		h.requireNoError(os.Rename(added, added+".failed"))
		h.waitUntil("the device fails", func() bool { return h.findDevice("added").IsOffline })
		h.waitUntil("the failed device is closed", func() bool { return !h.hasOpenFile(added + ".failed") })
		h.requireNoError(config.CreateEmptyMarker(added))
		h.reloadNode("finished")
		h.waitUntilHealthy()

		h.runCommand("device remove node-0 added", 0, "Applied")
		h.runCommand("node progress node-0 --wait", 0, "safe to detach")
		h.requireNoError(h.node.SetDevices(first.Name))
		h.waitUntil("the retired device is closed", func() bool {
			h.reloadNode("")
			return !h.hasOpenFile(added)
		})
	})
	if latest := h.findDevice(first.Name); latest.Incarnation != first.Incarnation || latest.IsOffline {
		t.Errorf("device=%+v, expected it to stay as %+v", latest, first)
	}
	h.requireFullRedundancy()
}
