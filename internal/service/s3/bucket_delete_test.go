package s3

import (
	"fmt"
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

type unreachableController struct{ Controller }

func (unreachableController) ChangeBucket(controlapi.BucketChange) (*controlapi.ChangeReply, error) {
	return nil, rpc.Errorf(rpc.CodeUnreachable, "no controller is reachable")
}

// laggingCatalog returns first from its first call of Current.
type laggingCatalog struct {
	Catalog
	first atomic.Pointer[catalog.Map]
}

func (c *laggingCatalog) Current() *catalog.Map {
	if first := c.first.Swap(nil); first != nil {
		return first
	}
	return c.Catalog.Current()
}

func testAbandonedBucketDeletion(f *fixture) {
	setState := func(revision catalog.Revision, state catalog.BucketState) (*controlapi.ChangeReply, error) {
		return f.dependencies.Controller.ChangeBucket(controlapi.BucketChange{
			SetState: &controlapi.BucketTransition{Bucket: f.findBucketID(), IfRevision: revision, State: state},
		})
	}
	startDeletion := func() catalog.Revision {
		marked := testutil.MustSucceed(setState(f.fetchBucket().Revision, catalog.BucketDeleting))
		testutil.RequireNoError(f, f.dependencies.Catalog.Sync())
		return marked.Revision
	}
	other := f.withBucket(f.bucket + "-other")
	other.send("PUT", "", "").expect("200")
	for _, sendRequest := range []func() *reply{
		func() *reply { return f.send("PUT", "/key", "content") },
		func() *reply { return f.send("POST", "?delete", formatDeletion("absent")) },
	} {
		revision := startDeletion()
		sendRequest().expect("200")
		checkEqual(f, "code of the late deletion", rpc.GetCode(discardResult(setState(revision, catalog.BucketDeleted))), rpc.CodeConflict)
	}

	delayed, racing := &laggingCatalog{Catalog: f.dependencies.Catalog}, *f
	delayed.first.Store(f.dependencies.Catalog.Current())
	racing.dependencies.Catalog = delayed
	racing.startServer(ServerOptions{})
	revision := startDeletion()
	racing.send("GET", "/key", "").expect("200")

	disconnected := *f
	disconnected.dependencies.Controller = unreachableController{}
	disconnected.startServer(ServerOptions{})
	disconnected.send("GET", "/key", "").expect("200", "content")
	disconnected.send("GET", "?versions", "").expect("200", "<Key>key</Key>")
	other.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/key").expect("200")
	// No read has canceled the deletion.
	testutil.MustSucceed(setState(revision, catalog.BucketActive))

	checkUnmigratedClusterAnswers503(*f)
	checkReadCancelsDeletionWithoutBarrier(f, other, startDeletion)
}

// fixedVersionListings answers every ListVersions with page and err.
type fixedVersionListings struct {
	Listings
	page listing.VersionPage
	err  error
}

func (l fixedVersionListings) ListVersions(listing.Query, object.VersionID) (listing.VersionPage, error) {
	return l.page, l.err
}

// testDeletionWithInconclusiveListing has no controller, so an attempt to change the bucket's state gets 503.
func testDeletionWithInconclusiveListing(f *fixture) {
	f.send("PUT", "/deleted", "content").expect("200")
	stalePage := testutil.MustSucceed(f.dependencies.Listings.ListVersions(listing.Query{Bucket: f.findBucketID(), MaxKeys: 1}, ""))
	for index, listings := range []fixedVersionListings{{page: stalePage}, {err: rpc.Errorf(rpc.CodeUnavailable, "injected failure")}} {
		connected := f.withBucket(fmt.Sprint(f.bucket, index))
		connected.dependencies.Listings = listings
		connected.startServer(ServerOptions{})
		disconnected := *connected
		disconnected.dependencies.Controller = unreachableController{}
		disconnected.startServer(ServerOptions{})
		connected.send("PUT", "", "").expect("200")
		connected.send("PUT", "/key", "content").expect("200")
		disconnected.send("DELETE", "", "").expect("409 BucketNotEmpty")
		connected.send("DELETE", "/key", "").expect("204")
		connected.send("DELETE", "", "").expect("204")
	}
}

func testRequestsAfterAbandonedDeletion(f *fixture) {
	for _, request := range [][4]string{
		{"PUT", "", "", "200"},
		{"PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", "200"},
		{"DELETE", "", "", "204"},
	} {
		bucket := f.fetchBucket()
		testutil.MustSucceed(f.dependencies.Controller.ChangeBucket(controlapi.BucketChange{
			SetState: &controlapi.BucketTransition{Bucket: bucket.ID, IfRevision: bucket.Revision, State: catalog.BucketDeleting},
		}))
		testutil.RequireNoError(f, f.dependencies.Catalog.Sync())
		f.send(request[0], request[1], request[2]).expect(request[3])
	}
	f.send("GET", "", "").expect("404 NoSuchBucket")
}
