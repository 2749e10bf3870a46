package daemon

import (
	"testing"
	"time"

	"ringstore/internal/cluster/ring"
)

func TestOverdueComparisonSurvivesRestoreOfControllers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, ring.Hot)
	c.putObjects(3)
	c.waitForCheckpoint()
	c.killDaemons()
	isRestored := c.deleteLastRecord()
	c.beginComparisonSlot()
	// A restore replaces the surveys like this.
	c.surveys = c.surveys.RetainComparisonTimes(c.Map(), c.World.Now().UnixMilli())
	c.restartDaemons()
	c.requireComparisonWithin(15*time.Minute, isRestored)
}
