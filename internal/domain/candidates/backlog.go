package candidates

import (
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/removal"
)

// The methods of this file tell the node's budget how late a job is, from 0 to 1. They need no lock of the job.

// measureBacklog rises from the size at which the queue is overdue to that at which it drops names.
func (q *nameQueue) measureBacklog() float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return min(max(float64(4*q.size-maxQueueSize)/(3*maxQueueSize), 0), 1)
}

// MeasureBacklog covers the names that the coordinators have retired.
func (f *forwarder) MeasureBacklog(*catalog.Map) float64 { return f.retirements.measureBacklog() }

// MeasureBacklog covers the names that the device has received.
func (p *garbagePlanner) MeasureBacklog(*catalog.Map) float64 { return p.garbage.measureBacklog() }

// MeasureBacklog rises during the second lifecycle day of a scheduled pass, after which the breakers count its removals as a backlog.
func (p *scanPlanner) MeasureBacklog(m *catalog.Map) float64 {
	startedAt := p.passStartedAt.Load()
	if startedAt == 0 || p.rules.job != removal.JobExpiry || p.rules.awaitsNewRules {
		return 0
	}
	return min(max(p.Maps.ClusterTime().Sub(time.UnixMilli(startedAt)).Seconds()/m.Settings.LifecycleDay.Seconds()-1, 0), 1)
}
