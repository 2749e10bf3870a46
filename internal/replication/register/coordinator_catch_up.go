package register

import (
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/version"
	"ringstore/internal/transport/rpc"
)

// A primary that takes over after an outage must copy every record that it has missed. Those are known to be chosen, so the merge
// leaves them until last, and only repair and checkpoints wait for all of them.

// mergeStage states what the local replica of a coordinator holds, apart from its uncertain keys.
type mergeStage uint8

const (
	// stageCompared means that it lacks no latest chosen record outside catchUp.missed. A settlement needs it.
	stageCompared mergeStage = iota + 1
	// stageIndexCopied means that it also has that of each key of the listing index.
	stageIndexCopied
	// stageMerged means that it has that of each key.
	stageMerged
)

// maxCatchUpFailureCount is the number of consecutive failures, other than for overload, at which a catch-up ends its ballot.
const maxCatchUpFailureCount = 8

// catchUp is set from stageCompared until stageMerged. Its elements never change.
type catchUp struct {
	// members is the quorum that the merge has compared.
	members ring.List
	// missed holds chosen proposals that the local replica is not known to have accepted.
	missed spanSet
}

func (c *coordinator) getCatchUp() catchUp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.catchUp
}

// isKeyMergedLocked reports whether the merge has copied or marked as uncertain the latest chosen record of key.
func (c *coordinator) isKeyMergedLocked(key catalog.Key) bool {
	return c.mergeStage == stageMerged || c.mergeStage == stageIndexCopied && key.Kind() == catalog.KindIndex
}

func (c *coordinator) enterMergeStage(stage mergeStage) {
	c.mutex.Lock()
	c.mergeStage = stage
	if stage == stageMerged {
		c.catchUp = catchUp{}
		c.replica.lastMerged.Store(c)
	}
	c.mutex.Unlock()
	c.wakeMergeWaiters(stage)
}

func (c *coordinator) wakeMergeWaiters(through mergeStage) {
	for index := range through {
		c.mergeEvents[index].Set()
	}
}

// waitForMerge reports whether the merge has reached stage. It returns before deadline if the merge ends without that.
func (c *coordinator) waitForMerge(stage mergeStage, deadline time.Time) bool {
	c.mergeEvents[stage-1].Wait(c.server.environment.Runtime, deadline)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.mergeStage >= stage
}

// copyMissed leads from stageCompared to stageMerged. It first feeds the changes above fedThrough.
func (c *coordinator) copyMissed(surveyed survey, missed spanSet, fedThrough version.Version) error {
	err := c.scanMissed(surveyed, missed, fedThrough, func(page []heldChange) error {
		c.publishUnfed(page, fedThrough)
		return nil
	})
	if err != nil {
		return err
	}
	// Listings must not wait behind the objects of other partitions.
	for index, permits := range []*sched.Semaphore{c.replica.device.mergePermits, c.replica.device.copyPermits} {
		stage := stageIndexCopied + mergeStage(index)
		surveyed.omitsObjects = stage == stageIndexCopied
		err := c.scanMissed(surveyed, missed, version.Version{}, func(page []heldChange) error { return c.copyMissedPage(page, permits) })
		if err != nil {
			return err
		}
		c.enterMergeStage(stage)
	}
	return nil
}

// scanMissed is scanSpans for the versions above cursor. It repeats a page that has failed.
func (c *coordinator) scanMissed(surveyed survey, spans spanSet, cursor version.Version, visit func([]heldChange) error) error {
	environment := c.server.environment
	for failureCount := 0; ; failureCount++ {
		remaining := selectSpans(versionSpan{cursor, version.Highest}, []spanSet{spans}, spans.containsVersion)
		err := c.scanSpans(surveyed, remaining, func(page []heldChange, span versionSpan) error {
			if !c.IsCurrent() {
				return c.makeEndedError()
			}
			if err := visit(page); err != nil {
				return err
			}
			cursor, failureCount = span.Through, 0
			return nil
		})
		if err == nil || !c.IsCurrent() || !areAllReachable(environment, environment.Maps.Current(), surveyed.members) ||
			failureCount >= maxCatchUpFailureCount && rpc.GetCode(err) != rpc.CodeOverloaded {
			return err
		}
		mergeBackoff.Sleep(environment.Runtime, failureCount)
	}
}

// copyMissedPage gives the local replica a record at or above each change of page, or else makes its key uncertain.
func (c *coordinator) copyMissedPage(page []heldChange, permits *sched.Semaphore) error {
	missing := slices.DeleteFunc(page, func(changed heldChange) bool { return changed.isHeldBy(c.ballot.Device) })
	remaining, err := c.fetchChosen(missing, permits)
	if err != nil || len(remaining) == 0 {
		return err
	}
	c.mutex.Lock()
	addUncertain(c.uncertain, remaining)
	c.mutex.Unlock()
	return c.resolveUncertainExcept(stageCompared, c.mayAwaitSilentVoter, c.server.environment.Runtime.Now().Add(callTimeout))
}

// readComparedQuorum is readQuorum. During a catch-up, only catchUp.members may supply a proposal of an earlier ballot that is not known
// to be chosen. Any other voter may hold one that a settlement of this ballot has made obsolete.
func (c *coordinator) readComparedQuorum(keys []catalog.Key) ([]view, error) {
	views, err := c.readQuorum(keys, nil)
	state := c.getCatchUp()
	if err != nil || state.members == nil {
		return views, err
	}
	known := c.replica.learnProgress(nil)
	if slices.ContainsFunc(views, func(v view) bool {
		held := v.record.GetVersion()
		return !v.isChosen && held.Ballot.Less(c.ballot) && !known.isChosen(held)
	}) {
		return c.readQuorum(keys, state.members)
	}
	return views, nil
}

// readMissed returns the results of resolve for the keys whose latest records are in catchUp.missed, and the zero view for the others.
// So a scan of the partition during a catch-up does not have each record proposed and fed again.
func (c *coordinator) readMissed(changes []change) ([]view, error) {
	state := c.getCatchUp()
	if state.members == nil {
		return make([]view, len(changes)), nil
	}
	var views []view
	for batch := range slices.Chunk(changes, recordBatchSize) {
		read, err := c.readQuorum(listKeys(batch), nil)
		if err != nil {
			return nil, err
		}
		views = append(views, read...)
	}
	for index, v := range views {
		held := v.record.GetVersion()
		_, uncertain := c.findUncertain(changes[index].Key)
		views[index].isChosen = true
		if !state.missed.containsVersion(held) || held.Less(changes[index].Version) || !uncertain.IsZero() || v.record.IsIntent() {
			views[index] = view{}
		}
	}
	return views, nil
}
