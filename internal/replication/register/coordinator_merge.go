package register

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/quorum"
	"ringstore/internal/replication/register/record"
	"ringstore/internal/replication/register/rules"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// maxUncertainCount is the number of uncertain keys from which a merge resolves them before it continues.
const maxUncertainCount = 1024

var mergeBackoff = sched.Backoff{Initial: 2 * time.Millisecond, Max: 2 * time.Second}

// survey is the combined status of some replicas that have promised a ballot.
type survey struct {
	members ring.List
	// added holds the voters from addMembers, members or not. Only the incarnation in their status may answer.
	added quorum.Votes[*statusReply]
	// checkpoint is the highest CompleteThrough, and source is a member that has it.
	checkpoint version.Version
	source     ring.DeviceID
	floor      version.Version
	// highest is at or above checkpoint and every record of a member.
	highest version.Version
	// hasChanges means that a member may hold a record above checkpoint.
	hasChanges bool
	// skippedKeys holds the undecided proposals whose keys a recovery does not copy.
	skippedKeys map[catalog.Key]version.Version
	// omitted holds chosen proposals that scanChanges does not visit.
	omitted spanSet
	// omitsObjects becomes changesRequest.OmitsObjects.
	omitsObjects bool
	// roundTimeout is the timeout of callTargets.
	roundTimeout time.Duration
}

// makeSurvey also applies read rule 1. The survey is filled in even if that fails.
func makeSurvey(statuses quorum.Votes[*statusReply]) (survey, error) {
	result := survey{members: statuses.ListDevices(), source: statuses[0].Device}
	var highest version.Version
	for _, status := range statuses {
		if held := status.Reply.Markers.CompleteThrough; result.checkpoint.Less(held) {
			result.checkpoint, result.source = held, status.Device
		}
		result.floor, highest = version.Max(result.floor, status.Reply.Markers.Floor), version.Max(highest, status.Reply.Highest)
	}
	result.hasChanges, result.highest = result.checkpoint.Less(highest), version.Max(result.checkpoint, highest)
	return result, rules.CheckFloor(record.Markers{Floor: result.floor, CompleteThrough: result.checkpoint})
}

// addMembers makes scanChanges list the changes of further voters, unless their floor is above the checkpoint.
func (s *survey) addMembers(statuses quorum.Votes[*statusReply]) {
	for _, status := range statuses {
		if slices.Contains(s.members, status.Device) {
			continue
		}
		s.added = append(s.added, status)
		if !s.checkpoint.Less(status.Reply.Markers.Floor) {
			s.members = append(s.members, status.Device)
		}
	}
}

// addIncarnation lets a voter from addMembers answer the request with h while it is recovering.
func (s *survey) addIncarnation(h header) header {
	if added := s.added.Find(h.Route.Device); added != nil {
		h.Incarnation = added.Reply.Incarnation
	}
	return h
}

// heldChange is an entry of the change index, with the devices that have it.
type heldChange struct {
	change
	holders ring.List
	// wasSkipped means that a member has reported the change as a skippedKey.
	wasSkipped bool
}

func (c heldChange) isHeldBy(device ring.DeviceID) bool { return slices.Contains(c.holders, device) }

// keepLatestChanges sorts changes by key, and removes all but the highest version of each key.
func keepLatestChanges(changes []heldChange) []heldChange {
	slices.SortFunc(changes, func(a, b heldChange) int { return cmp.Or(cmp.Compare(a.Key, b.Key), b.Version.Compare(a.Version)) })
	return slices.CompactFunc(changes, func(a, b heldChange) bool { return a.Key == b.Key })
}

func stripHolders(held []heldChange) []change {
	changes := make([]change, len(held))
	for index, c := range held {
		changes[index] = c.change
	}
	return changes
}

// scanChanges visits, page by page, the changes in (after, through] of all members that are above their checkpoint.
func (c *coordinator) scanChanges(surveyed survey, after, through version.Version, visit func([]heldChange) error) error {
	spans := selectSpans(versionSpan{version.Max(after, surveyed.checkpoint), through}, []spanSet{surveyed.omitted},
		func(v version.Version) bool { return !surveyed.omitted.containsVersion(v) })
	return c.scanSpans(surveyed, spans, func(page []heldChange, _ versionSpan) error { return visit(page) })
}

