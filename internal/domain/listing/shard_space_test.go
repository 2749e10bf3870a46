package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

func formatLongName(index int) string { return fmt.Sprintf("%-1000d", index) }

func TestFullShardKeepsAcceptingDeletes(t *testing.T) {
	t.Parallel()
	const objectCount = maxMemtableBytes / 1000
	c := newTestCluster(t, 1, 0)
	c.isFull = true
	c.writeConcurrently(objectCount, func(index int) {
		c.gateway.Sleep(10 * time.Millisecond)
		key := catalog.MakeObjectKey(testBucket, formatLongName(index))
		if _, _, node := c.locateKey(key); !c.isWriteRefused(key.Name()) && !node.feeder.IsShardFull(key) {
			c.writeSummary(key.Name(), makeObjectSummary(1))
		}
	})
	refusedCount := 0
	// The tombstones alone exceed a memtable.
	c.writeConcurrently(objectCount, func(index int) {
		if c.isWriteRefused(formatLongName(index)) || refusedCount > 0 {
			refusedCount++
			return
		}
		c.writeSummary(formatLongName(index), object.Summary{})
	})
	if refusedCount != 0 {
		t.Fatalf("refused_count=%d of %d deletes, expected 0", refusedCount, objectCount)
	}
	c.checkIndex()
}

func TestFullShardAcceptsOnlyDeletes(t *testing.T) {
	t.Parallel()
	c := newObjectClusterWithCatalog(t, 1, catalogtest.Options{NodeCount: 9, PartitionCount: testPartitionCount})
	c.putObject("first")
	primaries := catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries()
	setFull := func(isFull bool) {
		for _, device := range primaries {
			c.Node(ring.NodeID(device)).Store.SetFull(isFull)
		}
	}
	uploadIDs := make([]string, 4*testPartitionCount)
	runTask(t, c.gateway.Process, func() error {
		for index := range uploadIDs {
			uploadIDs[index] = testutil.MustSucceed(c.objects.CreateUpload(object.CreateUploadInput{Target: makeTarget(fmt.Sprint(index))})).UploadID
		}
		return nil
	})
	// The shard commits the uploads, which would otherwise count towards commitThreshold.
	c.World.RunFor(5 * time.Second)
	setFull(true)
	var writtenName, refusedName string
	runTask(t, c.gateway.Process, func() error {
		for index := range 4 * commitThreshold * testPartitionCount {
			name := formatLongName(index)
			placement := testutil.MustSucceed(c.Map().Locate(catalog.MakeObjectKey(testBucket, name)))
			if !placement.HasQuorum(func(device ring.DeviceID) bool { return !c.Node(ring.NodeID(device)).Store.Status().IsFull }) {
				continue
			}
			_, err := c.objects.Put(object.PutInput{Target: makeTarget(name), Payload: makePayload()})
			if object.GetCode(err) == object.CodeSlowDown && len(c.sizes) > commitThreshold {
				refusedName = name
				return nil
			} else if err != nil {
				return err
			}
			c.sizes[name], writtenName = 1, name
			c.gateway.Process.Sleep(10 * time.Millisecond)
		}
		return fmt.Errorf("object_count=%d, and no PUT was refused", len(c.sizes))
	})
	runTask(t, c.gateway.Process, func() error {
		_, err := c.objects.Put(object.PutInput{Target: makeTarget(writtenName), Payload: makePayload()})
		if object.GetCode(err) != object.CodeSlowDown {
			t.Errorf("overwrite: error=%v, expected SlowDown", err)
		}
		c.checkPartsAreRefused(uploadIDs, writtenName)
		testutil.MustSucceed(c.objects.Delete(object.DeleteInput{Target: makeTarget(refusedName)}))
		_, err = c.objects.Delete(object.DeleteInput{Target: makeTarget(writtenName)})
		return err
	})
	delete(c.sizes, writtenName)
	c.checkIndex()
	setFull(false)
	c.World.RunFor(time.Minute)
	c.putObject(refusedName)
	c.checkIndex()
}

