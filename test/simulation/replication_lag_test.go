package simulation

import (
	"testing"
	"time"

	"ringstore/internal/domain/object"
	"ringstore/internal/testing/testutil"
)

// One window at a time also bounds the rate of a link.
func TestSlowTransferDelaysOtherKeys(t *testing.T) {
	const otherKey, lagTarget = "key-1", 10 * time.Second
	s := newSiteScenario(t)
	s.sites.names = append(s.sites.names, otherKey)
	id := s.writeVersion(s.putVersion, 0, "")
	s.waitForSite(1)
	s.sites.afterMetadataRead = func(reader siteClient) { reader.environment.Runtime.Sleep(lagTarget + 5*time.Second) }
	s.setLegalHold(id, true)
	s.world.RunUntil(time.Minute, func() bool { return s.sites.afterMetadataRead == nil })
	s.requireResult("", func() error {
		_, err := s.putVersion(0, otherKey)
		return err
	})
	s.world.RunFor(lagTarget)
	var err error
	s.runTask(func() { _, err = s.objects.Head(object.GetInput{Target: s.makeTarget(1, otherKey)}) })
	testutil.ExpectFailure(t, "a change waits for the slowest transfer of the previous window", object.GetCode(err) == object.CodeNoSuchKey)
	s.runTaskUntil(s.checkSitesAreEqual)
}
