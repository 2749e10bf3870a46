package controller

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/base/encryption"
	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/keyring"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/pki"
	"ringstore/internal/transport/rpc"
)

// changingCluster is a testCluster whose processes keep their first configuration, and store their Directory.
type changingCluster struct {
	*testCluster
	initialAddresses []string
	exits            map[uint32]chan error
	nodeFollowers    []*controlapi.Follower
}

func startChangingCluster(t *testing.T) *changingCluster {
	t.Parallel()
	c := &changingCluster{testCluster: startCluster(t, 3, useShortTimeouts), exits: map[uint32]chan error{}}
	c.initialAddresses = slices.Clone(c.addresses)
	c.initialize(5, 16)
	c.stopControllers(1, 2, 3)
	c.startMembers(1, 2, 3)
	for id := range ring.NodeID(5) {
		c.followAsNode(id + 1)
	}
	directory := controlapi.NewDirectory(c.initialAddresses)
	c.admin = controlapi.NewDirectoryClient(sched.System{}, c.openEndpoint(rpc.Peer{Role: rpc.RoleAdmin}, directory), directory).
		WithTimeout(testTimeout)
	c.waitForVoterIDs(1, 2, 3)
	return c
}

func (c *changingCluster) openEndpoint(peer rpc.Peer, directory *controlapi.Directory) *rpc.Endpoint {
	endpoint := rpc.NewEndpoint(c.issueCredentials(peer), directory.ResolveAddress)
	c.t.Cleanup(endpoint.Close)
	return endpoint
}

func (c *changingCluster) followAsNode(id ring.NodeID) {
	directory := controlapi.NewDirectory(c.initialAddresses)
	follower := testutil.MustSucceed(controlapi.NewFollower(controlapi.FollowerConfig{
		Directory: directory, StateDirectory: c.getDirectory(rpc.NodePeer(id)), Logger: c.logger,
	}))
	c.t.Cleanup(follower.Close)
	c.nodeFollowers = append(c.nodeFollowers, follower)
	testutil.RequireNoError(c.t, follower.Start(c.t.Context(), c.openEndpoint(rpc.NodePeer(id), directory)))
	_, err := follower.Client().WithTimeout(testTimeout).StartDevices(nil,
		controlapi.StartRequest{Devices: []controlapi.DevicePosition{{Device: ring.DeviceID(id)}}})
	testutil.RequireNoError(c.t, err)
}

func (c *changingCluster) getCredentialsPath(id uint32) string {
	return c.getDirectory(controlapi.ControllerPeer(id)) + ".pem"
}

func (c *changingCluster) startMembers(ids ...uint32) {
	for _, id := range ids {
		options := c.makeOptions(id)
		testutil.RequireNoError(c.t, options.Credentials.Save(c.getCredentialsPath(id)))
		options.Credentials, options.ControllerAddresses = testutil.MustSucceed(pki.LoadCredentials(c.getCredentialsPath(id))), c.initialAddresses
		testutil.WaitUntil(c.t, testTimeout, "the port was free", func() bool {
			listener, err := net.Listen("tcp", c.addresses[id-1])
			options.Listener = listener
			return err == nil
		})
		ctx, cancel := context.WithCancel(context.Background())
		exit := make(chan error, 1)
		go func() { exit <- Run(ctx, options); close(exit) }()
		c.exits[id], c.stops[id] = exit, func() {
			cancel()
			if err := <-exit; err != nil {
				c.t.Errorf("controller_id=%d: %v", id, err)
			}
		}
		c.t.Cleanup(c.stops[id])
	}
}

func findFreeAddress() string {
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().String()
}

func (c *changingCluster) changeControllers(oldAddress, newAddress string, expected rpc.Code) catalog.ControllerSet {
	c.t.Helper()
	set, err := c.admin.ChangeControllers(controlapi.ControllerChange{OldAddress: oldAddress, NewAddress: newAddress})
	if expected == 0 {
		testutil.RequireNoError(c.t, err)
	} else {
		requireCode(c.t, err, expected)
	}
	return set
}

