package object

import (
	"bytes"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage/memstore"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// restrictTenant publishes a change such as the revocation of a key.
func (f *fixture) restrictTenant() {
	m := f.cluster.Map()
	f.cluster.Publisher.Publish(catalogtest.Apply(m, catalog.Delta{Tenants: []*catalog.Tenant{{ID: 7, Name: "writer", Revision: m.Revision + 1}}}))
	f.runtime.Sleep(10 * f.cluster.Publisher.MaxDelay)
	f.waitForBarrier()
}

// waitForBarrier reports whether the latest change has returned.
func (f *fixture) waitForBarrier() bool { return f.waitForBucketBarrier(0) }

// waitForBucketBarrier is waitForBarrier for a change of bucket. The bucket 0 selects all keys.
func (f *fixture) waitForBucketBarrier(bucket catalog.BucketID) (hasReturned bool) {
	var finished sched.Event
	f.cluster.StartBarrier(bucket, 10*time.Second, func(isSettled bool) {
		hasReturned = isSettled
		finished.Set()
	})
	finished.Wait(f.runtime, time.Time{})
	return hasReturned
}

func (f *fixture) pauseNodes(ids ...ring.NodeID) {
	for _, id := range ids {
		f.cluster.Node(id).Process.Pause()
		f.cluster.SetDown(id, true)
	}
}

// findNeighborKey returns another key of the partition.
func (f *fixture) findNeighborKey() catalog.Key {
	for name := "n"; ; name += "n" {
		if key := catalog.MakeObjectKey(f.target.Bucket, name); testutil.MustSucceed(f.cluster.Map().Locate(key)).Partition == f.partition {
			return key
		}
	}
}

// blockKeyWithObsoleteProposal returns the chosen value of the key, and the paused nodes that alone hold it.
func (f *fixture) blockKeyWithObsoleteProposal() ([]byte, []ring.NodeID) {
	return f.stopPrimariesAfterOutage((*outage).crashWithoutPredecessor)
}

func (f *fixture) stopPrimariesAfterOutage(startOutage func(*outage, func(*Service) error)) ([]byte, []ring.NodeID) {
	update := f.prepareUpdate("put")
	o := f.prepareOutage(1)
	// No checkpoint covers the chosen record. The next write shows that it is chosen, so that no handoff gets it.
	f.putObject(f.makeData(100))
	neighbor := f.target
	neighbor.Name = f.findNeighborKey().Name()
	testutil.MustSucceed(f.gateway.Put(PutInput{Target: neighbor, Payload: makePayload(nil)}))
	startOutage(o, update)
	f.restrictTenant()
	expected := testutil.MustSucceed(f.readAsClient())
	down := f.listVoters()[1:f.partition.Policy().QuorumSize()]
	f.pauseNodes(down...)
	o.endOutage()
	f.restrictTenant()
	return expected, down
}

func TestObsoleteProposalBlocksOnlyItsKey(t *testing.T) {
	t.Parallel()
	runWithBothPolicies(t, func(t *testing.T, f *fixture) {
		expected, down := f.blockKeyWithObsoleteProposal()
		_, err := f.gateway.records.Read(f.findNeighborKey(), register.ReadOptions{Authorizer: registertest.Authorizer{}})
		testutil.RequireNoError(t, err)
		// Its chosen record is only on the voters that are down.
		f.requireUndecided()

		// One further voter suffices, unless the second settlement has declared the chosen record obsolete.
		f.cluster.Node(down[0]).Process.Resume()
		f.cluster.SetDown(down[0], false)
		f.runtime.Sleep(time.Minute)
		if actual, err := f.readAsClient(); !bytes.Equal(actual, expected) {
			t.Errorf("the value has changed, or error=%v", err)
		}
	})
}

func TestReplacedCoordinatorDoesNotReportSettlement(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		update, voters := f.prepareUpdate("put"), f.listVoters()
		o := f.prepareOutage(1)
		// The first primary misses the takeover by the second, which is then cut off during its own proposal.
		neighbor := f.target
		neighbor.Name = f.findNeighborKey().Name()
		o.holders, o.process = voters[1:2], f.cluster.Node(voters[1])
		o.issuer = NewService(o.process.Environment, o.process.Records, o.process.Blobs)
		f.cluster.Network.SetLinkCut(rpc.NodePeer(voters[1]), rpc.NodePeer(voters[0]), true)
		testutil.MustSucceed(o.issuer.Put(PutInput{Target: neighbor, Payload: makePayload(nil)}))
		o.startDuring(update)
		f.restrictTenant()
		expected := testutil.MustSucceed(f.readAsClient())
		f.pauseNodes(voters[0], voters[2])
		o.endOutage()
		if actual, err := f.readAsClient(); err == nil && !bytes.Equal(actual, expected) {
			t.Error("the write has taken effect after the restriction and a read")
		}
	})
}