// scanSpans visits the changes of all members in spans. Each page holds all those of its own span.
func (c *coordinator) scanSpans(surveyed survey, spans spanSet, visit func([]heldChange, versionSpan) error) error {
	for _, span := range spans {
		for surveyed.hasChanges && span.After.Less(span.Through) {
			page, end, err := c.fetchChangePage(surveyed, span)
			if err == nil {
				err = visit(page, versionSpan{span.After, end})
			}
			if err != nil {
				return err
			}
			span.After = end
		}
	}
	return nil
}

// fetchChangePage returns the changes of all members in (span.After, end].
func (c *coordinator) fetchChangePage(surveyed survey, span versionSpan) (_ []heldChange, end version.Version, _ error) {
	replies, err := callTargets(c, changesMethod, surveyed.members, surveyed.roundTimeout, func(h header) *changesRequest {
		return &changesRequest{surveyed.addIncarnation(h), span.After, span.Through, surveyed.omitsObjects}
	})
	if err != nil {
		return nil, end, err
	}
	end = span.Through
	for _, v := range replies {
		if surveyed.checkpoint.Less(v.Reply.Markers.Floor) {
			return nil, end, rpc.Errorf(rpc.CodeConflict, "device=%d has passed checkpoint=%v", v.Device, surveyed.checkpoint)
		}
		if v.Reply.HasMore {
			end = version.Min(end, v.Reply.Changes[len(v.Reply.Changes)-1].Version)
		}
	}
	return addSkippedChanges(combineChanges(replies, end), replies, end), end, nil
}

func combineChanges(replies quorum.Votes[*changesReply], through version.Version) (changes []heldChange) {
	indexes := make(map[version.Version]int, len(replies[0].Reply.Changes))
	for _, v := range replies {
		for _, c := range v.Reply.Changes {
			if through.Less(c.Version) {
				break
			}
			index, found := indexes[c.Version]
			if !found {
				index, indexes[c.Version] = len(changes), len(changes)
				changes = append(changes, heldChange{change: c, holders: make(ring.List, 0, len(replies))})
			}
			changes[index].holders = append(changes[index].holders, v.Device)
		}
	}
	return changes
}

// startMerge enables local reads: at once if promises suffice, or else in the background.
func (c *coordinator) startMerge(promises quorum.Votes[*statusReply]) {
	local := promises.Find(c.ballot.Device)
	if surveyed, err := makeSurvey(promises); err == nil && local != nil &&
		local.Reply.Markers.CompleteThrough == surveyed.checkpoint {
		if c.mergeWithoutScan(promises, surveyed) {
			c.enterMergeStage(stageMerged)
			return
		}
	}
	runtime := c.server.environment.Runtime
	runtime.Go(func() {
		defer c.wakeMergeWaiters(stageMerged)
		for retryCount := 0; c.IsCurrent() && c.mergeChanges(promises) != nil; retryCount++ {
			if c.getCatchUp().members != nil {
				// Another quorum needs another ballot, which the monitor starts.
				c.replica.setNeedsCheckpoint(true)
				c.retire()
				return
			}
			promises = nil
			mergeBackoff.Sleep(runtime, retryCount)
		}
	})
}

// mergeWithoutScan succeeds if promises show no change that an earlier ballot of the local replica has not settled.
// That replica is complete through surveyed.checkpoint.
func (c *coordinator) mergeWithoutScan(promises quorum.Votes[*statusReply], surveyed survey) bool {
	if !surveyed.hasChanges {
		c.mutex.Lock()
		c.replicationStatus.isFirst = true
		c.mutex.Unlock()
		c.finishComparison(nil, promises, nil)
		return true
	}
	settledThrough, uncertain := c.replica.lastMerged.Load().exportMerge()
	if settledThrough.Less(surveyed.highest) {
		return false
	}
	c.replica.learnProgress(promises)
	c.finishComparison(uncertain, promises, nil)
	return true
}

