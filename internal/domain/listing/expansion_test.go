package listing

import (
	"testing"

	"ringstore/internal/cluster/catalog"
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

type refusingAuthorizer struct{}

func (refusingAuthorizer) Authorize(*catalog.Map) (catalog.Access, error) {
	return catalog.Access{}, &object.Error{Code: object.CodeAccessDenied}
}

func TestEmptyRangeIsAuthorized(t *testing.T) {
	c := newTestCluster(t, 1, 0)
	for _, query := range []Query{{}, {MaxKeys: 1, Prefix: "a", Marker: "b"}, {MaxKeys: 1, Prefix: endOfNames}} {
		query.Bucket, query.Authorizer = testBucket, refusingAuthorizer{}
		c.runTask(func() error {
			if _, err := c.client.ListObjects(query); object.GetCode(err) != object.CodeAccessDenied {
				t.Errorf("prefix=%q: error=%v, expected AccessDenied", query.Prefix, err)
			}
			return nil
		})
	}
}
