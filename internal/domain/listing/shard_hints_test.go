package listing

import (
	"fmt"
	"testing"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

const testAcceptDelay = 20 * time.Millisecond

// writeAnnounced is writeSummary for a proposal that is announced, and chosen after acceptDelay. A size of 0 deletes name.
func (c *testCluster) writeAnnounced(name string, size int64, acceptDelay time.Duration) time.Duration {
	key, summary := catalog.MakeObjectKey(testBucket, name), object.Summary{}
	if size != 0 {
		summary = makeObjectSummary(size)
	}
	id, partition, node := c.locateKey(key)
	partition.latest = partition.latest.Next()
	record, since := &register.Record{Version: partition.latest, State: encodeTestState(summary)}, node.process.Now()
	node.feeder.AnnounceProposal(key, record.Version)
	c.gateway.Sleep(acceptDelay)
	partition.records.Set(key, record)
	var isAnswered sched.Event
	chosenAt := c.world.Now()
	node.feeder.PublishRecord(id, register.Entry{Key: key, Record: record}, since, func(bool) { isAnswered.Set() })
	isAnswered.Wait(c.gateway, time.Time{})
	return c.world.Now().Sub(chosenAt)
}

// checkListed fails unless the listing of prefix shows name with expectedSize, where 0 is absent.
func (c *testCluster) checkListed(prefix, name string, expectedSize int64) error {
	var size int64
	for query, isTruncated := (Query{Bucket: testBucket, Prefix: prefix, MaxKeys: 3}), true; isTruncated; {
		page, err := c.client.ListObjects(query)
		if err != nil {
			return err
		}
		for _, listed := range page.Objects {
			if listed.Name == name {
				size = listed.Size
			}
		}
		query.Marker, isTruncated = page.NextMarker, page.IsTruncated
	}
	if size != expectedSize {
		return fmt.Errorf("name=%q is listed with size=%d, expected %d", name, size, expectedSize)
	}
	return nil
}

// newWarmCluster returns a cluster whose Feeders know the root shard, and a name whose Feeder is on another node.
func newWarmCluster(t *testing.T) (*testCluster, string) {
	c := newTestCluster(t, 1, 0)
	c.writeSequence(50)
	c.world.RunFor(10 * time.Second)
	return c, c.findRemoteName()
}

func TestHintsHideNoWrite(t *testing.T) {
	t.Parallel()
	const writerCount, nameCount, stepCount = 6, 8, 120
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, []int{0, 4, 4}[seed%3])
		electionRate, hintedCount := []float64{0, 0.05}[seed%2], 0
		c.runTask(func() error {
			return sched.TryEach(c.gateway, writerCount, writerCount, func(writer int) error {
				for step := range stepCount {
					// Each writer fills its range and empties it again, so that shards split and merge.
					prefix := fmt.Sprint(writer, "/")
					name, size := prefix+formatName(step%nameCount), int64((step/nameCount+1)%2*(step+1))
					acceptDelay := c.world.DrawDuration([]time.Duration{testAcceptDelay, 2 * maxHintAge}[max(c.world.Random.IntN(6)-4, 0)])
					if c.writeAnnounced(name, size, acceptDelay) == 0 {
						hintedCount++
					}
					for _, partition := range c.partitions {
						if c.world.DrawBool(electionRate) {
							placement, _ := c.publisher.Latest().FindPlacement(partition.id)
							partition.electDevice(placement.Primaries()[c.world.Random.IntN(ring.Hot.QuorumSize())])
						}
					}
					c.gateway.Sleep(c.world.DrawDuration(flushDelay / 2))
					if err := c.checkListed(prefix, name, size); err != nil {
						return fmt.Errorf("after step=%d: %w", step, err)
					}
				}
				return nil
			})
		})
		if hintedCount < writerCount*stepCount/4 {
			t.Errorf("hinted_count=%d, expected at least a quarter of the writes", hintedCount)
		}
		c.world.RunFor(time.Minute)
		if c.sumBacklogs() != 0 {
			t.Errorf("backlog=%d, expected 0", c.sumBacklogs())
		}
	})
}

func TestAnnouncedWriteWaitsForNoRequestAndCostsTwo(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.readCount, c.network.RequestCounts[&feedMethod.Descriptor] = 0, 0
	c.runTask(func() error {
		if delay := c.writeAnnounced(name, 99, testAcceptDelay); delay != 0 {
			return fmt.Errorf("simulated delay=%v after the record was chosen, expected 0", delay)
		}
		return nil
	})
	c.world.RunFor(time.Minute)
	eventCount := c.world.EventCount()
	c.world.RunFor(time.Hour)
	requestCount, idleEventCount := c.network.RequestCounts[&feedMethod.Descriptor], c.world.EventCount()-eventCount
	if requestCount != 2 || c.readCount+c.sumBacklogs() != 0 || idleEventCount != 0 {
		t.Errorf("request_count=%d read_count=%d backlog=%d idle_event_count=%d, expected 2 requests and nothing else",
			requestCount, c.readCount, c.sumBacklogs(), idleEventCount)
	}
	c.sizes[name] = 99
	c.checkIndex()
}

