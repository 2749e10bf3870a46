package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

// Nodes that miss a change and hold a quorum could confirm a catalog without it.
func TestRepeatedChangesThatQuorumMisses(t *testing.T) {
	for name, options := range map[string]devcluster.Options{
		"too few witnesses": {NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: true},
		"enough witnesses":  {NodeCount: 7, PartitionCount: 128, AreDaemonsStopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testRepeatedChangesThatQuorumMisses(t, options)
		})
	}
}

func testRepeatedChangesThatQuorumMisses(t *testing.T, options devcluster.Options) {
	const unavailable, notInForce, publicACL = "503 ServiceUnavailable", "not yet in force", "x-amz-acl: public-read"
	cluster := devclustertest.Start(t, options)
	f := &fixture{T: t, cluster: cluster, dependencies: connectGateway(t, cluster), bucket: "confirmed"}
	f.startServer(ServerOptions{})
	f = f.withNewTenant("owner")
	pending, purged, disconnected := f.withBucket("pending"), f.withBucket("purged"), *f
	disconnected.dependencies.Controller = unreachableController{}
	disconnected.startServer(ServerOptions{})
	f.send("PUT", "", "").expect("200")
	purged.send("PUT", "", "").expect("200")
	purgeOrder := controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: purged.findBucketID(), IsAllowed: true}}
	deleted, canceled := f.withBucket("deleted"), f.withBucket("canceled")
	deleted.send("PUT", "", "").expect("200")
	canceled.send("PUT", "", "").expect("200")
	cancellation := controlapi.AdminChange{CancelPurge: &controlapi.PurgeSelector{Bucket: canceled.findBucketID()}}
	f.administer(controlapi.AdminChange{OrderPurge: cancellation.CancelPurge})
	repeatedOrder := controlapi.AdminChange{OrderPurge: &controlapi.PurgeSelector{Bucket: purged.findBucketID()}}
	commitDeletion := deleted.beginDeletion()

	for _, node := range cluster.Nodes()[:3] {
		testutil.RequireNoError(t, node.Kill())
	}
	var repetitions sync.WaitGroup
	checkPending := func(name string, err error) {
		if !errors.Is(err, controlapi.ErrNotInForce) {
			t.Errorf("%s has error=%v, expected ErrNotInForce", name, err)
		}
	}
	repetitions.Go(func() {
		checkPending("the deletion", commitDeletion())
		deleted.send("DELETE", "", "").expect(unavailable, notInForce)
	})
	for range 2 {
		repetitions.Go(func() { checkPending("the cancellation", discardResult(cluster.Admin.Administer(cancellation))) })
		pending.send("PUT", "", "").expect(unavailable, notInForce)
		f.send("PUT", "/key", "", publicACL).expect(unavailable, notInForce)
		if _, err := cluster.Admin.Administer(purgeOrder); !errors.Is(err, controlapi.ErrNotInForce) {
			t.Errorf("the purge order has error=%v, expected ErrNotInForce", err)
		}
	}
	checkPending("the order without an allowance", discardResult(cluster.Admin.Administer(repeatedOrder)))
	repetitions.Wait()
	if refusal := disconnected.withBucket(pending.bucket).send("PUT", "", "").expect(unavailable); strings.Contains(refusal.body, notInForce) {
		t.Errorf("the repetition did not ask the controllers: body=%s", refusal.body)
	}
	disconnected.send("PUT", "", "").expect("200")

	for _, node := range cluster.Nodes()[:3] {
		testutil.RequireNoError(t, node.Start())
	}
	testutil.WaitUntil(t, time.Minute, "the repeated requests succeed", func() bool {
		return pending.send("PUT", "", "").status == 200 && f.send("PUT", "/key", "", publicACL).status == 200
	})
	disconnected.withBucket(pending.bucket).send("PUT", "", "").expect("200")
	disconnected.send("PUT", "/key", "", publicACL).expect("200")
	testutil.WaitUntil(t, time.Minute, "the repeated deletion, order and cancellation are in force", func() bool {
		err := errors.Join(discardResult(cluster.Admin.Administer(cancellation)), discardResult(cluster.Admin.Administer(repeatedOrder)))
		return err == nil && deleted.send("DELETE", "", "").status == 404
	})
}

// beginDeletion takes the first step of DeleteBucket, and returns its last one.
func (f *fixture) beginDeletion() (commit func() error) {
	bucket := f.fetchBucket()
	transition := controlapi.BucketTransition{Bucket: bucket.ID, IfRevision: bucket.Revision, State: catalog.BucketDeleting}
	marked := testutil.MustSucceed(f.dependencies.Controller.ChangeBucket(controlapi.BucketChange{SetState: &transition}))
	transition.IfRevision, transition.State = marked.Revision, catalog.BucketDeleted
	return func() error {
		return discardResult(f.dependencies.Controller.ChangeBucket(controlapi.BucketChange{SetState: &transition}))
	}
}

func testConcurrentPendingDocuments(f *fixture) {
	f = f.withBucket(f.bucket + "-new")
	sendConcurrently := func(newRequest func(index int) *http.Request) {
		var group sync.WaitGroup
		replies := make([]*reply, 2*maxChangeAttempts)
		for index := range replies {
			request := newRequest(index)
			group.Go(func() { replies[index] = f.readReply(f.transport.RoundTrip(request)) }) //nolint:bodyclose // readReply closes it.
		}
		group.Wait()
		for _, reply := range replies {
			reply.expect("200")
		}
	}
	sendConcurrently(func(int) *http.Request { return f.newRequest("PUT", "", "") })
	sendConcurrently(func(index int) *http.Request {
		return f.newRequest("PUT", fmt.Sprint("/", index), "", "x-amz-acl: public-read")
	})
}

func TestPendingCreationIsConfirmedWithoutRepetition(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16, AreDaemonsStopped: true})
	f := &fixture{T: t, cluster: cluster, dependencies: connectGateway(t, cluster), bucket: "pending"}
	f.startServer(ServerOptions{})
	f = f.withNewTenant("owner")
	disconnected := *f
	disconnected.dependencies.Controller = unreachableController{}
	disconnected.startServer(ServerOptions{})

	for _, node := range cluster.Nodes()[:3] {
		testutil.RequireNoError(t, node.Kill())
	}
	f.send("PUT", "", "").expect("503 ServiceUnavailable", "not yet in force")
	disconnected.send("PUT", "", "").expect("503 ServiceUnavailable")

	for _, node := range cluster.Nodes()[:3] {
		testutil.RequireNoError(t, node.Start())
	}
	testutil.WaitUntil(t, time.Minute, "a repeated creation succeeds without controllers", func() bool {
		return disconnected.send("PUT", "", "").status == 200
	})
}

func testRepeatedBucketCreation(f *fixture) {
	disconnected := *f
	disconnected.dependencies.Controller = unreachableController{}
	disconnected.startServer(ServerOptions{})
	disconnected.send("PUT", "", "").expect("200")
	disconnected.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("409 BucketAlreadyOwnedByYou")

	delayed, stale := &laggingCatalog{Catalog: f.dependencies.Catalog}, *f
	delayed.first.Store(f.dependencies.Catalog.Current())
	stale.dependencies.Catalog = delayed
	stale.startServer(ServerOptions{})
	f.send("DELETE", "", "").expect("204")
	stale.send("PUT", "", "").expect("200")
	f.send("HEAD", "", "").expect("200")
}
