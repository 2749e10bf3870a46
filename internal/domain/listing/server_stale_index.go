package listing

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// The rebuild of a partition may lose records of objects or of shards. The index of a bucket is stale from that order until it has
// been rebuilt too, which a record of its root shard states. No page is served meanwhile.

// maxRebuildCount is the limit of index rebuilds in progress in one rebuildQueue.
const maxRebuildCount = 2

// rebuildQueue holds the buckets whose indexes a Server is rebuilding or will rebuild. Server.mutex guards buckets.
type rebuildQueue struct {
	buckets map[catalog.BucketID]bool
	permits *sched.Semaphore
}

func newRebuildQueue(runtime sched.Runtime) *rebuildQueue {
	return &rebuildQueue{buckets: map[catalog.BucketID]bool{}, permits: sched.NewSemaphore(runtime, maxRebuildCount)}
}

// findStaleEpoch returns the epoch of the latest rebuild order that may have lost records of bucket, or that of its recovery, or 0.
func findStaleEpoch(m *catalog.Map, bucket catalog.BucketID) ring.Epoch {
	described := m.FindBucket(bucket)
	if described == nil {
		return 0
	}
	// The feeds have discarded the changes of a dropped bucket.
	recoveredEpoch := ring.Epoch(described.RecoveredEpoch)
	for _, order := range slices.Backward(m.RebuildOrders) {
		if order.LastBucket < bucket {
			break
		}
		if policy := order.Partition.Policy(); policy == ring.Hot || policy == described.Policy {
			return max(order.Epoch, recoveredEpoch)
		}
	}
	return recoveredEpoch
}

// isKnownRebuilt reports whether the index of bucket is known to have been rebuilt since staleEpoch.
func (c *Client) isKnownRebuilt(bucket catalog.BucketID, staleEpoch ring.Epoch) bool {
	known, _ := c.rebuiltEpochs.Load(bucket)
	rebuiltEpoch, _ := known.(ring.Epoch)
	return rebuiltEpoch >= staleEpoch
}

// waitUntilRebuilt precedes each scan under m, and fails if the index stays stale.
func (t *traversal) waitUntilRebuilt(m *catalog.Map) error {
	staleEpoch := findStaleEpoch(m, t.bucket)
	if t.acceptsStaleIndex || t.isKnownRebuilt(t.bucket, staleEpoch) {
		return nil
	}
	return t.sendRebuiltEpoch(checkRebuiltMethod, t.bucket, staleEpoch, sched.Earliest(t.deadline, t.makeDeadline(maxClientDelay)))
}

func (c *Client) sendRebuiltEpoch(
	method *rpc.Method[*rebuiltRequest, *rpc.Empty], bucket catalog.BucketID, epoch ring.Epoch, deadline time.Time,
) error {
	_, err := callShard(c.caller, method, shardKey{bucket, rootShard}, deadline,
		func(_ *catalog.Map, address shardAddress) (*rebuiltRequest, error) {
			return &rebuiltRequest{address, epoch}, nil
		})
	if err == nil {
		c.rebuiltEpochs.Store(bucket, epoch)
	}
	return err
}

// raiseRebuiltEpoch stores epoch unless the stored one is as high, and returns the higher.
func (s shardStore) raiseRebuiltEpoch(epoch ring.Epoch) (ring.Epoch, error) {
	var stored rebuiltState
	var decodeErr error
	err := s.modifyKeys([]catalog.Key{s.key.makeKey(rebuiltTag, "")}, func(_ int, current *register.Record) *register.State {
		if current.IsLive() {
			decodeErr = decodeState(&current.State, &stored)
		}
		if stored.Epoch >= epoch {
			return nil
		}
		return encodeState(&rebuiltState{epoch})
	})
	return max(stored.Epoch, epoch), cmp.Or(err, decodeErr)
}

func (s *Server) handleMarkRebuilt(peer rpc.Peer, request *rebuiltRequest) (*rpc.Empty, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err == nil {
		_, err = store.raiseRebuiltEpoch(request.Epoch)
	}
	return &rpc.Empty{}, err
}

// handleCheckRebuilt starts the rebuild of an index that is stale since request.Epoch, and fails until that has ended.
func (s *Server) handleCheckRebuilt(peer rpc.Peer, request *rebuiltRequest) (*rpc.Empty, error) {
	store, err := s.findStore(peer, request.Address, catalog.Access{})
	if err != nil {
		return nil, err
	}
	rebuiltEpoch, err := store.raiseRebuiltEpoch(0)
	if err != nil || rebuiltEpoch >= request.Epoch {
		return &rpc.Empty{}, err
	}
	s.scheduleRebuild(s.pageRebuilds, store)
	return nil, rpc.Errorf(rpc.CodeOverloaded, "the index of bucket_id=%d is being rebuilt after the partition rebuild of epoch=%d",
		store.key.bucket, request.Epoch)
}

// scheduleRebuild rebuilds the index in the background if store is its root shard and it is stale.
// The next request repeats a failed attempt.
func (s *Server) scheduleRebuild(queue *rebuildQueue, store shardStore) {
	bucket := store.key.bucket
	if store.key.id != rootShard || s.client.isKnownRebuilt(bucket, findStaleEpoch(s.Maps.Current(), bucket)) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue.buckets[bucket] {
		return
	}
	queue.buckets[bucket] = true
	s.Runtime.Go(func() {
		queue.permits.Acquire(1, time.Time{})
		err := s.rebuildStaleIndex(store)
		queue.permits.Release(1)
		if err != nil {
			slog.Warn("listing index rebuild failed", "bucket_id", bucket, "error", err)
			s.Runtime.Sleep(maintenanceRetryDelay)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(queue.buckets, bucket)
	})
}

func (s *Server) rebuildStaleIndex(store shardStore) error {
	bucket := store.key.bucket
	rebuiltEpoch, err := store.raiseRebuiltEpoch(0)
	if err != nil {
		return err
	}
	s.client.rebuiltEpochs.Store(bucket, rebuiltEpoch)
	if rebuiltEpoch >= findStaleEpoch(s.Maps.Current(), bucket) {
		return nil
	}
	feeder := NewFeeder(s.Environment, s.router, s.records)
	feeder.recordReader = s.recordReader
	slog.Info("rebuilding a listing index after a partition rebuild", "bucket_id", bucket)
	return rebuild{s.client, bucket, feeder}.runSteps()
}
