package register

import (
	"sync"
	"time"

	"ringstore/internal/base/sched"
	"ringstore/internal/replication/quorum"
)

const (
	minRecoveryConcurrency = 2
	// recoverySuccessCount is the number of successes that make up for one timeout.
	recoverySuccessCount = 16
)

// recoveryWindow lowers the number of concurrent recoveries while they time out. After a power loss a
// recovery needs every voter, so under overload most would fail after they have sent their requests.
type recoveryWindow struct {
	runtime sched.Runtime
	permits *sched.Semaphore

	mutex                       sync.Mutex
	withheldCount, successCount int
}

func newRecoveryWindow(runtime sched.Runtime) *recoveryWindow {
	return &recoveryWindow{runtime: runtime, permits: sched.NewSemaphore(runtime, backgroundConcurrency)}
}

// runRequest calls request, which reports whether the replica has recovered, under a permit.
func (w *recoveryWindow) runRequest(request func() bool) {
	w.permits.Acquire(1, time.Time{})
	startedAt := w.runtime.Now()
	hasRecovered := request()
	if count := w.recordOutcome(hasRecovered, w.runtime.Now().Sub(startedAt)); count > 0 {
		w.permits.Release(count)
	}
}

// recordOutcome returns the number of permits to release. A prompt failure is no sign of overload.
func (w *recoveryWindow) recordOutcome(hasRecovered bool, duration time.Duration) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !hasRecovered && duration >= quorum.UnreachableTimeout && w.withheldCount < backgroundConcurrency-minRecoveryConcurrency {
		w.withheldCount++
		return 0
	}
	if hasRecovered && w.withheldCount > 0 {
		w.successCount++
		if w.successCount%recoverySuccessCount == 0 {
			w.withheldCount--
			return 2
		}
	}
	return 1
}
