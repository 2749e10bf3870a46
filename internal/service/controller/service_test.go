package controller

import (
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// This test is not parallel: it gathers the metrics of the whole process, in which other tests restart controllers.
func TestFollowersReceiveTheCatalog(t *testing.T) {
	c := startCluster(t, 3, useShortTimeouts)
	firstKey := c.initialize(12, 16)
	// Both the first snapshot and a later delta exceed one chunk.
	createLargeBucket := func(name string) {
		change := makeBucketCreation(name)
		change.Create.Configurations = map[string][]byte{"document": make([]byte, controlapi.ChunkSize)}
		_, err := c.admin.ChangeBucket(change)
		testutil.RequireNoError(t, err)
	}
	createLargeBucket("videos")
	node, daemon := c.startNode(1, controlapi.Position{}), c.startFollower(rpc.Peer{Role: rpc.RoleDaemon, ID: 1})
	secondKey, err := c.admin.CreateTenant("second")
	testutil.RequireNoError(t, err)
	createLargeBucket("photos")
	c.syncFollower(node.Follower)
	c.syncFollower(daemon)
	for _, accessKey := range []catalog.AccessKey{firstKey, secondKey} {
		hasSecret := func(m *catalog.Map) bool {
			key := m.FindAccessKey(accessKey.ID)
			return key.Secret != "" || key.SealedSecret != nil
		}
		if !hasSecret(node.Current()) || hasSecret(daemon.Current()) {
			t.Errorf("expected the node, and not the daemon, to have the secret key of tenant_id=%d", accessKey.Tenant)
		}
	}
	if m := daemon.Current(); m.FindBucketByName("photos") == nil || !m.HasRing(ring.Cold) {
		t.Errorf("revision=%d of the daemon lacks the bucket or the cold ring", m.Revision)
	}
	startTime := daemon.ClusterTime()
	testutil.WaitUntil(t, testTimeout, "cluster time advanced", func() bool { return daemon.ClusterTime().After(startTime) })
	if daemon.ClusterTime().After(time.Now()) {
		t.Errorf("cluster_time=%v is in the future", daemon.ClusterTime())
	}
	_, err = daemon.Client().Administer(controlapi.AdminChange{PauseRemovals: true})
	requireCode(t, err, rpc.CodeForbidden)
	_, err = node.Client().Backup()
	requireCode(t, err, rpc.CodeForbidden)

	// Only a leader has this metric.
	testutil.WaitUntil(t, testTimeout, "the metrics had the ring epoch", func() bool {
		for _, family := range testutil.MustSucceed(prometheus.DefaultGatherer.Gather()) {
			if family.GetName() == "ringstore_cluster_ring_epoch" {
				return true
			}
		}
		return false
	})
}

func TestOldDiskIsDetectedFromHeartbeats(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	node := c.startNode(1, controlapi.Position{})
	node.sequence.Store(100)
	testutil.WaitUntil(t, testTimeout, "the heartbeat arrived", func() bool { return c.getStatus().Nodes[0].Devices[0].UsedBytes == 100 })
	node.Close()
	expected := controlapi.StartedDevice{Incarnation: 2, HasLostData: true}
	if started := c.startNode(1, controlapi.Position{Incarnation: 1, Sequence: 99}).started; started != expected {
		t.Errorf("started = %+v, expected %+v", started, expected)
	}
}

func TestRestrictingChangeWaitsForEveryQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	accessKey := c.initialize(5, 16)
	nodes := c.startNodes(5)
	bucket := c.createBucket("photos")
	testutil.WaitUntil(t, testTimeout, "a node holds the catalog lease", nodes[1].HoldsCatalogLease)
	nodes[1].Close()
	nodes[2].Close()
	c.administer(controlapi.AdminChange{RevokeAccessKey: accessKey.ID})
	if nodes[1].HoldsCatalogLease() {
		t.Error("the revocation returned while a node without it held the catalog lease")
	}
	for _, node := range nodes[3:] {
		if node.Current().FindAccessKey(accessKey.ID) != nil {
			t.Error("the revocation returned before a node of the only quorum had it")
		}
	}
	nodes[3].Close()
	_, err := c.admin.ChangeBucket(controlapi.BucketChange{
		SetState: &controlapi.BucketTransition{Bucket: bucket.Bucket, IfRevision: bucket.Revision, State: catalog.BucketDeleting},
	})
	if !errors.Is(err, controlapi.ErrNotInForce) {
		t.Errorf("error = %v, expected ErrNotInForce", err)
	}
}

