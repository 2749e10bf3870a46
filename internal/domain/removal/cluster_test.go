package removal_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/config"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/domain/scrub"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/service/daemon"
	nodeservice "ringstore/internal/service/node"
	"ringstore/internal/storage"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

const nodeCount = 13

// testCluster is a simulated cluster with one partition per policy, one bucket, and the controllers' state machine.
type testCluster struct {
	*registertest.Cluster
	t          *testing.T
	controller *statetest.Driver
	policy     ring.Policy
	partition  ring.PartitionID
	bucket     catalog.BucketID

	gateway, administrator *registertest.Client
	objects                *object.Service
	daemons                map[ring.NodeID]*sim.Process
	audits                 map[ring.NodeID]*scrub.Audit
	removalDelay           time.Duration
	contents               map[string][]byte
	writeCount             int
	// movedContents is contents at the last random move.
	movedContents map[string][]byte

	isControllerDown      bool
	unreturnedPermitCount int
	// requestedByteCount is the largest that a request for a permit has stated for one bucket.
	requestedByteCount uint64
	// onPermit runs in the node's task between the permit and the commit.
	onPermit func(node *sim.Process)
	// beforePermit runs there between the evidence and the permit.
	beforePermit func(node *sim.Process)
}

func newTestCluster(t *testing.T, seed uint64, policy ring.Policy) *testCluster {
	c := &testCluster{
		t: t, policy: policy, partition: ring.MakePartitionID(policy, 0), daemons: map[ring.NodeID]*sim.Process{}, contents: map[string][]byte{},
		audits:     map[ring.NodeID]*scrub.Audit{},
		controller: statetest.NewDriver(t, nodeCount, 1, "checkpoint-interval=4s", "purge-grace=20s", "lifecycle-day=20s"),
	}
	c.Cluster = registertest.NewCluster(registertest.Options{
		Seed: seed, Machine: &object.Machine{}, OnStart: c.startServers, Catalog: catalogtest.Options{NodeCount: nodeCount, PartitionCount: 1},
	})
	t.Cleanup(c.Close)
	c.createBucket()
	c.gateway, c.administrator = c.NewClient(rpc.RoleGateway), c.NewClient(rpc.RoleAdmin)
	c.objects = object.NewService(c.gateway.Environment, c.gateway.Records, c.gateway.Blobs)
	return c
}

func runForPolicies(t *testing.T, test func(c *testCluster)) {
	t.Parallel()
	for policy := range ring.Policy(ring.PolicyCount) {
		t.Run(policy.String(), func(t *testing.T) { test(newTestCluster(t, 1, policy)) })
	}
}

func (c *testCluster) createBucket() {
	c.bucket = c.requireCommand(state.Command{
		ChangeBucket: &controlapi.BucketChange{Create: &controlapi.BucketCreation{Tenant: 1, Name: "bucket", Policy: c.policy}},
	}).Bucket
}

func (c *testCluster) startServers(node *registertest.Node) {
	objects, disks := object.NewService(node.Environment, node.Records, node.Blobs), []register.Disk{node.Disk}
	controller := controllerClient{c, node.Process, node.ID}
	dependencies := nodeservice.Dependencies{
		Environment: node.Environment, Controller: controller, Blobs: node.Blobs, Records: node.Records, Objects: objects, Disks: disks,
		GetUsage: func(catalog.BucketID) (listing.Usage, error) {
			return listing.Usage{ObjectCount: int64(len(c.contents))}, nil
		},
	}
	repairs, err := nodeservice.NewRepairServer(dependencies, node.Server)
	c.requireNoError(err)
	repairs.Register(node.Mux)
	node.Mux.SetBudget(repairs.Budget)
	node.Disk.Blobs.OnCorruptCopy = func(blob.Address, error) {}
	c.audits[node.ID] = testutil.MustSucceed(nodeservice.RegisterJobs(dependencies, node.Server, repairs, node.Mux)).Audit
}

// replaceDaemon kills the daemon of a node, and returns a process with its identity.
func (c *testCluster) replaceDaemon(id ring.NodeID) *registertest.Client {
	if previous := c.daemons[id]; previous != nil {
		previous.Kill()
	}
	peer := c.NewPeer(rpc.Peer{Role: rpc.RoleDaemon, ID: uint32(id)}, nil)
	c.daemons[id] = peer.Process
	return peer
}

