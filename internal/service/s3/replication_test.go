package s3

import (
	"sync/atomic"

	"github.com/tinylib/msgp/msgp"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

func testReplicationActions(f *fixture) {
	f.dependencies.Catalog = &linkedCatalog{f.dependencies.Catalog, []catalog.BucketID{f.fetchBucket().ID}}
	var appliedCount atomic.Int64
	f.dependencies.ApplyChanges = func(_ *catalog.Bucket, _ string, message []byte) ([]byte, error) {
		var changes importer.Changes
		testutil.MustSucceed(changes.UnmarshalMsg(message))
		for _, key := range changes.Keys {
			appliedCount.Add(int64(len(key.Versions) + len(key.Deleted)))
		}
		return msgp.AppendArrayHeader(nil, 0), nil
	}
	f.startServer(ServerOptions{})
	sendChanges := func(client *fixture, key importer.KeyChanges) *reply {
		message := testutil.MustSucceed((&importer.Changes{Protocol: importer.Protocol1, Keys: []importer.KeyChanges{key}}).MarshalMsg(nil))
		return client.send("POST", "?site-changes", string(message))
	}
	versions, deleted := []object.SourceVersion{{ID: "new"}}, []importer.Deletion{{ID: "old"}}
	f.putPolicy(`"Effect":"Deny","Action":["s3:PutObject","s3:DeleteObjectVersion"],"Resource":"BUCKET/*"`,
		`"Effect":"Deny","Action":["s3:ReplicateObject","s3:ReplicateDelete"],"Resource":"BUCKET/frozen/*"`)
	sendChanges(f, importer.KeyChanges{Name: "reel", Versions: versions, Deleted: deleted}).expect("200")
	sendChanges(f, importer.KeyChanges{Name: "frozen/reel", Versions: versions}).expect("200", "s3:ReplicateObject")
	sendChanges(f, importer.KeyChanges{Name: "frozen/reel", Deleted: deleted}).expect("200", "s3:ReplicateDelete")
	session := f.withSessionPolicy(`"Effect":"Allow","Action":"s3:Put*","Resource":["BUCKET","BUCKET/*"]`)
	sendChanges(session, importer.KeyChanges{Name: "reel", Deleted: deleted}).expect("200", "s3:ReplicateDelete")
	checkEqual(f, "number of changes that have reached the nodes", appliedCount.Load(), 2)
}
