package register_test

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/transport/rpc"
)

func TestReinstatementWithoutALeaseTakesNoRoundPerTenant(t *testing.T) {
	const tenantCount = 300
	c := oneImageSchedule.forgetWrites(t)
	var delta catalog.Delta
	for id := catalogtest.Tenant + 1; id <= tenantCount; id++ {
		delta.Tenants = append(delta.Tenants, &catalog.Tenant{ID: id})
	}
	c.Publisher.Publish(catalogtest.Apply(c.Map(), delta))
	fetchCount := 0
	c.Network.Intercept = func(_, _ rpc.Peer, method *rpc.Descriptor, _ rpc.Message) (time.Duration, bool) {
		// A restart replaces the Source of a node.
		for _, id := range []ring.NodeID{1, 2, 3} {
			c.Node(id).Source.LacksCatalogLease = true
		}
		if method.Name == "register.fetch" {
			fetchCount++
		}
		return 0, false
	}
	oneImageSchedule.returnPrimaries(c)
	c.requireValue(firstKey, 2)
	if fetchCount == 0 || fetchCount >= tenantCount {
		t.Errorf("fetch_count=%d, expected 1 to %d", fetchCount, tenantCount-1)
	}
}
