package controller

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// witnessDelay exceeds the time after which a leader with enough witnesses is confirmed.
const witnessDelay = (witnessDelayFactor + 2) * testElectionTimeout

func (c *testCluster) waitForStatus(description string, isExpected func(*controlapi.Status) bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, testTimeout, description, func() bool { return isExpected(c.getStatus()) })
}

func (c *testCluster) startWaitingNodes(ids ...ring.NodeID) {
	for _, id := range ids {
		c.startWaitingFollower(rpc.NodePeer(id))
	}
}

// requireUnconfirmed waits until silentCount witnesses have not polled, and then for longer than a confirmation takes.
func (c *testCluster) requireUnconfirmed(silentCount int) {
	c.t.Helper()
	c.waitForStatus("the running nodes polled", func(status *controlapi.Status) bool { return len(status.SilentWitnesses) <= silentCount })
	time.Sleep(witnessDelay)
	if status := c.getStatus(); !status.IsUnconfirmed || len(status.SilentWitnesses) != silentCount {
		c.t.Fatalf("is_unconfirmed=%t silent_witnesses=%v fork_evidence=%q", status.IsUnconfirmed, status.SilentWitnesses, status.ForkEvidence)
	}
}

// rollbackCase loses the bucket "footage" from every controller that restarts. Only the nodes 1 to 3 of 5 hold it.
type rollbackCase struct {
	name            string
	controllerCount int
	// laggingIDs are down during the creation. The controllers in neither list stay down afterwards.
	laggingIDs, revertedIDs []uint32
}

var rollbackCases = []rollbackCase{
	{"only controller", 1, nil, []uint32{1}},
	{"all controllers", 3, nil, []uint32{1, 2, 3}},
	{"majority while the third is down", 3, nil, []uint32{2, 3}},
	{"one beside a lagging one", 3, []uint32{3}, []uint32{2}},
	{"one of five beside two lagging ones", 5, []uint32{4, 5}, []uint32{3}},
}

// startCluster returns the restarted controllers, without running nodes.
func (r rollbackCase) startCluster(t *testing.T) *testCluster {
	c := startCluster(t, r.controllerCount, keepWholeLog)
	c.initialize(5, 16, "node-down-after=1h")
	nodes := c.startNodes(5)
	c.createBucket("earlier")
	nodes[4].Close()
	nodes[5].Close()
	if r.controllerCount > 1 {
		c.waitForReplication()
	}
	c.stopControllers(slices.Concat(r.laggingIDs, r.revertedIDs)...)
	revert := c.copyDisks(r.revertedIDs...)
	c.startControllers(r.revertedIDs...)
	c.waitForStatus("the leader was confirmed", func(status *controlapi.Status) bool { return !status.IsHalted() })
	c.createBucket("footage")
	for _, node := range nodes[1:4] {
		node.Close()
	}
	c.stopControllers(c.listControllerIDs()...)
	revert()
	c.startControllers(slices.Concat(r.laggingIDs, r.revertedIDs)...)
	return c
}

func TestControllerRollbackMatrix(t *testing.T) {
	t.Parallel()
	for _, testCase := range rollbackCases {
		for emptiedCount := range ring.NodeID(3) {
			t.Run(fmt.Sprintf("%s/emptied_node_count=%d", testCase.name, emptiedCount), func(t *testing.T) {
				t.Parallel()
				c := testCase.startCluster(t)
				for id := ring.NodeID(1); id <= emptiedCount; id++ {
					testutil.RequireNoError(t, os.RemoveAll(c.getDirectory(rpc.NodePeer(id))))
					c.startWaitingNodes(id)
				}
				c.startWaitingNodes(4, 5)
				gateway := c.startWaitingFollower(rpc.Peer{Role: rpc.RoleGateway})
				c.requireUnconfirmed(3)
				for id := emptiedCount + 1; id <= 3; id++ {
					c.startWaitingNodes(id)
				}
				c.waitForStatus("the fork was found", func(status *controlapi.Status) bool { return status.ForkEvidence != "" })
				if revision := gateway.Current().Revision; revision != 0 {
					t.Errorf("a gateway received the old revision=%d", revision)
				}
				requireCode(t, getError(c.admin.ChangeBucket(makeBucketCreation("scratch"))), rpc.CodeUnavailable)
				requireCode(t, getError(c.newClient(rpc.NodePeer(4)).RequestPermit(controlapi.PermitRequest{})), rpc.CodeUnavailable)
				// An emptied node offers no catalog.
				c.restoreOwnBackup(emptiedCount > 0)
				c.requireBucket("footage")
			})
		}
	}
}