// reportMoves makes the first primary of each joint partition report its move as finished.
func reportMoves(t testing.TB, nodes []*testNode) {
	for placement := range nodes[1].Current().Rings[ring.Hot].JointPlacements() {
		report := controlapi.Report{FinishedMoves: []controlapi.PartitionEpoch{{Partition: placement.Partition, Epoch: placement.Epoch}}}
		testutil.RequireNoError(t, nodes[placement.Current[0]].Client().Report(report))
	}
}

func TestNodeRemovalContinuesAfterFailover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.initialize(6, 16)
	nodes, ids := c.startNodes(6), c.listByRole()
	removal := controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-6"}}}
	preview, err := c.admin.PreviewMembership(removal)
	testutil.RequireNoError(t, err)
	c.administer(controlapi.AdminChange{ChangeMembership: &removal})
	c.stopControllers(ids[0])
	if status, expected := c.getStatus(), preview.Policies[0].MovingPartitionCount; status.MovingPartitionCount != expected ||
		expected == 0 || status.Nodes[5].IsDrained() {
		t.Fatalf("moving_count=%d is_drained=%t, expected %d and false", status.MovingPartitionCount,
			status.Nodes[5].IsDrained(), expected)
	}
	testutil.WaitUntil(t, testTimeout, "the node was drained", func() bool {
		reportMoves(t, nodes)
		testutil.RequireNoError(t,
			nodes[6].Client().Report(controlapi.Report{Drained: []controlapi.DrainReport{{Device: 6, Epoch: nodes[6].Current().Epoch}}}))
		return c.getStatus().Nodes[5].IsDrained()
	})
	if device := c.getStatus().Nodes[5].Devices[0]; device.PartitionCount != 0 {
		t.Errorf("a drained device has partition_count=%d", device.PartitionCount)
	}
}

// requestPermit repeats request while the witnesses need more than permitWitnessTimeout to store the current revision.
func (n *testNode) requestPermit(t testing.TB, request controlapi.PermitRequest) (permit controlapi.Permit, err error) {
	testutil.WaitUntil(t, testTimeout, "the witnesses had the revision", func() bool {
		permit, err = n.Client().RequestPermit(request)
		return rpc.GetCode(err) != rpc.CodeUnavailable
	})
	return permit, err
}

func TestEpochWaitsForPermit(t *testing.T) {
	t.Parallel()
	for _, issuer := range []string{"current leader", "previous leader"} {
		t.Run(issuer, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, useShortTimeouts)
			c.initialize(6, 16)
			nodes, bucket := c.startNodes(6), c.createBucket("photos")
			if issuer == "current leader" {
				// The pause returns once the permits that an earlier leader might have issued have lapsed.
				c.administer(controlapi.AdminChange{PauseRemovals: true})
				c.administer(controlapi.AdminChange{ResumeRemovals: true})
			}
			daemon := c.newClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 1})
			lease, err := daemon.AcquireLease("replicator")
			testutil.RequireNoError(t, err)
			request := controlapi.PermitRequest{
				Epoch: 1, Lease: lease,
				Removals: []controlapi.BucketRemoval{{Bucket: bucket.Bucket, Revision: bucket.Revision, Class: controlapi.RemovalRedundant}},
			}
			permit, err := nodes[1].requestPermit(t, request)
			testutil.RequireNoError(t, err)
			if issuer == "previous leader" {
				c.stopControllers(1)
				c.startControllers(1)
				c.waitForStatus("the leader was confirmed", func(status *controlapi.Status) bool { return !status.IsHalted() })
				// A restart of all controllers ends the leases.
				lease = testutil.MustSucceed(daemon.AcquireLease("replicator"))
				request.Lease = lease
			}
			c.administer(controlapi.AdminChange{
				ChangeMembership: &controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: "node-6"}}},
			})
			testutil.WaitUntil(t, testTimeout, "the epoch changed", func() bool { return c.getStatus().Epoch > 1 })
			if remaining := time.Until(permit.Deadline); remaining > 0 {
				t.Errorf("the epoch changed while the permit was live for another %v", remaining)
			}
			testutil.RequireNoError(t, daemon.RenewLease(lease))
			_, err = nodes[1].requestPermit(t, request)
			requireCode(t, err, rpc.CodeStaleMap)
			if count := c.getStatus().RefusedRemovalCount; count != 1 {
				t.Errorf("refused_removal_count=%d, expected 1", count)
			}
		})
	}
}

func TestRestoreAdoptsNewestCatalog(t *testing.T) {
	runInVirtualTime(t, testRestoreAdoptsNewestCatalog)
}

