package register

import (
	"maps"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// maxUncertainTombstoneCount bounds the keys of one replica that a node reads in order to rule out its partition.
const maxUncertainTombstoneCount = 64

// FindBucketPartitions returns the partitions in which bucket may have a live object or part record.
// In every other partition a quorum of voters had reached revision, and then held none, nor an unchosen
// tombstone of one. The cost is two requests per node, and its reads of the last deletes of each partition since the checkpoint.
func (c *Client) FindBucketPartitions(bucket catalog.BucketID, revision catalog.Revision) ([]ring.PartitionID, error) {
	before, err := c.waitForRevision(revision)
	if err != nil {
		return nil, err
	}
	entry := before.FindBucket(bucket)
	if entry == nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "bucket_id=%d does not exist", bucket)
	}
	// A handoff drops a record only after all primaries hold it, so a record that moves between the
	// answers of the first pass is on every primary in the second.
	request := &bucketRequest{bucket, before.Revision}
	firstPass, _ := c.queryNodes(before, request)
	secondPass, highestRevision := c.queryNodes(before, request)
	after, err := c.waitForRevision(highestRevision)
	if err != nil {
		return nil, err
	}
	var partitions []ring.PartitionID
	for placement := range after.Rings[entry.Policy].Placements() {
		isEmpty := placement.Epoch <= before.Epoch && placement.HasQuorum(func(device ring.DeviceID) bool {
			return firstPass[device].rulesOut(placement.Partition) && secondPass[device].rulesOut(placement.Partition)
		})
		if !isEmpty {
			partitions = append(partitions, placement.Partition)
		}
	}
	return partitions, nil
}

func (d *devicePartitions) rulesOut(partition ring.PartitionID) bool {
	if d == nil {
		return false
	}
	_, found := slices.BinarySearch(d.Partitions, partition)
	return !found
}

func checkRevision(m *catalog.Map, revision catalog.Revision) error {
	if m.Revision < revision {
		return rpc.Errorf(rpc.CodeStaleMap, "catalog revision=%d is below %d", m.Revision, revision)
	}
	return nil
}

func (c *Client) waitForRevision(revision catalog.Revision) (*catalog.Map, error) {
	c.environment.Maps.RequestRevision(revision, rpc.Peer{})
	for retry := c.makeRetryState(callTimeout); ; {
		m := c.environment.Maps.Current()
		if err := checkRevision(m, revision); err == nil || !retry.waitBeforeRetry(err) {
			return m, err
		}
	}
}

// queryNodes returns the answers of the reachable devices, indexed by ID, and their highest revision.
func (c *Client) queryNodes(m *catalog.Map, request *bucketRequest) (answers []*devicePartitions, highest catalog.Revision) {
	// A request is routed by any usable device of its node.
	routes, replies := make([]catalog.Route, len(m.Nodes)), make([]*bucketReply, len(m.Nodes))
	for device := range m.AllDevices() {
		if !device.IsDrained && c.environment.IsReachable(m, device.ID) {
			routes[device.Node].Device = device.ID
		}
	}
	sched.ForEach(c.environment.Runtime, len(routes), backgroundConcurrency, func(index int) {
		for retry := c.makeRetryState(callTimeout); routes[index].Device != 0; {
			reply, err := quorum.CallDevice(c.environment, bucketMethod, routes[index], request, retry.deadline)
			replies[index] = reply
			if rpc.GetCode(err) != rpc.CodeStaleMap || !retry.waitBeforeRetry(err) {
				return
			}
		}
	})
	answers = make([]*devicePartitions, len(m.Devices))
	for _, reply := range replies {
		for index := 0; reply != nil && index < len(reply.Devices); index++ {
			if device := reply.Devices[index].Device; int(device) < len(answers) {
				answers[device], highest = &reply.Devices[index], max(highest, reply.Revision)
			}
		}
	}
	return answers, highest
}

