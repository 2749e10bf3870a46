package storage

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// indexScheduler starts no compaction until enableCompactions, because one that lacks space would make Open fail.
type indexScheduler struct {
	pebble.CompactionScheduler
	mutex     sync.Mutex
	isEnabled bool
	// unusedGrants holds the grants of refused compactions. Pebble asks again only when one is returned.
	unusedGrants []pebble.CompactionGrantHandle
}

func newIndexScheduler() *indexScheduler {
	// The default scheduler polls ten times a second for changes of a limit that is constant here.
	return &indexScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *indexScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	isGranted, grant := s.CompactionScheduler.TrySchedule()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isGranted && !s.isEnabled {
		s.unusedGrants = append(s.unusedGrants, grant)
		return false, nil
	}
	return isGranted, grant
}

func (s *indexScheduler) enableCompactions() {
	s.mutex.Lock()
	grants := s.unusedGrants
	s.isEnabled, s.unusedGrants = true, nil
	s.mutex.Unlock()
	for _, grant := range grants {
		grant.Done()
	}
}
