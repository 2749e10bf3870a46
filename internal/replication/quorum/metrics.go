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
