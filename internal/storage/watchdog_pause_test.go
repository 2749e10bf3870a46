package storage

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowLookupsOfAFramePauseNewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWatchdog(nil, Options{})
		for frame := range 2 {
			w.pauseReadsDuringBacklog()
			wasPaused := w.readPause.Load() != nil
			time.Sleep(2 * maxSharedLookupTime)
			w.pauseReadsDuringBacklog()
			if isPaused := w.readPause.Load() != nil; wasPaused || !isPaused {
				t.Errorf("frame=%d: was_paused=%v is_paused=%v, expected a pause only at the late lookup", frame, wasPaused, isPaused)
			}
			w.resumeReads()
		}
	})
}
