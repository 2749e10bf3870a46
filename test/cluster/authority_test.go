package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ringstore/internal/service/admin"
	"ringstore/internal/tools/bench"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/transport/pki"
)

func TestAuthorityIsReplacedWithoutClientError(t *testing.T) {
	t.Parallel()
	h := startRunbookHarness(t, func(options *bench.Options) {
		options.Endpoints, options.ConnectionCount = []string{startLoadBalancer(t, options.Endpoints)}, 2
	})
	directory := filepath.Dir(h.Describe().AdminConfigPath)
	getPath := func(name string) string { return filepath.Join(directory, name+".pem") }
	paths := []string{getPath("new-authority"), getPath("admin")}
	for _, process := range h.Processes() {
		paths = append(paths, getPath(process.Name))
	}
	previous, err := pki.LoadCredentials(getPath("admin"))
	h.requireNoError(err)
	h.runCommand("credentials replace-authority "+strings.Join(paths, " "), 0, "admin.pem.3")

	h.runUnderLoad(func() {
		for stage := 1; stage <= pki.ReplacementStageCount; stage++ {
			installStage := func(name string) { h.requireNoError(os.Rename(fmt.Sprint(getPath(name), ".", stage), getPath(name))) }
			restartHost := func(processes ...*devcluster.Process) {
				for _, process := range processes {
					h.requireNoError(process.Stop())
					installStage(process.Name)
					h.requireNoError(process.Start())
				}
				h.waitUntil("the process is ready", func() bool { return isBackendReady(processes[0].MetricsAddress) })
				h.runCommand("status --wait 90s", 0, "OK")
			}
			installStage("admin")
			if stage == 2 {
				h.requireNoError(os.Rename(getPath("new-authority"), filepath.Join(directory, admin.AuthorityFileName)))
				h.runCommand("token create admin", 1, "two certificate authorities")
			}
			for _, controller := range h.Controllers() {
				restartHost(controller)
			}
			for index, node := range h.Nodes() {
				restartHost(node, h.Daemons()[index])
			}
		}
	})
	h.runCommand("token create admin", 0, "")
	h.verifyObjects()
	h.requireNoError(previous.Save(getPath("admin")))
	h.runCommand("tenant list --timeout 1s", 1, "unknown authority")
}