func TestHintNeedsNoObservation(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	_, partition, _ := c.locateKey(catalog.MakeObjectKey(testBucket, name))
	c.startNode(partition.latest.Ballot.Device)
	// A round trip fits into the accepts. The three that a first entry needs do not.
	c.network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		return testAcceptDelay * 3 / 4, false
	}
	c.runTask(func() error {
		if delay := c.writeAnnounced(name, 99, testAcceptDelay); delay != 0 {
			return fmt.Errorf("simulated delay=%v of the first write of a Feeder, expected 0", delay)
		}
		return c.checkListed("", name, 99)
	})
}

func TestHintOutlastsEntryOfEarlierWrite(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.runTask(func() error {
		c.writeAnnounced(name, 98, testAcceptDelay)
		// This page reads the first record while the shard holds the hint of the second.
		c.gateway.Go(func() {
			c.gateway.Sleep(testAcceptDelay)
			if err := c.checkListed("", name, 98); err != nil {
				t.Error(err)
			}
		})
		c.writeAnnounced(name, 99, 20*testAcceptDelay)
		c.sizes[name] = 99
		return checkIndex(c.client, c.sizes)
	})
}

func TestUsageCountsAnnouncedWrite(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.runTask(func() error {
		c.writeAnnounced(name, 0, testAcceptDelay)
		usage, err := c.client.GetUsage(testBucket)
		if expected := int64(len(c.sizes) - 1); err == nil && usage.ObjectCount != expected {
			err = fmt.Errorf("object_count=%d, expected %d", usage.ObjectCount, expected)
		}
		return err
	})
}

func TestSlowProposalDoesNotRelyOnHint(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.runTask(func() error {
		c.writeAnnounced(name, 99, 2*hintLifetime)
		return c.checkListed("", name, 99)
	})
}

func TestShardReadsHintOfStoppedFeeder(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.writeConcurrently(1, func(int) { c.writeAnnounced(name, 99, testAcceptDelay) })
	_, _, source := c.locateKey(catalog.MakeObjectKey(testBucket, name))
	source.process.Kill()
	c.world.RunFor(2 * hintLifetime)
	c.sizes[name] = 99
	c.checkIndex()
}

func TestUnreadableHintsDoNotBlockPages(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.readErr = rpc.Errorf(rpc.CodeUnavailable, "injected failure")
	isWriting := true
	c.runTask(func() error {
		defer func() { isWriting = false }()
		c.writeAnnounced(name, 99, testAcceptDelay)
		c.gateway.Go(func() {
			for isWriting {
				c.writeAnnounced(name, 99, testAcceptDelay)
			}
		})
		return c.checkListed("", name, 99)
	})
}

func TestHintsAreBoundedAndExpire(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	_, _, source := c.locateKey(catalog.MakeObjectKey(testBucket, name))
	for index := range 3 * maxHintCount {
		source.feeder.AnnounceProposal(catalog.MakeObjectKey(testBucket, fmt.Sprint("failed-", index)), version.Highest)
	}
	c.world.RunFor(maxHintAge / 2)
	_, rootNode := c.locateRoot()
	root := rootNode.server.findSession(shardKey{bucket: testBucket, id: rootShard})
	if hintCount := len(root.hints.byName); hintCount < maxHintCount || hintCount > 2*maxHintCount {
		t.Errorf("hint_count=%d, expected %d to %d", hintCount, maxHintCount, 2*maxHintCount)
	}
	c.runTask(func() error {
		c.writeAnnounced(name, 99, testAcceptDelay)
		c.sizes[name] = 99
		return checkIndex(c.client, c.sizes)
	})
	c.world.RunFor(2 * hintLifetime)
	if len(root.hints.byName)+len(source.feeder.announcements)+root.taskCount != 0 {
		t.Errorf("hint_count=%d announcement_count=%d task_count=%d, expected 0 each",
			len(root.hints.byName), len(source.feeder.announcements), root.taskCount)
	}
}

func TestCoordinatorAnnouncesProposal(t *testing.T) {
	t.Parallel()
	c, hintCount := newRegisterCluster(t, 1), 0
	c.Network.Intercept = func(_, _ rpc.Peer, _ *rpc.Descriptor, message rpc.Message) (time.Duration, bool) {
		if request, isFeed := message.(*feedRequest); isFeed && len(request.Updates) > 0 && request.Updates[len(request.Updates)-1].isHint() {
			hintCount++
		}
		return 0, false
	}
	const writeCount = 40
	runTask(t, c.gateway.Process, func() (err error) {
		for index := 0; index < writeCount && err == nil; index++ {
			err = c.writeSummary(formatName(index%10), makeObjectSummary(int64(index+1)))
			if err == nil {
				err = c.checkAgainstRecords()
			}
		}
		return err
	})
	if hintCount < writeCount/2 {
		t.Errorf("hint_count=%d, expected at least %d", hintCount, writeCount/2)
	}
}