// addMember does what a join does, and does not start the controller.
func (c *changingCluster) addMember() uint32 {
	address := findFreeAddress()
	set := c.changeControllers("", address, 0)
	id := set.FindID(address)
	c.addresses = append(slices.Clip(c.addresses), address)
	testutil.RequireNoError(c.t, controlapi.WriteDirectory(c.getCredentialsPath(id), c.authority.ClusterID(), set, nil))
	return id
}

func (c *changingCluster) requireRemovalExit(id uint32) {
	c.t.Helper()
	if err := <-c.exits[id]; err == nil || !strings.Contains(err.Error(), "was removed") {
		c.t.Fatalf("controller_id=%d: error=%v, expected its removal", id, err)
	}
}

func (c *changingCluster) waitForVoterIDs(expected ...uint32) {
	c.t.Helper()
	c.waitForStatus("the expected controllers vote", func(status *controlapi.Status) bool {
		var ids []uint32
		for _, controller := range status.Controllers {
			if controller.IsVoter {
				ids = append(ids, controller.ID)
			}
		}
		return slices.Equal(ids, expected) && !status.IsUnconfirmed
	})
}

func (c *changingCluster) replaceMember(oldID uint32, expectedIDs ...uint32) {
	c.startMembers(c.addMember())
	c.waitForVoterIDs(slices.Sorted(slices.Values(append(expectedIDs, oldID)))...)
	c.changeControllers(c.addresses[oldID-1], "", 0)
	c.requireRemovalExit(oldID)
	c.waitForVoterIDs(expectedIDs...)
}

func TestReconfigurationReplacesAllControllers(t *testing.T) {
	c := startChangingCluster(t)
	c.createBucket("before")
	c.replaceMember(1, 2, 3, 4)
	c.replaceMember(2, 3, 4, 5)
	c.replaceMember(3, 4, 5, 6)

	// Their configuration names only removed controllers, and two of them are a majority.
	c.stopControllers(4, 5, 6)
	c.startMembers(5, 6)
	c.waitForVoterIDs(5, 6)
	c.requireBucket("before")
	c.createBucket("after")
	c.startMembers(1)
	c.requireRemovalExit(1)
}

func TestReconfigurationKeepsTheMajority(t *testing.T) {
	c := startChangingCluster(t)
	c.changeControllers(c.addresses[0], "", rpc.CodeConflict)
	c.changeControllers("", "no-port", rpc.CodeInvalid)

	// A controller that never starts gets no vote, so the group still survives a failure.
	absentID := c.addMember()
	c.stopControllers(3)
	c.waitForVoterIDs(1, 2)
	c.createBucket("without-3")
	c.changeControllers(c.addresses[1], "", rpc.CodeConflict)
	c.changeControllers(c.addresses[1], findFreeAddress(), rpc.CodeConflict)
	c.changeControllers(c.addresses[absentID-1], "", 0)

	// The failed controller learns of its removal when it returns.
	c.changeControllers(c.addresses[2], "", 0)
	c.startMembers(3)
	c.requireRemovalExit(3)
	c.startMembers(c.addMember())
	c.waitForVoterIDs(1, 2, 5)
}

func TestReconfigurationMovesEachController(t *testing.T) {
	c := startChangingCluster(t)
	c.addresses = slices.Clone(c.addresses)
	for id := uint32(1); id <= 3; id++ {
		address := findFreeAddress()
		c.changeControllers(c.addresses[id-1], address, 0)
		c.stopControllers(id)
		c.addresses[id-1] = address
		c.startMembers(id)
		c.waitForVoterIDs(1, 2, 3)
	}
	c.createBucket("moved")
}

func TestControllerAtItsPreviousAddressDoesNotWork(t *testing.T) {
	c := startChangingCluster(t)
	oldAddress, wrongAddress := c.addresses[0], findFreeAddress()
	c.changeControllers(oldAddress, wrongAddress, 0)
	c.waitForVoterIDs(2, 3)
	c.changeControllers(c.addresses[1], findFreeAddress(), rpc.CodeConflict)
	c.changeControllers(wrongAddress, oldAddress, 0)
	c.waitForVoterIDs(1, 2, 3)
}

// startForwarder relays each connection to target until one of its ends closes.
func startForwarder(t *testing.T, target string) net.Listener {
	listener := testutil.MustSucceed(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	relayBytes := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := net.Dial("tcp", target); err == nil {
				go relayBytes(outbound, inbound)
				go relayBytes(inbound, outbound)
			} else {
				_ = inbound.Close()
			}
		}
	}()
	return listener
}

