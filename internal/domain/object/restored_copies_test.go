package object

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
)

func TestRestoredSuspensionReplacesNoOnlyNullVersion(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		f.updateBucket(setVersioning(VersioningSuspended))
		f.putObject([]byte("first"))
		f.updateBucket(func(bucket *catalog.Bucket) { bucket.Unconfirmed = &catalog.UnconfirmedOrders{HasVersioning: true} })
		f.putObject([]byte("second"))
		f.checkContents(GetInput{}, []byte("second"))
		f.checkContents(GetInput{VersionID: NullVersion}, []byte("first"))
	})
}