// checkPartsAreRefused sends a part to each upload in the partition of writtenName, and aborts all uploads.
func (c *objectCluster) checkPartsAreRefused(uploadIDs []string, writtenName string) {
	partition, partCount := testutil.MustSucceed(c.Map().Locate(catalog.MakeObjectKey(testBucket, writtenName))).Partition, 0
	for index, id := range uploadIDs {
		target := makeTarget(fmt.Sprint(index))
		if key := catalog.MakeObjectKey(testBucket, target.Name); testutil.MustSucceed(c.Map().Locate(key)).Partition == partition {
			before := testutil.MustSucceed(c.gateway.Records.ReadBatch(partition, []catalog.Key{key}, register.ReadOptions{}))[0].Record
			_, err := c.objects.UploadPart(object.UploadPartInput{Target: target, UploadID: id, PartNumber: 1, Payload: makePayload()})
			c.gateway.Process.Sleep(100 * time.Millisecond)
			after := testutil.MustSucceed(c.gateway.Records.ReadBatch(partition, []catalog.Key{key}, register.ReadOptions{}))[0].Record
			if object.GetCode(err) != object.CodeSlowDown || after.Version != before.Version {
				c.t.Errorf("part: error=%v record_version=%v, expected SlowDown and %v", err, after.Version, before.Version)
			}
			partCount++
		}
		testutil.RequireNoError(c.t, c.objects.AbortUpload(target, id))
	}
	if partCount == 0 {
		c.t.Errorf("no upload is in partition=%v", partition)
	}
}

// restartShardWithoutFeeders leaves the next session of the root shard only its records.
func (c *testCluster) restartShardWithoutFeeders() {
	for device := range ring.DeviceID(testNodeCount) {
		c.nodes[device+1].process.Kill()
		c.startNode(device + 1)
	}
	_, partition, _ := c.locateKey(shardKey{testBucket, rootShard}.makeHeaderKey())
	partition.electDevice(partition.latest.Ballot.Device)
}

func TestFullShardCommitsBeforeAPageOrAStop(t *testing.T) {
	t.Parallel()
	for name, commit := range map[string]func(*testCluster){
		"page": (*testCluster).checkIndex,
		"stop": func(c *testCluster) {
			_, _, node := c.locateKey(shardKey{testBucket, rootShard}.makeHeaderKey())
			node.process.Run(time.Minute, node.server.Drain)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 0)
			c.isFull = true
			c.writeSequence(8000)
			c.world.RunFor(5 * time.Second)
			c.writeConcurrently(100, func(index int) { c.writeSummary(formatName(index), object.Summary{}) })
			commit(c)
			c.restartShardWithoutFeeders()
			c.checkIndex()
		})
	}
}

func TestShardWithoutReserveRefusesOnlyPagesWithUncommittedChanges(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(50)
	c.checkIndex()
	c.modifyFailureRate, c.modifyFailureCode = 1, rpc.CodeNoSpace
	c.writeConcurrently(50, func(index int) { c.writeSummary(formatName(50+index), makeObjectSummary(1)) })
	c.runTask(func() error {
		if _, err := listSizes(c.client, MaxPageSize); err == nil {
			t.Error("a page has shown uncommitted changes")
		}
		// A page also reads the next key, to report whether it is truncated.
		page, err := c.client.ListObjects(Query{Bucket: testBucket, MaxKeys: 49})
		if len(page.Objects) != 49 {
			t.Errorf("listed_count=%d, expected 49", len(page.Objects))
		}
		return err
	})
	c.modifyFailureRate = 0
	c.world.RunFor(5 * time.Second)
	c.checkIndex()
}

// newLargeFullCluster has entryCount names of 1,000 bytes in the root shard.
func newLargeFullCluster(t *testing.T, entryCount int) *testCluster {
	c := newTestCluster(t, 1, 0)
	c.writeConcurrently(entryCount, func(index int) { c.writeSummary(formatLongName(index), makeObjectSummary(1)) })
	c.world.RunFor(5 * time.Second)
	c.isFull, c.indexByteCount = true, 0
	return c
}

func TestPagesDoNotLetAFullShardGrow(t *testing.T) {
	t.Parallel()
	const entryCount = 5000
	c := newLargeFullCluster(t, entryCount)
	isRefused := func(name string) bool {
		key := catalog.MakeObjectKey(testBucket, name)
		_, _, node := c.locateKey(key)
		return node.feeder.IsShardFull(key)
	}
	c.runTask(func() error {
		for index := range 3 * commitThreshold {
			if name := formatName(index); !isRefused(name) {
				c.writeSummary(name, makeObjectSummary(1))
				testutil.MustSucceed(c.client.ListObjects(Query{Bucket: testBucket, Prefix: name, MaxKeys: 1}))
			}
			c.gateway.Sleep(commitDelay)
		}
		return nil
	})
	if addedCount := len(c.sizes) - entryCount; addedCount > commitThreshold+2*testNodeCount {
		t.Errorf("added_count=%d, expected about %d", addedCount, commitThreshold)
	}
	c.isFull = false
	c.world.RunFor(2 * time.Second)
	for index := range 100 {
		if isRefused(formatName(index)) {
			t.Fatalf("name=%q is refused although the devices have space", formatName(index))
		}
	}
	c.restartShardWithoutFeeders()
	c.checkIndex()
}

