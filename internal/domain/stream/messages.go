package stream

import (
	"ringstore/internal/cluster/catalog"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:vartuple appendRequest statusRequest segment header cursor Gap Status DeferredStatus
//msgp:limit arrays:65536 maps:16

// segment holds consecutive encoded event.Event values.
type segment struct {
	EventCount int64
	Data       []byte
}

type appendRequest struct {
	Route    catalog.Route
	Target   catalog.TargetID
	Segments []segment
}

type statusRequest struct {
	Route  catalog.Route
	Target catalog.TargetID
}

// cursor names an event by the number of its segment and its index there.
type cursor struct {
	Segment uint64
	Index   int
}

// header is the commit point of a queue. A segment counts only while its number is in [Head.Segment, Tail).
type header struct {
	// FirstStored is a number below which all segments are erased.
	FirstStored uint64
	Head        cursor
	Tail        uint64
	EventCount  int64
	// Gap is nil unless events are missing and the Consumer has not learned that.
	Gap *Gap
	// DiscardedCount sums the EventCount of all gaps.
	DiscardedCount int64
	// RebuildCount is the result of countRebuilds for which a Gap has been added.
	RebuildCount int
	// Revision is that of a catalog with the buckets and the tenants of all events.
	Revision catalog.Revision
	// HasDeferredQueue means that the target has a second header.
	HasDeferredQueue bool
	// LatestRebuild, unless it is 0, is the other result that belongs to RebuildCount.
	LatestRebuild catalog.Revision
}

// Gap stands for events that a Consumer may never receive.
type Gap struct {
	// ID is random, and changes with the other fields.
	ID uint64
	// EventCount, FirstTime and LastTime, in Unix milliseconds, describe the discarded events.
	EventCount          int64
	FirstTime, LastTime int64
	// Buckets holds their buckets, in order.
	Buckets []catalog.BucketID
	// IsIncomplete means that further events, of any bucket and time, may be missing.
	IsIncomplete bool
}

// Status describes a queue.
type Status struct {
	EventCount     int64 `json:"backlog_events"`
	DiscardedCount int64 `json:"discarded_events"`
	// DelayMilliseconds is the age of the first undelivered event.
	DelayMilliseconds int64 `json:"delay_ms"`
	HasGap            bool  `json:"gap_pending"`
	// IsErased means that the queue has no segment.
	IsErased bool `json:"-"`
	// LastError is empty unless the latest delivery has failed.
	LastError string `json:"last_error,omitempty"`
	// Deferred is nil unless the Consumer has deferred some of those events.
	Deferred *DeferredStatus `json:"deferred,omitempty"`
}

// DeferredStatus describes the events that have failed, and are repeated apart from the others.
type DeferredStatus struct {
	EventCount int64 `json:"events"`
	// Causes holds up to maxCauseCount of the latest failures.
	Causes []string `json:"causes"`
}
