package admin

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/replication/register"
)

func TestTwoVotersCannotStopBesideAnImpairedOne(t *testing.T) {
	hot, _ := newStopFixture().listDevices()
	getName := func(f *stopFixture, position int) string { return f.m.FindNode(ring.NodeID(hot[position])).Name }
	for name, impair := range map[string]func(*stopFixture, *StopSelector){
		"full": func(f *stopFixture, _ *StopSelector) {
			f.status.Nodes[hot[2]-1].Devices[0] = controlapi.DeviceStatus{ID: hot[2], UsedBytes: 100, CapacityBytes: 100}
		},
		"reused name": func(f *stopFixture, selector *StopSelector) {
			selector.Names = append(selector.Names, getName(f, 2))
			f.m = catalogtest.Apply(f.m, catalog.Delta{Nodes: []*catalog.Node{{ID: 17, Name: getName(f, 2), IsDown: true}}})
		},
		"reserved": func(_ *stopFixture, selector *StopSelector) { selector.reservedDevices = hot[2:3] },
		"broken link": func(f *stopFixture, _ *StopSelector) {
			f.status.Nodes[hot[2]-1].UnreachablePeers = []string{getName(f, 3)}
		},
	} {
		f := newStopFixture()
		selector := StopSelector{Names: []string{getName(f, 0), getName(f, 1)}}
		if verdict, err := f.judgeStop(selector); err != nil || !verdict.CanStop {
			t.Fatalf("verdict=%+v error=%v, expected that two voters can stop", verdict, err)
		}
		impair(f, &selector)
		if verdict, err := f.judgeStop(selector); err != nil || verdict.CanStop {
			t.Errorf("%s: verdict=%+v error=%v, expected a refusal", name, verdict, err)
		}
	}
}

func TestSilentVoterIsNoReasonForARebuild(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		var report Report
		partition := Partition{
			Name: "hot/0", PossibleLoss: register.LossAnyRecord, Current: []Position{{VoterState: register.VoterSilent, IsDown: isDown}},
		}
		report.addLostQuorums([]Partition{partition})
		if len(report.Findings) != 1 || strings.Contains(report.Findings[0].Action, "rebuild") != isDown ||
			strings.Contains(partition.DescribeQuorum(), "NO quorum") != isDown {
			t.Errorf("is_down=%t: findings=%v quorum=%q", isDown, report.Findings, partition.DescribeQuorum())
		}
	}
}
