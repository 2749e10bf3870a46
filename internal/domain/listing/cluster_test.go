package listing

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/testing/sim"
	"ringstore/internal/testing/sim/simtest"
	"ringstore/internal/transport/rpc"
)

const (
	testNodeCount      = 5
	testPartitionCount = 8
	testBucket         = catalogtest.HotBucket
)

func formatName(index int) string { return fmt.Sprintf("key-%07d", index) }

func makeObjectSummary(size int64) object.Summary {
	return object.Summary{
		Current: &object.CurrentVersion{VersionID: "null", Size: size, ETag: "d41d8cd98f00b204e9800998ecf8427e", LastModified: sim.StartTime},
	}
}

// encodeTestState and summarizeTestState replace the record format of package object.
func encodeTestState(summary object.Summary) register.State {
	value := table.MakeEntry(version.Version{}, summary)
	return register.State{Value: value, IsTombstone: value.IsTombstone()}
}

func summarizeTestState(state register.State) (object.Summary, error) {
	return table.DecodeSummary(state.Value)
}

func newTestFeeder(environment catalog.Environment, router register.Router, records register.Records) *Feeder {
	feeder := NewFeeder(environment, router, records)
	feeder.summarize = summarizeTestState
	return feeder
}

// listSizes pages through the bucket, and fails if a name is repeated or out of order.
func listSizes(client *Client, pageSize int) (map[string]int64, error) {
	sizes, lastName := map[string]int64{}, ""
	for query := (Query{Bucket: testBucket, MaxKeys: pageSize}); ; {
		page, err := client.ListObjects(query)
		for _, listed := range page.Objects {
			if listed.Name <= lastName {
				return nil, fmt.Errorf("name=%q follows name=%q", listed.Name, lastName)
			}
			sizes[listed.Name], lastName = listed.Size, listed.Name
		}
		query.Marker = page.NextMarker
		if !page.IsTruncated {
			return sizes, err
		}
	}
}

func compareSizes(sizes, expected map[string]int64) error {
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(sizes)), slices.Sorted(maps.Keys(expected))) {
		if sizes[name] != expected[name] {
			return fmt.Errorf("name=%q is listed with size=%d, expected %d (0 is absent)", name, sizes[name], expected[name])
		}
	}
	return nil
}

// checkIndex compares the listing and the usage of the bucket with expected.
func checkIndex(client *Client, expected map[string]int64) error {
	sizes, err := listSizes(client, 97)
	if err != nil {
		return err
	}
	expectedUsage := Usage{ObjectCount: int64(len(expected))}
	if err := compareSizes(sizes, expected); err != nil {
		return err
	}
	for _, size := range expected {
		expectedUsage.ByteCount += size
	}
	usage, err := client.GetUsage(testBucket)
	if err == nil && usage != expectedUsage {
		err = fmt.Errorf("usage=%+v, expected %+v", usage, expectedUsage)
	}
	return err
}

type testNode struct {
	process *sim.Process
	feeder  *Feeder
	server  *Server
}

// testCluster runs Feeders, Servers and a Client on model partitions.
type testCluster struct {
	t          testing.TB
	world      *sim.World
	network    *sim.Network
	publisher  *sim.Publisher
	options    ServerOptions
	partitions []*modelPartition
	// nodes is indexed by device ID.
	nodes   [testNodeCount + 1]testNode
	gateway *sim.Process
	client  *Client
	// answers holds the events of the writes at each device. A restart sets them, as a connection reset ends the wait of a gateway.
	answers [testNodeCount + 1][]*sched.Event
	// sizes holds the size, which is never 0, of each current object.
	sizes map[string]int64

	modifyFailureCode                                      rpc.Code
	modifyFailureRate, confirmFailureRate                  float64
	readCount, visitCount, indexWriteCount, indexByteCount int
	// isFull refuses the writes that may not use the reserve.
	isFull bool
	// readErr fails every read of object records.
	readErr error
	// writeDelay is added to each Modify that has keys.
	writeDelay time.Duration
}

func newTestCluster(t testing.TB, seed uint64, splitThreshold int) *testCluster {
	world := sim.NewWorld(seed)
	t.Cleanup(world.Close)
	c := &testCluster{
		t: t, world: world, network: sim.NewNetwork(world), options: ServerOptions{splitThreshold}, sizes: map[string]int64{},
		gateway:   world.NewProcess(),
		publisher: sim.NewPublisher(world, catalogtest.NewMap(catalogtest.Options{NodeCount: testNodeCount, PartitionCount: testPartitionCount})),
	}
	for index := range testPartitionCount {
		c.partitions = append(c.partitions, &modelPartition{id: ring.MakePartitionID(ring.Hot, index)})
		placement, _ := c.publisher.Latest().FindPlacement(c.partitions[index].id)
		c.partitions[index].electDevice(placement.Primaries()[0])
	}
	for index := range testNodeCount {
		c.startNode(ring.DeviceID(index + 1))
	}
	environment, _ := sim.NewEnvironment(c.gateway, c.network, c.publisher, rpc.Peer{Role: rpc.RoleDaemon, ID: 1}, nil)
	c.client = NewClient(environment, modelAccess{cluster: c, process: c.gateway}, nil)
	return c
}

