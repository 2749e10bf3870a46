package console

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/admin"
)

func TestConfirmedPauseOverridesOnlyEarlierSamples(t *testing.T) {
	var s sampler
	s.recordPause(true)
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		s.latest.Status, s.statusRequestedAt = &admin.Report{Status: &controlapi.Status{}}, time.Now().Add(offset)
		if isPaused := s.getOverview().Status.AreRemovalsPaused; isPaused != (offset < 0) {
			t.Errorf("sample_offset=%v: removals_paused=%t", offset, isPaused)
		}
	}
}
