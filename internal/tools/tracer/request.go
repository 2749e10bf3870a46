package tracer

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/cluster/trace"
)

// Two values of Span.Phase.
const (
	PhaseCall = "call"
	// PhaseGateway is the time outside all other phases: computation, and the wait for a processor.
	PhaseGateway = "gateway"
)

// OutcomeAnswered is the Outcome of a Call that has succeeded.
const OutcomeAnswered = "answered"

var (
	phaseNames = map[trace.Phase]string{
		trace.PhaseSocket: "socket", trace.PhaseAdmission: "admission", trace.PhaseRateLimit: "rate_limit",
		trace.PhaseBody: "body", trace.PhaseResponse: "response", trace.PhaseCall: PhaseCall,
	}
	outcomeNames = map[trace.Outcome]string{
		trace.OutcomeAnswered: OutcomeAnswered, trace.OutcomeFailed: "failed", trace.OutcomeUnanswered: "unanswered",
	}
)

// Request is a slow request. The durations of its Spans add up to its own.
type Request struct {
	ArrivedAt time.Time    `json:"time"`
	ID        string       `json:"request_id"`
	Gateway   string       `json:"gateway"`
	Operation string       `json:"operation"`
	Tenant    string       `json:"tenant"`
	Bucket    string       `json:"bucket"`
	Key       string       `json:"key"`
	Status    int          `json:"status"`
	Result    string       `json:"result"`
	ByteCount int64        `json:"bytes"`
	Duration  Milliseconds `json:"duration_ms"`
	// SchedulingDelay is the gateway's recent mean wait for a processor.
	SchedulingDelay Milliseconds `json:"scheduling_delay_ms"`
	Spans           []Span       `json:"spans"`
}

// Span is the time of one phase on one node.
type Span struct {
	Phase    string       `json:"phase"`
	Node     string       `json:"node"`
	Offset   Milliseconds `json:"offset_ms"`
	Duration Milliseconds `json:"duration_ms"`
	// Call is nil unless Phase is PhaseCall.
	*Call
}

// Call divides the duration of a Span into Queue, Handler and Transit.
type Call struct {
	Method    string       `json:"method"`
	Device    string       `json:"device"`
	Outcome   string       `json:"outcome"`
	CallCount int          `json:"calls"`
	Queue     Milliseconds `json:"queue_ms"`
	Handler   Milliseconds `json:"handler_ms"`
	// Transit is all that the node has not reported.
	Transit Milliseconds `json:"transit_ms"`
	// SchedulingDelay is the node's recent mean wait for a processor.
	SchedulingDelay Milliseconds `json:"scheduling_delay_ms"`
	// Spans holds the coordinator's own calls, which are part of Handler.
	Spans []Span `json:"spans,omitempty"`
}

func describeRequest(m *catalog.Map, recorded *trace.Request, waits *waitIndex) *Request {
	request := &Request{
		ArrivedAt: time.Unix(0, recorded.ArrivedAt), ID: recorded.ID, Gateway: recorded.Gateway, Operation: recorded.Operation,
		Tenant: getTenantName(m, recorded.Tenant), Bucket: recorded.Bucket, Key: recorded.Key, Status: recorded.Status,
		Result: recorded.Result, ByteCount: recorded.ByteCount, Duration: toMilliseconds(recorded.Duration),
		SchedulingDelay: toMilliseconds(recorded.SchedulingDelay),
	}
	remainder := recorded.Duration
	for _, span := range recorded.Spans {
		described := describeSpan(m, span, recorded.Gateway)
		if span.Method == updateMethodName {
			for _, nested := range waits.findSpans(ring.NodeID(m.DevicePeer(span.Device).ID), recorded.ArrivedAt, span) {
				described.Spans = append(described.Spans, describeSpan(m, nested, ""))
			}
		}
		request.Spans, remainder = append(request.Spans, described), remainder-span.Duration
	}
	request.Spans = append(request.Spans, Span{Phase: PhaseGateway, Node: recorded.Gateway, Duration: toMilliseconds(remainder)})
	return request
}

func describeSpan(m *catalog.Map, span trace.Span, gateway string) Span {
	described := Span{Phase: phaseNames[span.Phase], Node: gateway, Offset: toMilliseconds(span.Offset), Duration: toMilliseconds(span.Duration)}
	if span.Phase == trace.PhaseCall {
		described.Call = &Call{
			Method: span.Method, Outcome: outcomeNames[span.Outcome], CallCount: span.CallCount,
			Queue: toMilliseconds(span.Queue), Handler: toMilliseconds(span.Handler),
			Transit: toMilliseconds(span.Duration - span.Queue - span.Handler), SchedulingDelay: toMilliseconds(span.ServerDelay),
		}
		described.Node, described.Device = getDeviceNames(m, span.Device)
	}
	return described
}
