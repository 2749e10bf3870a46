package controller

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/testing/testutil"
)

func TestChangesSurviveFailoverAndPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, useShortTimeouts)
	c.initialize(5, 16)
	ids := c.listByRole()
	c.createBucket("first")
	c.stopControllers(ids[:2]...)
	c.requireBucket("first")
	c.createBucket("second")
	c.stopControllers(ids...)
	c.startControllers(ids...)
	c.requireBucket("second")
	c.waitForVoters(ids...)
}

func TestMajorityRestartsWithoutThirdController(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.initialize(5, 16)
	c.createBucket("first")
	ids := c.listByRole()
	c.stopControllers(ids...)
	c.startControllers(ids[1:]...)
	c.requireBucket("first")
}

func TestEveryControllerIsReplacedInTurn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.initialize(5, 16)
	for _, id := range c.listByRole() {
		for index := range 20 {
			c.createBucket(fmt.Sprintf("bucket-%d-%d", id, index))
		}
		// The leader has compacted its log, so the empty controller needs a snapshot.
		testutil.WaitUntil(t, testTimeout, "the leader took a snapshot", func() bool {
			paths, err := filepath.Glob(filepath.Join(c.getDirectory(controlapi.ControllerPeer(c.getStatus().LeaderID)), "snapshots", "*[0-9]"))
			return err == nil && len(paths) > 0
		})
		c.eraseControllers(id)
		c.startControllers(id)
		c.waitForVoters(id)
	}
	for id := 1; id <= 3; id++ {
		c.requireBucket(fmt.Sprintf("bucket-%d-19", id))
	}
}

func TestControllerMovesToNewAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.initialize(5, 16)
	c.createBucket("first")
	c.stopControllers(c.listByRole()...)
	c.eraseControllers(3)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	c.addresses = append(slices.Clone(c.addresses[:2]), listener.Addr().String())
	c.runController(3, listener)
	c.startControllers(1, 2)
	c.waitForVoters(1, 2, 3)
	c.stopControllers(3)
	c.requireBucket("first")
}

// A change is committed by two controllers while the third is down. One of the two then loses it. If
// that one voted, it and the third would elect a leader that lacks the change.
func TestControllerThatLostDataDoesNotVote(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			const intact, damaged, lagging = 1, 2, 3
			c := startCluster(t, 3, useShortTimeouts)
			c.initialize(5, 16)
			c.waitForVoters(1, 2, 3)
			directory, image := c.getDirectory(controlapi.ControllerPeer(damaged)), t.TempDir()
			if disk == "old" {
				c.stopControllers(damaged)
				testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(directory)))
				c.startControllers(damaged)
				admitted := c.waitForProbe(lagging, damaged, func(reply *probeReply) bool { return reply.IsAdmitted })
				c.waitForProbe(damaged, lagging, func(reply *probeReply) bool { return reply.CallerAppliedIndex > admitted.AppliedIndex })
			}
			c.stopControllers(lagging)
			c.createBucket("committed")
			c.stopControllers(intact)
			c.eraseControllers(damaged)
			testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(image)))

			c.startControllers(damaged, lagging)
			c.requireNoLeader()
			c.startControllers(intact)
			c.waitForVoters(1, 2, 3)
			c.stopControllers(intact)
			c.requireBucket("committed")
		})
	}
}

func TestRunRefusesWrongDataDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useShortTimeouts)
	c.waitForVoters(1, 2, 3)
	c.stopControllers(2)
	for expected, directory := range map[string]string{
		"holds no controller state": t.TempDir(),
		"in use":                    c.getDirectory(controlapi.ControllerPeer(1)),
		"has identity":              c.getDirectory(controlapi.ControllerPeer(2)),
	} {
		options := c.makeOptions(1)
		options.ListenAddress, options.DataDirectory, options.AllowEmpty = "127.0.0.1:0", directory, false
		if err := Run(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run = %v, expected an error with %q", err, expected)
		}
	}
}

func TestDecideElection(t *testing.T) {
	short, long := &probeReply{Log: logPosition{2, 10}}, &probeReply{Log: logPosition{3, 8}}
	damaged := &probeReply{Log: logPosition{3, 20}, HasLostData: true}
	testCases := []struct {
		name            string
		own             *probeReply
		peers           map[uint32]*probeReply
		mayOmit         bool
		expectedMayVote bool
		expectedMinLog  logPosition
	}{
		{
			name: "all answer", own: short, peers: map[uint32]*probeReply{2: short, 3: long}, mayOmit: false, expectedMayVote: true,
			expectedMinLog: long.Log,
		},
		{
			name: "one is missing", own: short, peers: map[uint32]*probeReply{2: short}, mayOmit: false, expectedMayVote: false,
			expectedMinLog: short.Log,
		},
		{
			name: "one is omitted", own: short, peers: map[uint32]*probeReply{2: short}, mayOmit: true, expectedMayVote: true,
			expectedMinLog: short.Log,
		},
		{
			name: "own data is lost", own: damaged, peers: map[uint32]*probeReply{2: short, 3: short}, mayOmit: true,
			expectedMayVote: false, expectedMinLog: short.Log,
		},
		{
			name: "damaged log is ignored", own: short, peers: map[uint32]*probeReply{2: short, 3: damaged}, mayOmit: false,
			expectedMayVote: true, expectedMinLog: short.Log,
		},
		{
			name: "minority is intact", own: short, peers: map[uint32]*probeReply{2: damaged, 3: damaged}, mayOmit: true,
			expectedMayVote: false, expectedMinLog: logPosition{},
		},
	}
	for _, testCase := range testCases {
		if minLog, mayVote := decideElection(testCase.own, testCase.peers, 3, testCase.mayOmit); mayVote != testCase.expectedMayVote ||
			minLog != testCase.expectedMinLog {
			t.Errorf("%s: decideElection = %v, %t, expected %v, %t", testCase.name, minLog, mayVote, testCase.expectedMinLog,
				testCase.expectedMayVote)
		}
	}
}
