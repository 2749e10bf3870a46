package storage

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// maxPauseDoublingCount bounds the growth of the pause after compactions that are cancelled in a row.
const maxPauseDoublingCount = 5

// indexScheduler starts no compaction until enableCompactions, because one that lacks space would make Open fail.
type indexScheduler struct {
	pebble.CompactionScheduler
	isEnabled atomic.Bool

	mutex sync.Mutex
	// pauseCount is the number of pauses since a compaction last succeeded.
	pauseCount int
	// enabledAt is the time of the latest enableCompactions.
	enabledAt time.Time
}

func newIndexScheduler() *indexScheduler {
	// The default scheduler polls ten times a second for changes of Pebble's limit, which rises from one
	// compaction to three with the backlog. This one reads it at the end of each flush and compaction.
	return &indexScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// pausableDatabase has a limit of zero compactions unless isEnabled is set.
type pausableDatabase struct {
	pebble.DBForCompaction
	isEnabled *atomic.Bool
}

func (d pausableDatabase) GetAllowedWithoutPermission() int {
	if !d.isEnabled.Load() {
		return 0
	}
	return d.DBForCompaction.GetAllowedWithoutPermission()
}

func (s *indexScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, pausableDatabase{DBForCompaction: database, isEnabled: &s.isEnabled})
}

// measureEnabledTime returns the time since startTime or, if that is later, since the end of the latest pause.
func (s *indexScheduler) measureEnabledTime(startTime time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(time.Since(startTime), time.Since(s.enabledAt))
}

func (s *indexScheduler) enableCompactions() {
	s.mutex.Lock()
	s.enabledAt = time.Now()
	s.mutex.Unlock()
	s.isEnabled.Store(true)
	// Pebble repeats a refused compaction only when a grant is returned.
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done()
	}
}

// pauseCompactions keeps Pebble from repeating a cancelled compaction for at least minDuration.
func (s *indexScheduler) pauseCompactions(minDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wasEnabled := s.isEnabled.Swap(false); wasEnabled {
		duration := minDuration << min(s.pauseCount, maxPauseDoublingCount)
		s.pauseCount++
		// The jitter separates the devices of one filesystem.
		time.AfterFunc(duration+rand.N(duration), s.enableCompactions)
	}
}

func (s *indexScheduler) resetBackoff() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pauseCount = 0
}
