package removal

import (
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// transferFixture has a Server on every node. The embedded fixture uses that of node 1.
type transferFixture struct {
	*logFixture
	servers map[ring.NodeID]*Server
}

func newTransferFixture(t *testing.T) *transferFixture {
	f := &transferFixture{&logFixture{t: t}, map[ring.NodeID]*Server{}}
	f.Cluster = registertest.NewCluster(registertest.Options{OnStart: func(node *registertest.Node) {
		dependencies := Dependencies{Environment: node.Environment, Replicas: node.Server, Jobs: jobs.NewServer(node.Environment, node.ID, nil)}
		f.servers[node.ID] = testutil.MustSucceed(NewServer(dependencies, []register.Disk{node.Disk}))
		f.servers[node.ID].Register(node.Mux)
		f.server = f.servers[1]
	}})
	t.Cleanup(f.Close)
	return f
}

func (f *transferFixture) removeDevice(id ring.DeviceID) {
	f.Publisher.Publish(catalogtest.UpdateDevice(f.Map(), id, func(device *catalog.Device) { device.IsRemoved = true }))
	f.World.RunFor(time.Second)
}

// transferLog runs the steps that are due at node id, and returns the error of the last.
func (f *transferFixture) transferLog(id ring.NodeID) (err error) {
	f.Node(id).Process.Run(time.Hour, func() {
		for sender := (&logSender{device: f.servers[id].devices.ListValues()[0]}); sender.IsDue(f.Map()); {
			_, err = sender.RunStep(f.Map())
		}
	})
	return err
}

// listEntries returns the entries of all nodes but excluded.
func (f *transferFixture) listEntries(query LogQuery, excluded ring.NodeID) (entries []Entry) {
	for node := range f.Map().AllNodes() {
		if node.ID != excluded {
			f.Node(node.ID).Process.Run(time.Hour, func() {
				entries = append(entries, testutil.MustSucceed(f.servers[node.ID].handleQueryLog(rpc.Peer{}, &query)).Entries...)
			})
		}
	}
	return selectNewest(entries, query.Limit)
}

func TestLogOfARemovedDeviceOutlivesIt(t *testing.T) {
	t.Parallel()
	f := newTransferFixture(t)
	f.writeRoutineEntries(3000)
	expected := f.queryLog(LogQuery{}).Entries
	testutil.RequireNoError(t, f.transferLog(1))
	f.removeDevice(1)
	f.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method.ID == adoptMethod.ID
	}
	if err := f.transferLog(1); err == nil || len(f.queryLog(LogQuery{}).Entries) != len(expected) {
		t.Fatalf("error=%v, expected a failed transfer that keeps all entries", err)
	}
	f.Network.Intercept = nil
	f.Restart(1)
	f.World.RunFor(time.Minute)
	testutil.RequireNoError(t, f.transferLog(1))
	// Adopted entries move on with their origin.
	for id := ring.NodeID(2); id <= 3; id++ {
		f.removeDevice(ring.DeviceID(id))
		testutil.RequireNoError(t, f.transferLog(id))
	}
	actual := f.listEntries(LogQuery{Origin: 1, Limit: MaxLogLimit}, 1)
	if len(actual) != len(expected) || len(f.queryLog(LogQuery{}).Entries) != 0 {
		t.Fatalf("adopted entry_count=%d, expected %d and none on the removed device", len(actual), len(expected))
	}
	for index, entry := range expected {
		entry.Origin = 1
		if actual[index] != entry {
			t.Fatalf("entry=%+v, expected %+v", actual[index], entry)
		}
	}
	if others := f.listEntries(LogQuery{Origin: 2, Limit: 1}, 0); len(others) != 0 {
		t.Errorf("node 2 is the origin of entries=%+v", others)
	}
}

func TestIntentIsNotTransferredBeforeItsOutcome(t *testing.T) {
	t.Parallel()
	f := newTransferFixture(t)
	f.removeDevice(1)
	f.runTask(func() {
		testutil.MustSucceed(f.server.writeIntent([]Entry{{Action: ActionUnknown, Key: makeLogKey(1)}}))
	})
	for _, expectedCount := range []int{0, 1} {
		testutil.RequireNoError(t, f.transferLog(1))
		if entries := f.listEntries(LogQuery{Limit: 10}, 1); len(entries) != expectedCount {
			t.Errorf("adopted entries=%+v, expected %d", entries, expectedCount)
		}
		f.World.RunFor(3 * jobs.StepTimeout)
	}
}

func TestAdoptedEntriesHideNoNewerOne(t *testing.T) {
	t.Parallel()
	f := newTransferFixture(t)
	f.writeRoutineEntries(1)
	old := Entry{Time: 1, Origin: 2, Action: ActionTrashed, Reason: ReasonGarbage, Detail: strings.Repeat("x", 2000)}
	f.runTask(func() {
		for range 2 * logWindowSize / len(old.Detail) {
			testutil.MustSucceed(f.server.handleAdoptLog(rpc.NodePeer(2), &adoptRequest{[]Entry{old}}))
		}
	})
	if newest := f.listEntries(LogQuery{Limit: 1}, 0); len(newest) != 1 || newest[0].Key != makeLogKey(1) {
		t.Errorf("newest=%.200v, expected the device's own entry", newest)
	}
}
