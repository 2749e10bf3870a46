package daemon

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/budget"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/repair"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/replication/version"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/testing/sim"
	"ringstore/internal/transport/rpc"
)

const (
	testNodeCount = 13
	spareDevice   = testNodeCount + 1
	// putCopyCount is the key of countDaemonRequests for the copies in all puts.
	putCopyCount = "put_copy_count"
)

// testCluster is a simulated cluster with one partition per policy and a daemon beside each node. It
// plays the controllers.
type testCluster struct {
	*registertest.Cluster
	t         *testing.T
	policy    ring.Policy
	partition ring.PartitionID
	daemons   map[ring.NodeID]*sim.Process
	servers   map[ring.NodeID]*repair.Server
	reports   []controlapi.Report
	surveys   state.SurveyTable
	gateway   *registertest.Client
	objects   *object.Service
	inspector *repair.Inspector
	contents  map[string][]byte
	// bytesPerSecond is that of the daemons that start next.
	bytesPerSecond int
	// isSaturated makes each node's budget see clients that leave no processor idle.
	isSaturated bool
	// comparisonReportCount counts the reports of controlapi.SurveyRecordsCompared.
	comparisonReportCount int
}

func newTestCluster(t *testing.T, seed uint64, policy ring.Policy) *testCluster {
	return newTestClusterWithNodes(t, seed, policy, testNodeCount)
}

func newTestClusterWithNodes(t *testing.T, seed uint64, policy ring.Policy, nodeCount int) *testCluster {
	c := &testCluster{
		t: t, policy: policy, partition: ring.MakePartitionID(policy, 0),
		daemons: map[ring.NodeID]*sim.Process{}, servers: map[ring.NodeID]*repair.Server{}, contents: map[string][]byte{},
	}
	c.Cluster = registertest.NewCluster(registertest.Options{
		Seed: seed, Machine: &object.Machine{}, OnStart: c.startServer,
		Catalog: catalogtest.Options{
			NodeCount: nodeCount, SpareNodeCount: 1, PartitionCount: 1, Settings: []string{"checkpoint-interval=5s", "repair-after=2m"},
		},
	})
	t.Cleanup(c.Close)
	c.gateway = c.NewClient(rpc.RoleGateway)
	c.objects, c.inspector = newServices(c.gateway)
	c.restartDaemons()
	c.waitUntil("the first surveys", func() bool { return !slices.ContainsFunc(c.surveys[:], isUnsurveyed) })
	return c
}

func isUnsurveyed(surveys []controlapi.Survey) bool { return surveys == nil }

func runForPolicies(t *testing.T, test func(t *testing.T, c *testCluster)) {
	for _, policy := range []ring.Policy{ring.Hot, ring.Cold} {
		t.Run(policy.String(), func(t *testing.T) {
			t.Parallel()
			test(t, newTestCluster(t, 1, policy))
		})
	}
}

func newServices(client *registertest.Client) (*object.Service, *repair.Inspector) {
	objects := object.NewService(client.Environment, client.Records, client.Blobs)
	return objects, repair.NewInspector(client.Environment, client.Records, client.Blobs, objects)
}

func (c *testCluster) startServer(node *registertest.Node) {
	_, inspector := newServices(&node.Client)
	meter := &budget.NodeMeter{Environment: node.Environment, Node: node.ID, CountClientRequests: node.Server.CountClientRequests}
	nodeBudget := budget.New(node.Process, func(interval time.Duration) budget.Load {
		load := meter.MeasureLoad(interval)
		if c.isSaturated {
			load.ClientRate, load.IdleShare = 1000, 0
		}
		return load
	})
	node.Mux.SetBudget(nodeBudget)
	server, err := repair.NewServer(inspector, node.Server, []register.Disk{node.Disk}, reporter{testCluster: c, node: node.ID}, nodeBudget)
	if err != nil {
		c.t.Fatal(err)
	}
	server.Register(node.Mux)
	c.servers[node.ID] = server
}

// reporter implements repair.Reporter for one node.
type reporter struct {
	*testCluster
	node ring.NodeID
}