func testRestoreAdoptsNewestCatalog(t *testing.T) {
	c := startCluster(t, 3, useShortTimeouts)
	c.initialize(5, 16)
	backup, err := c.admin.Backup()
	testutil.RequireNoError(t, err)
	nodes, lastBucket := c.startNodes(5), c.createBucket("after-backup")
	c.syncFollower(nodes[2].Follower)
	_, err = c.admin.Restore(backup, false)
	requireCode(t, err, rpc.CodeConflict)

	c.eraseControllers(1, 2, 3)
	nodes[5].Close()
	c.startControllers(1, 2, 3)
	_, err = c.admin.Restore(backup[:len(backup)-1], true)
	requireCode(t, err, rpc.CodeInvalid)
	if _, err = c.admin.Restore(backup, false); err == nil || !strings.Contains(err.Error(), "node-5") {
		t.Fatalf("Restore = %v, expected an error that names the missing node", err)
	}
	_, err = c.admin.Administer(controlapi.AdminChange{Initialize: &controlapi.ClusterSpec{PartitionCount: 16}})
	requireCode(t, err, rpc.CodeConflict)
	reply, err := c.admin.Restore(backup, true)
	testutil.RequireNoError(t, err)

	m, err := nodes[1].WaitUntil(t.Context(), func(m *catalog.Map) bool { return m.Revision >= reply.Revision })
	testutil.RequireNoError(t, err)
	if m.FindBucketByName("after-backup") == nil || !m.AreRemovalsPaused {
		t.Errorf("revision=%d lacks the newest bucket or the pause", m.Revision)
	}
	if id := c.createBucket("after-restore").Bucket; id <= lastBucket.Bucket+1 {
		t.Errorf("bucket_id=%d, expected a gap after %d", id, lastBucket.Bucket)
	}
	if started := c.startNode(5, controlapi.Position{}).started; !started.HasLostData || started.Incarnation <= 2 {
		t.Errorf("an empty disk started as %+v, expected a loss and a raised incarnation", started)
	}
}

// restoreInterceptor calls beforeRestore before it sends each request to commit a restore.
type restoreInterceptor struct {
	rpc.Transport
	beforeRestore func()
}

func (r restoreInterceptor) Send(
	peer rpc.Peer, method *rpc.Descriptor, request rpc.Message, deadline time.Time, done func(rpc.Message, error),
) {
	if method.Name == controlapi.RestoreMethod.Name {
		r.beforeRestore()
	}
	r.Transport.Send(peer, method, request, deadline, done)
}

func TestRestoreUploadsAgainToNewLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16)
	c.startNodes(5)
	c.createBucket("first")
	backup, err := c.admin.Backup()
	testutil.RequireNoError(t, err)
	c.eraseControllers(1)
	c.startControllers(1)
	transport := restoreInterceptor{c.newEndpoint(rpc.Peer{Role: rpc.RoleAdmin}), sync.OnceFunc(func() {
		c.stopControllers(1)
		c.startControllers(1)
	})}
	_, err = controlapi.NewClient(sched.System{}, transport, 1).WithTimeout(testTimeout).Restore(backup, false)
	testutil.RequireNoError(t, err)
	c.requireBucket("first")
}

func TestAuditLogOmitsSecrets(t *testing.T) {
	var output strings.Builder
	accessKey := controlapi.GenerateAccessKey(1)
	change := &controlapi.AdminChange{
		CreateTenant: &controlapi.TenantCreation{Name: "studio", AccessKey: accessKey}, CreateAccessKey: &accessKey,
	}
	logAdminChange(slog.New(slog.NewTextHandler(&output, nil)), rpc.Peer{Role: rpc.RoleAdmin, ID: 7}, change, 1, nil)
	if text := output.String(); strings.Contains(text, accessKey.Secret) || !strings.Contains(text, accessKey.ID) {
		t.Errorf("log = %q, expected the key ID without the secret", text)
	}
}

func TestStatusShowsNoVoteOfStoppedController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	follower := c.listByRole()[1]
	testutil.WaitUntil(t, testTimeout, "the follower votes", func() bool { return c.getStatus().Controllers[follower-1].IsVoter })
	c.stopControllers(follower)
	// A probe that times out, on a stalled machine, decides nothing.
	if start := time.Now(); c.getStatus().Controllers[follower-1].IsVoter && time.Since(start) < probeTimeout/4 {
		t.Errorf("controller_id=%d is stopped, but counts as a voter", follower)
	}
}

func TestOutageNamesEveryControllerByAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.waitForVoters(1, 2, 3)
	c.stopControllers(1, 3)
	testutil.WaitUntil(t, testTimeout, "the error described each controller", func() bool {
		_, err := c.admin.WithTimeout(time.Second).GetStatus()
		return err != nil && strings.Contains(err.Error(), c.addresses[0]+" is unreachable") &&
			strings.Contains(err.Error(), c.addresses[1]+" is running") && strings.Contains(err.Error(), c.addresses[2]+" is unreachable")
	})
}
