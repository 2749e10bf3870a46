package http1

import (
	"testing"
	"time"

	"ringstore/internal/base/sched"
)

type suspendedRuntime struct{ sched.System }

func (r suspendedRuntime) BootNow() time.Time { return r.System.BootNow().Add(2 * time.Hour) }

func TestSuspensionCountsAsPause(t *testing.T) {
	server := &Server{MaxRequestAge: time.Hour}
	expected := server.countPauses() + 1
	server.pauses.runtime = suspendedRuntime{}
	if pauseCount := server.countPauses(); pauseCount != expected {
		t.Errorf("pause_count=%d, expected %d", pauseCount, expected)
	}
}
