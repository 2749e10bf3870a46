package controlapi

import (
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
)

func TestCatalogLeaseNeedsTheRevisionOfItsGrant(t *testing.T) {
	var lease CatalogLease
	start := time.Unix(1000, 0)
	if lease.IsLive(1, start) {
		t.Error("the lease is live before its first grant")
	}
	for index := range 3 {
		lease.Renew(&HeartbeatReply{Revision: catalog.Revision(5 + index), CatalogLeaseDuration: 3 * time.Second},
			start.Add(time.Duration(index)*time.Second), 5)
	}
	for _, testCase := range []struct {
		known    catalog.Revision
		elapsed  time.Duration
		expected bool
	}{
		{4, 2 * time.Second, false},
		{5, 2 * time.Second, true},
		{5, 3 * time.Second, false},
		{7, 4 * time.Second, true},
		{7, 5 * time.Second, false},
	} {
		if isLive := lease.IsLive(testCase.known, start.Add(testCase.elapsed)); isLive != testCase.expected {
			t.Errorf("%+v: is_live=%t", testCase, isLive)
		}
	}
}
