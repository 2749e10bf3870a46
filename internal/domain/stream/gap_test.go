package stream

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/transport/rpc"
)

func TestEachRebuildHasGapAlthoughRestoreDropsOrders(t *testing.T) {
	var h header
	for _, step := range []struct {
		orders     []catalog.Revision
		expectsGap bool
	}{
		{nil, false}, {[]catalog.Revision{900, 900}, true}, {[]catalog.Revision{900, 900}, false},
		{nil, false}, {[]catalog.Revision{700}, true}, {[]catalog.Revision{700, 700}, true}, {[]catalog.Revision{700, 700}, false},
	} {
		m := &catalog.Map{}
		m.ClusterVersion = rpc.ClusterVersion5
		for _, revision := range step.orders {
			m.RebuildOrders = append(m.RebuildOrders, &catalog.RebuildOrder{Revision: revision, IsFinished: true})
		}
		if h.hasUnreportedRebuild(m, 1) != step.expectsGap {
			t.Fatalf("header=%+v, expected step=%+v", h, step)
		}
		if step.expectsGap {
			h.recordRebuilds(m, 1, 1)
		}
	}
}