func (c reporter) ExchangeSurveys(exchange *controlapi.SurveyExchange) (*controlapi.SurveyList, error) {
	for _, report := range exchange.Reports {
		if report.Kind == controlapi.SurveyRecordsCompared {
			c.comparisonReportCount++
		}
	}
	c.surveys.ApplyReports(c.Map(), c.node, exchange.Reports, c.World.Now().UnixMilli())
	return c.surveys.ListSurveys(exchange.Queries), nil
}

func (c reporter) Report(report controlapi.Report) error {
	c.reports = append(c.reports, report)
	return nil
}

func makeDaemonPeer(id ring.NodeID) rpc.Peer { return rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(id)} }

func (c *testCluster) killDaemons() {
	for _, process := range c.daemons {
		process.Kill()
	}
}

func (c *testCluster) restartDaemons() {
	c.killDaemons()
	for _, node := range c.Nodes {
		peer := c.NewPeer(makeDaemonPeer(node.ID), nil)
		Start(peer.Environment, Options{
			Node: node.ID, Roles: []string{config.RoleReplicator, config.RoleReconstructor}, Logger: slog.New(slog.DiscardHandler),
			BytesPerSecond: c.bytesPerSecond,
		})
		c.daemons[node.ID] = peer.Process
	}
}

// limitDaemons restarts the daemons with a byte limit, under which they leave no partition to their nodes.
func (c *testCluster) limitDaemons() {
	c.bytesPerSecond = repair.DefaultBytesPerSecond
	c.restartDaemons()
}

func (c *testCluster) getPlacement() ring.Placement {
	return catalogtest.GetPlacement(c.Map(), c.partition)
}

func (c *testCluster) getNodeID(position int) ring.NodeID {
	return ring.NodeID(c.getPlacement().Current[position])
}

// stopNode kills a node and marks it down since the current time.
func (c *testCluster) stopNode(id ring.NodeID) {
	c.Kill(id)
	node := *c.Map().FindNode(id)
	node.IsDown, node.DownSince = true, c.World.Now().UnixMilli()
	c.Publisher.Publish(catalogtest.Apply(c.Map(), catalog.Delta{Nodes: []*catalog.Node{&node}}))
}

func (c *testCluster) runTask(process *sim.Process, task func() error) (err error) {
	c.t.Helper()
	if !process.Run(time.Hour, func() { err = task() }) {
		c.t.Fatal("task did not return")
	}
	return err
}

func (c *testCluster) requireSuccess(task func() error) {
	c.t.Helper()
	if err := c.runTask(c.gateway.Process, task); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) makeTarget(name string) object.Target {
	return object.Target{Bucket: catalogtest.HotBucket + catalog.BucketID(c.policy), Name: name, Authorizer: registertest.Authorizer{}}
}

func makePayload(contents []byte) object.Payload {
	return object.Payload{Reader: bytes.NewReader(contents), Size: int64(len(contents))}
}

// putObjects writes new keys. Every 16th object is too large to be inline.
func (c *testCluster) putObjects(count int) {
	c.t.Helper()
	for range count {
		name := fmt.Sprintf("key-%04d", len(c.contents))
		contents := []byte(name)
		if len(c.contents)%16 == 1 {
			contents = bytes.Repeat(contents, 10_000)
		}
		c.contents[name] = contents
		c.requireSuccess(func() error {
			_, err := c.objects.Put(object.PutInput{Target: c.makeTarget(name), Payload: makePayload(contents)})
			return err
		})
	}
}

func (c *testCluster) checkContents() {
	c.t.Helper()
	for _, name := range slices.Sorted(maps.Keys(c.contents)) {
		var actual bytes.Buffer
		c.requireSuccess(func() error {
			output, err := c.objects.Get(object.GetInput{Target: c.makeTarget(name)})
			if err == nil {
				defer output.Body.Close()
				_, err = output.Body.WriteTo(&actual)
			}
			return err
		})
		if !bytes.Equal(actual.Bytes(), c.contents[name]) {
			c.t.Fatalf("key=%q has wrong contents", name)
		}
	}
}

