package register

import (
	"maps"
	"slices"

	"ringstore/internal/catalog"
	"ringstore/internal/ring"
	"ringstore/internal/rpc"
	"ringstore/internal/sched"
	"ringstore/internal/version"
)

// survey is the combined status of some replicas that have promised a ballot.
type survey struct {
	members ring.List
	// recovering holds the members that addRecovering has added. They count towards no quorum.
	recovering votes[*statusReply]
	// checkpoint is the highest CompleteThrough, and source is a member that has it.
	checkpoint version.Version
	source     ring.DeviceID
	floor      version.Version
	// highest is at or above checkpoint and every record of a member.
	highest version.Version
	// hasChanges means that a member may hold a record above checkpoint.
	hasChanges bool
}

// makeSurvey also applies read rule 1. The survey is filled in even if that fails.
func makeSurvey(statuses votes[*statusReply]) (survey, error) {
	result := survey{members: statuses.listDevices(), source: statuses[0].device}
	var highest version.Version
	for _, status := range statuses {
		if held := status.reply.Markers.CompleteThrough; result.checkpoint.Less(held) {
			result.checkpoint, result.source = held, status.device
		}
		result.floor, highest = version.Max(result.floor, status.reply.Markers.Floor), version.Max(highest, status.reply.Highest)
	}
	result.hasChanges, result.highest = result.checkpoint.Less(highest), version.Max(result.checkpoint, highest)
	return result, checkFloor(markers{Floor: result.floor, CompleteThrough: result.checkpoint})
}

// addRecovering makes scanChanges list the changes of targets too, unless their floor is above the checkpoint.
func (s *survey) addRecovering(targets votes[*statusReply]) {
	for _, target := range targets {
		if !slices.Contains(s.members, target.device) && !s.checkpoint.Less(target.reply.Markers.Floor) {
			s.members, s.recovering = append(s.members, target.device), append(s.recovering, target)
		}
	}
}

// heldChange is an entry of the change index, with the devices that have it.
type heldChange struct {
	change
	holders ring.List
}

func (c heldChange) isHeldBy(device ring.DeviceID) bool { return slices.Contains(c.holders, device) }

// scanChanges visits, page by page, the changes in (after, through] of all members that are above their checkpoint.
func (l *leader) scanChanges(surveyed survey, after, through version.Version, visit func([]heldChange) error) error {
	for cursor := version.Max(after, surveyed.checkpoint); surveyed.hasChanges && cursor.Less(through); {
		replies, err := CallDevices(l, changesMethod, surveyed.members, func(h header) *changesRequest {
			if target := surveyed.recovering.find(h.Route.Device); target != nil {
				h.Incarnation = target.reply.Incarnation
			}
			return &changesRequest{h, cursor, through}
		})
		if err != nil {
			return err
		}
		end := through
		for _, v := range replies {
			if surveyed.checkpoint.Less(v.reply.Markers.Floor) {
				return rpc.Errorf(rpc.CodeConflict, "device=%d has passed checkpoint=%v", v.device, surveyed.checkpoint)
			}
			if v.reply.HasMore {
				end = version.Min(end, v.reply.Changes[len(v.reply.Changes)-1].Version)
			}
		}
		if err := visit(combineChanges(replies, end)); err != nil {
			return err
		}
		cursor = end
	}
	return nil
}

func combineChanges(replies votes[*changesReply], through version.Version) (changes []heldChange) {
	indexes := make(map[version.Version]int, len(replies[0].reply.Changes))
	for _, v := range replies {
		for _, c := range v.reply.Changes {
			if through.Less(c.Version) {
				break
			}
			index, found := indexes[c.Version]
			if !found {
				index, indexes[c.Version] = len(changes), len(changes)
				changes = append(changes, heldChange{c, make(ring.List, 0, len(replies))})
			}
			changes[index].holders = append(changes[index].holders, v.device)
		}
	}
	return changes
}

// startMerge enables local reads: at once if promises show no changes, or else in the background.
func (l *leader) startMerge(promises votes[*statusReply]) {
	local := promises.find(l.ballot.Device)
	if surveyed, err := makeSurvey(promises); err == nil && !surveyed.hasChanges && local != nil && local.reply.Markers.CompleteThrough == surveyed.checkpoint {
		l.finishMerge(nil)
		l.mergeFinished.Set()
		return
	}
	runtime := l.server.environment.Runtime
	runtime.Go(func() {
		defer l.mergeFinished.Set()
		for delay := minRetryDelay; l.IsCurrent() && l.mergeChanges() != nil; delay = min(2*delay, unreachableTimeout) {
			runtime.Sleep(sched.Jitter(runtime, delay))
		}
	})
}

// mergeChanges finds the keys for which a quorum may hold another record of an earlier ballot than
// the local replica does. It also feeds all changes, because their coordinator may not have.
func (l *leader) mergeChanges() error {
	self := l.ballot.Device
	f := newRound(l, statusMethod, nil, makeStatusRequest)
	f.isDone = func(statuses votes[*statusReply]) bool {
		return statuses.hasSucceeded(self) && l.placement.HasQuorum(statuses.hasSucceeded)
	}
	statuses, err := runRound(l, f)
	if err != nil {
		return err
	}
	surveyed, err := makeSurvey(statuses)
	if err == nil {
		err = l.installPrimaries(surveyed, votes[*statusReply]{*statuses.find(self)})
	}
	if err != nil {
		return err
	}
	settledThrough, uncertain := l.replica.lastMerged.Load().exportMerge()
	err = l.scanChanges(surveyed, settledThrough, version.Version{Ballot: l.ballot}, func(changes []heldChange) error {
		keys := make([]catalog.Key, len(changes))
		for index, c := range changes {
			if keys[index] = c.Key; !l.placement.HasQuorum(c.isHeldBy) || !c.isHeldBy(self) {
				uncertain[c.Key] = version.Max(uncertain[c.Key], c.Version)
			}
		}
		slices.Sort(keys)
		l.server.feed.PublishKeys(l.placement.Partition, slices.Compact(keys))
		return nil
	})
	if err != nil {
		return err
	}
	l.finishMerge(uncertain)
	return nil
}

func (l *leader) finishMerge(uncertain map[catalog.Key]version.Version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isMerged, l.uncertain = true, uncertain
	l.replica.lastMerged.Store(l)
}

// exportMerge returns what a later ballot of the same replica need not find out again: this process
// has fed every chosen change through settledThrough, and each such local record is chosen unless its
// key is uncertain. l is merged, or nil.
func (l *leader) exportMerge() (settledThrough version.Version, uncertain map[catalog.Key]version.Version) {
	uncertain = map[catalog.Key]version.Version{}
	if l == nil {
		return version.Version{}, uncertain
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.Copy(uncertain, l.uncertain)
	settledThrough = l.observeVersion()
	for _, r := range slices.Concat(l.rounds, l.failedRounds) {
		settledThrough.Sequence = min(settledThrough.Sequence, r.first-1)
	}
	return settledThrough, uncertain
}