func (c *testCluster) listControllerIDs() (ids []uint32) {
	for index := range c.addresses {
		ids = append(ids, uint32(index+1))
	}
	return ids
}

// restoreOwnBackup follows the advice of the findings catalog_forked and catalog_unconfirmed.
func (c *testCluster) restoreOwnBackup(isForced bool) {
	ids := c.listControllerIDs()
	backup := testutil.MustSucceed(c.admin.Backup())
	c.eraseControllers(ids...)
	c.startControllers(ids...)
	testutil.MustSucceed(c.admin.Restore(backup, isForced))
}

func TestUnconfirmedLeaderRefusesEveryRequest(t *testing.T) {
	t.Parallel()
	c := rollbackCases[0].startCluster(t)
	c.startWaitingNodes(4, 5)
	c.requireUnconfirmed(3)
	revision, node, gateway := c.getStatus().Revision, c.newClient(rpc.NodePeer(4)), c.newEndpoint(rpc.Peer{Role: rpc.RoleGateway})
	daemon, controller := c.newClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 4}), c.newClient(controlapi.ControllerPeer(2))
	administrator, removal := c.startFollower(rpc.Peer{Role: rpc.RoleAdmin}), makeNodeRemoval("node-1")
	administer := func(change controlapi.AdminChange) func() error {
		return func() error { return getError(c.admin.Administer(change)) }
	}
	for name, request := range map[string]func() error{
		"catalog": func() error { return getError(controlapi.FetchMap(gateway, c.addresses)) },
		"poll": func() error {
			return getError(controlapi.PollMethod.Call(sched.System{}, gateway, controlapi.ControllerPeer(1),
				new(controlapi.PollRequest), time.Now().Add(testTimeout)))
		},
		"snapshot": func() error {
			return getError(controlapi.FetchSnapshotMethod.Call(sched.System{}, gateway, controlapi.ControllerPeer(1),
				new(controlapi.SnapshotRequest), time.Now().Add(testTimeout)))
		},
		"listing": func() error {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			return getError(administrator.WaitUntilConfirmed(ctx))
		},
		"start": func() error {
			request := &controlapi.StartRequest{Devices: []controlapi.DevicePosition{{Device: 4}}, Stopped: []ring.DeviceID{4}}
			return getError(controlapi.StartDevicesMethod.Call(sched.System{}, c.newEndpoint(rpc.NodePeer(4)), controlapi.ControllerPeer(1),
				request, time.Now().Add(testTimeout)))
		},
		"join": func() error {
			return getError(controller.AdmitNode(controlapi.NodeAdmission{Node: statetest.MakeNodeSpec(6)}))
		},
		"identity":   func() error { return controller.CheckIdentity(rpc.NodePeer(4)) },
		"lease":      func() error { return getError(daemon.AcquireLease("expirer")) },
		"renewal":    func() error { return daemon.RenewLease(controlapi.Lease{Node: 4}) },
		"surveys":    func() error { return getError(node.ExchangeSurveys(new(controlapi.SurveyExchange))) },
		"permit":     func() error { return getError(node.RequestPermit(controlapi.PermitRequest{})) },
		"bucket":     func() error { return getError(c.admin.ChangeBucket(makeBucketCreation("footage"))) },
		"conflict":   func() error { return getError(c.admin.ChangeBucket(makeBucketCreation("earlier"))) },
		"preview":    func() error { return getError(c.admin.PreviewMembership(*removal.ChangeMembership)) },
		"membership": administer(removal),
		"rebuild":    administer(controlapi.AdminChange{OrderRebuild: new(controlapi.RebuildRequest)}),
		"pause":      administer(controlapi.AdminChange{PauseRemovals: true}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireCode(t, request(), rpc.CodeUnavailable)
			if actual := c.getStatus().Revision; actual != revision {
				t.Errorf("revision=%d, expected %d", actual, revision)
			}
		})
	}
}

