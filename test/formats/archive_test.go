package formats_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ringstore/internal/cluster/config"
	"ringstore/internal/service/admin"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

var archivePath = flag.String("archive", "", "file that TestWriteArchive or TestWriteSitesArchive creates")

func listArchives(t *testing.T, directory string) []string {
	paths := testutil.MustSucceed(filepath.Glob(filepath.Join(directory, "*.zip")))
	if len(paths) == 0 {
		t.Fatalf("directory=%s has no archive", directory)
	}
	return paths
}

// extractArchive returns a directory with the files of the archive at path, which holds one cluster, or one in each subdirectory.
func extractArchive(t *testing.T, path string) string {
	archive, directory := testutil.MustSucceed(zip.OpenReader(path)), t.TempDir()
	defer archive.Close()
	testutil.RequireNoError(t, os.CopyFS(directory, archive))
	for _, pattern := range []string{"config/*", "*/config/*"} {
		for _, keyPath := range testutil.MustSucceed(filepath.Glob(filepath.Join(directory, pattern))) {
			testutil.RequireNoError(t, os.Chmod(keyPath, 0o600))
		}
	}
	return directory
}

// crashAndPruneCluster kills every process, and removes the files in directory that the next start creates again.
func crashAndPruneCluster(t *testing.T, cluster *devcluster.Cluster, directory string) {
	for _, process := range cluster.Processes() {
		testutil.RequireNoError(t, process.Kill())
	}
	testutil.RequireNoError(t, cluster.Stop())
	for _, pattern := range []string{"logs", "locks", "config/*"} {
		for _, path := range testutil.MustSucceed(filepath.Glob(filepath.Join(directory, pattern))) {
			if !slices.Contains([]string{admin.AuthorityFileName, config.MasterKeyFileName, admin.RecoveryKeyFileName}, filepath.Base(path)) {
				testutil.RequireNoError(t, os.RemoveAll(path))
			}
		}
	}
}

func writeArchive(t *testing.T, directory string) {
	var contents bytes.Buffer
	archive := zip.NewWriter(&contents)
	testutil.RequireNoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close()))
	testutil.RequireNoError(t, os.WriteFile(*archivePath, contents.Bytes(), 0o644))
}
