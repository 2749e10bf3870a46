package trace

import (
	"time"

	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
)

//go:generate go tool msgp -file messages.go -io=false -tests=false -unexported
//msgp:limit arrays:65536 maps:64
//msgp:vartuple Span Request CoordinatorWait Row Subscription Batch batchList subscriptionList

// Phase is what a request has waited for.
type Phase uint8

// The values are part of the wire format.
const (
	// PhaseSocket lasts from the kernel's receipt of the request's head to the start of the handler.
	PhaseSocket Phase = iota + 1
	PhaseAdmission
	PhaseRateLimit
	PhaseBody
	PhaseResponse
	// PhaseCall is the wait for one device.
	PhaseCall
)

// Outcome is the state of a call when the wait for it ended.
type Outcome uint8

// The values are part of the wire format.
const (
	OutcomeAnswered Outcome = iota
	OutcomeFailed
	OutcomeUnanswered
)

// Span is the time that a request has spent on one wait, or on several similar ones. The spans of a request do not overlap.
type Span struct {
	Phase Phase
	// Offset lasts from the arrival of the request to the start of the first wait.
	Offset, Duration time.Duration

	// The other fields belong to PhaseCall.
	Method    string
	Partition ring.PartitionID
	// Device is 0 if the span sums the calls to several.
	Device    ring.DeviceID
	Outcome   Outcome
	CallCount int
	// Queue and Handler are the parts of Duration that the device's node has reported. ServerDelay is that of rpc.ReplyTimes.
	Queue, Handler, ServerDelay time.Duration
}

// Request is a finished S3 request. It holds no header, no query and no content.
type Request struct {
	ID, Operation, Bucket, Key, Result string
	// Tenant is 0 unless the request was authenticated.
	Tenant catalog.TenantID
	Status int
	// ByteCount sums both bodies.
	ByteCount int64
	// Gateway is empty for that of the node which returns the Batch.
	Gateway string
	// ArrivedAt is in Unix nanoseconds, on the clock of the Batch.
	ArrivedAt int64
	Duration  time.Duration
	Spans     []Span
	// SchedulingDelay is the recent mean wait of the gateway for a processor.
	SchedulingDelay time.Duration
}

// CoordinatorWait is a wait of a proposal, which may serve several requests.
type CoordinatorWait struct {
	// StartedAt is in Unix nanoseconds, on the clock of the Batch.
	StartedAt int64
	Span      Span
}

// Dimension selects what a Row counts.
type Dimension uint8

// The values are part of the wire format. ByDevice counts calls, and the others S3 requests.
const (
	ByNode Dimension = iota + 1
	ByDevice
	ByTenant
	ByBucket
	ByKey
)

// Row counts the requests or calls of one Name. The name of a device or tenant is its decimal ID.
type Row struct {
	Name       string
	Latencies  activity.Histogram
	ErrorCount uint64
	ByteCount  uint64
}

// Subscription describes what one command collects.
type Subscription struct {
	// ID is random.
	ID uint64
	// SlowerThan selects the requests of a Batch, unless GroupBy is set.
	SlowerThan time.Duration
	// GroupBy, unless it is 0, selects rows in place of requests.
	GroupBy Dimension
	// IsFinal ends the subscription with this poll.
	IsFinal bool
}

// Batch is what a process has recorded for a Subscription since its previous poll.
type Batch struct {
	SubscriptionID uint64
	// Clock is the process's time of the poll, in Unix nanoseconds.
	Clock    int64
	Requests []Request
	Waits    []CoordinatorWait
	// FinishedCount counts all requests, and DroppedCount the slow ones that exceeded the limit of a Batch.
	FinishedCount, DroppedCount uint64
	Rows                        []Row
	// Remainder sums the rows that exceeded the limit of a Batch.
	Remainder Row
	// IsFirst means that this poll has started the subscription, so nothing was recorded before it.
	IsFirst bool
}

type batchList struct{ Batches []Batch }

type subscriptionList struct{ Subscriptions []Subscription }
