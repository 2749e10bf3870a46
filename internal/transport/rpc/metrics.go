package rpc

import (
	"cmp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringstore/internal/base/telemetry"
)

var (
	requestCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ringstore_rpc_requests_total", Help: "Requests of other processes that reached a handler.",
	}, []string{"method"})
	dialCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "ringstore_rpc_dials_total", Help: "Attempts to open a connection."})
	pingCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ringstore_rpc_pings_total", Help: "Pings to peers that were silent during a call.",
	})
	errorReplyCounter = newCodeCounter("ringstore_rpc_error_replies_total", "Requests of other processes that were answered with an error.")
	failedCallCounter = newCodeCounter("ringstore_rpc_failed_calls_total", "Calls of this process that ended without a reply.")
)

var codeLabels = map[Code]string{
	CodeInternal: "internal", CodeNoReply: "no_reply", CodeUnavailable: "unavailable", CodeUnreachable: "unreachable",
	CodeOverloaded: "overloaded", CodeInvalid: "invalid", CodeForbidden: "forbidden", CodeStaleMap: "stale_map",
	CodeRecovering: "recovering", CodeNoSpace: "no_space", CodeNotFound: "not_found", CodeCorrupt: "corrupt",
	CodeConflict: "conflict", CodeNotLeader: "not_leader",
}

type codeCounter struct{ *prometheus.CounterVec }

// newCodeCounter creates every series at 0, so that increase() sees the first error.
func newCodeCounter(name, help string) codeCounter {
	counter := promauto.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"code"})
	for _, label := range codeLabels {
		counter.WithLabelValues(label)
	}
	return codeCounter{counter}
}

func (c codeCounter) countError(err error) {
	c.WithLabelValues(cmp.Or(codeLabels[GetCode(err)], "unknown")).Inc()
}

// CollectMetrics adds the gauges of e to samples.
func (e *Endpoint) CollectMetrics(samples telemetry.Samples) {
	suspectedCount := 0
	for _, remote := range e.peers.Range {
		if remote.(*remotePeer).isSuspected.Load() {
			suspectedCount++
		}
	}
	samples.AddGauge("rpc_suspected_peers", "Peers that have refused a connection or stopped answering.", float64(suspectedCount))
	samples.AddGauge("rpc_connections", "Open connections, inbound and outbound.", float64(len(e.listConnections())))
	samples.AddGauge("rpc_active_requests", "Requests of other processes that await their reply.", float64(e.handlerCount.Load()))
}
