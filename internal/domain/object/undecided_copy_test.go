package object

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
)

// copyAuthorizer returns the catalog.Access with which a gateway commits a copy from sourceBucket.
type copyAuthorizer struct{ sourceBucket catalog.BucketID }

func (a copyAuthorizer) Authorize(m *catalog.Map) (catalog.Access, error) {
	access := m.MakeAccess(catalogtest.Tenant)
	access.SourceBucket = a.sourceBucket
	return access, nil
}

// The proposal is undecided because its blob is unreadable. One holder of a fragment then returns before any of the absent voters.
func TestUndecidedCopyAfterChangeOfItsSourceBucket(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		f.putObject(f.makeData(100))
		previous := testutil.MustSucceed(f.readAsClient())
		o := f.prepareOutage(1)
		target, data := f.target, f.makeData(128<<10)
		target.Authorizer = copyAuthorizer{sourceBucket: catalogtest.HotBucket}
		o.startDuring(func(issuer *Service) error {
			_, err := issuer.Put(PutInput{Target: target, Payload: makePayload(data)})
			return err
		})
		// Every partition keeps a quorum without these five nodes.
		voters, fragmentHolder := f.listVoters(), ring.NodeID(f.locateKey().Current[10])
		f.pauseNodes(voters[3], voters[4], voters[5], voters[8], fragmentHolder)
		o.endOutage()

		f.cluster.Publisher.Publish(catalogtest.UpdateBucket(f.cluster.Map(), catalogtest.HotBucket, func(*catalog.Bucket) {}))
		f.runtime.Sleep(10 * f.cluster.Publisher.MaxDelay)
		hasReturned := f.waitForBucketBarrier(catalogtest.HotBucket)
		checkEqual(t, "has_returned for the destination bucket", f.waitForBucketBarrier(f.target.Bucket), false)
		checkEqual(t, "has_returned for all buckets", f.waitForBarrier(), false)
		f.requireUndecided()

		f.cluster.Node(fragmentHolder).Process.Resume()
		f.cluster.SetDown(fragmentHolder, false)
		f.runtime.Sleep(time.Minute)
		actual, err := f.readAsClient()
		isCommitted := err == nil && !bytes.Equal(actual, previous)
		testutil.ExpectFailure(t, "an undecided copy commits after a change of its source bucket has returned", hasReturned && isCommitted)
		f.checkContents(GetInput{}, data)
	})
}
