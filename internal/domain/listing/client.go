package listing

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// maxFanOut is the limit of shards that one request asks at a time.
const maxFanOut = 64

// fanOutFactor is the growth of the fan-out after a round that returned few items.
const fanOutFactor = 8

// VersionLister reads the versions or uploads of one key from its record. object.Service implements it.
type VersionLister interface {
	ListBareVersions(target object.Target, marker object.VersionID, maxCount int) (object.VersionList, error)
	ListUploads(target object.Target) ([]object.UploadInfo, error)
}

// Client reads the index. It is safe for concurrent use.
//
// Its methods pass on the errors of the Authorizer and of the VersionLister. rpc.CodeNotFound means
// that the bucket has been deleted or purged, and any other failure is worth a retry.
type Client struct {
	caller
	versions VersionLister
	shardMapCache
	// rebuiltEpochs maps a bucket ID to an epoch that its rebuiltState has reached.
	rebuiltEpochs sync.Map
}

// NewClient returns a Client.
func NewClient(environment catalog.Environment, router register.Router, versions VersionLister) *Client {
	return &Client{caller: caller{environment, router}, versions: versions}
}

// traversal is the progress of one request through the shards of a bucket.
type traversal struct {
	*Client
	bucket   catalog.BucketID
	deadline time.Time
	// missCount counts the boundaries that the cache lacked.
	missCount int
	// successor is the shard that the last reply has named, and missingSuccessor the last such shard that has failed.
	successor, missingSuccessor uint64
	// refreshedName, unless it is empty, is a name whose record the shard must read before it scans.
	refreshedName string
	// acceptsStaleIndex is set for the scans of a rebuild.
	acceptsStaleIndex bool
}

func (c *Client) startTraversal(bucket catalog.BucketID) *traversal {
	return &traversal{Client: c, bucket: bucket, deadline: c.makeDeadline(callTimeout)}
}

// findShards returns at most count known shards that intersect the range of query from the name from on. The
// Name of the first is from. After the first, it omits the shards that lie within one common prefix of query.
func (t *traversal) findShards(query Query, from string, count int) (shards []boundary, hasOmitted bool) {
	known := t.getShardMap(t.bucket)
	known = known[known.findIndex(from):]
	shards = []boundary{{from, known[0].Shard}}
	for index := 1; index < len(known) && len(shards) < count && strings.HasPrefix(known[index].Name, query.Prefix); index++ {
		commonPrefix, found := table.FindCommonPrefix(known[index].Name, query.Prefix, query.Delimiter)
		if found && index+1 < len(known) && strings.HasPrefix(known[index+1].Name, commonPrefix) {
			hasOmitted = true
		} else {
			shards = append(shards, known[index])
		}
	}
	return shards, hasOmitted
}

// learnBoundary caches the successor that a shard has named. One miss is a recent split, and a
// second suggests a cache that is far behind.
func (t *traversal) learnBoundary(next boundary) {
	t.successor = next.Shard
	if !t.getShardMap(t.bucket).lacks(next) {
		return
	}
	t.addBoundaries(t.bucket, next)
	t.missCount++
	if t.missCount != 2 {
		return
	}
	// The map only saves requests: without it, the chain of successors reaches every shard.
	if boundaries, err := t.fetchBoundaries(t.bucket, sched.Earliest(t.deadline, t.makeDeadline(attemptTimeout))); err == nil {
		t.addBoundaries(t.bucket, boundaries...)
	}
}

// forgetDroppedShard reports whether the request that failed with err at shard is worth a retry
// without its boundary. A shard that its predecessor names again has not been dropped, and is corrupt.
func (t *traversal) forgetDroppedShard(shard uint64, err error) bool {
	isSuccessor := shard == t.successor
	if rpc.GetCode(err) != rpc.CodeCorrupt || shard == rootShard || isSuccessor && shard == t.missingSuccessor {
		return false
	}
	if isSuccessor {
		t.successor, t.missingSuccessor = rootShard, shard
	}
	t.forgetShard(shardKey{t.bucket, shard})
	return true
}

