package s3

import (
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

type unreachableController struct{}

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
		marked := testutil.MustSucceed(setState(f.dependencies.Catalog.Current().FindBucketByName(f.bucket).Revision, catalog.BucketDeleting))
		testutil.RequireNoError(f, f.dependencies.Catalog.Sync())
		return marked.Revision
	}
	other := f.withBucket(f.bucket + "-other")
	other.send("PUT", "", "").expect("200")
	for _, sendRequest := range []func() *reply{
		func() *reply { return f.send("PUT", "/key", "content") },
		func() *reply { return f.send("GET", "/key", "") },
		func() *reply { return f.send("POST", "?delete", formatDeletion("absent")) },
		func() *reply { return other.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/key") },
	} {
		revision := startDeletion()
		sendRequest().expect("200")
		checkEqual(f, "code of the late deletion", rpc.GetCode(discardResult(setState(revision, catalog.BucketDeleted))), rpc.CodeConflict)
	}

	delayed, racing := &laggingCatalog{Catalog: f.dependencies.Catalog}, *f
	delayed.first.Store(f.dependencies.Catalog.Current())
	racing.dependencies.Catalog = delayed
	racing.startServer(ServerOptions{})
	startDeletion()
	racing.send("GET", "/key", "").expect("200")

	startDeletion()
	f.dependencies.Controller = unreachableController{}
	f.startServer(ServerOptions{})
	read := f.send("GET", "/key", "")
	if read.status != 200 {
		read.expect("503 SlowDown", "is being deleted")
	}
	testutil.ExpectFailure(f, "an interrupted DeleteBucket blocks reads while the controllers are down", read.status != 200)
}
