package cluster_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
)

// joinedController is a controller process that the local cluster does not manage.
type joinedController struct {
	directory, address string
	command            *exec.Cmd
}

func (h *harness) runJoin(directory string, arguments ...string) (output string, err error) {
	token, _, err := h.Admin.CreateJoinToken(controlapi.TokenSpec{Role: "controller", MaxUseCount: 1, Lifetime: commandTimeout})
	h.requireNoError(err)
	command := exec.Command(h.Nodes()[0].Command[0], slices.Concat([]string{"join", "controller", "-o", directory,
		"--data-directory", filepath.Join(directory, "data")}, arguments)...)
	command.Env = []string{"RINGSTORE_JOIN_TOKEN=" + token.Encode()}
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (h *harness) startJoinedController(c *joinedController) {
	log := testutil.MustSucceed(os.OpenFile(filepath.Join(c.directory, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	command := exec.Command(h.Nodes()[0].Command[0], "controller", "--config", filepath.Join(c.directory, "controller.toml"),
		"--rpc-address", c.address, "--max-threads", "2")
	command.Stderr, command.SysProcAttr, c.command = log, devcluster.MakeChildAttributes(), command
	h.requireNoError(command.Start())
	h.t.Cleanup((&joinedController{command: command}).kill)
}

// kill ignores the errors of a process that has ended.
func (c *joinedController) kill() {
	_ = c.command.Process.Kill()
	_ = c.command.Wait()
}

func (h *harness) waitForVoterCount(count int) {
	h.t.Helper()
	h.waitForReport(func(report *admin.Report) bool {
		return len(report.Controllers) == count &&
			!slices.ContainsFunc(report.Controllers, func(controller controlapi.ControllerStatus) bool { return !controller.IsVoter })
	})
}

func TestAllControllersAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, func(options *bench.Options) { options.Endpoints = options.Endpoints[1:] })
	basePort := testutil.MustSucceed(devcluster.FindFreePorts(t.Context(), 1))
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+offset) }
	if output, err := h.runJoin(t.TempDir(), "1", "--rpc-address", formatAddress(0)); err == nil || !strings.Contains(output, "--address") {
		t.Fatalf("a join with an ID at another address: error=%v, expected a refusal in:\n%s", err, output)
	}

	// This node misses every change, so only the other nodes can tell it where the controllers are.
	absentNode := h.Nodes()[0]
	h.requireNoError(absentNode.Stop())
	var joined []*joinedController
	h.runUnderLoad(func() {
		for index, oldAddress := range h.Admin.Directory().Current().Addresses {
			h.runCommand("controller remove --yes "+oldAddress, 1, "add its replacement first")
			c := &joinedController{directory: t.TempDir(), address: formatAddress(index)}
			if output, err := h.runJoin(c.directory, "--address", c.address); err != nil {
				t.Fatalf("join: %v\n%s", err, output)
			}
			h.startJoinedController(c)
			joined = append(joined, c)
			h.waitForVoterCount(4)
			h.requireNoError(h.Controllers()[index].Kill())
			h.runCommand("controller remove --yes "+oldAddress, 0, "Removed")
			h.waitForVoterCount(3)
		}
		joined[0].kill()
		h.runCommand(fmt.Sprintf("controller set-address %s %s", joined[0].address, formatAddress(3)), 0, "now has")
		joined[0].address = formatAddress(3)
		h.startJoinedController(joined[0])
		h.waitForVoterCount(3)
		h.requireNoError(absentNode.Start())
		h.runCommand("status --wait 90s", 0, "OK")
	})

	// Every configuration file still names only the first controllers, and the new ones hold the only master keys.
	processes := slices.Concat(h.Nodes(), h.Daemons())
	h.requireNoError(applyToAll(processes, (*devcluster.Process).Kill))
	for _, c := range joined {
		c.kill()
	}
	for _, c := range joined {
		h.startJoinedController(c)
	}
	h.requireNoError(applyToAll(processes, (*devcluster.Process).Start))
	h.waitForReport(func(report *admin.Report) bool { return report.Health == admin.HealthOK })
	h.runCommand("controller list", 0, formatAddress(3))
	h.runCommand("tenant create after", 0, "after")
	h.verifyObjects()
}