// The timer abandons a hint for a shard that has been replaced since, and the change that waited for it goes to an idle stream.
func TestChangeOfAbandonedHintBecomesDurable(t *testing.T) {
	t.Parallel()
	const replacedShard = 99
	c, name := newWarmCluster(t)
	c.world.RunFor(time.Minute)
	key := catalog.MakeObjectKey(testBucket, name)
	partition, _, node := c.locateKey(key)
	f, waiting := node.feeder, &change{key: key, partition: partition}
	f.mutex.Lock()
	f.admitChangeLocked(waiting)
	replaced := f.activateStreamLocked(shardKey{testBucket, replacedShard})
	// Its zero route names no reachable device.
	replaced.isBusy, replaced.attempt = true, &feedAttempt{announcements: []*announcement{{key: key, isSent: true, published: waiting}}}
	f.unlockAndNotify()
	c.world.RunFor(time.Minute)
	if backlog := c.sumBacklogs(); backlog != 0 {
		t.Errorf("backlog=%d, expected 0", backlog)
	}
}

// writeWithoutEntry answers a write by its hint. Its entry and the reads of its record then fail.
func (c *testCluster) writeWithoutEntry(name string, size int64) {
	c.writeConcurrently(1, func(int) {
		c.writeAnnounced(name, size, testAcceptDelay)
		c.readErr = rpc.Errorf(rpc.CodeOverloaded, "injected overload")
		c.network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
			return 0, method == &feedMethod.Descriptor
		}
	})
}

func TestHintOutlastsOverloadedReads(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{hintLifetime / 2, 2 * hintLifetime} {
		c, name := newWarmCluster(t)
		c.writeWithoutEntry(name, 99)
		c.world.RunFor(duration)
		c.readErr = nil
		c.world.RunFor(hintLifetime)
		c.runTask(func() error { return c.checkListed("", name, 99) })
	}
}

// findRecordNode returns the node that coordinates the record of name.
func (c *testCluster) findRecordNode(name string) ring.NodeID {
	_, partition, _ := c.locateKey(catalog.MakeObjectKey(testBucket, name))
	return ring.NodeID(partition.latest.Ballot.Device)
}

func TestUnreadableHintEndsAfterVoterFailure(t *testing.T) {
	t.Parallel()
	for _, isMarkedDown := range []bool{true, false} {
		c, name := newWarmCluster(t)
		c.writeWithoutEntry(name, 99)
		if isMarkedDown {
			c.publisher.Publish(catalogtest.SetNodeDown(c.publisher.Latest(), c.findRecordNode(name), true))
		} else {
			c.nodes[c.findRecordNode(name)].process.Kill()
		}
		c.world.RunFor(hintLifetime)
		c.checkIndex()
	}
}

func TestWriteIsListedAfterLongOverload(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 99)
	c.world.RunFor(5 * time.Minute)
	c.runTask(func() error {
		if _, err := listSizes(c.client, MaxPageSize); err == nil {
			t.Errorf("a page succeeded although the record of name=%q is unreadable", name)
		}
		c.readErr = nil
		return c.checkListed("", name, 99)
	})
}

func TestHintOutlastsFalseSuspicions(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 99)
	for range 5 {
		c.network.FalseSuspicionRate = 1
		c.world.RunFor(maxClientDelay - time.Second)
		c.network.FalseSuspicionRate = 0
		c.world.RunFor(time.Second)
	}
	c.readErr = nil
	c.runTask(func() error { return c.checkListed("", name, 99) })
}

func (c *testCluster) findRootSession() *shard {
	root := shardKey{testBucket, rootShard}
	_, _, node := c.locateKey(root.makeHeaderKey())
	return node.server.findSession(root)
}

func TestEndedSessionKeepsHintDuringLongOverload(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 99)
	c.findRootSession().closeWithError(rpc.Errorf(rpc.CodeNoReply, "injected timeout of a commit"))
	c.world.RunFor(2 * handoverRetention)
	c.readErr = nil
	c.runTask(func() error { return c.checkListed("", name, 99) })
}

func TestUnreadableHintEndsWithItsBucket(t *testing.T) {
	t.Parallel()
	c, name := newWarmCluster(t)
	c.writeWithoutEntry(name, 98)
	session, deleted := c.findRootSession(), *c.publisher.Latest().FindBucket(testBucket)
	deleted.State = catalog.BucketDeleted
	c.publisher.Publish(catalogtest.Apply(c.publisher.Latest(), catalog.Delta{Buckets: []*catalog.Bucket{&deleted}}))
	c.world.RunFor(2 * hintLifetime)
	if count := len(session.hints.byName); count != 0 {
		t.Errorf("hint_count=%d, expected 0", count)
	}
}