func getError[T any](_ T, err error) error { return err }

func makeNodeRemoval(name string) controlapi.AdminChange {
	return controlapi.AdminChange{ChangeMembership: &controlapi.MembershipChange{Remove: []controlapi.DeviceSelector{{Node: name}}}}
}

func TestMinorityOfWitnessesAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16, "node-down-after=1h")
	nodes, bucket := c.startNodes(5), c.createBucket("footage")
	c.administer(controlapi.AdminChange{ResetBreaker: &controlapi.BreakerReset{Tenant: 1, Allowance: 10}})
	for _, node := range nodes[3:] {
		node.Close()
	}
	status := c.getStatus()
	request := controlapi.PermitRequest{
		Epoch: 1, ClusterTime: status.ClusterTime,
		Lease:    testutil.MustSucceed(c.newClient(rpc.Peer{Role: rpc.RoleDaemon, ID: 1}).AcquireLease("expirer")),
		Removals: []controlapi.BucketRemoval{{Bucket: bucket.Bucket, Revision: bucket.Revision, Class: controlapi.RemovalExpiry, ObjectCount: 1}},
	}
	for range 3 {
		requireCode(t, getError(nodes[1].Client().RequestPermit(request)), rpc.CodeUnavailable)
	}
	if chargedCount := c.getStatus().Revision - status.Revision; chargedCount != 1 {
		t.Errorf("charged_count=%d, expected only the first refused permit", chargedCount)
	}
	if _, err := c.admin.CreateTenant("studio"); !errors.Is(err, controlapi.ErrNotInForce) {
		t.Errorf("CreateTenant = %v, expected %v", err, controlapi.ErrNotInForce)
	}
	controller, admission := c.newClient(controlapi.ControllerPeer(2)), controlapi.NodeAdmission{Node: statetest.MakeNodeSpec(6)}
	requireCode(t, getError(controller.AdmitNode(admission)), rpc.CodeUnavailable)

	// A lost witness returns with new credentials and an empty state directory.
	testutil.MustSucceed(controller.AdmitNode(controlapi.NodeAdmission{Node: statetest.MakeNodeSpec(3), IsExisting: true}))
	testutil.RequireNoError(t, os.RemoveAll(c.getDirectory(rpc.NodePeer(3))))
	c.startFollower(rpc.NodePeer(3))
	testutil.MustSucceed(controller.AdmitNode(admission))
	testutil.MustSucceed(c.admin.CreateTenant("archive"))
}

func TestMovesWaitForAMajorityOfWitnesses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(9, 64, "node-down-after=1h")
	for _, node := range c.startNodes(9)[5:] {
		node.Close()
	}
	epoch := c.getStatus().Epoch
	requireCode(t, getError(c.admin.Administer(makeNodeRemoval("node-1"))), rpc.CodeUnavailable)
	time.Sleep(witnessDelay)
	if actual := c.getStatus().Epoch; actual != epoch {
		t.Errorf("epoch=%d, expected %d", actual, epoch)
	}
	c.startWaitingNodes(5, 6, 7)
	c.waitForStatus("the moves started", func(status *controlapi.Status) bool { return status.Epoch > epoch })
}

