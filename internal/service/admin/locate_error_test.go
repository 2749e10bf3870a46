package admin

import (
	"strings"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/transport/rpc"
)

func TestInspectionErrorNamesNodesAndNextStep(t *testing.T) {
	m := catalogtest.NewMap(catalogtest.Options{NodeCount: 12, PartitionCount: 8})
	placement, _ := m.Locate(catalog.MakeObjectKey(catalogtest.HotBucket, "clip"))
	voters := strings.Join(listNodeNames(m, placement.Voters()), ", ")
	for id := range uint32(12) {
		peer := rpc.Peer{Role: rpc.RoleNode, ID: id + 1}
		err := explainInspectionError(m, placement, rpc.Errorf(rpc.CodeNoReply, "%v did not answer", peer))
		for _, expected := range []string{peer.String() + " did not answer", voters, "ringstore status"} {
			if rpc.GetCode(err) != rpc.CodeNoReply || !strings.Contains(err.Error(), expected) {
				t.Errorf("error=%v, expected its code and %q", err, expected)
			}
		}
	}
}