// startLeaderBehindForwarder lists controller 1 at the address of the returned forwarder, and leaves controller 2 stopped.
func startLeaderBehindForwarder(t *testing.T) (*changingCluster, net.Listener) {
	c := startChangingCluster(t)
	forwarder := startForwarder(t, c.addresses[0])
	c.changeControllers(c.addresses[0], forwarder.Addr().String(), 0)

	// Controller 3 lacks an entry, so it elects controller 1.
	c.stopControllers(3)
	c.createBucket("without-3")
	c.stopControllers(2)
	c.startMembers(3)
	c.waitForVoterIDs(1, 3)
	return c, forwarder
}

func TestLeaderAtItsPreviousAddressDoesNotWork(t *testing.T) {
	c, forwarder := startLeaderBehindForwarder(t)
	testutil.RequireNoError(t, forwarder.Close())
	c.changeControllers(c.addresses[1], findFreeAddress(), rpc.CodeConflict)
}

func TestLeaderAtItsPreviousAddressTransfersLeadership(t *testing.T) {
	c, forwarder := startLeaderBehindForwarder(t)
	c.startMembers(2)
	c.waitForVoterIDs(1, 2, 3)

	testutil.RequireNoError(t, forwarder.Close())
	c.waitForVoterIDs(2, 3)
}

func TestVoterThatMissedAdditionsElectsANewVoter(t *testing.T) {
	c := startChangingCluster(t)
	c.stopControllers(3)
	c.waitForVoterIDs(1, 2)
	c.startMembers(c.addMember())
	c.waitForVoterIDs(1, 2, 4)
	c.startMembers(c.addMember())
	c.waitForVoterIDs(1, 2, 4, 5)
	c.createBucket("before")

	// Controller 3 knows only the two that fail.
	c.stopControllers(1, 2)
	c.startMembers(3)
	c.waitForVoterIDs(3, 4, 5)
	c.requireBucket("before")
}

func TestElectionUsesVotersOfMostCompleteLog(t *testing.T) {
	own, ownIDs, laterIDs := &probeReply{Log: logPosition{1, 5}}, []uint32{1, 2, 3}, []uint32{1, 2, 3, 4}
	for name, testCase := range map[string]struct {
		peer     probeReply
		expected []uint32
	}{
		"later log":   {probeReply{Log: logPosition{1, 9}, VoterIDs: laterIDs}, laterIDs},
		"earlier log": {probeReply{Log: logPosition{1, 4}, VoterIDs: laterIDs}, ownIDs},
		"old disk":    {probeReply{Log: logPosition{1, 9}, VoterIDs: laterIDs, HasLostData: true}, ownIDs},
		"non-voter":   {probeReply{Log: logPosition{1, 9}, VoterIDs: laterIDs, IsNonvoter: true}, ownIDs},
		"no change":   {probeReply{Log: logPosition{1, 9}}, ownIDs},
	} {
		if actual := selectVoterIDs(own, ownIDs, map[uint32]*probeReply{2: &testCase.peer}); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: voter_ids=%v, expected %v", name, actual, testCase.expected)
		}
	}
}

// A restore returns before the nodes have polled again, and their backoff alone can take a second.
func TestReconfigurationWaitsForTheNextPollOfTheWitnesses(t *testing.T) {
	c := startChangingCluster(t)
	for _, follower := range c.nodeFollowers {
		follower.Close()
	}
	revision := c.getStatus().Revision
	c.waitForStatus("a revision lacks witnesses", func(status *controlapi.Status) bool {
		if status.Revision == revision {
			// The change is committed, but its reply waits for the witnesses.
			_, _ = c.admin.WithTimeout(time.Second).ChangeBucket(makeBucketCreation("unwitnessed"))
		}
		return status.Revision > revision
	})
	startedAt := time.Now()
	c.changeControllers("", findFreeAddress(), rpc.CodeUnavailable)
	if elapsed := time.Since(startedAt); elapsed < changeConfirmationTimeout {
		t.Errorf("the change was refused after elapsed=%v, expected at least %v", elapsed, changeConfirmationTimeout)
	}
	if count := len(c.getStatus().Controllers); count != 3 {
		t.Errorf("controller_count=%d, expected 3", count)
	}
}