func (c *testCluster) startDaemon(id ring.NodeID) {
	peer := c.replaceDaemon(id)
	daemon.Start(peer.Environment, daemon.Options{
		Node: id, Roles: config.ListDaemonRoles(), Controller: controllerClient{c, peer.Process, id},
		RemovalDelay: c.removalDelay, Logger: slog.New(slog.DiscardHandler),
	})
}

func (c *testCluster) startDaemons() {
	for _, node := range c.Nodes {
		c.startDaemon(node.ID)
	}
}

func (c *testCluster) stopDaemons() {
	for _, node := range c.Nodes {
		c.replaceDaemon(node.ID)
	}
}

func (c *testCluster) getPlacement() ring.Placement {
	return catalogtest.GetPlacement(c.Map(), c.partition)
}

func (c *testCluster) getNodeID(position int) ring.NodeID {
	return ring.NodeID(c.getPlacement().Current[position])
}

func swapPositions(list ring.List, first, second int) ring.List {
	swapped := slices.Clone(list)
	swapped[first], swapped[second] = list[second], list[first]
	return swapped
}

func (c *testCluster) pauseNode(id ring.NodeID) {
	c.Node(id).Process.Pause()
	c.requireCommand(state.Command{Tick: &state.Tick{DownNodes: []ring.NodeID{id}}})
}

func (c *testCluster) resumeNode(id ring.NodeID) {
	c.Node(id).Process.Resume()
	c.requireCommand(state.Command{Tick: &state.Tick{UpNodes: []ring.NodeID{id}}})
}

// restartNode repeats in the state machine the revision that registertest publishes.
func (c *testCluster) restartNode(id ring.NodeID) {
	device := c.Map().FindDevice(ring.DeviceID(id))
	c.Restart(id)
	c.controller.ConfirmDevice(device.ID,
		c.controller.StartDevice(device.ID, controlapi.Position{Incarnation: device.Incarnation}).Incarnation, 0)
}

