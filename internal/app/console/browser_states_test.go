//go:build browser

package console

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/service/admin"
	"ringstore/internal/transport/rpc"
)

// mockConsole serves the page with documents that a test sets. Its status is fresh unless isOutage.
type mockConsole struct {
	*Server
	mutex     sync.Mutex
	status    controlapi.Status
	isOutage  bool
	documents map[string]any
	// pauseResults holds the answer to each request to pause.
	pauseResults chan error
}

func openMockConsole(t *testing.T) (*mockConsole, *page) {
	large := makeLargeOverview()
	m := &mockConsole{Server: newDetachedServer(), status: *large.Status.Status, pauseResults: make(chan error)}
	m.documents = map[string]any{
		"daemons": []admin.Daemon{}, "removals/log": admin.RemovalLog{Entries: []admin.RemovalEntry{}, SilentNodes: []string{}},
		"node/partitions": affectedPartitions{70, []partitionState{{"cold/7", 4}, {"hot/1", 3}, {"hot/2", 3}}},
		"partition":       admin.Partition{Name: "hot/2", HasQuorum: true, PossibleLoss: register.LossNone, Current: []admin.Position{}},
	}
	m.status.ReferenceTime = 1e12
	mux := http.NewServeMux()
	mux.Handle("/", m.newHandler())
	mux.Handle("POST /api/removals/pause", endpoint(func(request *http.Request) (any, error) {
		select {
		case err := <-m.pauseResults:
			return struct{}{}, err
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
	}))
	mux.HandleFunc("GET /api/{path...}", func(response http.ResponseWriter, request *http.Request) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if !m.isOutage {
			large.Status.Status, large.Rebalance.RemainingCount = &m.status, m.status.HeldPartitionCount
			large.Drains = admin.ListDrains(&m.status)
			m.sampler.latest, m.sampler.statusAt, m.sampler.statusRequestedAt = large, time.Now(), time.Now()
		}
		m.documents["overview"] = m.sampler.getOverview()
		m.requireSession(func(*http.Request) (any, error) {
			document := m.documents[request.PathValue("path")]
			err, _ := document.(error)
			return document, err
		}).ServeHTTP(response, request)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	m.url = server.URL + "/"
	p := openPage(t, m.CreateLoginURL())
	p.waitForText("#zones", "node-")
	return m, p
}

func (m *mockConsole) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func TestBrowserShowsNodeStatesAndUpdatesDialogs(t *testing.T) {
	m, p := openMockConsole(t)
	p.clickElement("#zones button[value='1']")
	p.waitForText("#details", `State\s+up`)
	m.update(func() {
		nodes := m.status.Nodes
		nodes[0].IsDown, nodes[0].IsUnreachable = true, true
		nodes[1].AwaitsApproval, nodes[2].UnreachablePeers = true, []string{nodes[3].Name}
		nodes[3].Repair = controlapi.RepairState{SilentRoles: []string{"purger"}, UnservedRoles: []string{"purger"}}
		nodes[4].Repair.SilentRoles = []string{"purger"}
		polled := jobs.NodeStatus{DaemonSeenAt: m.status.ReferenceTime}
		m.documents["daemons"] = []admin.Daemon{
			{Node: nodes[5].Name, NodeStatus: polled}, {Node: nodes[3].Name, NodeStatus: polled}, {Node: nodes[4].Name, NodeStatus: polled},
		}
		m.status.HasHeldMoves, m.status.HeldPartitionCount, m.status.Redundancy.UnsurveyedPartitionCount = true, 17, 1234
	})
	p.waitForText("#details", `State\s+unreachable`)
	p.waitForText("#details", `70 affected partitions, the worst 3.*2 or more down\s+cold/7.*1 holder down\s+hot/1 hot/2`)
	p.clickElement("#details button[value='hot/2']")
	p.waitForText("#details", `Partition hot/2.*Quorum\s+present`)
	p.clickElement("#details button")
	p.waitForText("#zones .zone", `^Unhealthy.*unreachable.*down.*down.*links down.*awaits approval.*daemon silent`)
	p.waitForText("#daemons", `silent.*taken over.*running`)
	p.waitForText("#rebalance", `held by an abort.*Remaining\s+17.*Held\s+17`)
	p.waitForText("#totals", `≥ 0\s+0 lost, 1,234 partitions not surveyed`)
	p.saveScreenshot("states")
}

func TestBrowserNamesSlowNodesAndDevices(t *testing.T) {
	m, p := openMockConsole(t)
	var node controlapi.NodeStatus
	m.update(func() {
		nodes := m.status.Nodes
		nodes[0].Devices[0].ID = 1
		nodes[0].Slowness = []controlapi.Slowness{
			{Cause: "cpu", Delay: 80 * time.Millisecond, PeerDelay: 300 * time.Microsecond},
			{Cause: "disk", Device: nodes[0].Devices[0].ID, Delay: time.Second, PeerDelay: 2 * time.Millisecond},
		}
		nodes[1].Slowness = []controlapi.Slowness{{Cause: "network", Delay: 9 * time.Millisecond}}
		node = nodes[0]
	})
	p.waitForText("#zones", `slow cpu.*slow network`)
	p.clickElement("#zones button[value='1']")
	p.waitForText("#details", `Slow\s+cpu 80.0 ms, its peers 0.3 ms; disk `+node.Devices[0].Name+` 1000.0 ms, its peers 2.0 ms`)
}

func TestBrowserShowsDrainUntilNodeIsSafeToSwitchOff(t *testing.T) {
	m, p := openMockConsole(t)
	setRemovedDevice := func(isDrained bool) {
		m.update(func() {
			devices := []controlapi.DeviceStatus{{Name: "disk0", IsRemoved: true, IsDrained: isDrained}}
			m.status = controlapi.Status{Nodes: []controlapi.NodeStatus{{ID: 1, Name: "node-0", HasHeartbeat: true, Devices: devices}}}
		})
	}
	setRemovedDevice(false)
	p.waitForText("#rebalance", `draining.*node-0 is NOT safe to switch off`)
	setRemovedDevice(true)
	p.waitForText("#rebalance", `idle.*node-0 is safe to switch off`)
}

func TestBrowserShowsPausesAndOutages(t *testing.T) {
	m, p := openMockConsole(t)
	m.update(func() {
		jobStatuses := []jobs.JobStatus{{LastPassAt: m.status.ReferenceTime}}
		status := jobs.NodeStatus{DaemonSeenAt: m.status.ReferenceTime, Daemon: jobs.DaemonStatus{Jobs: jobStatuses}}
		m.documents["daemons"] = []admin.Daemon{{Node: m.status.Nodes[0].Name, NodeStatus: status}}
	})
	p.waitForText("#daemons", `running.*\b\d s ago`)
	m.update(func() {
		m.isOutage, m.sampler.statusAt, m.sampler.statusRequestedAt = true, time.Time{}, time.Now().Add(-10*time.Minute)
	})
	p.waitForText("#verdict", "Unknown")
	p.waitForText("#daemons", `silent.*10 min ago`)
	p.clickElement("#pause")
	p.waitForText("#removal-state", "pausing…")
	m.pauseResults <- rpc.Errorf(rpc.CodeUnavailable, "no leader")
	p.waitForText("#control-error", "not confirmed.*no leader")
	m.update(func() { m.isOutage = false })
	p.waitForText("#control-error", "^$")

	// No status shows this pause, so the page relies on the confirmation, and only until a newer status arrives.
	m.update(func() { m.isOutage = true })
	p.clickElement("#pause")
	m.pauseResults <- nil
	p.waitForText("#removal-state", "paused")
	m.update(func() { m.isOutage = false })
	p.waitForText("#removal-state", "running")

	m.sessions.mutex.Lock()
	m.sessions.sessions[0].expiresAt = time.Now()
	m.sessions.mutex.Unlock()
	p.waitForText("#login", "The session has ended")
	p.submitForm("#login", testToken)
	p.clickElement("#logout")
	p.waitForText("#login", `Log in\s*$`)
}

func TestBrowserShowsObjectsAndRemovalsOnANarrowScreen(t *testing.T) {
	m, p := openMockConsole(t)
	p.runActions(chromedp.EmulateViewport(390, 800))
	location := admin.ObjectLocation{
		Bucket: "cold", Key: coldKey, Policy: "cold", GetStatus: 404, GetAnswer: "NoSuchKey: the current version is a delete marker",
		NoncurrentCount: 2, ExtentCount: 1, VerifiedCopyCount: 12, ExpectedCopyCount: 12, MissingCopies: []admin.StoredCopy{},
		RecordNodes: []string{"node-1"}, SilentNodes: []string{},
	}
	for index := range 12 {
		location.Copies = append(location.Copies, admin.StoredCopy{Node: "node-1", Role: "primary", FragmentIndex: &index, State: "verified"})
	}
	m.update(func() {
		m.documents["object"] = location
		m.documents["removals/log"] = admin.RemovalLog{SilentNodes: []string{}, CompleteSince: new(time.Unix(1e9, 0)),
			Entries: []admin.RemovalEntry{
				{
					Node: "node-1", Action: removal.ActionTrashed, Reason: removal.ReasonGarbage, Bucket: "hot", Key: markupKey,
					Epoch: 3, Partition: "hot/1",
				},
				{Node: "node-2", Action: removal.ActionRemoved, Reason: removal.ReasonAbandoned, Bucket: "cold", Key: coldKey, Epoch: 3},
			}}
	})
	p.submitForm("#locate-form", "cold", "key")
	p.waitForText("#location", `GET 404 NoSuchKey.*12 of 12 fragments.*as of 2001-09-09.*The current version is a delete marker`)
	p.expectTrue(`!document.querySelector("#location header .ok")`)

	location.GetStatus, location.GetAnswer, location.Health, location.VerifiedCopyCount = 200, "OK", repair.Degraded, 11
	location.Copies, location.MissingCopies = location.Copies[:11], []admin.StoredCopy{
		{Node: "node-9", FragmentIndex: new(11), State: "missing"},
	}
	m.update(func() { m.documents["object"] = location })
	p.submitForm("#locate-form", "cold", "key")
	p.waitForText("#location", `GET 200 OK.*degraded: 11 of 12 fragments.*fragment 11\s+missing\s+node-9.*fragment 0`)

	p.submitForm("#log-form")
	p.waitForText("#removal-log", `Bytes of a write that failed.*Bytes that the key no longer uses.*\(garbage-blob\)`)
	p.waitForText("#log-summary", "complete since 2001-09-09")
	p.expectTrue(
		`[...document.querySelectorAll("#removal-log td, #location .badge")].every((cell) => cell.getBoundingClientRect().right <= 390)`,
	)
	p.expectTrue(`zones.scrollHeight <= zones.clientHeight && zones.querySelector(".node").matches(".critical")`)
	p.expectTrue("document.documentElement.scrollWidth <= 390")
	p.saveScreenshot("narrow-states")
}
