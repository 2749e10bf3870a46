package object

import (
	"testing"

	"ringstore/internal/transport/rpc"
)

// runWithBothSettlements runs test with the barrier, and with the settlement by readers. test first calls selectSettlement.
func runWithBothSettlements(t *testing.T, test func(t *testing.T, selectSettlement func(*fixture))) {
	t.Run("barrier", func(t *testing.T) { test(t, func(*fixture) {}) })
	t.Run("version3", func(t *testing.T) { test(t, (*fixture).enableReadSettlement) })
}

func (f *fixture) enableReadSettlement() {
	m := *f.cluster.Map()
	m.ClusterVersion, m.BarrierRevision, m.Revision = rpc.ClusterVersion3, 0, m.Revision+1
	f.cluster.Publisher.Publish(&m)
	f.runtime.Sleep(10 * f.cluster.Publisher.MaxDelay)
}