// movePartition commits the move once its records and, if daemons run, its blobs have arrived.
func (c *testCluster) movePartition(target ring.List) {
	c.requireCommand(c.makeEpochCommand(c.policy, c.getPlacement().Current, target))
	client := c.NewClient(rpc.RoleDaemon)
	c.waitUntil("the records have moved", func() bool {
		return c.runTask(client.Process, func() error { return client.Records.SynchronizeMove(c.getPlacement()) }) == nil
	})
	c.World.RunFor(10 * time.Second)
	c.requireCommand(c.makeEpochCommand(c.policy, target, nil))
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func requireEqual[Value comparable](c *testCluster, name string, actual, expected Value) {
	c.t.Helper()
	if actual != expected {
		c.t.Fatalf("%s=%+v, expected %+v", name, actual, expected)
	}
}

func (c *testCluster) runTask(process *sim.Process, task func() error) (err error) {
	c.t.Helper()
	requireEqual(c, "has_returned", process.Run(time.Hour, func() { err = task() }), true)
	return err
}

func callGateway[Output any](c *testCluster, call func() (Output, error)) (output Output) {
	c.t.Helper()
	c.requireNoError(c.runTask(c.gateway.Process, func() (err error) { output, err = call(); return err }))
	return output
}

func (c *testCluster) makeTarget(name string) object.Target {
	return object.Target{Bucket: c.bucket, Name: name, Authorizer: registertest.Authorizer{}}
}

func makeName(index int) string { return fmt.Sprintf("key-%03d", index) }

func makePayload(contents []byte) object.Payload {
	return object.Payload{Reader: bytes.NewReader(contents), Size: int64(len(contents))}
}

// putObject writes unique contents. Every fourth blob is too large to be inline.
func (c *testCluster) putObject(name string) {
	c.t.Helper()
	contents := fmt.Appendf(nil, "write-%04d", c.writeCount)
	c.writeCount++
	if c.writeCount%4 == 0 {
		contents = bytes.Repeat(contents, 7000)
	}
	c.contents[name] = contents
	callGateway(c, func() (object.PutOutput, error) {
		return c.objects.Put(object.PutInput{Target: c.makeTarget(name), Payload: makePayload(contents)})
	})
}

func (c *testCluster) putObjects(count int) {
	c.t.Helper()
	for index := range count {
		c.putObject(makeName(index))
	}
}

func (c *testCluster) deleteObject(name string) {
	c.t.Helper()
	delete(c.contents, name)
	callGateway(c, func() (object.DeleteOutput, error) {
		return c.objects.Delete(object.DeleteInput{Target: c.makeTarget(name)})
	})
}

func (c *testCluster) deleteObjects() {
	for _, name := range slices.Sorted(maps.Keys(c.contents)) {
		c.deleteObject(name)
	}
}

// checkContents reads the first keyCount keys, and requires the deleted ones to be absent.
func (c *testCluster) checkContents(keyCount int) {
	c.t.Helper()
	for index := range keyCount {
		var actual bytes.Buffer
		callGateway(c, func() (int64, error) {
			output, err := c.objects.Get(object.GetInput{Target: c.makeTarget(makeName(index))})
			if object.GetCode(err) == object.CodeNoSuchKey {
				return 0, nil
			} else if err != nil {
				return 0, err
			}
			defer output.Body.Close()
			return output.Body.WriteTo(&actual)
		})
		if expected := c.contents[makeName(index)]; !bytes.Equal(actual.Bytes(), expected) {
			c.t.Fatalf("key=%s has contents=%.10q, expected %.10q", makeName(index), actual.Bytes(), expected)
		}
	}
}

// inventory counts what the disks hold, without asking a node.
type inventory struct{ liveCount, trashedCount, recordCount int }

func (c *testCluster) listCopies(id ring.NodeID) (copies []blob.CopyInfo) {
	c.requireNoError(c.Node(id).Disk.Blobs.ScanCopies(c.partition, "", "", func(info blob.CopyInfo) bool {
		copies = append(copies, info)
		return true
	}))
	return copies
}

func (c *testCluster) readInventory() (found inventory) {
	for _, node := range c.Nodes {
		for _, info := range c.listCopies(node.ID) {
			if info.Header.TrashedAt == 0 {
				found.liveCount++
			} else {
				found.trashedCount++
			}
		}
		iterator, err := node.Store.NewIterator([]byte{storage.PrefixRecord}, []byte{storage.PrefixRecord + 1})
		c.requireNoError(err)
		for isValid := iterator.SeekGE([]byte{storage.PrefixRecord}); isValid; isValid = iterator.Next() {
			found.recordCount++
		}
		c.requireNoError(iterator.Close())
	}
	return found
}

// makeInventory converts counts of blobs and keys to counts of copies.
func (c *testCluster) makeInventory(liveCount, trashedCount, keyCount int) inventory {
	return inventory{liveCount * c.policy.CopyCount(), trashedCount * c.policy.CopyCount(), keyCount * c.policy.QuorumSize()}
}

func (c *testCluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for start := c.World.Now(); !isDone(); c.World.RunFor(time.Second) {
		if c.World.Now().Sub(start) > 5*time.Minute {
			c.t.Fatalf("timeout waiting until %s: inventory=%+v refusals=%+v", description, c.readInventory(), c.queryLog(removal.ActionRefused, ""))
		}
	}
}

func (c *testCluster) waitForInventory(expected inventory) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("inventory=%+v", expected), func() bool { return c.readInventory() == expected })
}

func (c *testCluster) requireStableInventory(expected inventory) {
	c.t.Helper()
	c.World.RunFor(time.Minute)
	requireEqual(c, "inventory", c.readInventory(), expected)
}

func (c *testCluster) corruptCopy(id ring.NodeID) blob.Address {
	info := c.listCopies(id)[0]
	address := blob.Address{Partition: c.partition, Owner: info.Owner, CopyID: info.Header.CopyID()}
	requireEqual(c, "is_corrupted", c.Node(id).Store.CorruptBlob(address.StorageKey(), 0), true)
	return address
}

func callAsAdministrator[Output any](c *testCluster, id ring.NodeID, call func(removal.Client) (Output, error)) (output Output) {
	c.t.Helper()
	c.requireNoError(c.runTask(c.administrator.Process, func() (err error) {
		output, err = call(removal.Client{Environment: c.administrator.Environment, Node: id})
		return err
	}))
	return output
}

func (c *testCluster) queryLog(action removal.Action, reason removal.Reason) (entries []removal.Entry) {
	for _, node := range c.Nodes {
		if !node.Process.IsPaused() {
			entries = append(entries, callAsAdministrator(c, node.ID, func(client removal.Client) (*removal.LogPage, error) {
				return client.QueryLog(removal.LogQuery{Action: action, Reason: reason, Limit: removal.MaxLogLimit})
			}).Entries...)
		}
	}
	return entries
}

// countRequests returns the counts, by method name, of all later requests.
func (c *testCluster) countRequests() map[string]int {
	counts := map[string]int{}
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		counts[method.Name]++
		return 0, false
	}
	return counts
}
