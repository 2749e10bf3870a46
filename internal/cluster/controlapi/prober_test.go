package controlapi

import (
	"context"
	"testing"
	"time"
)

func TestStalledProberReportsNoFailure(t *testing.T) {
	var target probeTarget
	for _, step := range []struct {
		duration, expectedFailingFor time.Duration
		expectsResult                bool
	}{
		{time.Millisecond, HeartbeatInterval, true},
		{probeTimeout + time.Millisecond, HeartbeatInterval + probeTimeout, true},
		{probeTimeout + time.Second, 0, false},
		{probeTimeout, probeTimeout, true},
	} {
		target.recordResult(time.Time{}, step.duration, context.DeadlineExceeded)
		if target.failingFor != step.expectedFailingFor || target.hasResult != step.expectsResult {
			t.Errorf("step=%+v has left failing_for=%v has_result=%v", step, target.failingFor, target.hasResult)
		}
	}
}