// inspectObjects reads every copy.
func (c *testCluster) inspectObjects() (all []repair.Object, err error) {
	err = c.runTask(c.gateway.Process, func() (err error) {
		for cursor := repair.FirstCursor; cursor != "" && err == nil; {
			cursor, err = c.inspector.InspectPage(c.getPlacement(), cursor, repair.ReadContents, func(objects []repair.Object) {
				all = append(all, objects...)
			})
		}
		return err
	})
	return all, err
}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for deadline := c.World.Now().Add(time.Minute); !isDone(); c.World.RunFor(time.Second) {
		if c.World.Now().After(deadline) {
			c.t.Fatalf("timeout: %s; statistics=%+v", description, c.sumStatistics())
		}
	}
}

// hasHealth reports whether the worst object has the expected health.
func (c *testCluster) hasHealth(expected repair.Health) bool {
	objects, err := c.inspectObjects()
	worst := repair.Complete
	for _, inspected := range objects {
		worst = max(worst, inspected.ComputeHealth(c.Map()))
	}
	return err == nil && worst == expected && len(objects) >= len(c.contents)
}

func (c *testCluster) requireHealth(expected repair.Health) {
	c.t.Helper()
	if !c.hasHealth(expected) {
		c.t.Fatalf("the worst object is not %v; statistics=%+v", expected, c.sumStatistics())
	}
}

func (c *testCluster) waitForHealth(expected repair.Health) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("health=", expected), func() bool { return c.hasHealth(expected) })
}

func (c *testCluster) waitForStatistics(expected controlapi.Statistics) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("expected %+v", expected), func() bool { return c.sumStatistics() == expected })
}

// sumStatistics returns the counts that the controllers would report.
func (c *testCluster) sumStatistics() controlapi.Statistics {
	var status controlapi.Status
	for id, server := range c.servers {
		if !c.Node(id).Process.IsKilled() {
			status.Statistics.Add(server.Statistics())
		}
	}
	// The partition of the other policy holds no objects, and counts as surveyed.
	m := *c.Map()
	m.Rings[1-c.policy] = nil
	c.surveys.AddToStatus(&m, &status)
	return status.Statistics
}

// waitForCheckpoint waits until the change index lists no key. Its timeout runs only once the coordinator forbids a deferral of the
// checkpoint, or the longest deferral has passed.
func (c *testCluster) waitForCheckpoint() {
	c.t.Helper()
	client := c.NewClient(rpc.RoleDaemon)
	isCheckpointed := func() (isEmpty bool) {
		return c.runTask(client.Process, func() error {
			page, err := client.Records.ListChanges(c.partition, version.Version{})
			isEmpty = err == nil && len(page.Keys) == 0
			return err
		}) == nil && isEmpty
	}
	deferralEndAt := c.World.Now().Add(c.Map().Settings.GetCheckpointDeferral())
	for c.World.Now().Before(deferralEndAt) && c.canDeferCheckpoint(client) {
		c.World.RunFor(time.Second)
	}
	c.waitUntil("checkpoint", isCheckpointed)
}

// canDeferCheckpoint asks the first primary, because no other coordinator defers a checkpoint.
func (c *testCluster) canDeferCheckpoint(client *registertest.Client) (canDefer bool) {
	return c.runTask(client.Process, func() error {
		work, err := client.Records.ListWork(c.getNodeID(0))
		canDefer = slices.ContainsFunc(work, func(w register.Work) bool { return w.Partition == c.partition && w.CanDefer })
		return err
	}) == nil && canDefer
}

// countDaemonRequests returns the counts, by method name, of the daemons' later requests.
func (c *testCluster) countDaemonRequests() map[string]int {
	counts := map[string]int{}
	c.Network.Intercept = func(from, _ rpc.Peer, method *rpc.Descriptor, request rpc.Message) (time.Duration, bool) {
		if from.Role == rpc.RoleDaemon {
			counts[method.Name]++
			if method.Name == "blob.put_copies" {
				counts[putCopyCount] += reflect.ValueOf(request).Elem().FieldByName("Copies").Len()
			}
		}
		return 0, false
	}
	return counts
}
