package simulation

import (
	"testing"
	"time"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
)

// siteAccessKeyID is the key with which each site signs its changes.
const siteAccessKeyID = "test"

func TestRevokedLinkKeyCommitsNoTransferInProgress(t *testing.T) {
	s, isReading, isRevoked := newSiteScenario(t), false, false
	s.sites.beforeRead = func(client siteClient, _ object.SourceVersion) {
		for isReading = true; !isRevoked; {
			client.environment.Runtime.Sleep(10 * time.Millisecond)
		}
	}
	id := s.writeVersion(s.putVersion, 0, "")
	if !s.world.RunUntil(time.Minute, func() bool { return isReading }) {
		t.Fatal("the replica has not started the transfer")
	}
	s.applyChange(controlapi.AdminChange{RevokeAccessKey: siteAccessKeyID})
	s.world.RunFor(time.Second)
	isRevoked = true
	s.world.RunFor(time.Minute)
	s.requireStatus(1, id, "absent")
}
