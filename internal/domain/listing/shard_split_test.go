package listing

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

var seedFactor = flag.Int("seed-factor", 1, "multiplies the number of seeds of the fault simulations")

func runSeeds(t *testing.T, seedCount int, run func(t *testing.T, seed uint64)) {
	for seed := range uint64(seedCount * *seedFactor) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func TestAscendingNamesSplitWithFewCopies(t *testing.T) {
	t.Parallel()
	const objectCount, splitThreshold = 20000, 4000
	c := newTestCluster(t, 1, splitThreshold)
	// The rate of writes determines how many arrive during a split, and are copied.
	c.network.MaxDelay = 5 * time.Millisecond
	c.writeSequence(objectCount)
	c.checkIndex()
	// Each entry is written to the log and to a block.
	maxByteCount := objectCount * len(encodeTestState(makeObjectSummary(1)).Value) * 2 * 5 / 4
	if shardCount := c.countLiveRecords(headerTag); shardCount < 4 || c.indexByteCount > maxByteCount || c.indexWriteCount > objectCount/20 {
		t.Errorf("shard_count=%d index_byte_count=%d index_write_count=%d, expected at least 4, at most %d and at most %d",
			shardCount, c.indexByteCount, c.indexWriteCount, maxByteCount, objectCount/20)
	}
}

func TestSplitOfOversizedShardMovesBoundedCount(t *testing.T) {
	t.Parallel()
	var blocks []blockReference
	for index := range 10 {
		blocks = append(blocks, blockReference{First: fmt.Sprint(index), EntryCount: 100})
	}
	for maxMovedCount, expected := range map[int]string{230: "8", 900: "5"} {
		if name := newDirectory(blocks).findSplitName(maxMovedCount); name != expected {
			t.Errorf("max_moved_count=%d: name=%q, expected %q", maxMovedCount, name, expected)
		}
	}
}

// checkStableNames fails if a listing that succeeds lacks one of the objects that never change.
func checkStableNames(t *testing.T, client *Client, stable map[string]int64) {
	sizes, err := listSizes(client, 17)
	if err != nil && rpc.GetCode(err) != rpc.CodeUnavailable {
		t.Errorf("listing failed: %v", err)
	}
	for name, size := range stable {
		if err == nil && sizes[name] != size {
			t.Errorf("stable name=%q is listed with size=%d, expected %d", name, sizes[name], size)
		}
	}
}

func (c *testCluster) injectFault() {
	device, partitionIndex := ring.DeviceID(c.world.Random.IntN(testNodeCount)+1), c.world.Random.IntN(testPartitionCount)
	switch process := c.nodes[device].process; c.world.Random.IntN(8) {
	case 0:
		c.restartNode(device)
	case 1:
		process.Pause()
		c.world.Schedule(c.world.DrawDuration(2*time.Second), process.Resume)
	case 2, 3:
		c.electDevice(partitionIndex, device)
	default:
		c.partitions[partitionIndex].reclaimIndexTombstones()
	}
}

func TestSplitsUnderFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 12)
		c.writeSequence(40)
		c.world.RunFor(2 * time.Second)
		stable, isRunning := maps.Clone(c.sizes), true
		c.modifyFailureRate, c.network.LossRate, c.network.StallRate, c.network.MaxStall = 0.03, 0.005, 0.005, 5*time.Second
		c.confirmFailureRate = 0.02
		c.modifyFailureCode = []rpc.Code{rpc.CodeUnavailable, rpc.CodeNoSpace}[seed%2]
		c.network.DuplicationRate, c.network.IsIdempotent = 0.05, func(*rpc.Descriptor) bool { return true }
		c.world.TaskStallRate, c.world.MaxTaskStall = 0.01, 100*time.Millisecond
		startLoad(t, c.gateway, c.client, stable, &isRunning, func(name string, summary object.Summary) { c.writeSummary(name, summary) })
		for range 100 {
			c.world.RunFor(c.world.DrawDuration(400 * time.Millisecond))
			c.injectFault()
		}
		isRunning, c.modifyFailureRate, c.network.LossRate, c.network.StallRate, c.confirmFailureRate = false, 0, 0, 0, 0
		c.world.RunFor(20 * time.Second)
		c.checkIndex()
		c.client = NewClient(c.client.Environment, c.client.router, nil)
		c.checkIndex()
		if boundaryCount := c.countLiveRecords(boundaryTag); c.sumBacklogs() != 0 || boundaryCount < 8 {
			t.Errorf("backlog=%d boundary_count=%d, expected 0 and at least 8", c.sumBacklogs(), boundaryCount)
		}
		c.world.RunFor(10 * time.Second)
		if orphanedCount := c.countOrphanedRecords(); orphanedCount != 0 {
			t.Errorf("orphaned_count=%d, expected 0: splits have left garbage", orphanedCount)
		}
		c.runTask(c.checkMovedEntriesAreErased)
	})
}

// checkMovedEntriesAreErased reads the log and the blocks of each shard.
func (c *testCluster) checkMovedEntriesAreErased() error {
	for start := rootOnlyMap[0]; start.Name != table.EndOfNames; start = c.readHeader(start.Shard).Next {
		key, stored := shardKey{testBucket, start.Shard}, c.readHeader(start.Shard)
		_, partition, _ := c.locateKey(key.makeHeaderKey())
		store := shardStore{runtime: c.gateway, coordinator: modelCoordinator{modelAccess{cluster: c, process: c.gateway}, partition, partition.latest.Ballot}, key: key}
		entries, _, err := store.replayLog(stored.Compacted.LogStart)
		listed, directoryErr := store.readDirectory(stored.Compacted)
		if err = errors.Join(err, directoryErr); err != nil {
			return err
		}
		for index := 0; listed.entryCount > 0 && index < len(listed.blocks); index++ {
			var reader table.BlockReader
			block, readErr := store.readBlock(nil, &listed.blocks[index])
			for err = reader.Reset(block); reader.Value != nil; err = reader.Advance() {
				entries.InsertEntry(string(reader.Name), reader.Value)
			}
			if err = errors.Join(readErr, err); err != nil {
				return err
			}
		}
		if last, _ := entries.Items.Max(); last.Name >= stored.Next.Name {
			return fmt.Errorf("%v holds name=%q, expected only names below %q", key, last.Name, stored.Next.Name)
		}
	}
	return nil
}

