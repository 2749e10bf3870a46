package state_test

import (
	"fmt"
	"slices"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/controller/state"
	"ringstore/internal/service/controller/state/statetest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// makeReadReport holds one read of tenant 1.
func makeReadReport(reporter uint64, sequence int64, day controlapi.Day) *controlapi.TrafficReport {
	return &controlapi.TrafficReport{
		Reporter: reporter, Sequence: sequence, Day: day, Tenants: []controlapi.TenantTraffic{{Tenant: 1, Traffic: controlapi.Traffic{ReadCount: 1}}},
	}
}

// applyReport omits the replay of Driver.Execute, which is slow for a large state.
func applyReport(t testing.TB, d *statetest.Driver, report *controlapi.TrafficReport) {
	_, _, err := d.Apply(&state.Command{Traffic: report})
	testutil.RequireNoError(t, err)
}

func requireReadCount(t *testing.T, d *statetest.Driver, firstDay, lastDay controlapi.Day, expected int64) {
	t.Helper()
	totals := d.CopyTrafficDays().SumTraffic(controlapi.TrafficQuery{FirstDay: firstDay, LastDay: lastDay})
	if len(totals.Tenants) != 1 || totals.Tenants[0].Traffic.ReadCount != expected {
		t.Fatalf("days %d to %d: totals=%+v, expected read_count=%d", firstDay, lastDay, totals.Tenants, expected)
	}
}

func TestTrafficReportCountsOnce(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	revision := d.Map().Revision
	for _, sequence := range []int64{1, 1, 2, 1, 2} {
		d.Execute(state.Command{Traffic: makeReadReport(7, sequence, controlapi.Day(sequence))}, 0)
		d.Restart()
	}
	requireReadCount(t, d, 1, 1, 1)
	requireReadCount(t, d, 1, 2, 2)
	if d.Map().Revision != revision || d.ReduceTrafficReport(makeReadReport(7, 2, 2), 0) != nil {
		t.Error("a report changes the catalog, or its repetition needs a commit")
	}
	const laterCount = 8200
	for index := range laterCount {
		applyReport(t, d, makeReadReport(uint64(100+index), int64(100+index), 3))
	}
	// The state has forgotten reporter 7.
	applyReport(t, d, makeReadReport(7, 2, 2))
	requireReadCount(t, d, 1, 3, 2+laterCount)
	applyReport(t, d, makeReadReport(7, 1<<20, 2))
	requireReadCount(t, d, 2, 2, 2)
}

func TestTrafficKeepsTheNewestDays(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	for day := range controlapi.Day(410) {
		applyReport(t, d, makeReadReport(7, int64(day+1), day+1))
	}
	requireReadCount(t, d, 1, 410, 400)
	// A clock that is years ahead displaces one day.
	applyReport(t, d, makeReadReport(8, 1, 9000))
	requireReadCount(t, d, 1, 410, 399)
	if oldest := d.CopyTrafficDays().SumTraffic(controlapi.TrafficQuery{}).OldestDay; oldest != 12 {
		t.Errorf("oldest_day=%d, expected 12", oldest)
	}
}

func TestLastUseOfAKeyOnlyRises(t *testing.T) {
	t.Parallel()
	d := statetest.NewDriver(t, 5, 4)
	id := slices.Collect(d.Map().AllAccessKeys())[0].ID
	for index, step := range []struct{ usedAt, expected int64 }{{120, 120}, {60, 120}, {180, 180}, {1 << 40, 600}} {
		report := makeReadReport(7, int64(index+1), 1)
		report.Keys = []controlapi.KeyUse{{ID: id, UsedAt: step.usedAt}, {ID: "absent", UsedAt: 60}}
		d.Execute(state.Command{Traffic: d.ReduceTrafficReport(report, 601)}, 0)
		if uses := d.ListKeyUses(0).Keys; !slices.Equal(uses, []controlapi.KeyUse{{ID: id, UsedAt: step.expected}}) {
			t.Errorf("uses=%v after used_at=%d, expected %d", uses, step.usedAt, step.expected)
		}
	}
	if uses := d.ListKeyUses(d.CreateTenant("other")).Keys; len(uses) != 0 {
		t.Errorf("another tenant has uses=%v", uses)
	}
}

func TestTrafficNeedsItsClusterVersion(t *testing.T) {
	t.Parallel()
	s := state.New()
	_, _, err := s.Apply(&state.Command{
		ActivateVersion: uint8(rpc.ClusterVersion3), Initialize: &state.Initialization{Spec: statetest.MakeClusterSpec(5, 4), ClusterID: "test"},
	})
	testutil.RequireNoError(t, err)
	for _, command := range []*state.Command{{Traffic: makeReadReport(7, 1, 1)}, {Administer: &controlapi.AdminChange{RevokeIdentity: "observer-1"}}} {
		if _, _, err := s.Apply(command); rpc.GetCode(err) != rpc.CodeConflict {
			t.Errorf("command=%+v: error=%v, expected CodeConflict", command, err)
		}
	}
}

// BenchmarkTraffic has 300 tenants, each with traffic at every gateway, and 400 days.
func BenchmarkTraffic(b *testing.B) {
	d, report := statetest.NewDriver(b, 5, 128), &controlapi.TrafficReport{}
	for index := range 300 {
		report.Tenants = append(report.Tenants, controlapi.TenantTraffic{Tenant: d.CreateTenant(fmt.Sprint("tenant", index)), Traffic: controlapi.Traffic{
			ReadCount: 1 << 24, WriteCount: 1 << 22, DeleteCount: 1 << 20, ListCount: 1 << 17, OtherCount: 1 << 17, ReceivedBytes: 1 << 40, SentBytes: 1 << 40,
		}})
	}
	for report.Day = 1; report.Day <= 400; report.Day++ {
		report.Sequence++
		applyReport(b, d, report)
	}
	b.Run("apply", func(b *testing.B) {
		for b.Loop() {
			report.Sequence++
			applyReport(b, d, report)
		}
		b.ReportMetric(float64(len(testutil.MustSucceed(report.MarshalMsg(nil)))), "report-bytes")
	})
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			d.Snapshot()
		}
		b.ReportMetric(float64(len(d.Snapshot().Encode())), "state-bytes")
	})
}
