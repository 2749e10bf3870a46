package daemon

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	passCounter            = newCounter("passes_total", "Passes that have ended.", "role", "job_name")
	failedPassCounter      = newCounter("failed_passes_total", "Passes that have ended with an error.", "role", "job_name")
	inspectedObjectCounter = newCounter("inspected_objects_total", "Objects whose copies repair has surveyed.", "policy")
	divergentRecordCounter = newCounter("divergent_records_total",
		"Keys whose records differed between primaries below the checkpoint.", "policy")
	repairedCopyCounter = newCounter("repaired_copies_total", "Replicas and fragments that repair has stored.", "policy")
)

func newCounter(name, help string, labels ...string) *prometheus.CounterVec {
	return promauto.NewCounterVec(prometheus.CounterOpts{Namespace: "ringstore", Subsystem: "daemon", Name: name, Help: help}, labels)
}