// The silent nodes are down and hold no partition, but they alone may have witnessed a later revision.
func TestRestoreWaitsForASilentMajorityOfWitnesses(t *testing.T) {
	d := statetest.NewDriver(t, 11, 1)
	r := restoration{offers: map[ring.NodeID]controlapi.PollRequest{}}
	var silent []ring.NodeID
	for placement := range d.Map().AllPlacements() {
		for device := range d.Map().AllDevices() {
			if slices.Contains(placement.Current, device.ID) {
				r.offers[device.Node] = controlapi.PollRequest{Fingerprint: d.Map().Fingerprint()}
			} else {
				silent = append(silent, device.Node)
			}
		}
	}
	d.AdvanceTime(time.Second, silent...)
	if required, _ := r.listRequiredNodesLocked(d.Map()); len(silent) != 6 || !slices.Equal(required, silent) {
		t.Errorf("required_nodes=%v, expected %v", required, silent)
	}
}

func TestDeadControllerAndRestartOfAnotherNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, keepWholeLog)
	c.initialize(5, 16, "node-down-after=1h")
	nodes, ids := c.startNodes(5), c.listByRole()
	nodes[1].Close()
	nodes[2].Close()
	c.stopControllers(ids[0])
	c.createBucket("footage")
	for _, id := range ids[1:] {
		c.stopControllers(id)
		c.startControllers(id)
		c.requireBucket("footage")
		c.createBucket(fmt.Sprint("after-", id))
	}
}

func TestElectionByCompleteLogsNeedsNoWitness(t *testing.T) {
	t.Parallel()
	var terms [3]atomic.Pointer[confirmedTerms]
	c := startCluster(t, len(terms), func(options *Options) {
		keepWholeLog(options)
		options.observeTerms = terms[options.Credentials.Peer().ID-1].Store
	})
	listConfirmedTerms := func() (confirmed []uint64) {
		for index := range terms {
			observed := terms[index].Load()
			observed.mutex.Lock()
			confirmed = append(confirmed, observed.confirmedTerm)
			observed.mutex.Unlock()
		}
		return confirmed
	}
	getTerm := func(id uint32) uint64 {
		return c.waitForProbe(id%3+1, id, func(*probeReply) bool { return true }).Term
	}
	c.initialize(5, 16, "node-down-after=1h")
	nodes := c.startNodes(5)
	c.waitForReplication()
	var firstTerm uint64
	c.waitForStatus("all controllers learned of the confirmed leader", func(status *controlapi.Status) bool {
		firstTerm = getTerm(status.LeaderID)
		return slices.Equal(listConfirmedTerms(), []uint64{firstTerm, firstTerm, firstTerm})
	})
	for _, node := range nodes[1:] {
		node.Close()
	}
	before := c.getStatus()
	c.stopControllers(before.LeaderID)
	if status := c.getStatus(); status.IsHalted() || status.Revision != before.Revision {
		t.Errorf("is_unconfirmed=%t revision=%d, expected a confirmed revision=%d", status.IsUnconfirmed, status.Revision, before.Revision)
	}
}

// The controller that keeps running may have missed what the other two committed.
func TestVoteOfARestartedControllerNeedsTheWitnesses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, keepWholeLog)
	c.initialize(5, 16, "node-down-after=1h")
	for _, node := range c.startNodes(5)[1:] {
		node.Close()
	}
	time.Sleep(witnessDelay)
	ids := c.listByRole()
	c.stopControllers(ids[1])
	c.getStatus()
	c.stopControllers(ids[0])
	c.startControllers(ids[1])
	c.requireUnconfirmed(5)
	c.startWaitingNodes(1, 2, 3)
	c.createBucket("footage")
}

func TestRunningWitnessOverridesARolledBackMajority(t *testing.T) {
	t.Parallel()
	c := rollbackCases[0].startCluster(t)
	c.stopControllers(1)
	for _, id := range []ring.NodeID{2, 3} {
		directory := c.getDirectory(rpc.NodePeer(id))
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(c.getDirectory(rpc.NodePeer(5))))))
	}
	c.configure = func(options *Options) {
		options.ElectionTimeout, options.followerTimeout = testElectionTimeout, testTimeout
	}
	c.startControllers(1)
	c.startWaitingNodes(2, 3, 4, 5)
	c.requireUnconfirmed(1)
	c.startWaitingNodes(1)
	c.waitForStatus("the fork was found", func(status *controlapi.Status) bool { return status.ForkEvidence != "" })
}

