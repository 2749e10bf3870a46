package cluster_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// restoreWithoutCatalogs loses the controllers' state and the catalog of every node, forces the restore of backup, and starts the nodes.
func restoreWithoutCatalogs(t *testing.T, cluster *devcluster.Cluster, directory string, backup []byte) {
	for _, process := range cluster.Processes() {
		testutil.RequireNoError(t, process.Kill())
	}
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "catalog.log" {
			return os.Remove(path)
		}
		return err
	}))
	for _, controller := range cluster.Controllers() {
		testutil.RequireNoError(t, errors.Join(controller.EmptyDataDirectory(), controller.Start()))
	}
	testutil.MustSucceed(cluster.Admin.WithTimeout(time.Minute).Restore(backup, true))
	for _, node := range cluster.Nodes() {
		testutil.RequireNoError(t, node.Start())
	}
}

func TestDisksRefuseBackupFromBeforeAnEarlierRestore(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := devclustertest.Start(t, devcluster.Options{
		Directory: directory, Executable: devclustertest.BuildExecutable(t), NodeCount: 5, PartitionCount: 4,
	})
	first := testutil.MustSucceed(cluster.Admin.Backup())
	restoreWithoutCatalogs(t, cluster, directory, first)
	testutil.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	restoreWithoutCatalogs(t, cluster, directory, testutil.MustSucceed(cluster.Admin.Backup()))
	testutil.RequireNoError(t, cluster.WaitUntilReady(t.Context()))

	restoreWithoutCatalogs(t, cluster, directory, first)
	acceptance := fmt.Sprint(catalog.AcceptedRestoreSetting, "=", testutil.MustSucceed(cluster.Admin.FetchMap(t.Context())).Lineage.Revision)
	for _, node := range cluster.Nodes() {
		testutil.WaitUntil(t, time.Minute, node.Name+" named the cause", func() bool { return strings.Contains(node.ReadLogTail(), acceptance) })
	}
	testutil.MustSucceed(cluster.Admin.Administer(controlapi.AdminChange{ChangeSettings: []string{acceptance}}))
	testutil.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
}
