package removal

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/jobs"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/register/registertest"
	"ringstore/internal/storage"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// logFixture is the Server of node 1, whose log may take 4 MiB.
type logFixture struct {
	*registertest.Cluster
	t      *testing.T
	server *Server
	// entryCount numbers the routine entries, from 1.
	entryCount uint64
}

func newLogFixture(t *testing.T) *logFixture {
	f := &logFixture{t: t}
	f.Cluster = registertest.NewCluster(registertest.Options{OnStart: func(node *registertest.Node) {
		if node.ID == 1 {
			dependencies := Dependencies{Environment: node.Environment, Replicas: node.Server}
			dependencies.Jobs = jobs.NewServer(node.Environment, node.ID, nil)
			f.server = testutil.MustSucceed(NewServer(dependencies, []register.Disk{node.Disk}))
		}
	}})
	t.Cleanup(f.Close)
	return f
}

func (f *logFixture) runTask(task func()) {
	if !f.Node(1).Process.Run(time.Hour, task) {
		f.t.Fatal("the task did not return")
	}
}

func makeLogKey(number uint64) catalog.Key {
	return catalog.MakeObjectKey(1, fmt.Sprintf("key-%06d", number))
}

// writeRoutineEntries commits each entry alone, as removals spread over many partitions do.
func (f *logFixture) writeRoutineEntries(count int) {
	f.runTask(func() {
		for range count {
			f.entryCount++
			f.server.Runtime.Sleep(time.Millisecond)
			f.server.writeLog([]Entry{
				{Action: ActionTrashed, Reason: ReasonGarbage, Key: makeLogKey(f.entryCount), Detail: strings.Repeat("x", 500)},
			})
		}
	})
}

func (f *logFixture) trimLogs() {
	m := *f.Map()
	m.Settings.RemovalLogMiB = 4
	f.runTask(func() {
		for trimmer := (&logTrimmer{device: f.server.devices.ListValues()[0]}); trimmer.IsDue(&m); {
			testutil.MustSucceed(trimmer.RunStep(&m))
		}
	})
}

func (f *logFixture) queryLog(query LogQuery) (page *LogPage) {
	query.Limit = MaxLogLimit
	f.runTask(func() { page = testutil.MustSucceed(f.server.handleQueryLog(rpc.Peer{}, &query)) })
	return page
}

func TestLogKeepsEntriesUntilItsByteLimitOrRetention(t *testing.T) {
	t.Parallel()
	f := newLogFixture(t)
	f.runTask(func() {
		f.server.writeLog([]Entry{{Action: ActionRefused, Detail: strings.Repeat("x", 2*maxTextLength)}})
	})
	f.writeRoutineEntries(3000)
	f.trimLogs()
	if page := f.queryLog(LogQuery{Key: makeLogKey(1)}); len(page.Entries) != 1 || page.CompleteSince != [logCount]int64{} {
		t.Fatalf("page=%+v, expected the first entry and a complete log", page)
	}

	for range 2 {
		f.Restart(1)
		f.writeRoutineEntries(3000)
		f.trimLogs()
	}
	f.Restart(1)
	page := f.queryLog(LogQuery{Action: ActionTrashed})
	count, oldest := len(page.Entries), page.Entries[0]
	if size := count * (slotKeySize + len(jobs.EncodeValue(&oldest))); size > 2<<20 || size < 2<<20-2000 {
		t.Fatalf("size=%d, expected half of 4 MiB", size)
	}
	since := page.CompleteSince[routineLog]
	if oldest.Key != makeLogKey(f.entryCount-uint64(count)+1) || since >= oldest.Time || since < oldest.Time-100 {
		t.Fatalf("oldest=%+v complete_since=%d, expected the newest %d entries and the time of their predecessor", oldest, since, count)
	}
	if refusals := f.queryLog(LogQuery{Action: ActionRefused}).Entries; len(refusals) != 1 || len(refusals[0].Detail) != maxTextLength {
		t.Fatalf("refusal_count=%d, expected 1 truncated refusal", len(refusals))
	}

	f.World.SkipTime(f.Map().Settings.RemovalLogRetention + time.Minute)
	f.writeRoutineEntries(1)
	f.trimLogs()
	if page := f.queryLog(LogQuery{}); len(page.Entries) != 1 || page.CompleteSince[incidentLog] == 0 {
		t.Fatalf("entry_count=%d complete_since=%v, expected only the new entry", len(page.Entries), page.CompleteSince)
	}
}

func TestNumberedSlotsAreTheOldestPartOfTheLog(t *testing.T) {
	t.Parallel()
	f := newLogFixture(t)
	entry := Entry{Time: f.World.Now().UnixMilli(), Action: ActionTrashed, Reason: ReasonGarbage, Key: makeLogKey(0)}
	batch := &storage.Batch{}
	batch.Set(jobs.MakeKey(jobs.LogTag, routineLog, 0, 0, 0, 7), jobs.EncodeValue(&entry))
	batch.Set(jobs.MakeKey(jobs.LogHeadTag, routineLog, 0, 0, 0, 7), []byte{jobs.FormatVersion, 8})
	f.runTask(func() { testutil.RequireNoError(t, storage.CommitAndWait(f.server.Runtime, f.Node(1).Store, batch)) })
	f.Restart(1)
	f.writeRoutineEntries(3000)
	f.trimLogs()
	if page := f.queryLog(LogQuery{}); len(page.Entries) != 3001 || page.Entries[0] != entry || page.CompleteSince[routineLog] != entry.Time {
		t.Fatalf("entry_count=%d complete_since=%v, expected 3001 entries from the numbered slot on", len(page.Entries), page.CompleteSince)
	}
	f.writeRoutineEntries(3000)
	f.trimLogs()
	head := testutil.MustSucceed(f.Node(1).Store.Get(jobs.MakeKey(jobs.LogHeadTag, routineLog, 0, 0, 0, 7)))
	if page := f.queryLog(LogQuery{Key: entry.Key}); len(page.Entries) != 0 || head != nil {
		t.Fatalf("entries=%+v head=%v, expected neither", page.Entries, head)
	}
}
