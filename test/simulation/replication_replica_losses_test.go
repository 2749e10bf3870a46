package simulation

import (
	"testing"

	"ringstore/internal/domain/stream"
)

func TestGapAtReplicaStartsItsBackfill(t *testing.T) {
	s := newSiteScenario(t)
	s.waitForSite(1)
	s.s.dropRequests("stream.append")
	id := s.writeVersion(s.putVersion, 0, "")
	node := s.hosts[0].node
	node.Run(importTimeout, func() {
		if err := s.sites.newSender(node, s.sites.buckets[1]).DeliverGap(s.getMap(), stream.Gap{IsIncomplete: true}); err != nil {
			t.Error(err)
		}
	})
	s.requireStatus(1, id, "REPLICA")
}
