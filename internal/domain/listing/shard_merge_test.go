package listing

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/transport/rpc"
)

// deleteSequence deletes the names of writeSequence(count) from the name from on.
func (c *testCluster) deleteSequence(from string, count int) {
	c.writeConcurrently(count, func(index int) {
		if name := formatName(index); name >= from {
			c.writeSummary(name, object.Summary{})
		}
	})
}

func TestEmptiedShardsMergeIntoRoot(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 16)
		for count := 10; count <= 200; count += 10 {
			c.writeSequence(count)
			c.world.RunFor(time.Second)
		}
		c.world.RunFor(5 * time.Second)
		c.checkIndex()
		shardCount := c.countLiveRecords(headerTag)
		c.deleteSequence(c.readHeader(rootShard).Next.Name, 200)
		// A shard that a split has created empty merges at its first request.
		c.world.RunFor(5 * time.Second)
		c.checkIndex()
		c.world.RunFor(20 * time.Second)
		if remaining := c.countLiveRecords(headerTag) + c.countLiveRecords(boundaryTag) + c.countOrphanedRecords(); shardCount < 4 ||
			remaining != 1 {
			t.Errorf("shard_count=%d remaining_record_count=%d, expected at least 4, and only the header of the root", shardCount, remaining)
		}
		c.writeSequence(200)
		c.checkIndex()
	})
}

func TestPageAcrossMergeIsOrdered(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 16)
	for count := 10; count <= 100; count += 10 {
		c.writeSequence(count)
		c.world.RunFor(time.Second)
	}
	c.checkIndex()
	predecessor := c.readHeader(rootShard).Next.Shard
	absorbed := c.readHeader(predecessor).Next
	end := c.readHeader(absorbed.Shard).Next
	// One fan-out scans the absorbed shard before the merge, and its predecessor after it.
	c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		request, isScan := message.(*scanRequest)
		return 0, isScan && request.Address.Shard == predecessor
	}
	err := errors.New("the listing did not return")
	c.gateway.Go(func() { _, err = listSizes(c.client, MaxPageSize) })
	c.world.RunFor(time.Second)
	c.writeConcurrently(100, func(index int) {
		if name := formatName(index); name >= absorbed.Name && name < end.Name {
			c.writeSummary(name, object.Summary{})
		}
	})
	c.world.RunFor(3 * time.Second)
	if c.readHeader(predecessor).Next != end {
		t.Fatalf("next=%v, expected %v", c.readHeader(predecessor).Next, end)
	}
	c.writeConcurrently(1, func(int) { c.writeSummary(absorbed.Name+"-new", makeObjectSummary(1)) })
	c.network.Intercept = nil
	c.world.RunFor(callTimeout)
	if err != nil {
		t.Error(err)
	}
}

func TestDelayedUpdateDoesNotReviveKeyOfMergedShard(t *testing.T) {
	t.Parallel()
	const objectCount = 24
	c := newTestCluster(t, 1, 16)
	c.writeSequence(objectCount)
	c.world.RunFor(5 * time.Second)
	moved := c.readHeader(rootShard).Next.Name
	if moved == table.EndOfNames {
		t.Fatal("the root has not split")
	}
	root, _ := c.locateRoot()
	delayed := update{Name: moved, Value: encodeTestState(makeObjectSummary(1)).Value, Observed: root.latest}
	// The last name delays the merge until no Feeder would resend the tombstone of moved.
	c.writeSequence(objectCount + 1)
	c.deleteSequence(moved, objectCount)
	c.world.RunFor(5 * time.Second)
	c.deleteSequence(formatName(objectCount), objectCount+1)
	c.world.RunFor(5 * time.Second)
	if c.readHeader(rootShard).Next.Name != table.EndOfNames {
		t.Fatal("the root has not absorbed its successor")
	}
	c.runTask(func() error {
		_, err := callShard(c.client.caller, feedMethod, shardKey{testBucket, rootShard}, c.client.makeDeadline(callTimeout),
			func(_ *catalog.Map, address shardAddress) (*feedRequest, error) {
				return &feedRequest{Address: address, Updates: []update{delayed}}, nil
			})
		return err
	})
	c.checkIndex()
}