func TestReconfigurationThatIsRolledBackIsAFork(t *testing.T) {
	c := startChangingCluster(t)
	backup := testutil.MustSucceed(c.admin.Backup())
	c.stopControllers(1, 2, 3)
	revert := c.copyDisks(2, 3)
	c.startMembers(1, 2, 3)
	c.waitForVoterIDs(1, 2, 3)
	c.replaceMember(1, 2, 3, 4)
	c.createBucket("after")

	c.stopControllers(2, 3, 4)
	revert()
	c.startMembers(2, 3)
	c.waitForStatus("the fork is found", func(status *controlapi.Status) bool { return status.ForkEvidence != "" })
	c.changeControllers("", findFreeAddress(), rpc.CodeUnavailable)

	// The backup predates controller 4.
	c.eraseControllers(2, 3, 4)
	c.startMembers(2, 3, 4)
	c.waitForVoterIDs(2, 3, 4)
	testutil.MustSucceed(c.admin.Restore(backup, false))
	c.requireBucket("after")
	if id := c.addMember(); id != 5 {
		t.Errorf("controller_id=%d, expected 5", id)
	}
}

func TestReconfigurationPromotesOnlyAHolderOfTheMasterKey(t *testing.T) {
	c := startChangingCluster(t)
	c.configure = func(options *Options) {
		useShortTimeouts(options)
		options.MasterKeyPath = options.DataDirectory + "-keys/master.key"
	}
	createKeyDirectory := func(id uint32) {
		testutil.RequireNoError(t, os.Mkdir(c.getDirectory(controlapi.ControllerPeer(id))+"-keys", 0o700))
	}
	c.stopControllers(1, 2, 3)
	for id := uint32(1); id <= 3; id++ {
		createKeyDirectory(id)
		c.startMembers(id)
	}
	c.waitForVoterIDs(1, 2, 3)
	key := (&keyring.RecoveryKey{Root: encryption.Key{1}}).DeriveMasterKey(1)
	testutil.MustSucceed(c.admin.InstallMasterKey(key.Encode(c.authority.ClusterID())))

	id := c.addMember()
	c.startMembers(id)
	c.waitForStatus("the key cannot be stored", func(status *controlapi.Status) bool { return len(status.MasterKeyErrors) > 0 })
	c.waitForProbe(1, id, func(reply *probeReply) bool { return reply.IsAdmitted })
	sched.SleepContext(t.Context(), 4*testElectionTimeout)
	if c.getStatus().Controllers[id-1].IsVoter {
		t.Fatal("a controller without the master key votes")
	}
	createKeyDirectory(id)
	c.waitForVoterIDs(1, 2, 3, 4)
}

func TestElectionCountsOnlyVoters(t *testing.T) {
	short, long := logPosition{1, 5}, logPosition{1, 9}
	voter, nonvoter, voterIDs := &probeReply{Log: short}, &probeReply{Log: long, IsNonvoter: true}, []uint32{1, 2, 3}
	if _, mayVote := decideElection(voter, map[uint32]*probeReply{4: nonvoter}, voterIDs, true); mayVote {
		t.Error("a non-voter completed the majority")
	}
	if _, mayVote := decideElection(nonvoter, map[uint32]*probeReply{1: voter}, voterIDs, true); mayVote {
		t.Error("a non-voter counted itself")
	}
	if minLog, mayVote := decideElection(voter, map[uint32]*probeReply{2: voter, 4: nonvoter}, voterIDs, true); !mayVote || minLog != short {
		t.Errorf("min_log=%v may_vote=%t, expected the log of the voters", minLog, mayVote)
	}
	// Controller 4 has a promotion that this log lacks.
	if minLog, _ := decideElection(voter, map[uint32]*probeReply{2: voter, 4: {Log: long}}, voterIDs, true); minLog != long {
		t.Errorf("min_log=%v, expected %v", minLog, long)
	}
	if isVoterMajority([]uint32{1, 2, 5}, []uint32{1, 2, 3, 4}) {
		t.Error("two of four voters are a majority")
	}
}
