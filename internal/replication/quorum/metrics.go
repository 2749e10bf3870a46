package quorum

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var hedgeCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "ringstore_hedged_requests_total", Help: "Requests of this process that replaced one to a late or slow device.",
}, []string{"method"})

// A vector is exported only once it has a series, and an idle cluster may never hedge.
var _ = hedgeCounter.WithLabelValues("register.accept")

var loadHandoffCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "ringstore_load_handoffs_total",
	Help: "Requests that this process sent to a handoff because a primary sheds load. Repair later moves what they have stored.",
}, []string{"method"})

var _ = loadHandoffCounter.WithLabelValues("register.accept")

// CountLoadHandoffs counts the requests of a method that a handoff gets in place of a primary that sheds them.
func CountLoadHandoffs(methodName string, count int) {
	loadHandoffCounter.WithLabelValues(methodName).Add(float64(count))
}