// writeWindow adds one name to a window of windowLength names that cycles through 120, and deletes its oldest.
func writeWindow(step int, write func(string, object.Summary)) {
	const nameCount, windowLength = 120, 40
	write(formatName((step+windowLength)%nameCount), makeObjectSummary(int64(step+1)))
	write(formatName(step%nameCount), object.Summary{})
}

func TestMergesHideNoWrite(t *testing.T) {
	t.Parallel()
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 4)
		c.runTask(func() error {
			for step := range 400 {
				writeWindow(step, func(name string, summary object.Summary) { c.writeSummary(name, summary) })
				if step%7 == 0 {
					// This name is in the range that is being merged.
					c.writeSummary(formatName((step+118)%120), makeObjectSummary(1))
				}
				if err := checkIndex(c.client, c.sizes); err != nil {
					return fmt.Errorf("after step %d: %w", step, err)
				}
				c.writeSummary(formatName((step+118)%120), object.Summary{})
			}
			return nil
		})
	})
}

// isUnpublished reports whether start names a shard that no Feeder or reader has reached.
func (c *testCluster) isUnpublished(start boundary) bool {
	for _, node := range c.nodes[1:] {
		if session := node.server.findSession(shardKey{testBucket, start.Shard}); session != nil && session.split.isPublished {
			return false
		}
	}
	return start.Name != table.EndOfNames
}

// One shard merges between the list of shards and the walk of each pass.
func TestRebuildFinishesWhileShardsMerge(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 4)
	for count := 4; count <= 120; count += 4 {
		c.writeSequence(count)
		c.world.RunFor(time.Second)
	}
	c.checkIndex()
	c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		next := c.readHeader(rootShard).Next
		if request, isRepair := message.(*repairRequest); !isRepair || request.Address.Shard != rootShard || next.Name == table.EndOfNames {
			return 0, false
		}
		end := c.readHeader(next.Shard).Next.Name
		for index := range 120 {
			if name := formatName(index); next.Name <= name && name < end {
				c.gateway.Go(func() { c.writeSummary(name, object.Summary{}) })
			}
		}
		return attemptTimeout * 3 / 4, false
	}
	c.rebuildIndex()
	c.checkIndex()
}

func TestMergesUnderFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		c, isRunning := newTestCluster(t, seed, 4), true
		c.modifyFailureRate, c.modifyFailureCode, c.confirmFailureRate = 0.03, rpc.CodeUnavailable, 0.02
		c.network.LossRate, c.network.StallRate, c.network.MaxStall = 0.001, 0.001, 5*time.Second
		c.network.DuplicationRate, c.network.IsIdempotent = 0.05, func(*rpc.Descriptor) bool { return true }
		step := 0
		for range 4 {
			c.gateway.Go(func() {
				for ; isRunning; c.gateway.Sleep(50 * time.Millisecond) {
					step++
					writeWindow(step, func(name string, summary object.Summary) { c.writeSummary(name, summary) })
				}
			})
		}
		for range 100 {
			c.world.RunFor(c.world.DrawDuration(400 * time.Millisecond))
			c.injectFault()
		}
		c.modifyFailureRate, c.network.LossRate, c.network.StallRate, c.confirmFailureRate = 0, 0, 0, 0
		if seed%3 == 0 {
			c.rebuildIndex()
		}
		isRunning = false
		c.world.RunFor(30 * time.Second)
		c.checkIndex()
		c.deleteSequence("", 120)
		c.world.RunFor(time.Minute)
		// A shard that a split has created empty merges at its first request, which is then part of this listing.
		wasUnpublished := c.isUnpublished(c.readHeader(rootShard).Next)
		c.checkIndex()
		if wasUnpublished {
			c.world.RunFor(time.Second)
		}
		if c.countLiveRecords(headerTag) != 1 || c.sumBacklogs() != 0 {
			t.Errorf("shard_count=%d backlog=%d, expected 1 and 0", c.countLiveRecords(headerTag), c.sumBacklogs())
		}
	})
}
