package removal

import (
	"slices"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
)

func (f *logFixture) requireCompleteSince(expected time.Time) {
	f.t.Helper()
	since := f.queryLog(LogQuery{}).CompleteSince
	if slices.ContainsFunc(since[:], func(actual int64) bool { return time.UnixMilli(actual).Sub(expected).Abs() > time.Second }) {
		f.t.Errorf("complete_since=%v, expected %d", since, expected.UnixMilli())
	}
}

func TestLogIsCompleteOnlySinceItsDiskWasReplaced(t *testing.T) {
	t.Parallel()
	f := newLogFixture(t)
	for range 2 {
		f.writeRoutineEntries(1)
		f.World.RunFor(time.Minute)
		f.RestartWithLoss(1, nil)
		replacedAt := f.World.Now()
		f.requireCompleteSince(replacedAt)
		f.trimLogs()
		f.World.RunFor(time.Minute)
		f.Restart(1)
		f.trimLogs()
		f.requireCompleteSince(replacedAt)
	}
}

func TestLogIsCompleteOnlySinceARetiredDiskWasDetached(t *testing.T) {
	t.Parallel()
	f := newLogFixture(t)
	detachedAt := f.World.Now()
	f.Publisher.Publish(catalogtest.Apply(f.Map(), catalog.Delta{Devices: []*catalog.Device{{
		ID: 99, Node: 1, Name: "retired", Incarnation: 1, IsRemoved: true, IsDrained: true, IsOffline: true, OfflineSince: detachedAt.UnixMilli(),
	}}}))
	f.World.RunFor(time.Minute)
	f.requireCompleteSince(detachedAt)
}
