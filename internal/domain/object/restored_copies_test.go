package object

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
)

// A restore reopens the import of an older catalog, and its confirmation starts a later run.
func TestReopenedImportRevivesNothing(t *testing.T) {
	runWithImport(t, VersioningEnabled, func(f *fixture) {
		history := makeHistory(1)
		f.importHistory("", history...)
		f.setImport(catalog.Import{Run: importRun, State: catalog.ImportFinished})
		f.deleteVersion(history[0].ID)
		f.checkHistory()
		f.setImport(catalog.Import{Run: importRun + 1})
		reopened := testutil.MustSucceed(f.node.OpenImport(f.target, importRun+1, f.selectEncryption))
		err := putSourceVersion(reopened, history, 0)
		testutil.ExpectFailure(t, "a finished import that is confirmed after a restore revives a deleted version", err == nil)
		f.checkHistory(history...)
	})
}

func TestNullVersionOutlastsLostVersioning(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.putObject([]byte("first"))
		f.updateBucket(setVersioning(VersioningEnabled))
		f.updateBucket(func(bucket *catalog.Bucket) {
			bucket.Configurations, bucket.Unconfirmed = nil, new(catalog.UnconfirmedOrders)
		})
		f.putObject([]byte("second"))
		f.checkContents(GetInput{}, []byte("second"))
		testutil.ExpectFailure(t, "a PUT replaces a null version after a restore has lost the versioning", len(f.listVersions()) == 1)
	})
}
