package cluster_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func TestControllersLogTheCallerOfAdministrativeCommands(t *testing.T) {
	t.Parallel()
	h := &harness{Cluster: devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: true}), t: t}
	h.runCommand("tenant create studio", 0, "")
	h.runCommand("controller backup "+filepath.Join(t.TempDir(), "backup"), 0, "Wrote")
	var log []byte
	for _, controller := range h.Controllers() {
		log = append(log, testutil.MustSucceed(os.ReadFile(controller.LogPath))...)
	}
	caller := "caller=" + h.Admin.Identity().String()
	for _, pattern := range []string{`"administrative change".*` + caller + ".*studio", `"backup exported".*` + caller} {
		if !regexp.MustCompile(pattern).Match(log) {
			t.Errorf("no line matches pattern=%q in:\n%s", pattern, log)
		}
	}
}
