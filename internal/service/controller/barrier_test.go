package controller

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// fakeNodes answers the barrier requests for the nodes of a testCluster, which do not listen.
type fakeNodes struct {
	// undecidedBucket, unless it is 0, is in every reply.
	undecidedBucket atomic.Uint64
	requestCount    atomic.Int64
}

func (f *fakeNodes) Send(peer rpc.Peer, _ *rpc.Descriptor, _ rpc.Message, _ time.Time, done func(rpc.Message, error)) {
	reply := &register.BarrierReply{Devices: []ring.DeviceID{ring.DeviceID(peer.ID)}}
	if bucket := f.undecidedBucket.Load(); bucket != 0 {
		reply.UndecidedBuckets = []catalog.BucketID{catalog.BucketID(bucket)}
	}
	f.requestCount.Add(1)
	go done(reply, nil)
}

func (*fakeNodes) IsSuspected(rpc.Peer) bool { return false }

func TestRestrictingChangeWaitsForUndecidedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	revocation := controlapi.AdminChange{RevokeAccessKey: c.initialize(5, 16).ID}
	c.startNodes(5)
	undecided := c.createBucket("undecided")
	c.nodes.undecidedBucket.Store(uint64(undecided.Bucket))
	startDeletion := func(bucket *controlapi.ChangeReply) (*controlapi.ChangeReply, error) {
		return c.admin.ChangeBucket(controlapi.BucketChange{
			SetState: &controlapi.BucketTransition{Bucket: bucket.Bucket, IfRevision: bucket.Revision, State: catalog.BucketDeleting},
		})
	}
	requirePending := func(_ *controlapi.ChangeReply, err error) {
		t.Helper()
		if !errors.Is(err, controlapi.ErrNotInForce) {
			t.Fatalf("error = %v, expected ErrNotInForce", err)
		}
	}
	testutil.MustSucceed(startDeletion(c.createBucket("other")))
	requirePending(startDeletion(undecided))
	requirePending(c.admin.Administer(revocation))
	c.stopControllers(c.listByRole()[0])
	requirePending(c.admin.Administer(revocation))
	c.nodes.undecidedBucket.Store(0)
	c.administer(revocation)
}

func TestActivationIsFollowedByTheFirstBarrier(t *testing.T) {
	t.Parallel()
	supported := rpc.ClusterVersion3
	c := startCluster(t, 1, func(options *Options) {
		useShortTimeouts(options)
		options.supportedVersion = supported
	})
	c.initialize(5, 16)
	node := c.startNodes(5)[1]
	c.nodes.undecidedBucket.Store(1)
	c.stopControllers(1)
	supported = rpc.SupportedClusterVersion
	c.startControllers(1)
	testutil.WaitUntil(t, testTimeout, "the version was active", func() bool { return node.Current().ClusterVersion == supported })
	testutil.WaitUntil(t, testTimeout, "the leader ran three barriers", func() bool { return c.nodes.requestCount.Load() > 10 })
	if revision := node.Current().BarrierRevision; revision != 0 {
		t.Fatalf("barrier_revision=%d, expected 0 while a key is undecided", revision)
	}
	c.nodes.undecidedBucket.Store(0)
	testutil.WaitUntil(t, testTimeout, "the catalog had a barrier revision", func() bool { return node.Current().BarrierRevision != 0 })
}
