package tracer

import (
	"cmp"
	"slices"
)

// Summary says where the time of the slow requests went.
type Summary struct {
	FinishedCount uint64 `json:"finished_requests"`
	// SlowCount includes DroppedCount. All other figures lack the dropped requests.
	SlowCount    uint64       `json:"slow_requests"`
	DroppedCount uint64       `json:"dropped_requests"`
	Duration     Milliseconds `json:"duration_ms"`
	// Each of the four lists divides Duration, and descends.
	Phases []Share `json:"phases"`
	Nodes  []Share `json:"nodes"`
	// Gateways counts each request wholly for the gateway that has received it.
	Gateways   []Share `json:"gateways"`
	Operations []Share `json:"operations"`
	// IncompleteNodes have left a poll unanswered or stopped recording, so some of their requests may be missing.
	IncompleteNodes []string `json:"incomplete_nodes"`
}

// Share is a part of the slow requests' time.
type Share struct {
	Name     string       `json:"name"`
	Duration Milliseconds `json:"duration_ms"`
	Percent  float64      `json:"percent"`
	// RequestCount counts the requests of which this was the largest part.
	RequestCount uint64 `json:"requests"`
}

// shareTable has a bounded size, because clients choose none of its names.
type shareTable map[string]*Share

// addRequest adds the parts of one request.
func (t shareTable) addRequest(parts map[string]Milliseconds) {
	largest := ""
	for name, duration := range parts {
		if t[name] == nil {
			t[name] = &Share{Name: name}
		}
		t[name].Duration += duration
		if largest == "" || cmp.Or(cmp.Compare(duration, parts[largest]), cmp.Compare(largest, name)) > 0 {
			largest = name
		}
	}
	t[largest].RequestCount++
}

func (t shareTable) listShares(total Milliseconds) []Share {
	shares := []Share{}
	for _, share := range t {
		if share.Duration > 0 {
			share.Percent = float64(100 * share.Duration / total)
			shares = append(shares, *share)
		}
	}
	slices.SortFunc(shares, func(a, b Share) int { return cmp.Or(cmp.Compare(b.Duration, a.Duration), cmp.Compare(a.Name, b.Name)) })
	return shares
}

type summarizer struct {
	summary                             Summary
	phases, nodes, gateways, operations shareTable
}

func newSummarizer() *summarizer {
	return &summarizer{phases: shareTable{}, nodes: shareTable{}, gateways: shareTable{}, operations: shareTable{}}
}

func (s *summarizer) addCounts(batch NodeBatch) {
	s.summary.FinishedCount += batch.FinishedCount
	s.summary.SlowCount += batch.DroppedCount + uint64(len(batch.Requests))
	s.summary.DroppedCount += batch.DroppedCount
}

func (s *summarizer) addRequest(request *Request) {
	phases, nodes := map[string]Milliseconds{}, map[string]Milliseconds{}
	visitParts(request.Spans, func(phase, node string, duration Milliseconds) {
		phases[phase] += duration
		nodes[node] += duration
	})
	s.summary.Duration += request.Duration
	s.phases.addRequest(phases)
	s.nodes.addRequest(nodes)
	s.gateways.addRequest(map[string]Milliseconds{request.Gateway: request.Duration})
	s.operations.addRequest(map[string]Milliseconds{request.Operation: request.Duration})
}

// visitParts visits disjoint parts that cover spans.
func visitParts(spans []Span, visit func(phase, node string, duration Milliseconds)) {
	for _, span := range spans {
		if span.Call == nil {
			visit(span.Phase, span.Node, span.Duration)
			continue
		}
		var nestedDuration Milliseconds
		for _, nested := range span.Spans {
			nestedDuration += nested.Duration
		}
		visitParts(span.Spans, visit)
		if span.Outcome != OutcomeAnswered {
			visit(span.Method+" "+span.Outcome, span.Node, span.Duration-nestedDuration)
			continue
		}
		visit(span.Method+" queue", span.Node, span.Queue)
		visit(span.Method+" handler", span.Node, span.Handler-nestedDuration)
		visit(span.Method+" transit", span.Node, span.Transit)
	}
}

func (s *summarizer) finishSummary(incompleteNodes []string) *Summary {
	summary := s.summary
	summary.Phases, summary.Nodes = s.phases.listShares(summary.Duration), s.nodes.listShares(summary.Duration)
	summary.Gateways, summary.Operations = s.gateways.listShares(summary.Duration), s.operations.listShares(summary.Duration)
	summary.IncompleteNodes = incompleteNodes
	return &summary
}