func TestScatteredDeletesDoNotRewriteAFullShard(t *testing.T) {
	t.Parallel()
	const entryCount, deleteCount = 9000, 1500
	c := newLargeFullCluster(t, entryCount)
	c.writeConcurrently(deleteCount, func(index int) { c.writeSummary(formatLongName(index*entryCount/deleteCount), object.Summary{}) })
	c.world.RunFor(5 * time.Second)
	c.restartShardWithoutFeeders()
	c.checkIndex()
	if limit := deleteCount * 1100; c.indexByteCount > limit {
		t.Errorf("index_byte_count=%d from the reserve, expected at most %d", c.indexByteCount, limit)
	}
	c.isFull = false
	// The first write may only extend the tail of the log.
	for index := 0; index < 2 && c.countLiveRecords(string(logTag)) > 0; index++ {
		c.writeConcurrently(1, func(int) { c.writeSummary(formatLongName(index), makeObjectSummary(2)) })
		c.world.RunFor(5 * time.Second)
	}
	if count := c.countLiveRecords(string(logTag)); count != 0 {
		t.Errorf("log_record_count=%d with free space, expected 0 after the postponed compaction", count)
	}
	c.checkIndex()
}

func TestShardWithoutReserveRefusesNewKeys(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.writeSequence(50)
	c.checkIndex()
	key := catalog.MakeObjectKey(testBucket, "new")
	_, _, node := c.locateKey(key)
	c.modifyFailureRate, c.modifyFailureCode = 1, rpc.CodeNoSpace
	c.writeSequence(2 * commitThreshold)
	for _, expected := range []bool{true, false} {
		c.world.RunFor(5 * time.Second)
		if node.feeder.IsShardFull(key) != expected {
			t.Fatalf("is_full=%t, expected %t", !expected, expected)
		}
		c.modifyFailureRate = 0
	}
}

func TestIdleShardAcceptsWritesAfterSpaceIsFreed(t *testing.T) {
	t.Parallel()
	c := newLargeFullCluster(t, 2000)
	c.writeConcurrently(commitThreshold, func(index int) { c.writeSummary(formatLongName(index), makeObjectSummary(2)) })
	c.world.RunFor(time.Second)
	c.isFull = false
	c.world.RunFor(10 * time.Second)
	refusedCount := 0
	c.writeConcurrently(4*commitThreshold, func(index int) {
		c.gateway.Sleep(10 * time.Millisecond)
		key := catalog.MakeObjectKey(testBucket, formatName(index))
		if _, _, node := c.locateKey(key); node.feeder.IsShardFull(key) {
			refusedCount++
			return
		}
		c.writeSummary(key.Name(), makeObjectSummary(1))
	})
	if refusedCount != 0 {
		t.Errorf("refused_count=%d, expected 0", refusedCount)
	}
	c.checkIndex()
}