func (c *testCluster) startNode(device ring.DeviceID) {
	access, mux := modelAccess{cluster: c, process: c.world.NewProcess()}, rpc.NewMux()
	environment, _ := sim.NewEnvironment(access.process, c.network, c.publisher, rpc.NodePeer(ring.NodeID(device)), mux)
	c.nodes[device] = testNode{
		access.process, newTestFeeder(environment, access, access), NewServer(environment, access, access, mux, c.options),
	}
	c.nodes[device].server.summarize = summarizeTestState
}

// electDevice publishes all keys, as a new coordinator does with those above the checkpoint.
func (c *testCluster) electDevice(partitionIndex int, device ring.DeviceID) {
	c.partitions[partitionIndex].electDevice(device)
	c.nodes[device].feeder.PublishKeys(ring.MakePartitionID(ring.Hot, partitionIndex), c.partitions[partitionIndex].records.Keys())
}

func (c *testCluster) restartNode(device ring.DeviceID) {
	c.nodes[device].process.Kill()
	for _, answer := range c.answers[device] {
		answer.Set()
	}
	c.startNode(device)
	for index, partition := range c.partitions {
		if partition.latest.Ballot.Device == device {
			c.electDevice(index, device)
		}
	}
}

func (c *testCluster) locateKey(key catalog.Key) (ring.PartitionID, *modelPartition, testNode) {
	placement, err := c.publisher.Latest().Locate(key)
	if err != nil {
		panic(err)
	}
	partition := c.partitions[placement.Partition.Index()]
	return placement.Partition, partition, c.nodes[partition.latest.Ballot.Device]
}

// runTask runs task on the gateway.
func (c *testCluster) runTask(task func() error) {
	c.t.Helper()
	runTask(c.t, c.gateway, task)
}

func runTask(t testing.TB, process *sim.Process, task func() error) {
	t.Helper()
	var err error
	if isFinished := process.Run(time.Hour, func() { err = task() }); !isFinished || err != nil {
		t.Fatalf("is_finished=%t error=%v", isFinished, err)
	}
}

// writeSummary returns how long the Feeder delayed the write. It runs on a task of the gateway.
func (c *testCluster) writeSummary(name string, summary object.Summary) time.Duration {
	key, start := catalog.MakeObjectKey(testBucket, name), c.world.Now()
	id, partition, node := c.locateKey(key)
	delete(c.sizes, name)
	if summary.Current != nil {
		c.sizes[name] = summary.Current.Size
	}
	var isAnswered sched.Event
	device := partition.latest.Ballot.Device
	c.answers[device] = append(c.answers[device], &isAnswered)
	node.feeder.PublishRecord(id, register.Entry{Key: key, Record: partition.storeState(key, encodeTestState(summary))},
		node.process.Now(), func(bool) { isAnswered.Set() })
	isAnswered.Wait(c.gateway, c.gateway.Now().Add(4*maxClientDelay))
	return c.world.Now().Sub(start)
}

func (c *testCluster) writeConcurrently(count int, write func(index int)) {
	c.runTask(func() error {
		sched.ForEach(c.gateway, count, 32, write)
		return nil
	})
}

func (c *testCluster) writeSequence(count int) {
	c.writeConcurrently(count, func(index int) { c.writeSummary(formatName(index), makeObjectSummary(int64(index+1))) })
}

func (c *testCluster) checkIndex() {
	c.t.Helper()
	c.runTask(func() error { return checkIndex(c.client, c.sizes) })
}

// countLiveRecords counts the live index records whose suffix starts with tag.
func (c *testCluster) countLiveRecords(tag string) (count int) {
	for _, partition := range c.partitions {
		partition.records.Scan(func(key catalog.Key, record *register.Record) bool {
			if key.Kind() == catalog.KindIndex && record.IsLive() {
				if _, suffix := key.Shard(); suffix[:len(tag)] == tag {
					count++
				}
			}
			return true
		})
	}
	return count
}

func (c *testCluster) readHeader(shard uint64) header {
	key, stored := shardKey{testBucket, shard}.makeHeaderKey(), header{Next: boundary{Name: table.EndOfNames}}
	_, partition, _ := c.locateKey(key)
	if record, exists := partition.records.Get(key); exists {
		if err := decodeState(&record.State, &stored); err != nil {
			c.t.Fatal(err)
		}
	}
	return stored
}

// countOrphanedRecords counts the live index records outside the shards that the root reaches.
func (c *testCluster) countOrphanedRecords() (count int) {
	isReachable := map[catalog.Key]bool{}
	for start := rootOnlyMap[0]; start.Name != table.EndOfNames; start = c.readHeader(start.Shard).Next {
		isReachable[shardKey{testBucket, start.Shard}.makeHeaderKey().Owner()] = true
	}
	for _, partition := range c.partitions {
		partition.records.Scan(func(key catalog.Key, record *register.Record) bool {
			if key.Kind() == catalog.KindIndex && record.IsLive() && !isReachable[key.Owner()] {
				count++
			}
			return true
		})
	}
	return count
}

func (c *testCluster) sumBacklogs() (count int) {
	for _, node := range c.nodes[1:] {
		count += node.feeder.Backlog()
	}
	return count
}

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	simtest.RunDeterministicTests(m)
}
