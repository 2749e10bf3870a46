package candidates

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/domain/object"
	"ringstore/internal/domain/removal"
	"ringstore/internal/replication/blob"
	"ringstore/internal/replication/register"
)

const (
	// The copies in progress on a node have at most maxCopyWeight. The weight of one is its size, within these bounds.
	maxCopyWeight           = 128 << 20
	minTransitionWeight     = 4 << 20
	maxTransitionWeight     = 32 << 20
	maxOpenTransitionCount  = 2 * removal.VersionBatchSize
	maxTransitionRetryCount = 10
	// transitionBatchDelay is the time for which prepared transitions wait for others, with which they share a permit.
	transitionBatchDelay = time.Second
)

// openTransition is a transition that has started, and has been neither committed nor discarded.
type openTransition struct {
	removal.Transition
	entry      backlogEntry
	retryCount int
	retryAt    time.Time
	// isObsolete and err are the results of the latest preparation.
	isObsolete bool
	err        error
}

func (t *openTransition) getWeight() int64 {
	return min(max(t.CopySize(), minTransitionWeight), maxTransitionWeight)
}

// transitionPlanner works through Server.transitions. Its tasks copy versions, which may outlast many steps of the daemon. A Plan
// holds the versions whose copies are verified. No task starts unless a daemon asks for a Plan.
type transitionPlanner struct {
	*Server
	window *transferWindow
	// cursor is within the first entry of the backlog. scanAt delays the next page after a failure.
	cursor catalog.Key
	scanAt time.Time
	// hasSkipped means that a transition of that entry could not start. postponedCount counts the consecutive entries with one.
	hasSkipped     bool
	postponedCount int
	// Each open transition is in waiting, in a task, in results or in the pending plan.
	waiting       []*openTransition
	runningWeight int64
	results       *sched.Queue[*openTransition]
}

func newTransitionPlanner(s *Server) *transitionPlanner {
	return &transitionPlanner{
		Server: s, results: sched.NewQueue[*openTransition](s.Runtime), window: newTransferWindow(s.Runtime, s.Jobs.Budget),
	}
}

func (p *transitionPlanner) findStartableIndex() int {
	now := p.Runtime.Now()
	return slices.IndexFunc(p.waiting, func(t *openTransition) bool { return !now.Before(t.retryAt) })
}

func (p *transitionPlanner) isScanDue() bool {
	_, entryCount := p.transitions.peekEntry()
	return entryCount > 0 && len(p.waiting) < maxOpenTransitionCount && !p.Runtime.Now().Before(p.scanAt)
}

func (p *transitionPlanner) IsDue(*catalog.Map) bool {
	return p.runningWeight > 0 || p.findStartableIndex() >= 0 || p.isScanDue()
}

func (p *transitionPlanner) FillPlan(m *catalog.Map, plan *removal.PendingPlan) (firstErr error) {
	var prepared []*openTransition
	deadline := p.Runtime.Now().Add(transitionBatchDelay)
	for p.IsDue(m) && len(prepared) < removal.VersionBatchSize && p.Runtime.Now().Before(deadline) {
		index := p.findStartableIndex()
		if index >= 0 && p.runningWeight+p.waiting[index].getWeight() <= maxCopyWeight {
			p.startTask(index)
			continue
		}
		if index < 0 && p.isScanDue() {
			firstErr = cmp.Or(firstErr, p.scanPage(m, plan))
			continue
		}
		t, isReceived := p.results.Pop(deadline)
		if !isReceived {
			break
		}
		p.runningWeight -= t.getWeight()
		if t.err != nil || t.isObsolete {
			firstErr = cmp.Or(firstErr, t.err)
			p.finishAttempt(m, t)
			continue
		}
		prepared, plan.Cost = append(prepared, t), plan.Cost+int(t.CopySize())
		plan.Versions, plan.Transitions = append(plan.Versions, t.Removal), append(plan.Transitions, &t.Transition)
	}
	plan.Finish = func(*removal.Outcome) error {
		for _, t := range prepared {
			p.finishAttempt(m, t)
		}
		return nil
	}
	return firstErr
}

func (p *transitionPlanner) startTask(index int) {
	t := p.waiting[index]
	p.waiting, p.runningWeight = slices.Delete(p.waiting, index, index+1), p.runningWeight+t.getWeight()
	p.Runtime.Go(func() {
		isDue, err := p.Objects.IsTransitionDue(t.Transition.Transition)
		if isDue {
			err = p.removals.PrepareTransition(&t.Transition, p.window)
		}
		t.isObsolete, t.err = !isDue && err == nil, err
		p.results.Push(t)
	})
}

