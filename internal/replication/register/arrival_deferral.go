package register

import (
	"slices"
	"time"

	"ringstore/internal/cluster/catalog"
)

// No process can tell whether the client of an overtaken write still waits. So the write must succeed without becoming current. The
// coordinator defers it, and applies it directly before the next overwrite of its key, in the same proposal. Both requests are then
// in progress, so that order is linearizable whatever the clocks say.

const (
	// deferralTimeout is the wait for the next overwrite after which an overtaken write is refused. It ends before the
	// callTimeout of the gateway, which would start a new ballot.
	deferralTimeout = 8 * time.Second
	// deferralPollInterval bounds the time for which an update stays deferred in a closed ballot.
	deferralPollInterval = 100 * time.Millisecond
	// maxInsertedCount bounds the deferred updates before one overwrite, so that their versions fit into the record.
	maxInsertedCount = 8
)

func (u *queuedUpdate) isOverwrite() bool { return u.Timing != nil && u.Timing.IsOverwrite }

// evaluateBatch applies updates to d. It returns those, and the deferred ones, whose answers depend on d.
func (c *coordinator) evaluateBatch(d *draft, updates []*queuedUpdate) []*queuedUpdate {
	var inserted []*queuedUpdate
	evaluated := slices.DeleteFunc(updates, func(update *queuedUpdate) bool {
		if deferred := c.evaluateAfterDeferred(d, update); deferred != nil {
			inserted = append(inserted, deferred...)
			return false
		}
		err := c.evaluateUpdate(d, update)
		if err != nil {
			update.respond(nil, err)
		}
		return err != nil || update.reply.Status == statusOvertaken && update.isOverwrite() && c.deferUpdate(update)
	})
	return append(evaluated, inserted...)
}

// evaluateAfterDeferred applies some deferred updates and then update to d, and returns the former. If it returns nil, d is unchanged.
func (c *coordinator) evaluateAfterDeferred(d *draft, update *queuedUpdate) (inserted []*queuedUpdate) {
	if !update.isOverwrite() || c.isOvertaken(d.record.History, update) || d.record.History.FindWrite(update.ID) != nil {
		return nil
	}
	deferred := c.takeDeferred(update.Key)
	if len(deferred) == 0 {
		return nil
	}
	trial := *d
	trial.record.History, trial.inlineUpdates, trial.ignoresArrivals = d.record.History.Clone(), slices.Clone(d.inlineUpdates), true
	for _, earlier := range deferred {
		if err := c.evaluateUpdate(&trial, earlier); err != nil {
			earlier.respond(nil, err)
		} else {
			inserted = append(inserted, earlier)
		}
	}
	// A deferred update may only have seemed old through the error of its clock, and have arrived long after update.
	if !c.isOvertaken(trial.record.History, update) {
		// The caller evaluates update again, and reports the error.
		_ = c.evaluateUpdate(&trial, update)
	}
	if inserted != nil && trial.record.History.FindWrite(update.ID) != nil {
		trial.ignoresArrivals = false
		*d = trial
		return inserted
	}
	for _, earlier := range inserted {
		c.requeueUpdate(earlier)
	}
	return nil
}

// deferUpdate reports whether the coordinator keeps the overtaken update for the next overwrite of its key.
func (c *coordinator) deferUpdate(update *queuedUpdate) bool {
	runtime := c.server.environment.Runtime
	delay := deferralTimeout - time.Duration(c.server.readClock().Time-update.receivedAt.Time)*time.Millisecond
	// Each ballot defers the update anew, and the refusal must still reach the gateway before its deadline.
	delay = min(delay, time.UnixMilli(update.Deadline).Sub(c.server.environment.Maps.ReferenceTime())-(callTimeout-deferralTimeout))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delay <= 0 || len(c.deferredUpdates[update.Key]) == maxSharedUpdates {
		return false
	}
	if c.deferredUpdates == nil {
		c.deferredUpdates = map[catalog.Key][]*queuedUpdate{}
	}
	key := update.Key
	c.deferredUpdates[key] = append(c.deferredUpdates[key], update)
	runtime.Go(func() {
		for end := runtime.Now().Add(delay); runtime.Now().Before(end) && !c.isClosed.Load(); {
			runtime.Sleep(min(end.Sub(runtime.Now()), deferralPollInterval))
		}
		for _, expired := range c.removeDeferred(key, func(_ int, other *queuedUpdate) bool { return other == update }) {
			if c.isClosed.Load() {
				// The next overwrite goes to another ballot, so the gateway must send the update there.
				expired.respond(nil, c.makeEndedError())
			} else {
				c.requeueUpdate(expired)
			}
		}
	})
	return true
}

func (c *coordinator) takeDeferred(key catalog.Key) []*queuedUpdate {
	return c.removeDeferred(key, func(index int, _ *queuedUpdate) bool { return index < maxInsertedCount })
}

// removeDeferred makes its caller responsible for the answers to the deferred updates of key that isSelected selects.
func (c *coordinator) removeDeferred(key catalog.Key, isSelected func(index int, update *queuedUpdate) bool) (removed []*queuedUpdate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deferred := c.deferredUpdates[key]
	delete(c.deferredUpdates, key)
	for index, update := range deferred {
		if isSelected(index, update) {
			removed = append(removed, update)
		} else {
			c.deferredUpdates[key] = append(c.deferredUpdates[key], update)
		}
	}
	return removed
}

func (c *coordinator) requeueUpdate(update *queuedUpdate) {
	if err := c.enqueueUpdate(update); err != nil {
		update.respond(nil, err)
	}
}
