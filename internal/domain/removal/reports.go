package removal

import (
	"maps"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringstore/internal/cluster/controlapi"
)

var entryCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Namespace: "ringstore", Subsystem: "fence", Name: "actions_total", Help: "Entries written to the removal log.",
}, []string{"action", "reason"})

func (s *Server) countEntries(entries []Entry) {
	s.countsMutex.Lock()
	defer s.countsMutex.Unlock()
	for start, end := 0, 1; start < len(entries); end++ {
		if action, reason := entries[start].Action, entries[start].Reason; end == len(entries) || entries[end].Action != action ||
			entries[end].Reason != reason {
			if action == ActionRefused {
				// The reason of a refusal comes from the request, so its values are unbounded.
				reason = ""
			}
			s.actionCounts[string(action)] += uint64(end - start)
			entryCounter.WithLabelValues(string(action), string(reason)).Add(float64(end - start))
			start = end
		}
	}
}

func (s *Server) copyActionCounts() map[string]uint64 {
	s.countsMutex.Lock()
	defer s.countsMutex.Unlock()
	return maps.Clone(s.actionCounts)
}

type refusalCounter struct {
	mutex           sync.Mutex
	unreportedCount uint32
	isReporting     bool
}

// reportRefusals adds count refusals, and never blocks. After a failed report, the next call repeats it.
func (s *Server) reportRefusals(count uint32) {
	c := &s.refusals
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreportedCount += count
	if c.unreportedCount == 0 || c.isReporting {
		return
	}
	c.isReporting, count = true, c.unreportedCount
	s.Runtime.Go(func() {
		err := s.Controller.Report(controlapi.Report{RefusedRemovalCount: count})
		c.mutex.Lock()
		c.isReporting = false
		if err == nil {
			c.unreportedCount -= count
			defer s.reportRefusals(0)
		}
		c.mutex.Unlock()
	})
}
