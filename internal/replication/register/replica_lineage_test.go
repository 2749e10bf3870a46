package register

import (
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/transport/rpc"
)

// The coordinator has missed the second restore too, and so has accepted the request.
func TestVoterRefusesProposalOfAnotherLineage(t *testing.T) {
	t.Parallel()
	backup := catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 1})
	restoreBackup := func(id uint64) *catalog.Map {
		return catalogtest.Apply(backup, catalog.Delta{Lineage: &catalog.Lineage{ID: id, Revision: backup.Revision + 1}})
	}
	discarded, current, key := restoreBackup(1), restoreBackup(2), catalog.MakeObjectKey(catalogtest.HotBucket, "key")
	placement := testutil.MustSucceed(current.Locate(key))
	for m, expected := range map[*catalog.Map]rpc.Code{discarded: rpc.CodeStaleMap, current: 0} {
		request := &acceptRequest{Proposals: []proposal{{Key: key}}, Accesses: []catalog.Access{m.MakeAccess(catalogtest.Tenant)}}
		if err := checkAccesses(current, m.MakeRoute(placement, placement.Current[0]), request); rpc.GetCode(err) != expected {
			t.Errorf("lineage=%+v has error=%v, expected code=%v", m.Lineage, err, expected)
		}
	}
}
