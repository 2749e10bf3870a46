package stream

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
)

const (
	// maxWindowEventCount bounds the events between two updates of the head.
	maxWindowEventCount = 4096
	// MaxConcurrency bounds the concurrent calls of a Consumer.
	MaxConcurrency = 16
	// roundTimeout is the time after which a round starts no call, so that a slow Consumer cannot suspend the limit of the backlog.
	roundTimeout = 5 * time.Second
	// idleInterval is the time between two rounds of an empty queue, which notice changes of the catalog and the ballot.
	idleInterval = time.Second
)

var deliveryBackoff = sched.Backoff{Initial: 50 * time.Millisecond, Max: 3 * time.Second}

// delivery is the only task that moves the head of a queue.
type delivery struct {
	*queue
	openConsumer ConsumerOpener
	// consumer is nil, or was opened for consumerTarget.
	consumer       Consumer
	consumerTarget *catalog.Target
	// current is nil, or is the window at the head. groups holds its undelivered events, with those of one key in one group.
	current *window
	groups  [][]event.Event
	// deferral holds the events of current that the Consumer has deferred, until they are stored.
	deferral DeferredError
	// retryCount is the number of consecutive windows of deferred events without progress.
	retryCount int
}

// run returns when the ballot has ended or the Server is closed.
func (d *delivery) run() {
	defer d.closeConsumer()
	for failureCount := 0; d.isActive(); {
		err := d.runRound()
		d.setLastError(err)
		if err != nil {
			if failureCount == 0 && d.isActive() {
				slog.Warn("events cannot be delivered", "target_id", d.target, "error", err)
			}
			d.closeConsumer()
			deliveryBackoff.Sleep(d.runtime, failureCount)
			failureCount++
			continue
		}
		failureCount = 0
		if h := d.getHeader(); h.isEmpty() {
			d.setFirstEventTime(0)
			d.appended.Wait(d.runtime.Now().Add(idleInterval))
		}
	}
}

// loadQueue supersedes the header and the segments of a commit that an earlier ballot has not finished.
func (d *delivery) loadQueue() error {
	h, err := d.readHeader()
	if err != nil {
		return err
	}
	if err := d.updateHeader(func(initial *header) { *initial = h }); err != nil {
		return err
	}
	if err := d.eraseSegments(h.Tail, h.Tail+maxCommitSegmentCount); err != nil {
		return err
	}
	d.firstStored.Store(h.FirstStored)
	if h.HasDeferredQueue {
		if err := d.openDeferredQueue(); err != nil {
			return err
		}
	}
	d.loaded.Set()
	return nil
}

func (d *delivery) runRound() error {
	if !d.loaded.IsSet() {
		if err := d.loadQueue(); err != nil {
			return err
		}
	}
	m := d.maps.Current()
	if m.IsTargetRemoved(d.target) {
		return d.eraseQueue()
	}
	if stored := d.getHeader(); stored.hasUnreportedRebuild(m, d.target) && !d.isDeferred() {
		return d.updateHeader(func(h *header) { h.recordRebuilds(m, d.target, d.runtime.Uint64()) })
	}
	target := m.FindTarget(d.target)
	if err := d.discardExcess(target.MaxBacklog); err != nil {
		return err
	}
	if err := d.loadWindow(target); err != nil {
		return err
	}
	if err := d.deliverGap(target); err != nil {
		return err
	}
	if err := d.deliverWindow(target); err != nil {
		return err
	}
	return d.erasePassedSegments()
}

// eraseQueue empties the queue of a removed target.
func (d *delivery) eraseQueue() error {
	d.closeConsumer()
	if h := d.getHeader(); !h.isEmpty() {
		if err := d.advanceHead(window{end: cursor{Segment: h.Tail}}, false); err != nil {
			return err
		}
	}
	return d.erasePassedSegments()
}

// advanceHead removes w from the queue, and in the same update adds to the Gap what the Consumer has not received.
func (d *delivery) advanceHead(w window, isDiscarded bool) error {
	err := d.updateHeader(func(h *header) {
		h.FirstStored, h.Head, h.EventCount = d.firstStored.Load(), w.end, h.EventCount-int64(len(w.events))
		if h.isEmpty() {
			// The events of a lost segment cannot be counted.
			h.EventCount = 0
		}
		if isDiscarded {
			h.extendGap(d.runtime.Uint64(), w.events, false)
		}
		if w.hasLostSegment {
			h.extendGap(d.runtime.Uint64(), nil, true)
		}
	})
	if err == nil {
		d.current, d.groups = nil, nil
	}
	return err
}

func (d *delivery) erasePassedSegments() error {
	end := d.getHeader().Head.Segment
	err := d.eraseSegments(d.firstStored.Load(), end)
	if err == nil {
		d.firstStored.Store(end)
	}
	return err
}

// discardExcess ignores the events that arrive during the call, so that each round reaches the Consumer.
func (d *delivery) discardExcess(maxBacklog int64) error {
	if isWithinLimit, err := d.discardFromWindow(maxBacklog); isWithinLimit || err != nil {
		return err
	}
	h := d.getHeader()
	for excessCount := h.EventCount - maxBacklog; excessCount > 0 && !h.isEmpty(); h = d.getHeader() {
		w, err := d.readWindow(h, int(min(excessCount, 4*maxWindowEventCount)))
		if err == nil {
			err = d.advanceHead(w, true)
		}
		if err == nil {
			err = d.erasePassedSegments()
		}
		if err != nil {
			return err
		}
		excessCount -= int64(len(w.events))
	}
	return nil
}

