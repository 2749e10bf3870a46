package daemon

import (
	"testing"

	"ringstore/internal/catalog"
	"ringstore/internal/redundancy"
	"ringstore/internal/ring"
	"ringstore/internal/sched"
)

func TestEarlierInspectionDoesNotClearLaterResult(t *testing.T) {
	b := newBacklog(redundancy.Client{Environment: catalog.Environment{Runtime: sched.System{}}}, ring.Hot)
	key, earlier := catalog.MakeObjectKey(1, "key"), b.makeAttempt(1)
	b.recordHealth(0, key, redundancy.Misplaced, b.makeAttempt(1))
	if b.recordHealth(0, key, redundancy.Complete, earlier); len(b.listUnfinished()) != 1 {
		t.Error("an earlier inspection cleared the key")
	}
	if b.recordHealth(0, key, redundancy.Complete, b.makeAttempt(1)); len(b.listUnfinished()) != 0 {
		t.Error("a later inspection did not clear the key")
	}
}