func TestRestartOfAllNodesDoesNotAlterWhatWasRead(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"expire-version", "purge-version", "purge-upload", "empty-trash", "restore", "put"} {
		t.Run(name, func(t *testing.T) {
			runWithBothPolicies(t, func(t *testing.T, f *fixture) {
				update := f.prepareUpdate(name)
				o := f.prepareOutage(1)
				o.startDuring(update)
				f.updateBucket(withdrawRemovals)
				f.waitForBarrier()
				expected := testutil.MustSucceed(f.readAsClient())
				for _, id := range f.listVoters() {
					f.cluster.Kill(id)
				}
				o.endOutage()
				f.restartNodes(f.listVoters())
				f.runtime.Sleep(time.Minute)
				if actual, err := f.readAsClient(); !bytes.Equal(actual, expected) {
					t.Errorf("the value has changed, or error=%v", err)
				}
			})
		})
	}
}

func TestProposalThatOnlyHandoffHolds(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		update, voters := f.prepareUpdate("put"), f.listVoters()
		o := f.prepareOutage(1)
		o.holders = []ring.NodeID{voters[0], voters[4]}
		// The coordinator crashes before it has synced its proposal.
		image := o.process.Store.Snapshot()
		o.startDuring(update)
		f.cluster.Kill(voters[0])
		o.process.Store = memstore.Open(f.runtime, image, memstore.Options{})
		o.endOutage()
		// The controller records an unclean start before the device serves.
		m := f.cluster.Map()
		f.cluster.Publisher.Publish(catalogtest.UpdateDevice(m, ring.DeviceID(voters[0]), func(device *catalog.Device) {
			device.UncleanIncarnation, device.UncleanRevision = device.Incarnation+1, m.Revision+1
		}))
		f.restartNodes(voters[:1])
		f.runtime.Sleep(time.Minute)
		f.restrictTenant()
		expected := testutil.MustSucceed(f.readAsClient())
		f.pauseNodes(voters[:2]...)
		f.runtime.Sleep(time.Minute)
		if actual, err := f.readAsClient(); err == nil && !bytes.Equal(actual, expected) {
			t.Error("the write has taken effect after the restriction and a read")
		}
	})
}

func TestProposalInQueueOfHungDisk(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		update, voters := f.prepareUpdate("put"), f.listVoters()
		o := f.prepareOutage(1)
		o.process.Store.SetCommitDelay(3 * time.Minute)
		o.startDuring(update)
		o.endOutage()
		f.restrictTenant()
		expected := testutil.MustSucceed(f.readAsClient())
		f.pauseNodes(voters[1:3]...)
		o.process.Store.SetCommitDelay(0)
		f.runtime.Sleep(10 * time.Minute)
		if actual, err := f.readAsClient(); err == nil && !bytes.Equal(actual, expected) {
			t.Error("the write has taken effect after the restriction and a read")
		}
	})
}

func TestProposalWithUnreadableBlobBlocksOnlyItsKey(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.ColdBucket, func(f *fixture) {
		expected := f.makeData(100)
		f.putObject(expected)
		o := f.prepareOutage(1)
		o.startDuring(f.makePut(128 << 10))
		down := f.listVoters()[1:5]
		down = append(down, ring.NodeID(f.locateKey().Current[11]))
		f.pauseNodes(down...)
		o.endOutage()
		f.restrictTenant()
		_, err := f.gateway.records.Read(f.findNeighborKey(), register.ReadOptions{Authorizer: registertest.Authorizer{}})
		testutil.RequireNoError(t, err)
		f.checkHead("", CodeServiceUnavailable)
		f.restartNodes(down)
		f.runtime.Sleep(time.Minute)
		f.checkContents(GetInput{}, expected)
	})
}

// A write without a reply may be chosen between the emptiness check of such a DeleteBucket and its commit.
func TestDeletionFromBeforeTheFirstBarrierBlocksReads(t *testing.T) {
	t.Parallel()
	runInCluster(t, catalogtest.HotBucket, func(f *fixture) {
		m := catalogtest.UpdateBucket(f.cluster.Map(), f.target.Bucket, func(bucket *catalog.Bucket) { bucket.State = catalog.BucketDeleting })
		testutil.RequireNoError(t, checkBucketReadable(m, f.target.Bucket))
		m.BarrierRevision = m.Revision
		checkEqual(t, "code", GetCode(checkBucketReadable(m, f.target.Bucket)), CodeSlowDown)
	})
}