// discardFromWindow applies the limit to a partly delivered window, whose progress a move of the head would lose. The delivered
// events are no backlog. It returns false if there is no such window, or none remains.
func (d *delivery) discardFromWindow(maxBacklog int64) (isWithinLimit bool, _ error) {
	undeliveredCount := 0
	for _, group := range d.groups {
		undeliveredCount += len(group)
	}
	if d.current == nil || undeliveredCount == len(d.current.events) {
		return false, nil
	}
	excessCount := d.getHeader().EventCount - int64(len(d.current.events)-undeliveredCount) - maxBacklog
	if excessCount <= 0 {
		return true, nil
	}
	remaining, discarded := cutOldestEvents(d.groups, int(min(excessCount, int64(undeliveredCount))))
	if len(discarded) > 0 {
		if err := d.updateHeader(func(h *header) { h.extendGap(d.runtime.Uint64(), discarded, false) }); err != nil {
			return false, err
		}
	}
	d.groups = remaining
	if len(discarded) < undeliveredCount {
		return true, nil
	}
	if err := d.storeDeferral(); err != nil {
		return false, err
	}
	return false, d.advanceHead(*d.current, false)
}

// cutOldestEvents takes count events from the starts of groups, which hold at least as many and stay unchanged.
func cutOldestEvents(groups [][]event.Event, count int) (remaining [][]event.Event, oldest []event.Event) {
	remaining = slices.Clone(groups)
	for range count {
		selected := -1
		for index, group := range remaining {
			if len(group) > 0 && (selected < 0 || group[0].Time < remaining[selected][0].Time) {
				selected = index
			}
		}
		oldest, remaining[selected] = append(oldest, remaining[selected][0]), remaining[selected][1:]
	}
	return remaining, oldest
}

func (d *delivery) loadWindow(target *catalog.Target) error {
	if d.consumerTarget != target {
		// The address or the tenants may have changed.
		d.closeConsumer()
		d.consumerTarget, d.current = target, nil
	}
	h := d.getHeader()
	if d.current != nil || h.isEmpty() {
		return nil
	}
	w, err := d.readWindow(h, maxWindowEventCount)
	if err != nil {
		return err
	}
	m, groups := d.maps.Current(), make([][]event.Event, min((len(w.events)+target.BatchSize-1)/target.BatchSize, MaxConcurrency))
	if m.Revision < h.Revision || m.FindTarget(d.target) != target {
		return fmt.Errorf("the catalog at revision=%d is changing, or precedes the events of revision=%d", m.Revision, h.Revision)
	}
	for _, e := range w.events {
		if bucket := m.FindBucket(e.Bucket); bucket != nil && target.PermitsTenant(bucket.Tenant) {
			index := xxh3.HashString(e.Name) % uint64(len(groups))
			groups[index] = append(groups[index], e)
		}
	}
	if len(w.events) > 0 {
		d.setFirstEventTime(w.events[0].Time)
	}
	d.current, d.groups, d.deferral = &w, groups, DeferredError{}
	return nil
}

func (d *delivery) closeConsumer() {
	if d.consumer != nil {
		d.consumer.Close()
		d.consumer = nil
	}
}

func (d *delivery) ensureConsumer(target *catalog.Target) error {
	if d.consumer != nil {
		return nil
	}
	consumer, err := d.openConsumer(target)
	if err == nil {
		d.consumer = consumer
	}
	return err
}

func (d *delivery) deliverGap(target *catalog.Target) error {
	gap := d.getHeader().Gap
	if gap == nil {
		return nil
	}
	if err := d.ensureConsumer(target); err != nil {
		return err
	}
	if err := d.consumer.DeliverGap(d.maps.Current(), *gap); err != nil {
		return err
	}
	return d.updateHeader(func(h *header) {
		// An append without space may have extended the Gap.
		if h.Gap != nil && h.Gap.ID == gap.ID {
			h.Gap = nil
		}
	})
}

// deliverWindow continues where the previous round has ended.
func (d *delivery) deliverWindow(target *catalog.Target) error {
	if d.current == nil {
		return nil
	}
	if err := d.ensureConsumer(target); err != nil {
		return err
	}
	m, deadline := d.maps.Current(), d.runtime.Now().Add(roundTimeout)
	err := sched.TryEach(d.runtime, len(d.groups), MaxConcurrency, func(index int) error {
		for group := &d.groups[index]; len(*group) > 0 && d.isActive() && d.runtime.Now().Before(deadline); {
			count := min(len(*group), target.BatchSize)
			if err := d.collectDeferral(d.consumer.DeliverEvents(m, (*group)[:count])); err != nil {
				return err
			}
			*group = (*group)[count:]
		}
		return nil
	})
	if slices.ContainsFunc(d.groups, func(group []event.Event) bool { return len(group) > 0 }) {
		return err
	}
	eventCount, deferredCount := len(d.current.events), len(d.deferral.Events)
	if err := d.storeDeferral(); err != nil {
		return err
	}
	if err := d.advanceHead(*d.current, false); err != nil {
		return err
	}
	if d.isDeferred() {
		d.finishRetry(eventCount, deferredCount)
	}
	return nil
}
