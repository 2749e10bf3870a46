package register

import (
	"cmp"
	"log/slog"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A restore of the controllers can discard a move or a whole ring. Any device may then hold the latest records of a partition, so
// its rebuild first copies them to a primary. Those replicas no longer vote, and keep their records until the rebuild's checkpoint.

// discardedScanConcurrency is the number of devices that one rebuild asks at once.
const discardedScanConcurrency = 16

// discardedScanMethod is scanMethod for a device that is no voter. The reply is empty unless it has promised a skipped epoch.
var discardedScanMethod = rpc.NewMethod[scanRequest, readReply](rpc.RegisterMethods+23, "register.scan_discarded", rpc.RoleNode).
	WithMaxConcurrency(scanConcurrency)

func (s *Server) handleScanDiscarded(caller rpc.Peer, request *scanRequest) (*readReply, error) {
	route := request.Header.Route
	m := s.environment.LearnFromRoute(caller, route)
	if err := cmp.Or(checkBatchSize(request.Limit), checkRevision(m, route.Revision)); err != nil {
		return nil, err
	}
	d, err := s.findDevice(route.Device)
	if err == nil {
		err = m.CheckIncarnation(route, d.Incarnation)
	}
	if err != nil {
		return nil, err
	}
	d.mutex.RLock()
	r := d.replicas[route.Partition]
	d.mutex.RUnlock()
	if r == nil {
		return &readReply{}, nil
	}
	switch promise := r.visible.Load().promise; {
	case promise.Epoch >= route.Epoch:
		return nil, rpc.Errorf(rpc.CodeConflict, "device=%d has promised ballot=%v, which epoch=%d does not exceed", d.ID, promise, route.Epoch)
	case !m.IsEpochSkipped(promise.Epoch):
		return &readReply{}, nil
	}
	return r.scanRecords(request)
}

// listPossibleHolders returns the devices, other than voters, that may hold records of a discarded placement. Both lists are empty
// once a voter among statuses knows a checkpoint from after the latest restore. The devices in absent are down. A rebuild waits for them,
// because voters with empty disks cannot show whether a placement was discarded.
func listPossibleHolders(m *catalog.Map, placement ring.Placement, statuses quorum.Votes[*statusReply]) (running, absent ring.List) {
	if len(statuses) == 0 {
		return nil, nil
	}
	// Only the floor is needed, which does not depend on read rule 1.
	if surveyed, _ := makeSurvey(statuses); surveyed.floor.Ballot.Epoch >= m.GetRestoreEpoch() {
		return nil, nil
	}
	voters := placement.Voters()
	for device := range m.AllDevices() {
		switch {
		case slices.Contains(voters, device.ID) || device.Incarnation == 0 || device.IsDeclaredLost:
		case !m.IsDeviceDown(device.ID):
			running = append(running, device.ID)
		case !device.IsRemoved:
			// The restore may also have discarded a later weight or approval of the device.
			absent = append(absent, device.ID)
		}
	}
	return running, absent
}

// importDiscardedRecords gives the source of the rebuild the highest checkpoint that any device has, and the records above it.
// It returns the statuses that follow.
func (c *coordinator) importDiscardedRecords(promises quorum.Votes[*statusReply]) (quorum.Votes[*statusReply], error) {
	holders, err := c.findDiscardedHolders(promises)
	if err != nil || len(holders) == 0 {
		return promises, err
	}
	slog.Warn("a rebuild reads the records of a discarded placement", "partition", c.placement.Partition.String(), "devices", holders.ListDevices())
	surveyed, _ := makeSurvey(promises)
	target := c.selectRebuildSource(promises)
	mostComplete := slices.MaxFunc(holders, func(a, b quorum.Vote[*readReply]) int {
		return a.Reply.Markers.CompleteThrough.Compare(b.Reply.Markers.CompleteThrough)
	})
	checkpoint := mostComplete.Reply.Markers.CompleteThrough
	if surveyed.checkpoint.Less(checkpoint) && !checkpoint.Less(target.Reply.Markers.Floor) {
		surveyed.checkpoint = checkpoint
		readPage := func(lower catalog.Key, reclaimed *record.Markers) ([]Entry, catalog.Key, error) {
			reclaimed.MergeReclaimed(mostComplete.Reply.Markers)
			return c.readDiscardedPage(mostComplete, lower, version.Version{})
		}
		if err := c.installPages(surveyed, ring.List{target.Device}, readPage); err != nil {
			return nil, err
		}
	}
	for _, holder := range holders {
		if err := c.copyDiscardedChanges(holder, target.Device, version.Max(surveyed.checkpoint, surveyed.floor)); err != nil {
			return nil, err
		}
	}
	return callDevices(c, statusMethod, nil, makeStatusRequest)
}

// findDiscardedHolders returns the markers of each replica of a discarded placement that has a record or a checkpoint.
func (c *coordinator) findDiscardedHolders(promises quorum.Votes[*statusReply]) (quorum.Votes[*readReply], error) {
	m := c.server.environment.Maps.Current()
	running, absent := listPossibleHolders(m, c.placement, promises)
	if len(absent) > 0 {
		return nil, rpc.Errorf(rpc.CodeConflict, "devices=%v are down, and may hold records of partition=%v", absent, c.placement.Partition)
	}
	holders := make(quorum.Votes[*readReply], len(running))
	err := sched.TryEach(c.server.environment.Runtime, len(running), discardedScanConcurrency, func(index int) error {
		reply, err := c.scanDiscarded(running[index], "", 1)
		if err == nil && (len(reply.Records) > 0 || !reply.Markers.CompleteThrough.IsZero()) {
			holders[index] = quorum.Vote[*readReply]{Device: running[index], Reply: reply}
		}
		return err
	})
	return slices.DeleteFunc(holders, func(holder quorum.Vote[*readReply]) bool { return holder.Reply == nil }), err
}

func (c *coordinator) scanDiscarded(device ring.DeviceID, lower catalog.Key, limit int) (*readReply, error) {
	environment := c.server.environment
	route := environment.Maps.Current().MakeRoute(c.placement, device)
	request := &scanRequest{Header: header{Route: route}, Lower: lower, Limit: limit, WithHistory: true}
	return quorum.CallDeviceUntilDown(environment, discardedScanMethod, route, request, environment.Runtime.Now().Add(callTimeout))
}

// readDiscardedPage returns the records of holder above the version after, for the keys in [lower, upper).
func (c *coordinator) readDiscardedPage(
	holder quorum.Vote[*readReply], lower catalog.Key, after version.Version,
) (entries []Entry, upper catalog.Key, _ error) {
	page, err := c.scanDiscarded(holder.Device, lower, recordBatchSize)
	if err != nil {
		return nil, "", err
	}
	if expected := holder.Reply.Markers.CompleteThrough; page.Markers.CompleteThrough != expected {
		return nil, "", rpc.Errorf(rpc.CodeConflict, "device=%d no longer has checkpoint=%v of partition=%v",
			holder.Device, expected, c.placement.Partition)
	}
	for _, held := range page.Records {
		if after.Less(held.Version) {
			decoded, err := held.decode()
			if err != nil {
				return nil, "", err
			}
			entries = append(entries, Entry{Key: held.Key, Record: decoded})
		}
	}
	if page.HasMore {
		upper = page.Records[len(page.Records)-1].Key.Next()
	}
	return entries, upper, nil
}

// copyDiscardedChanges gives target the records of holder above the version after. The rebuild then proposes them like its own.
func (c *coordinator) copyDiscardedChanges(holder quorum.Vote[*readReply], target ring.DeviceID, after version.Version) error {
	for lower := catalog.Key(""); ; {
		entries, upper, err := c.readDiscardedPage(holder, lower, after)
		if err == nil && len(entries) > 0 {
			_, err = callDevices(c, copyMethod, ring.List{target}, func(h header) *copyRequest { return &copyRequest{h, entries} })
		}
		if err != nil || upper == "" {
			return err
		}
		lower = upper
	}
}
