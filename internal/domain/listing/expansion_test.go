package listing

import (
	"testing"

	"ringstore/internal/domain/object"
)

// endlessVersionLister gives every key as many versions as a call asks for.
type endlessVersionLister struct {
	VersionLister
	versionCount int
}

func (l *endlessVersionLister) ListBareVersions(_ object.Target, _ object.VersionID, maxCount int) (object.VersionList, error) {
	l.versionCount += maxCount
	return object.VersionList{Versions: make([]object.Info, maxCount), IsTruncated: true}, nil
}

func TestVersionPageReadsFewExcessVersions(t *testing.T) {
	c, lister := newTestCluster(t, 1, 0), &endlessVersionLister{}
	c.client.versions = lister
	c.runTask(func() error {
		for index := range expansionCount {
			c.writeSummary(formatName(index), object.Summary{HasOtherVersions: true, Hidden: object.HiddenUsage{NoncurrentCount: 5000}})
		}
		page, err := c.client.ListVersions(Query{Bucket: testBucket, MaxKeys: MaxPageSize}, "")
		if len(page.Versions) != MaxPageSize || lister.versionCount > 2*(MaxPageSize+1) {
			t.Errorf("a page with version_count=%d has read %d versions", len(page.Versions), lister.versionCount)
		}
		return err
	})
}
