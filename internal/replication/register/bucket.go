package register

import (
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/transport/rpc"
)

// FindBucketPartitions returns the partitions in which bucket may have a live object or part record.
// In every other partition a quorum of voters had reached revision, and then held none. The cost is
// two requests per node, whatever the number of partitions.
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
	reply := &bucketReply{}
	for _, d := range s.devices.ListValues() {
		// A device that is superseded, fails or hangs gives no answer, and so counts for no quorum.
		if m.CheckIncarnation(catalog.Route{Device: d.ID}, d.Incarnation) != nil || d.Store.Status().HasDelayedReads {
			continue
		}
		if partitions, err := d.findBucketPartitions(bucket); err == nil {
			reply.Devices = append(reply.Devices, devicePartitions{d.ID, partitions})
		}
	}
	reply.Revision = s.environment.Maps.Current().Revision
	return reply, nil
}

func (d *device) findBucketPartitions(bucket *catalog.Bucket) (partitions []ring.PartitionID, err error) {
	// The mutex orders this call after every accept that was checked against an older Map.
	for _, r := range d.listReplicas(func(r *replica) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.isRecovering.Load() ||
			slices.ContainsFunc(r.state.SkippedKeys, func(skipped skippedKey) bool { return skipped.Key.Bucket() == bucket.ID })
	}) {
		partitions = append(partitions, r.partition)
	}
	if err := d.drain(); err != nil {
		return nil, err
	}
	lower, upper := catalog.MakeObjectRange(bucket.ID)
	first, end := makeRecordKey(ring.MakePartitionID(bucket.Policy, 0), lower), makeRecordKey(ring.MakePartitionID(bucket.Policy+1, 0), "")
	err = seekStore(d.Store, first, end, func(storageKey, value []byte) ([]byte, bool, error) {
		partition, key := parsePartition(storageKey), catalog.Key(storageKey[partitionPrefixSize:])
		if key < lower {
			return makeRecordKey(partition, lower), true, nil
		}
		if key < upper {
			if record, err := decodeRecord(value, false); err != nil || !record.IsLive() {
				return nil, true, err
			}
			partitions = append(partitions, partition)
		}
		return makeRecordKey(partition+1, lower), true, nil
	})
	slices.Sort(partitions)
	return slices.Compact(partitions), err
}
