package catalog

import (
	"cmp"
	"slices"

	"ringstore/internal/cluster/ring"
)

// FindLatestRebuildOrder returns the latest order of partition, finished or not, or nil.
func (m *Map) FindLatestRebuildOrder(partition ring.PartitionID) *RebuildOrder {
	return m.latestRebuildOrders[partition]
}

// FindRebuildOrder returns the unfinished order that is valid for placement, or nil.
func (m *Map) FindRebuildOrder(placement ring.Placement) *RebuildOrder {
	if order := m.FindLatestRebuildOrder(placement.Partition); order != nil && order.Epoch == placement.Epoch && !order.IsFinished {
		return order
	}
	return nil
}

func compareRebuildOrders(a, b *RebuildOrder) int {
	return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Partition, b.Partition))
}

func (m *Map) applyRebuildOrders(updates []*RebuildOrder) {
	if len(updates) == 0 {
		return
	}
	m.RebuildOrders = slices.Clone(m.RebuildOrders)
	for _, order := range updates {
		if index, found := slices.BinarySearchFunc(m.RebuildOrders, order, compareRebuildOrders); found {
			m.RebuildOrders[index] = order
		} else {
			m.RebuildOrders = slices.Insert(m.RebuildOrders, index, order)
		}
	}
	m.latestRebuildOrders = make(map[ring.PartitionID]*RebuildOrder, len(m.RebuildOrders))
	for _, order := range m.RebuildOrders {
		m.latestRebuildOrders[order.Partition] = order
	}
}
