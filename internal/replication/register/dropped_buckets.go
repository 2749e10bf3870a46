package register

import (
	"maps"
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/storage"
	"ringstore/internal/transport/rpc"
)

//go:generate go tool msgp -file dropped_buckets.go -io=false -tests=false -unexported

// droppedBucketsTimeout covers one seek for each bucket in each partition of a node.
const droppedBucketsTimeout = 5 * time.Minute

var droppedBucketsMethod = rpc.NewMethod[rpc.Empty, droppedBucketsReply](rpc.RegisterMethods+67, "register.list_dropped_buckets", rpc.RoleAdmin)

// DroppedBucket is a bucket that a restore of the controllers has dropped, and that still has objects.
type DroppedBucket struct {
	Policy ring.Policy
	// Key is that of one live record.
	Key catalog.Key
}

type droppedBucketsReply struct{ Buckets []DroppedBucket }

// FetchDroppedBuckets returns the dropped buckets on the devices of node.
func FetchDroppedBuckets(environment catalog.Environment, node ring.NodeID) ([]DroppedBucket, error) {
	deadline := environment.Runtime.Now().Add(droppedBucketsTimeout)
	reply, err := droppedBucketsMethod.Call(environment.Runtime, environment.Transport, rpc.NodePeer(node), &rpc.Empty{}, deadline)
	if err != nil {
		return nil, err
	}
	return reply.Buckets, nil
}

// RegisterDroppedBuckets serves FetchDroppedBuckets.
func (s *Server) RegisterDroppedBuckets(mux *rpc.Mux) {
	droppedBucketsMethod.Handle(mux, s.handleListDroppedBuckets)
}

func (s *Server) handleListDroppedBuckets(rpc.Peer, *rpc.Empty) (*droppedBucketsReply, error) {
	m, found := s.environment.Maps.Current(), map[catalog.BucketID]DroppedBucket{}
	for _, d := range s.devices.ListValues() {
		lower, upper := makeRecordKey(0, ""), makeRecordKey(ring.MakePartitionID(ring.PolicyCount, 0), "")
		err := seekStore(d.Store, lower, upper, func(storageKey, value []byte) ([]byte, bool, error) {
			partition, key := parsePartition(storageKey), catalog.Key(storageKey[partitionPrefixSize:])
			_, isListed := found[key.Bucket()]
			if kind := key.Kind(); isListed || kind == catalog.KindIndex || kind == catalog.KindAnchor || !m.IsBucketDropped(key.Bucket()) {
				return makeRecordKey(partition, key.BucketEnd()), true, nil
			}
			record, err := decodeRecord(value, false)
			if err == nil && record.IsLive() {
				found[key.Bucket()] = DroppedBucket{partition.Policy(), key}
			}
			return nil, true, err
		})
		if err != nil {
			return nil, err
		}
	}
	reply := &droppedBucketsReply{}
	for _, id := range slices.Sorted(maps.Keys(found)) {
		reply.Buckets = append(reply.Buckets, found[id])
	}
	return reply, nil
}

// FindUnknownBucket returns the highest bucket ID of the records in store if that is above all IDs of m, and otherwise 0.
// It seeks a few times in each partition.
func FindUnknownBucket(m *catalog.Map, store storage.Store) (unknown catalog.BucketID, _ error) {
	known := m.GetHighestBucketID()
	lower, upper := makeRecordKey(0, ""), makeRecordKey(ring.MakePartitionID(ring.PolicyCount, 0), "")
	err := seekStore(store, lower, upper, func(storageKey, _ []byte) ([]byte, bool, error) {
		key := catalog.Key(storageKey[partitionPrefixSize:])
		if key.Bucket() > known {
			known, unknown = key.Bucket(), key.Bucket()
		}
		return makeRecordKey(parsePartition(storageKey), key.SkipThroughBucket(known)), true, nil
	})
	return unknown, err
}