// finishAttempt keeps the copies of t for a retry, or else abandons them. After a commit with an unknown outcome it only offers them
// to removal.JobAnchors, which finds them referenced if that commit has taken effect.
func (p *transitionPlanner) finishAttempt(m *catalog.Map, t *openTransition) {
	now, backoff := p.Runtime.Now(), sched.Backoff{Initial: jobs.GetRetryDelay(m) / 4, Max: maxRetryDelayFactor * jobs.GetRetryDelay(m)}
	lacksSpace := errors.Is(t.err, blob.ErrNoFragmentSpace)
	if !t.IsCommitted && !t.IsFenced && !t.isObsolete && !lacksSpace && t.retryCount < maxTransitionRetryCount {
		t.retryAt, t.retryCount, p.waiting = now.Add(backoff.Delay(t.retryCount)), t.retryCount+1, append(p.waiting, t)
		return
	}
	p.transitions.finishTransition(&t.Transition, now)
	if t.IsCommitted {
		return
	}
	if !t.isObsolete {
		p.transitions.returnTransition(t.entry, t.CopySize())
	}
	if lacksSpace {
		p.scanAt = now.Add(4 * jobs.GetRetryDelay(m))
	}
	if p.Objects.AbandonTransition(t.Transition.Transition) {
		return
	}
	for _, ref := range t.ListCopies() {
		p.retiredAnchors.addNames(t.entry.partition, now, blob.Name{Owner: t.Key, ID: ref.ID})
	}
}

// scanPage opens the due transitions of one page of the first entry of the backlog.
func (p *transitionPlanner) scanPage(m *catalog.Map, plan *removal.PendingPlan) (firstErr error) {
	first, entryCount := p.transitions.peekEntry()
	placement, _ := m.FindPlacement(first.partition)
	if bucket := m.FindBucket(first.bucket); bucket == nil || bucket.IsFinished() || !isResponsible(m, placement, first.device) {
		p.hasSkipped = false
		p.finishEntry(m, entryCount)
		return nil
	}
	lower, upper := catalog.MakeObjectRange(first.bucket)
	entries, next, firstErr := p.Records.Scan(first.partition, cmp.Or(p.cursor, lower), upper, scanPageLength, register.ReadOptions{})
	p.cursor, p.hasSkipped, plan.Cost = next, p.hasSkipped || firstErr != nil, plan.Cost+(len(entries)+4)*scanCost
	space := p.Blobs.NewSpaceSurvey()
	for _, entry := range entries {
		due, err := p.Objects.PlanTransitions(entry.Key, entry.Record)
		firstErr = cmp.Or(firstErr, err)
		for _, t := range due {
			if placement.IsJoint() || t.CopySize() > 0 && !p.canStoreAllFragments(m, t, space) {
				p.hasSkipped = true
			} else if p.transitions.startTransition(t) {
				p.waiting, p.postponedCount = append(p.waiting, &openTransition{Transition: removal.Transition{Transition: t}, entry: first}), 0
			}
		}
	}
	if next == "" {
		p.finishEntry(m, entryCount)
	}
	return firstErr
}

// finishEntry delays the next scan once no entry has had a transition that could start.
func (p *transitionPlanner) finishEntry(m *catalog.Map, entryCount int) {
	p.transitions.popEntry(p.hasSkipped)
	if p.hasSkipped {
		p.postponedCount++
	}
	if p.postponedCount >= entryCount {
		p.postponedCount, p.scanAt = 0, p.Runtime.Now().Add(4*jobs.GetRetryDelay(m))
	}
	p.cursor, p.hasSkipped = "", false
}

// canStoreAllFragments spares a copy whose commit would be refused.
func (p *transitionPlanner) canStoreAllFragments(m *catalog.Map, t *object.Transition, space *blob.SpaceSurvey) bool {
	placement, err := m.Locate(catalog.MakeAnchorKey(t.Key, blob.ID{}))
	reachable := slices.DeleteFunc(slices.Clone(placement.Current), func(id ring.DeviceID) bool { return !p.IsReachable(m, id) })
	return err == nil && !placement.IsJoint() && len(reachable) >= ring.Cold.CopyCount() && t.CheckSpace(space, t.CopySize()) == nil
}
