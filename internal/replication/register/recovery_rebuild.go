package register

import (
	"log/slog"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// This file carries out a catalog.RebuildOrder.
//
// Invariants:
//   - The order starts a placement epoch, so the ballot of a rebuild is above every ballot that a lost disk has promised.
//   - In that epoch no voter votes before it is activated again, and the first activation follows a complete rebuild.
//   - A rebuild ends with a checkpoint of its own ballot, which voids all that an omitted voter holds. It never claims
//     an earlier checkpoint, through which an omitted primary may be complete with other records.

// suspendForRebuild makes r recover if a rebuild order has started the epoch of placement, of which r is a voter.
func (s *Server) suspendForRebuild(m *catalog.Map, placement ring.Placement, r *replica) {
	order := m.FindLatestRebuildOrder(placement.Partition)
	if order == nil || order.Epoch != placement.Epoch {
		return
	}
	r.mutex.Lock()
	r.rebuildEpoch = max(r.rebuildEpoch, order.Epoch)
	isSuspended := r.activeEpoch < r.rebuildEpoch && !r.isRecovering.Swap(true)
	r.mutex.Unlock()
	if isSuspended {
		s.resumeRecovery()
	}
}

// suspendOrderedReplicas starts the rebuilds of partitions that receive no request.
func (s *Server) suspendOrderedReplicas(m *catalog.Map) {
	for _, order := range m.RebuildOrders {
		placement, found := m.FindPlacement(order.Partition)
		for _, d := range s.devices.ListValues() {
			if found && placement.Epoch == order.Epoch && slices.Contains(placement.Voters(), d.ID) {
				s.suspendForRebuild(m, placement, d.getReplica(order.Partition))
			}
		}
	}
}

// hasMissedRebuild reports whether a primary that is complete through checkpoint needs an Install.
func hasMissedRebuild(m *catalog.Map, partition ring.PartitionID, checkpoint version.Version) bool {
	order := m.FindLatestRebuildOrder(partition)
	return order != nil && checkpoint.Ballot.Epoch < order.Epoch
}

func (c *coordinator) isRebuilding() bool {
	return c.participants != nil && c.server.environment.Maps.Current().FindRebuildOrder(c.placement) != nil
}

// rebuildPartition declares the records of the most complete primary, and the later changes of all participants, to be
// the whole partition. It returns the statuses that follow. A repetition under a higher ballot is harmless.
func (c *coordinator) rebuildPartition(promises quorum.Votes[*statusReply]) (quorum.Votes[*statusReply], error) {
	promises, err := c.importDiscardedRecords(promises)
	if err != nil {
		return nil, err
	}
	surveyed, floorErr := makeSurvey(promises)
	if floorErr != nil && surveyed.floor.Ballot.Epoch == c.ballot.Epoch {
		// Clients may have seen the result of an earlier attempt, whose loss needs another order.
		return nil, floorErr
	}
	slog.Warn("rebuilding a partition from a minority: later changes may be lost", "partition", c.placement.Partition.String(),
		"surviving_checkpoint", surveyed.checkpoint.String(), "latest_known_checkpoint", surveyed.floor.String())
	for _, participant := range c.participants {
		participant.Reply.IsIntact = true
	}
	source := c.selectRebuildSource(promises)
	checkpoint := c.observeVersion()
	makeRequest := func(h header) *checkpointRequest { return &checkpointRequest{Header: h, Through: checkpoint} }
	// The changes stay above the checkpoint, where the listing feed and the repair of blobs find them.
	surveyed.checkpoint = version.Max(surveyed.checkpoint, surveyed.floor)
	err = c.scanChanges(surveyed, surveyed.checkpoint, checkpoint, func(page []heldChange) error {
		return forEachBatch(c, stripHolders(keepLatestChanges(page)), c.proposeSurvivors)
	})
	if err != nil {
		return nil, err
	}
	if floorErr == nil {
		// The checkpoint may have survived only on a former primary. An Install resolves the later changes, and would drop one
		// that only a minority holds and whose blob is outside the list. So it follows their proposal.
		if err := c.installPrimaries(surveyed, quorum.Votes[*statusReply]{source}); err != nil {
			return nil, err
		}
	}
	if _, err := callDevices(c, commitMethod, ring.List{source.Device}, makeRequest); err != nil {
		return nil, err
	}
	promises, err = callDevices(c, statusMethod, nil, makeStatusRequest)
	if err != nil {
		return nil, err
	}
	surveyed, err = makeSurvey(promises)
	if err != nil {
		return nil, err
	}
	if err := c.installPrimaries(surveyed, promises); err != nil {
		return nil, err
	}
	// Every later quorum contains a participant, whose floor makes it wait for a primary that has the checkpoint.
	if _, err := callDevices(c, floorMethod, nil, makeRequest); err != nil {
		return nil, err
	}
	return callDevices(c, statusMethod, nil, makeStatusRequest)
}

// selectRebuildSource returns the status of the primary with the highest checkpoint. The coordinator is a candidate.
func (c *coordinator) selectRebuildSource(promises quorum.Votes[*statusReply]) quorum.Vote[*statusReply] {
	source := *promises.Find(c.ballot.Device)
	for _, status := range promises {
		isMoreComplete := source.Reply.Markers.CompleteThrough.Less(status.Reply.Markers.CompleteThrough)
		if isMoreComplete && slices.Contains(c.placement.Primaries(), status.Device) {
			source = status
		}
	}
	return source
}

// proposeSurvivors proposes the highest record that any participant holds for each key of changes. An empty disk does
// not show that a record was never chosen, so none is dropped, and its blob is left to repair.
func (c *coordinator) proposeSurvivors(changes []change) error {
	keys := listKeys(changes)
	replies, err := callDevices(c, fetchMethod, nil, func(h header) *readRequest {
		return &readRequest{Header: h, Keys: keys, WithHistory: true}
	})
	if err != nil {
		return err
	}
	for _, v := range replies {
		if len(v.Reply.Records) != len(keys) {
			return rpc.Errorf(rpc.CodeInternal, "device=%d returned %d records for %d keys", v.Device, len(v.Reply.Records), len(keys))
		}
	}
	var proposals []proposal
	for index, key := range keys {
		// A skipped key may have no record above the checkpoint, and a void one on a voter that has missed its deletion.
		latest, err := evaluateKey(c.placement, replies, findIntactMarkers(replies, key), func(replyIndex int) heldRecord {
			return replies[replyIndex].Reply.Records[index]
		})
		if err != nil {
			return err
		}
		if held := latest.record; held != nil && held.Version.Ballot.Less(c.ballot) {
			record := *held
			record.Attached, record.Revision = nil, 0
			proposals = append(proposals, proposal{Key: key, Record: &record})
		}
	}
	return c.proposeAll(proposals, proposeOptions{usesReserve: true})
}

// findIntactMarkers returns the highest markers of the voters in replies that have not lost key.
func findIntactMarkers(replies quorum.Votes[*readReply], key catalog.Key) (highest record.Markers) {
	for _, v := range replies {
		if !slices.ContainsFunc(v.Reply.SkippedKeys, func(skipped record.SkippedKey) bool { return skipped.Key == key && skipped.HasLostData }) {
			highest = record.MergeMarkers(highest, v.Reply.Markers)
		}
	}
	return highest
}

func (s *Server) handleRaiseFloor(caller rpc.Peer, request *checkpointRequest) (*rpc.Empty, error) {
	d, err := s.checkReadHeader(caller, request.Header)
	if err == nil {
		err = d.raiseFloor(request.Through)
	}
	return &rpc.Empty{}, err
}
