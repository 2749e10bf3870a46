package daemon

import (
	"testing"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/repair"
)

func TestEarlierInspectionDoesNotClearLaterResult(t *testing.T) {
	t.Parallel()
	b := newBacklog(repair.Client{Environment: catalog.Environment{Runtime: sched.System{}}}, ring.Hot)
	key, earlier := catalog.MakeObjectKey(1, "key"), b.makeAttempt(1)
	b.recordHealth(0, key, repair.Misplaced, false, b.makeAttempt(1))
	b.recordHealth(0, key, repair.Complete, false, earlier)
	if len(b.listUnfinished()) != 1 {
		t.Error("an earlier inspection cleared the key")
	}
	b.recordHealth(0, key, repair.Complete, false, b.makeAttempt(1))
	if len(b.listUnfinished()) != 0 {
		t.Error("a later inspection did not clear the key")
	}
}

func TestScanIsCanceledOnlyIfItReplacedNothing(t *testing.T) {
	t.Parallel()
	key := catalog.MakeObjectKey(1, "key")
	requireScan := func(b *backlog) { b.requireScan(0, 1) }
	recordKey := func(b *backlog) { b.recordHealth(0, key, repair.Degraded, false, b.makeAttempt(1)) }
	loadCursor := func(b *backlog) { b.editEntry(0, func(entry *backlogEntry) { entry.Cursor = key }) }
	testCases := []struct {
		name             string
		steps            []func(*backlog)
		expectedCursor   catalog.Key
		expectedKeyCount int
	}{
		{"only a fault", []func(*backlog){requireScan}, "", 0},
		{"key found by the scan", []func(*backlog){requireScan, recordKey}, "", 1},
		{"key replaced by the scan", []func(*backlog){recordKey, requireScan}, repair.FirstCursor, 0},
		{"scan from before a restart", []func(*backlog){loadCursor, requireScan}, repair.FirstCursor, 0},
	}
	for _, testCase := range testCases {
		b := newBacklog(repair.Client{Environment: catalog.Environment{Runtime: sched.System{}}}, ring.Hot)
		for _, step := range testCase.steps {
			step(b)
		}
		b.cancelScan(0)
		if cursor, keys := b.beginAttempt(0, 1); cursor != testCase.expectedCursor || len(keys) != testCase.expectedKeyCount {
			t.Errorf("%s: cursor=%q keys=%q, expected cursor=%q key_count=%d", testCase.name, cursor, keys, testCase.expectedCursor,
				testCase.expectedKeyCount)
		}
	}
}