// scanItems returns the first limit items of v, from the name from on. While the shards return too
// few, it asks more of them at a time, for a share of the items each.
func (t *traversal) scanItems(query Query, v table.View, from string, limit int) ([]item, error) {
	var items []item
	end := table.GetScanEnd(query.Prefix)
	plan, fanOut := query, 1
	// Common prefixes that span whole shards leave few items in each.
	if _, hasOmitted := t.findShards(plan, from, fanOutFactor); hasOmitted {
		fanOut = maxFanOut
	}
	for len(items) < limit && from < end {
		shards, _ := t.findShards(plan, from, fanOut)
		replies, errs := make([]*scanReply, len(shards)), make([]error, len(shards))
		sched.ForEach(t.Runtime, len(shards), len(shards), func(index int) {
			share := limit - len(items)
			if index > 0 {
				share = share/len(shards) + 1
			}
			replies[index], errs[index] = t.scanShard(query, v, shards[index], share)
		})
		if errs[0] != nil && !t.forgetDroppedShard(shards[0].Shard, errs[0]) {
			return nil, errs[0]
		}
		for index := 1; index < len(shards); index++ {
			if rpc.GetCode(errs[index]) == rpc.CodeCorrupt {
				t.forgetShard(shardKey{t.bucket, shards[index].Shard})
			}
		}
		previousCount := len(items)
		for index, reply := range replies {
			if errs[index] != nil || shards[index].Name > from {
				// An omitted shard is needed if those before it show nothing of its common prefix.
				plan.Delimiter = ""
				break
			}
			t.learnBoundary(reply.Next)
			items, from = appendItems(items, reply.Items), max(from, reply.Resume)
		}
		if (len(items)-previousCount)*4 < limit {
			fanOut = min(fanOut*fanOutFactor, maxFanOut)
		}
	}
	return items[:min(limit, len(items))], nil
}

// appendItems keeps the names ascending. An earlier shard may have returned the same common prefix, or
// may have absorbed the range of following since that was scanned.
func appendItems(items, following []item) []item {
	if len(items) == 0 {
		return following[:len(following):len(following)]
	}
	for len(following) > 0 && following[0].Name <= items[len(items)-1].Name {
		following = following[1:]
	}
	return append(items, following...)
}

func (t *traversal) scanShard(query Query, v table.View, start boundary, limit int) (*scanReply, error) {
	method := scanMethod
	if t.refreshedName != "" && t.refreshedName == start.Name {
		method = refreshMethod
	}
	return callShard(t.caller, method, shardKey{t.bucket, start.Shard}, t.deadline,
		func(m *catalog.Map, address shardAddress) (request *scanRequest, err error) {
			request = &scanRequest{
				Address: address, View: v, Prefix: query.Prefix, Delimiter: query.Delimiter, From: start.Name, Limit: min(limit, maxListLength),
			}
			if query.Authorizer != nil {
				request.Access, err = query.Authorizer.Authorize(m)
			}
			if err == nil {
				err = t.waitUntilRebuilt(m)
			}
			return request, err
		})
}

// GetUsage returns the sum of the counts of the shards of bucket. It lags as a listing does, and may lack
// the uncommitted updates of a former coordinator that is unreachable.
func (c *Client) GetUsage(bucket catalog.BucketID) (Usage, error) {
	var total Usage
	t := c.startTraversal(bucket)
	for start := rootOnlyMap[0]; start.Name < table.EndOfNames; {
		shards, _ := t.findShards(Query{}, start.Name, maxFanOut)
		shards[0] = start
		replies, errs := make([]*usageReply, len(shards)), make([]error, len(shards))
		sched.ForEach(c.Runtime, len(shards), len(shards), func(index int) {
			replies[index], errs[index] = callShard(c.caller, usageMethod, shardKey{bucket, shards[index].Shard}, t.deadline, makeShardRequest)
		})
		// A reply counts only if the last counted shard has named its shard as the successor.
		for index, reply := range replies {
			isDropped := t.forgetDroppedShard(shards[index].Shard, errs[index])
			switch {
			case shards[index] != start:
			case isDropped:
				// A counted shard has absorbed this one.
				total, start = Usage{}, rootOnlyMap[0]
			case errs[index] != nil:
				return Usage{}, fmt.Errorf("get usage of bucket_id=%d: %w", bucket, errs[index])
			default:
				t.learnBoundary(reply.Next)
				total.Add(reply.Usage, 1)
				start = reply.Next
			}
		}
	}
	return total, nil
}
