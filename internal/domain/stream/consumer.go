// Package stream moves the events of chosen records into a durable queue for each target, and from there to its Consumer.
// docs/events.md describes the path.
//
// Invariants:
//   - A record repeats an event until the Feeder has seen it in its queue, and no checkpoint precedes that.
//   - An event leaves its queue only after the Consumer has accepted it, after it is in the queue of deferred events, or in
//     the update that adds it to the Gap.
//   - Nothing but the delivery task of its own queue waits for a Consumer.
package stream

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/event"
)

// Consumer receives the events of one target, each at least once. A call returns unless it makes progress, and a new Consumer
// repeats one that fails. A deposed or paused node can repeat old events at any time, so a Consumer must tolerate any order.
type Consumer interface {
	// DeliverEvents runs concurrently for distinct keys. m has the bucket of each event. It may return a DeferredError.
	DeliverEvents(m *catalog.Map, events []event.Event) error
	DeliverGap(m *catalog.Map, gap Gap) error
	Close()
}

// ConsumerOpener returns the Consumer of target. It may block.
type ConsumerOpener func(target *catalog.Target) (Consumer, error)
