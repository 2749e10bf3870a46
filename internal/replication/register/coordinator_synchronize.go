package register

import (
	"cmp"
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

// moveRoundTimeouts gives the timeout of the rounds of a move for coordinator.lateMoveCount.
var moveRoundTimeouts = sched.Backoff{Initial: callTimeout, Max: 4 * callTimeout}

// installPrimaries makes the primaries among candidates complete through surveyed.checkpoint.
func (c *coordinator) installPrimaries(surveyed survey, candidates quorum.Votes[*statusReply]) error {
	var repaired, targets ring.List
	for _, status := range candidates {
		switch {
		case !slices.Contains(c.placement.Primaries(), status.Device) || !status.Reply.Markers.CompleteThrough.Less(surveyed.checkpoint):
		case status.Reply.RepairedThrough == surveyed.checkpoint:
			repaired = append(repaired, status.Device)
		default:
			targets = append(targets, status.Device)
		}
	}
	if repaired != nil {
		if _, err := callTargets(c, adoptMethod, repaired, surveyed.roundTimeout, func(h header) *checkpointRequest {
			return &checkpointRequest{h, surveyed.checkpoint}
		}); err != nil {
			return err
		}
	}
	if targets == nil {
		return nil
	}
	return c.installPages(surveyed, targets, func(lower catalog.Key, reclaimed *record.Markers) ([]Entry, catalog.Key, error) {
		return c.readInstallPage(surveyed, lower, reclaimed)
	})
}

// installPages makes targets complete through surveyed.checkpoint. readPage has the contract of readInstallPage.
func (c *coordinator) installPages(
	surveyed survey, targets ring.List, readPage func(lower catalog.Key, reclaimed *record.Markers) ([]Entry, catalog.Key, error),
) error {
	installID := c.server.environment.Runtime.Uint64()
	var reclaimed record.Markers
	for lower := catalog.Key(""); ; {
		entries, upper, err := readPage(lower, &reclaimed)
		if err != nil {
			return err
		}
		_, err = callTargets(c, stageMethod, targets, surveyed.roundTimeout, func(h header) *stageRequest {
			return &stageRequest{h, installID, surveyed.checkpoint, lower, upper, entries}
		})
		if err != nil {
			return err
		}
		lower = upper
		if upper == "" {
			break
		}
	}
	c.server.counters.installs.Add(1)
	_, err := callTargets(c, switchMethod, targets, surveyed.roundTimeout, func(h header) *switchRequest {
		return &switchRequest{h, installID, reclaimed.ReclaimedThrough, makeSkippedKeys(surveyed.skippedKeys, true), reclaimed.ReclaimedWrittenAt}
	})
	return err
}

// readInstallPage returns the records to stage for the keys in [lower, upper), and raises
// reclaimed to the bounds that cover every absent key among them.
//
// The pages need not come from one snapshot. While the checkpoint of the source stays the same, a
// record at or below it can only be reclaimed, or replaced by one above it, which is resolved here.
func (c *coordinator) readInstallPage(
	surveyed survey, lower catalog.Key, reclaimed *record.Markers,
) (entries []Entry, upper catalog.Key, err error) {
	replies, err := callTargets(c, scanMethod, ring.List{surveyed.source}, surveyed.roundTimeout, func(h header) *scanRequest {
		return &scanRequest{Header: h, Lower: lower, Limit: recordBatchSize, WithHistory: true}
	})
	if err != nil {
		return nil, "", err
	}
	page := replies[0].Reply
	keys, upper := mergeScannedKeys(replies, recordBatchSize)
	var changes []change
	for _, key := range keys {
		if surveyed.checkpoint.Less(surveyed.skippedKeys[key]) {
			continue
		}
		held := findHeld(page.Records, key)
		if surveyed.checkpoint.Less(held.Version) || !findSkippedVersion(replies, key, view{}).IsZero() {
			changes = append(changes, change{Key: key})
			continue
		}
		record, err := held.decode()
		if err != nil {
			return nil, "", err
		}
		entries = append(entries, Entry{Key: held.Key, Record: record})
	}
	views, err := c.resolve(changes)
	if err != nil {
		return nil, "", err
	}
	used := record.MergeMarkers(page.Markers, c.replica.visible.Load().markers)
	for index, v := range views {
		used = record.MergeMarkers(used, v.markers)
		if v.record != nil {
			entries = append(entries, Entry{Key: changes[index].Key, Record: v.record})
		}
	}
	if page.Markers.CompleteThrough != surveyed.checkpoint || used.CompleteThrough != surveyed.checkpoint {
		return nil, "", rpc.Errorf(rpc.CodeConflict, "checkpoint=%v of partition=%v is no longer the latest", surveyed.checkpoint,
			c.placement.Partition)
	}
	reclaimed.MergeReclaimed(used)
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	return entries, upper, nil
}

// copyChanges scans the changes through the given version, and gives targets a chosen record at or
// above each one for which isNeeded holds.
func (c *coordinator) copyChanges(surveyed survey, through version.Version, targets ring.List, isNeeded func(heldChange) bool) error {
	return c.scanChanges(surveyed, surveyed.checkpoint, through, func(page []heldChange) error {
		needed := keepLatestChanges(slices.DeleteFunc(page, func(changed heldChange) bool { return !isNeeded(changed) }))
		return forEachBatch(c, needed, func(batch []heldChange) error { return c.copyBatch(batch, targets, surveyed.roundTimeout) })
	})
}

// copyBatch resolves changes, and sends each target the chosen records that it is not known to hold.
func (c *coordinator) copyBatch(changes []heldChange, targets ring.List, roundTimeout time.Duration) error {
	views, err := c.resolve(stripHolders(changes))
	if err != nil {
		return err
	}
	entries := make(map[ring.DeviceID][]Entry, len(targets))
	for index, changed := range changes {
		for _, target := range targets {
			if record := views[index].record; record.GetVersion() != changed.Version || !changed.isHeldBy(target) {
				entries[target] = append(entries[target], Entry{Key: changed.Key, Record: record})
			}
		}
	}
	if len(entries) > 0 {
		_, err = callTargets(c, copyMethod, slices.Sorted(maps.Keys(entries)), roundTimeout, func(h header) *copyRequest {
			return &copyRequest{h, entries[h.Route.Device]}
		})
	}
	return err
}

// synchronize installs the primaries among targets, and ensures that every record chosen under an
// earlier ballot is superseded, held by a quorum, or held by all targets. promises come from a quorum.
//
// A recovery passes the status of every voter that answers, and a move passes none. So a recovery skips the
// changes that all targets still hold, and those that any quorum has accepted in their absence. It ignores skippedKeys.
func (c *coordinator) synchronize(
	promises, targets, voters quorum.Votes[*statusReply], skippedKeys map[catalog.Key]version.Version, roundTimeout time.Duration,
) error {
	surveyed, err := makeSurvey(promises)
	surveyed.skippedKeys, surveyed.roundTimeout = skippedKeys, roundTimeout
	voters, _ = countPromises(c.placement, c.incarnations, voters)
	surveyed.addMembers(voters)
	surveyed.omitted = c.selectSynchronized(promises, targets, voters)
	isNeeded := func(changed heldChange) bool {
		if !skippedKeys[changed.Key].IsZero() {
			return false
		}
		if changed.wasSkipped {
			return true
		}
		if voters != nil && !slices.ContainsFunc(targets, func(target quorum.Vote[*statusReply]) bool {
			return !changed.isHeldBy(target.Device)
		}) {
			return false
		}
		isCounted := func(device ring.DeviceID) bool {
			return changed.isHeldBy(device) && (promises.Contains(device) || !targets.Contains(device))
		}
		return slices.ContainsFunc(changed.holders, promises.Contains) && !c.placement.HasQuorum(isCounted)
	}
	if err == nil {
		err = c.installPrimaries(surveyed, targets)
	}
	if err == nil {
		err = c.copyChanges(surveyed, version.Version{Ballot: c.ballot}, targets.ListDevices(), isNeeded)
	}
	if err != nil {
		return err
	}
	// A proposal in progress may have hidden an earlier record of its key from the scan.
	return c.waitForRounds()
}

// selectSynchronized returns chosen proposals that synchronize need not examine: those that a quorum or all targets have accepted.
// In a recovery in which no target may have lost data, the quorum that chose a proposal still holds it.
func (c *coordinator) selectSynchronized(promises, targets, voters quorum.Votes[*statusReply]) spanSet {
	statuses := slices.Concat(promises, targets, voters)
	known := c.replica.learnProgress(statuses)
	chosen := known.listChosenSpans()
	if voters != nil && !slices.ContainsFunc(targets, c.mayHaveLostData) {
		return chosen
	}
	sets := []spanSet{chosen}
	for _, status := range statuses {
		sets = append(sets, status.Reply.Accepted)
	}
	return selectSpans(versionSpan{Through: version.Version{Ballot: c.ballot}}, sets, func(v version.Version) bool {
		hasAccepted := func(device ring.DeviceID) bool {
			return statuses.Contains(device) && spanSet(statuses.Find(device).Reply.Accepted).containsVersion(v)
		}
		isCounted := func(device ring.DeviceID) bool {
			return hasAccepted(device) && (promises.Contains(device) || !targets.Contains(device))
		}
		isMissed := slices.ContainsFunc(targets, func(target quorum.Vote[*statusReply]) bool { return !hasAccepted(target.Device) })
		return chosen.containsVersion(v) && (!isMissed || c.placement.HasQuorum(isCounted))
	})
}

// runMaintenance runs body unless a checkpoint or a move is in progress.
func (c *coordinator) runMaintenance(body func() error) (*rpc.Empty, error) {
	if c.replica.isMaintaining.Swap(true) {
		return nil, rpc.Errorf(rpc.CodeConflict, "maintenance of partition=%v is in progress", c.placement.Partition)
	}
	defer c.replica.isMaintaining.Store(false)
	return &rpc.Empty{}, body()
}

func (s *Server) handleMove(caller rpc.Peer, request *header) (*rpc.Empty, error) {
	c, err := s.findCoordinator(caller, request.Route)
	if err != nil {
		return nil, err
	}
	if !c.placement.IsJoint() {
		return nil, rpc.Errorf(rpc.CodeConflict, "partition=%v is not moving", c.placement.Partition)
	}
	return c.runMaintenance(func() error {
		runtime := s.environment.Runtime
		startedAt, roundTimeout := runtime.Now(), moveRoundTimeouts.Delay(int(c.lateMoveCount.Load()))
		err := c.synchronizeMove(roundTimeout)
		if err != nil && runtime.Now().Sub(startedAt) >= roundTimeout {
			c.lateMoveCount.Add(1)
		}
		return err
	})
}

func (c *coordinator) synchronizeMove(roundTimeout time.Duration) error {
	primaries := c.placement.Next[:c.placement.Partition.Policy().QuorumSize()]
	targets, err := callTargets(c, statusMethod, primaries, roundTimeout, makeStatusRequest)
	if err != nil {
		return err
	}
	promises := targets
	if !c.placement.HasQuorum(targets.Contains) {
		r := newBallotRound(c, statusMethod, nil)
		r.AddVotes(targets)
		promises, err = runBallotRound(c, r, makeStatusRequest)
	}
	if err != nil {
		return err
	}
	if err := c.synchronize(promises, targets, nil, nil, roundTimeout); err != nil {
		return err
	}
	return c.copyObsoleteRanges()
}

// copyObsoleteRanges stores the ranges on a quorum of both lists, because a voter that stays may hold a proposal that they disprove.
func (c *coordinator) copyObsoleteRanges() error {
	ranges := c.getObsoleteRanges()
	if len(ranges) == 0 {
		return nil
	}
	return c.storeSettlement(settlementRequest{ObsoleteRanges: ranges})
}