// mergeChanges finds the keys for which a quorum may hold another record of an earlier ballot than
// the local replica does. It also feeds the changes that their coordinator may not have fed.
// statuses come from a quorum that has promised the ballot. It fetches new ones if they lack the local replica.
func (c *coordinator) mergeChanges(statuses quorum.Votes[*statusReply]) (err error) {
	self := c.ballot.Device
	if !statuses.Contains(self) {
		r := newBallotRound(c, statusMethod, nil)
		r.IsSufficient = func(statuses quorum.Votes[*statusReply]) bool { return statuses.Contains(self) }
		statuses, err = runBallotRound(c, r, makeStatusRequest)
		if err != nil {
			return err
		}
	}
	surveyed, err := makeSurvey(statuses)
	if err == nil {
		err = c.installPrimaries(surveyed, quorum.Votes[*statusReply]{*statuses.Find(self)})
	}
	if err != nil {
		return err
	}
	settledThrough, uncertain := c.replica.lastMerged.Load().exportMerge()
	known := c.replica.learnProgress(statuses)
	bounds := versionSpan{version.Max(settledThrough, surveyed.checkpoint), version.Version{Ballot: c.ballot}}
	chosen, accepted, fed := known.listChosenSpans(), spanSet(statuses.Find(self).Reply.Accepted), spanSet{{Through: known.FedThrough}}
	sets := []spanSet{chosen, accepted, fed}
	missed := selectSpans(bounds, sets, func(v version.Version) bool { return chosen.containsVersion(v) && !accepted.containsVersion(v) })
	surveyed.omitted = selectSpans(bounds, sets, func(v version.Version) bool {
		return missed.containsVersion(v) || chosen.containsVersion(v) && fed.containsVersion(v)
	})
	err = c.scanChanges(surveyed, bounds.After, bounds.Through, func(changes []heldChange) error {
		if !c.IsCurrent() {
			return c.makeEndedError()
		}
		return c.mergePage(changes, known, uncertain)
	})
	if err != nil {
		return err
	}
	c.finishComparison(uncertain, statuses, missed)
	c.enterMergeStage(stageCompared)
	return c.copyMissed(surveyed, missed, known.FedThrough)
}

// mergePage adds to uncertain the keys of the changes that may not be chosen, or that the local replica
// lacks and cannot copy.
func (c *coordinator) mergePage(changes []heldChange, known progress, uncertain map[catalog.Key]version.Version) error {
	var missing, unresolved []heldChange
	for _, changed := range changes {
		if changed.holders == nil || !known.isChosen(changed.Version) && !c.placement.HasQuorum(changed.isHeldBy) {
			unresolved = append(unresolved, changed)
		} else if !changed.isHeldBy(c.ballot.Device) {
			missing = append(missing, changed)
		}
	}
	remaining, err := c.fetchChosen(missing, c.replica.device.mergePermits)
	if err != nil {
		return err
	}
	addUncertain(uncertain, append(unresolved, remaining...))
	if len(uncertain) >= maxUncertainCount {
		pending := makeChanges(slices.Sorted(maps.Keys(uncertain)))
		for index := range pending {
			pending[index].Version = uncertain[pending[index].Key]
		}
		// A key that may wait for a silent voter stays uncertain, so that it does not block the merge.
		pending = slices.DeleteFunc(pending, func(changed change) bool {
			return rules.IsObsolete(c.obsoleteRanges, changed.Version) || c.mayAwaitSilentVoter(changed.Key)
		})
		if err := forEachBatch(c, pending, func(batch []change) error { _, err := c.resolve(batch); return err }); err != nil {
			return err
		}
		for _, resolved := range pending {
			delete(uncertain, resolved.Key)
		}
	}
	c.publishUnfed(changes, known.FedThrough)
	return nil
}