func TestForcedRestoreEndsTheWaitForLostWitnesses(t *testing.T) {
	runInVirtualTime(t, testForcedRestoreEndsTheWaitForLostWitnesses)
}

func testForcedRestoreEndsTheWaitForLostWitnesses(t *testing.T) {
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(9, 16, "node-down-after=1h")
	for _, node := range c.startNodes(9)[5:] {
		node.Close()
	}
	c.stopControllers(1)
	c.startControllers(1)
	c.requireUnconfirmed(5)
	c.restoreOwnBackup(true)
	testutil.MustSucceed(c.admin.CreateTenant("studio"))
	c.stopControllers(1)
	c.startControllers(1)
	testutil.MustSucceed(c.admin.CreateTenant("archive"))
}

// Too few nodes remain for a new witness set.
func TestRestartNeedsNoRevokedWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, useShortTimeouts)
	c.initialize(5, 16, "node-down-after=1h")
	for _, node := range c.startNodes(5)[3:] {
		node.Close()
	}
	_, err := c.admin.Administer(controlapi.AdminChange{ChangeMembership: &controlapi.MembershipChange{
		AddNodes: []controlapi.NodeSpec{statetest.MakeNodeSpec(6), statetest.MakeNodeSpec(7), statetest.MakeNodeSpec(8)},
		Revoke:   []string{"node-3", "node-4", "node-5"},
	}})
	testutil.RequireNoError(t, err)
	c.stopControllers(1)
	c.startControllers(1)
	testutil.MustSucceed(c.admin.CreateTenant("studio"))
}

func TestStatusNamesDownWitnessesUntilChangesSucceed(t *testing.T) {
	d := statetest.NewDriver(t, 10, 4)
	requireCount := func(expected int) {
		t.Helper()
		if names := d.ListBlockingWitnesses(); len(names) != expected {
			t.Errorf("blocking_witnesses=%v, expected %d", names, expected)
		}
	}
	d.AdvanceTime(time.Second, 7, 8, 9, 10)
	requireCount(0)
	d.AdvanceTime(time.Second, 6, 7, 8, 9, 10)
	requireCount(5)
	// The former set must witness a removal.
	d.Administer(makeNodeRemoval("node-10"), 0)
	requireCount(5)
	d.ChangeMembership(controlapi.MembershipChange{Revoke: []string{"node-7", "node-8", "node-9", "node-10"}}, 0)
	requireCount(1)
	d.ChangeMembership(controlapi.MembershipChange{Revoke: []string{"node-6"}}, 0)
	requireCount(0)
}

func TestForkOutlastsTheLeader(t *testing.T) { runInVirtualTime(t, testForkOutlastsTheLeader) }

func testForkOutlastsTheLeader(t *testing.T) {
	c := rollbackCases[1].startCluster(t)
	witness := c.startWaitingFollower(rpc.NodePeer(1))
	footage := witness.Current().FindBucketByName("footage")
	c.waitForStatus("the fork was found", func(status *controlapi.Status) bool { return status.ForkEvidence != "" })
	c.stopControllers(c.getStatus().LeaderID)
	if evidence := c.getStatus().ForkEvidence; !strings.Contains(evidence, "node-1") {
		t.Errorf("fork_evidence=%q, expected the name of the witness", evidence)
	}
	c.startWaitingNodes(2, 3, 4, 5)
	c.restoreOwnBackup(false)
	if id := c.createBucket("scratch").Bucket; id <= footage.ID || witness.Current().FindBucket(footage.ID) == nil {
		t.Errorf("bucket_id=%d after the restore, expected one above the retained bucket_id=%d", id, footage.ID)
	}
}