// fillRootShard fills the primaries of the root shard, and writes to one other partition until that refuses a PUT.
// It returns the names of that partition, of which the first ones exist.
func (c *objectCluster) fillRootShard(nameCount int) (names []string) {
	c.putObject("first")
	c.World.RunFor(5 * time.Second)
	for _, device := range catalogtest.GetPlacement(c.Map(), c.rootPartition).Primaries() {
		c.Node(ring.NodeID(device)).Store.SetFull(true)
	}
	var partition ring.PartitionID
	for index := 0; len(names) < nameCount; index++ {
		placement := testutil.MustSucceed(c.Map().Locate(catalog.MakeObjectKey(testBucket, formatLongName(index))))
		hasSpace := placement.HasQuorum(func(device ring.DeviceID) bool { return !c.Node(ring.NodeID(device)).Store.Status().IsFull })
		if hasSpace && (len(names) == 0 || placement.Partition == partition) {
			partition, names = placement.Partition, append(names, formatLongName(index))
		}
	}
	runTask(c.t, c.gateway.Process, func() error {
		for _, name := range names {
			_, err := c.objects.Put(object.PutInput{Target: makeTarget(name), Payload: makePayload()})
			if object.GetCode(err) == object.CodeSlowDown {
				break
			} else if err != nil {
				return err
			}
			c.sizes[name] = 1
			c.gateway.Process.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	if len(c.sizes) <= commitThreshold || len(c.sizes) > nameCount/2 {
		c.t.Fatalf("object_count=%d at the first refusal, expected %d to %d", len(c.sizes), commitThreshold+1, nameCount/2)
	}
	return names
}

// abandonWrite begins a write to name and abandons it.
func (c *objectCluster) abandonWrite(name string) register.Write {
	write := testutil.MustSucceed(c.gateway.Records.Begin(catalog.MakeObjectKey(testBucket, name), blob.Streamed))
	c.gateway.Records.Abandon(write)
	return write
}

func (c *objectCluster) isAbandoned(write register.Write) bool {
	return testutil.MustSucceed(c.gateway.Records.Read(write.Key, register.ReadOptions{WithHistory: true})).Record.IsAbandoned(write.ID)
}

func TestAbandonedWritesAreNotFedToAFullShard(t *testing.T) {
	t.Parallel()
	c := newObjectClusterWithCatalog(t, 1, catalogtest.Options{NodeCount: 9, PartitionCount: testPartitionCount})
	names := c.fillRootShard(3 * commitThreshold)
	c.checkIndex()
	c.World.RunFor(5 * time.Second)
	fedCount := 0
	c.Network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		if request, isFeed := message.(*feedRequest); isFeed {
			fedCount += len(request.Updates)
		}
		return 0, false
	}
	runTask(t, c.gateway.Process, func() error {
		var writes []register.Write
		for index := 0; index < len(names); index += 10 {
			writes = append(writes, c.abandonWrite(names[index]), c.abandonWrite(names[index]))
		}
		c.gateway.Process.Sleep(20 * time.Second)
		for index, write := range writes {
			if !c.isAbandoned(write) {
				t.Errorf("the write at index=%d is not abandoned", index)
			}
		}
		return nil
	})
	if fedCount != 0 {
		t.Errorf("fed_count=%d, expected 0", fedCount)
	}
	c.checkIndex()
}

// An abandonment replaces the entry of its key in the change index, from which a dropped change is fed again.
func TestAbandonmentWaitsForAChangeThatAFullShardLacks(t *testing.T) {
	t.Parallel()
	c := newObjectClusterWithCatalog(t, 1, catalogtest.Options{NodeCount: 9, PartitionCount: testPartitionCount})
	name := c.fillRootShard(3 * commitThreshold)[0]
	c.checkIndex()
	c.World.RunFor(5 * time.Second)
	var write register.Write
	c.Network.Intercept = dropFeedRequests
	runTask(t, c.gateway.Process, func() error {
		c.gateway.Process.Go(func() { testutil.MustSucceed(c.objects.Delete(object.DeleteInput{Target: makeTarget(name)})) })
		c.gateway.Process.Sleep(100 * time.Millisecond)
		write = c.abandonWrite(name)
		c.gateway.Process.Sleep(100 * time.Millisecond)
		if c.isAbandoned(write) {
			t.Error("the write is abandoned before the index has the delete")
		}
		return nil
	})
	c.Network.Intercept = nil
	c.World.RunFor(30 * time.Second)
	delete(c.sizes, name)
	c.checkIndex()
	runTask(t, c.gateway.Process, func() error {
		if !c.isAbandoned(write) {
			t.Error("the write is not abandoned after 30 s")
		}
		return nil
	})
}

// The deletes exceed the size of the blocks, but each new session resets reserveByteCount.
func TestEmptiedFullShardCompactsAfterRestart(t *testing.T) {
	t.Parallel()
	const entryCount, batchSize = 2000, 1500
	for _, hasRestart := range []bool{false, true} {
		c := newLargeFullCluster(t, entryCount)
		// The first batch includes absent names, so that the last one removes entries.
		for _, firstIndex := range []int{batchSize, 0} {
			if hasRestart {
				c.restartShardWithoutFeeders()
			}
			c.writeConcurrently(batchSize, func(index int) { c.writeSummary(formatLongName(firstIndex+index), object.Summary{}) })
			c.world.RunFor(5 * time.Second)
		}
		c.checkIndex()
		c.world.RunFor(time.Minute)
		blockCount, logRecordCount := c.countLiveRecords(string(blockTag)), c.countLiveRecords(string(logTag))
		t.Logf("has_restart=%t entry_count=%d block_count=%d log_record_count=%d", hasRestart, len(c.sizes), blockCount, logRecordCount)
		if hasRestart {
			testutil.ExpectFailure(t, "an empty shard keeps its blocks and its log on full devices", blockCount > 0 && logRecordCount > 0)
		} else if blockCount != 0 {
			t.Errorf("block_count=%d without a restart, expected 0", blockCount)
		}
	}
}
