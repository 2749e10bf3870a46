package storage

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestMustWaitPostponesStall(t *testing.T) {
	for _, event := range []string{"disk answers", "wait ends", "device closes"} {
		t.Run(event, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var hasWaitEnded atomic.Bool
				w := newEnvironment(Options{StallTimeout: time.Second, MustWait: func() bool { return !hasWaitEnded.Load() }}).watchdog
				go w.runChecks()
				defer w.finish()
				result := make(chan error, 1)
				go func() { result <- runSlowWrite(w, time.Minute) }()
				time.Sleep(time.Minute / 2)
				if w.isStalled() || !w.isDelayed(writeCall) {
					t.Errorf("is_stalled=%v is_delayed=%v, expected only a delay", w.isStalled(), w.isDelayed(writeCall))
				}
				expected := ErrOffline
				switch event {
				case "wait ends":
					hasWaitEnded.Store(true)
				case "device closes":
					w.life.stop()
				default:
					expected = nil
				}
				if err := <-result; !errors.Is(err, expected) {
					t.Errorf("error=%v, expected %v", err, expected)
				}
			})
		})
	}
}

func runSlowWrite(w *watchdog, duration time.Duration) error {
	return w.runWrite("path", func() error {
		time.Sleep(duration)
		return nil
	})
}

func TestSlowCallOfOpenShowsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		progressCount := 0
		w := newEnvironment(Options{StallTimeout: 15 * time.Second, ObserveProgress: func() { progressCount++ }}).watchdog
		testutil.RequireNoError(t, errors.Join(runSlowWrite(w, 2*time.Second), runSlowWrite(w, 0)))
		if progressCount != 1 {
			t.Errorf("progress_count=%d, expected 1", progressCount)
		}
	})
}
