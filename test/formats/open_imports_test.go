package formats_test

import (
	"testing"

	"ringstore/internal/testing/testutil"
)

// Both sites have these buckets. The primary imports those of the replica.
const importedBucket, unversionedBucket = "imported", "imported-unversioned"

// deletedCounts holds the number of versions that writeOpenImports deletes in each bucket.
var deletedCounts = map[string]int64{importedBucket: 4, unversionedBucket: 1}

func runImport(t *testing.T, destination, source *site, bucket string) {
	t.Helper()
	testutil.RequireNoError(t, executeCommandWithEnvironment(destination.Cluster, source.listKeyVariables("AWS"),
		"import", bucket, "--source-endpoint", source.getEndpoint(), "--source-bucket", bucket, "--wait"))
}

// writeOpenImports stores imports whose runs are done, and the marks of versions that only the source still has.
func writeOpenImports(t *testing.T, destination, source *site) {
	for _, s := range []*site{destination, source} {
		s.createBucket(t, importedBucket, true)
		s.createBucket(t, unversionedBucket, false)
	}
	deletedIDs := map[string]*string{"only": source.putVersion(t, importedBucket, "only", 10)}
	deletedIDs["oldest"] = source.putVersion(t, importedBucket, "oldest", 10)
	for _, key := range []string{"oldest", "newest", "marker", "hidden", "tagged", "overwritten"} {
		source.putVersion(t, importedBucket, key, 20)
	}
	deletedIDs["newest"] = source.putVersion(t, importedBucket, "newest", 30)
	deletedIDs["marker"] = source.deleteVersion(t, importedBucket, "marker", nil)
	source.putTag(t, importedBucket, "tagged", "source")
	source.putVersion(t, unversionedBucket, "kept", 10)
	source.putVersion(t, unversionedBucket, "deleted", 10)
	runImport(t, destination, source, importedBucket)
	runImport(t, destination, source, unversionedBucket)

	// Since cluster version 5, the later version of the source gets a position below that of the client.
	destination.putVersion(t, importedBucket, "overwritten", 30)
	source.putVersion(t, importedBucket, "overwritten", 40)
	runImport(t, destination, source, importedBucket)

	for key, versionID := range deletedIDs {
		destination.deleteVersion(t, importedBucket, key, versionID)
	}
	destination.deleteVersion(t, importedBucket, "hidden", nil)
	destination.putTag(t, importedBucket, "tagged", "client")
	destination.deleteVersion(t, unversionedBucket, "deleted", nil)
}

// checkRepeatedImports requires that a new run finds each deleted version at the source, and changes nothing.
func checkRepeatedImports(t *testing.T, destination, source *site) {
	for bucket, deletedCount := range deletedCounts {
		expected := describeBucket(t, destination.client, &bucket)
		runImport(t, destination, source, bucket)
		testutil.RequireNoError(t, compareText("bucket="+bucket, describeBucket(t, destination.client, &bucket), expected))
		counts := testutil.MustSucceed(destination.Admin.WatchImport(t.Context(), bucket))().Report.Counts
		if counts.Deleted != deletedCount || counts.Imported != 0 {
			t.Errorf("the run of bucket=%s has counts=%+v, expected deleted_here=%d and imported=0", bucket, counts, deletedCount)
		}
		runCommand(t, destination.Cluster, "imports", "finish", bucket, "--yes")
	}
}