// drawWrite returns a PUT or a DELETE of one of 400 names that lie between those of writeSequence(40).
func drawWrite(random uint64, size int64) (string, object.Summary) {
	name := fmt.Sprintf("%s/%d", formatName(int(random%40)), random/40%10)
	if random/400%3 == 0 {
		return name, object.Summary{}
	}
	return name, makeObjectSummary(size)
}

// startLoad starts tasks that write and list while *isRunning is true.
func startLoad(
	t *testing.T, runtime sched.Runtime, client *Client, stable map[string]int64, isRunning *bool, write func(string, object.Summary),
) {
	for index := range 10 {
		runtime.Go(func() {
			for size := int64(1); *isRunning; size++ {
				if index < 2 {
					checkStableNames(t, client, stable)
				} else {
					write(drawWrite(runtime.Uint64(), size))
				}
				runtime.Sleep(sched.Jitter(runtime, 25*time.Millisecond))
			}
		})
	}
}

// partialRouter finds no coordinator for the partitions that hasQuorum rejects.
type partialRouter struct {
	register.Router
	hasQuorum func(ring.PartitionID) bool
}

func (r partialRouter) FindCoordinator(partition ring.PartitionID, deadline time.Time) (catalog.Route, error) {
	if !r.hasQuorum(partition) {
		return catalog.Route{}, rpc.Errorf(rpc.CodeUnavailable, "partition=%v has no quorum", partition)
	}
	return r.Router.FindCoordinator(partition, deadline)
}

func TestSplitAvoidsPartitionWithoutQuorum(t *testing.T) {
	t.Parallel()
	const splitThreshold = 16
	c := newTestCluster(t, 1, splitThreshold)
	rootPartition, _, _ := c.locateKey(shardKey{testBucket, rootShard}.makeHeaderKey())
	// The first other partition that a Server calls is that of a target. It never has a quorum.
	var unavailable *ring.PartitionID
	for _, node := range c.nodes[1:] {
		node.server.router = partialRouter{node.server.router, func(partition ring.PartitionID) bool {
			if unavailable == nil && partition != rootPartition {
				unavailable = &partition
			}
			return unavailable == nil || partition != *unavailable
		}}
	}
	c.writeSequence(20 * splitThreshold)
	c.world.RunFor(time.Minute)
	if unavailable == nil {
		t.Fatal("no split has called another partition")
	}
	shardCount := 0
	for start := rootOnlyMap[0]; start.Name != table.EndOfNames; start = c.readHeader(start.Shard).Next {
		shardCount++
		if target := c.readHeader(start.Shard).Target; target != (boundary{}) {
			t.Errorf("shard=%d still waits for target=%+v", start.Shard, target)
		}
	}
	if shardCount < 10 {
		t.Errorf("shard_count=%d, expected at least 10", shardCount)
	}
	c.checkIndex()
}

func TestShardEmptiedDuringChoiceOfTargetDoesNotSplit(t *testing.T) {
	t.Parallel()
	const objectCount = 100
	c := newTestCluster(t, 1, 16)
	c.writeSequence(20)
	c.world.RunFor(5 * time.Second)
	second := c.readHeader(rootShard).Next
	c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return 0, method == &listShardsMethod.Descriptor
	}
	c.writeSequence(objectCount)
	c.world.RunFor(5 * time.Second)
	c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		if method != &listShardsMethod.Descriptor {
			return 0, false
		}
		c.network.Intercept = nil
		c.gateway.Go(func() {
			for index := objectCount - 1; formatName(index) > second.Name; index-- {
				c.writeSummary(formatName(index), object.Summary{})
			}
			// The last commit has only the lowest name of the shard, which becomes the candidate for the split.
			c.gateway.Sleep(2 * commitDelay)
			c.writeSummary(second.Name, object.Summary{})
		})
		return attemptTimeout - time.Second, false
	}
	createCount := c.network.RequestCounts[&createMethod.Descriptor]
	c.world.RunFor(time.Minute)
	if count := c.network.RequestCounts[&createMethod.Descriptor] - createCount; count != 0 || len(c.sizes) >= 20 {
		t.Errorf("create_count=%d object_count=%d, expected 0 and under 20", count, len(c.sizes))
	}
	c.checkIndex()
	c.writeSequence(objectCount)
	c.checkIndex()
}

func TestShardWithLongNamesSplitsBySize(t *testing.T) {
	t.Parallel()
	const nameLength = 1000
	c := newTestCluster(t, 1, 0)
	c.writeConcurrently((splitByteThreshold+2*maxLogBytes)/nameLength, func(int) {
		c.writeSummary(fmt.Sprintf("%-*x", nameLength, c.gateway.Uint64()), makeObjectSummary(1))
	})
	c.world.RunFor(5 * time.Second)
	if c.readHeader(rootShard).Next.Name == table.EndOfNames {
		t.Errorf("the root shard has not split at entry_count=%d", len(c.sizes))
	}
	c.checkIndex()
}