func (s *Server) handleFindBucket(caller rpc.Peer, request *bucketRequest) (*bucketReply, error) {
	m := s.environment.LearnFromRoute(caller, catalog.Route{Revision: request.Revision})
	if err := checkRevision(m, request.Revision); err != nil {
		return nil, err
	}
	bucket := m.FindBucket(request.Bucket)
	if bucket == nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "bucket_id=%d does not exist", request.Bucket)
	}
	reply, readDeadline := &bucketReply{}, s.environment.Runtime.Now().Add(callTimeout/2)
	for _, d := range s.devices.ListValues() {
		// A device that is superseded, fails or hangs gives no answer, and so counts for no quorum.
		if m.CheckIncarnation(catalog.Route{Device: d.ID}, d.Incarnation) != nil || d.Store.Status().HasDelayedReads {
			continue
		}
		if partitions, uncertainKeys, err := d.findBucketPartitions(bucket); err == nil {
			partitions = append(partitions, s.findLivePartitions(uncertainKeys, readDeadline)...)
			slices.Sort(partitions)
			reply.Devices = append(reply.Devices, devicePartitions{d.ID, slices.Compact(partitions)})
		}
	}
	reply.Revision = s.environment.Maps.Current().Revision
	return reply, nil
}

// findLivePartitions returns the partitions in which a quorum does not show all of keys as deleted. It starts no read after deadline.
func (s *Server) findLivePartitions(keys map[ring.PartitionID][]catalog.Key, deadline time.Time) (live []ring.PartitionID) {
	partitions, mayBeLive := slices.Sorted(maps.Keys(keys)), make([]bool, len(keys))
	sched.ForEach(s.environment.Runtime, len(partitions), backgroundConcurrency, func(index int) {
		mayBeLive[index] = s.environment.Runtime.Now().After(deadline)
		if !mayBeLive[index] {
			entries, err := s.client.ReadBatch(partitions[index], keys[partitions[index]], ReadOptions{WithUndecided: true})
			mayBeLive[index] = err != nil || slices.ContainsFunc(entries, func(read Entry) bool { return read.IsUndecided || read.Record.IsLive() })
		}
	})
	for index, partition := range partitions {
		if mayBeLive[index] {
			live = append(live, partition)
		}
	}
	return live
}

// findBucketPartitions returns the partitions in which d has, or may have lost, a live record of bucket. uncertainKeys holds the
// tombstones of the other partitions that are not known to be chosen. Each may have replaced a chosen live record on d alone.
func (d *device) findBucketPartitions(
	bucket *catalog.Bucket,
) (partitions []ring.PartitionID, uncertainKeys map[ring.PartitionID][]catalog.Key, err error) {
	checkpoints, progresses := map[ring.PartitionID]version.Version{}, map[ring.PartitionID]progress{}
	// The mutex orders this call after every accept that was checked against an older Map.
	for _, r := range d.listReplicas(func(r *replica) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		checkpoints[r.partition], progresses[r.partition] = r.visible.Load().markers.CompleteThrough, r.progress.clone()
		return r.isRecovering.Load() ||
			slices.ContainsFunc(r.state.SkippedKeys, func(skipped record.SkippedKey) bool { return skipped.Key.Bucket() == bucket.ID })
	}) {
		partitions = append(partitions, r.partition)
	}
	if err := d.drain(); err != nil {
		return nil, nil, err
	}
	uncertainKeys = map[ring.PartitionID][]catalog.Key{}
	lower, upper := catalog.MakeObjectRange(bucket.ID)
	first, end := makeRecordKey(ring.MakePartitionID(bucket.Policy, 0), lower), makeRecordKey(ring.MakePartitionID(bucket.Policy+1, 0), "")
	err = seekStore(d.Store, first, end, func(storageKey, value []byte) ([]byte, bool, error) {
		partition, key := parsePartition(storageKey), catalog.Key(storageKey[partitionPrefixSize:])
		if key < lower {
			return makeRecordKey(partition, lower), true, nil
		}
		if key < upper {
			record, err := decodeRecord(value, false)
			switch known := progresses[partition]; {
			case err != nil:
				return nil, false, err
			case record.IsLive():
			case !checkpoints[partition].Less(record.Version) || known.isChosen(record.Version):
				return nil, true, nil
			case len(uncertainKeys[partition]) < maxUncertainTombstoneCount:
				uncertainKeys[partition] = append(uncertainKeys[partition], key)
				return nil, true, nil
			}
			delete(uncertainKeys, partition)
			partitions = append(partitions, partition)
		}
		return makeRecordKey(partition+1, lower), true, nil
	})
	return partitions, uncertainKeys, err
}