func addUncertain(uncertain map[catalog.Key]version.Version, changes []heldChange) {
	for _, changed := range changes {
		uncertain[changed.Key] = version.Max(uncertain[changed.Key], changed.Version)
	}
}

func (c *coordinator) publishUnfed(changes []heldChange, fedThrough version.Version) {
	var unfed []catalog.Key
	for _, changed := range changes {
		if fedThrough.Less(changed.Version) {
			unfed = append(unfed, changed.Key)
		}
	}
	slices.Sort(unfed)
	c.server.feed.PublishKeys(c.placement.Partition, slices.Compact(unfed))
}

// fetchChosen copies the records of chosen changes from their holders to the local replica, each batch under one of permits.
// It returns the changes that need a re-proposal instead.
func (c *coordinator) fetchChosen(changes []heldChange, permits *sched.Semaphore) (remaining []heldChange, err error) {
	var mutex sync.Mutex
	err = forEachBatch(c, keepLatestChanges(changes), func(batch []heldChange) error {
		uncopied, err := c.fetchChosenBatch(batch, permits)
		mutex.Lock()
		defer mutex.Unlock()
		remaining = append(remaining, uncopied...)
		return err
	})
	return remaining, err
}

func (c *coordinator) fetchChosenBatch(changes []heldChange, permits *sched.Semaphore) (remaining []heldChange, err error) {
	var entries []Entry
	var absent []heldChange
	bySource := map[ring.DeviceID][]heldChange{}
	for _, changed := range changes {
		if local, _, err := c.replica.readLatest(changed.Key); err == nil && !local.GetVersion().Less(changed.Version) {
			continue
		}
		absent = append(absent, changed)
		if changed.holders == nil {
			remaining = append(remaining, changed)
		} else {
			bySource[changed.holders[0]] = append(bySource[changed.holders[0]], changed)
		}
	}
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		keys := listKeys(stripHolders(bySource[source]))
		replies, err := callDevices(c, fetchMethod, ring.List{source}, func(h header) *readRequest {
			return &readRequest{Header: h, Keys: keys, WithHistory: true}
		})
		if err != nil {
			return nil, err
		}
		for index, changed := range bySource[source] {
			// Any other record of the key may not be chosen.
			records := replies[0].Reply.Records
			if index >= len(records) || records[index].Version != changed.Version {
				remaining = append(remaining, changed)
				continue
			}
			record, err := records[index].decode()
			if err != nil {
				return nil, err
			}
			entries = append(entries, Entry{Key: changed.Key, Record: record})
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	if len(entries) > 0 {
		m := c.server.environment.Maps.Current()
		var d destination
		d, err = c.server.checkEntries(m.DevicePeer(c.ballot.Device), m.MakeRoute(c.placement, c.ballot.Device), entries)
		if err == nil {
			err = d.device.runCopy(permits, func() error { return d.storeCopies(entries, true) })
		}
	}
	// Unlike a copy, a re-proposal may use the reserve of a full device.
	if rpc.GetCode(err) == rpc.CodeNoSpace {
		return absent, nil
	}
	return remaining, err
}

// finishComparison follows a comparison with members, which has skipped missed.
func (c *coordinator) finishComparison(uncertain map[catalog.Key]version.Version, members quorum.Votes[*statusReply], missed spanSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.uncertain = uncertain
	if missed != nil {
		c.catchUp = catchUp{members: members.ListDevices(), missed: missed}
	}
}

// exportMerge returns what a later ballot of the same replica need not find out again: this process
// has fed every chosen change through settledThrough, and each such local record is chosen unless its
// key is uncertain. c is merged, or nil.
func (c *coordinator) exportMerge() (settledThrough version.Version, uncertain map[catalog.Key]version.Version) {
	uncertain = map[catalog.Key]version.Version{}
	if c == nil {
		return version.Version{}, uncertain
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.Copy(uncertain, c.uncertain)
	settledThrough = c.observeVersion()
	for _, r := range slices.Concat(c.rounds, c.failedRounds) {
		settledThrough.Sequence = min(settledThrough.Sequence, r.first-1)
	}
	return settledThrough, uncertain
}
