package controller

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"ringstore/internal/service/controller/raftstore"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/testutil"
)

// diskFault makes the syncs of one controller's log hang, or fail with err if that is set.
type diskFault struct {
	controllerID atomic.Uint32
	err          error
	hasHit       atomic.Bool
}

func (f *diskFault) configure(options *Options) {
	keepWholeLog(options)
	id := options.Credentials.Peer().ID
	options.stallTimeout = 3 * time.Second
	// Without real syncs, a busy machine stalls no other controller.
	options.syncFile = func(*os.File) error {
		for ; f.controllerID.Load() == id; time.Sleep(time.Millisecond) {
			f.hasHit.Store(true)
			if f.err != nil {
				return f.err
			}
		}
		return nil
	}
}

func TestLeaderWithStalledDiskIsReplacedAndReturns(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]*diskFault{"hung": {}, "full": {err: syscall.ENOSPC}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, fault.configure)
			defer fault.controllerID.Store(0)
			c.initialize(5, 16)
			ids := c.listByRole()
			fault.controllerID.Store(ids[0])
			c.waitForProbe(ids[1], ids[0], func(reply *probeReply) bool { return !reply.IsAdmitted && !reply.IsLeader })
			c.createBucket("footage")
			fault.controllerID.Store(0)
			c.waitForVoters(ids...)
			c.stopControllers(ids[1])
			c.requireBucket("footage")
		})
	}
}

// isolateFollower stops controllers 2 and 3, and returns the probe of controller 1 once it does not lead.
func (c *testCluster) isolateFollower() *probeReply {
	c.waitForVoters(1, 2, 3)
	c.stopControllers(2, 3)
	return c.waitForProbe(2, 1, func(reply *probeReply) bool { return !reply.IsLeader })
}

func TestRepeatedEntriesAfterInstalledSnapshotAreAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, keepWholeLog)
	probe := c.isolateFollower()
	transport, header := c.newRaftTransport(3, probe.GroupID)
	term, index, snapshot := probe.Term+10, probe.Log.Index+1000, state.New().Snapshot().Encode()
	testutil.RequireNoError(t, transport.InstallSnapshot("1", "1", &raft.InstallSnapshotRequest{
		RPCHeader: header, SnapshotVersion: raft.SnapshotVersionMax, Term: term, LastLogIndex: index, LastLogTerm: term,
		Configuration: raft.EncodeConfiguration(raftstore.MakeConfiguration(3)), ConfigurationIndex: raftstore.BootstrapIndex, Size: int64(len(snapshot)),
	}, new(raft.InstallSnapshotResponse), bytes.NewReader(snapshot)))
	request := &raft.AppendEntriesRequest{
		RPCHeader: header, Term: term, PrevLogEntry: index, PrevLogTerm: term, Entries: []*raft.Log{{Index: index + 1, Term: term}},
	}
	// The leader repeats a request whose reply is late.
	for attempt := range 2 {
		var response raft.AppendEntriesResponse
		testutil.RequireNoError(t, transport.AppendEntries("1", "1", request, &response))
		if !response.Success {
			t.Errorf("attempt=%d was rejected", attempt)
		}
	}
}

func TestConcurrentHeartbeatsNeverLowerTheTerm(t *testing.T) {
	t.Parallel()
	fault := new(diskFault)
	c := startCluster(t, 3, fault.configure)
	defer fault.controllerID.Store(0)
	probe := c.isolateFollower()
	transport, header := c.newRaftTransport(3, probe.GroupID)
	var heartbeats sync.WaitGroup
	sendHeartbeat := func(term uint64) {
		heartbeats.Go(func() {
			// Only the final term matters.
			_ = transport.AppendEntries("1", "1", &raft.AppendEntriesRequest{RPCHeader: header, Term: term}, new(raft.AppendEntriesResponse))
		})
	}
	fault.controllerID.Store(1)
	sendHeartbeat(probe.Term + 20)
	testutil.WaitUntil(t, testTimeout, "a write began", fault.hasHit.Load)
	// This heartbeat arrives while the higher term is being stored.
	sendHeartbeat(probe.Term + 10)
	time.Sleep(testElectionTimeout)
	fault.controllerID.Store(0)
	heartbeats.Wait()
	if term := c.waitForProbe(2, 1, func(*probeReply) bool { return true }).Term; term < probe.Term+20 {
		t.Errorf("term=%d, expected at least %d", term, probe.Term+20)
	}
}
