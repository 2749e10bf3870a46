package object

import (
	"testing"

	"ringstore/internal/cluster/catalog/catalogtest"
)

func TestExpiryInSuspendedBucketKeepsNoncurrentNullVersion(t *testing.T) {
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		nullContents := f.makeData(100)
		f.putObject(nullContents)
		f.updateBucket(setVersioning(VersioningEnabled))
		f.putObject(f.makeData(1))
		f.addDueRule()
		f.updateBucket(setVersioning(VersioningSuspended))
		expected := f.listVersions()
		checkCode(t, f.planRemovalOfKind(ExpireVersion)(f.node), "")
		f.checkHead("", CodeNoSuchKey)
		f.checkContents(GetInput{VersionID: NullVersion}, nullContents)
		f.updateBucket(deleteRules)
		f.checkRestore(false, restoreCounts{restored: 1})
		f.checkVersions(expected)
	})
}
