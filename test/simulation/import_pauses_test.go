package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
)

func TestImportOutlastsShortPauses(t *testing.T) {
	s, m := newImportScenario(t, 60)
	s.importSource.maxDelay = 100 * time.Millisecond
	for range 20 {
		for _, isPaused := range []bool{true, false} {
			s.world.RunFor(130 * time.Millisecond)
			s.applyChange(controlapi.AdminChange{ChangeImport: &controlapi.ImportChange{Bucket: m.bucket, IsPaused: isPaused}})
		}
	}
	m.waitForRun()
	m.checkComplete()
}
