package listing

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
)

// computeExpectedNames applies S3's rules for prefix, delimiter and marker to sorted names.
func computeExpectedNames(names []string, query Query) (expected []string) {
	for _, name := range names {
		rest, hasPrefix := strings.CutPrefix(name, query.Prefix)
		if before, _, found := strings.Cut(rest, query.Delimiter); found && query.Delimiter != "" {
			name = query.Prefix + before + query.Delimiter
		}
		if hasPrefix && name > query.Marker {
			expected = append(expected, name)
		}
	}
	return slices.Compact(expected)
}

// checkPages compares all pages of query with computeExpectedNames.
func (c *testCluster) checkPages(query Query) error {
	expected := computeExpectedNames(slices.Sorted(maps.Keys(c.sizes)), query)
	for isTruncated := true; isTruncated; {
		page, err := c.client.ListObjects(query)
		if err != nil {
			return err
		}
		names := page.CommonPrefixes
		for _, listed := range page.Objects {
			names = append(names, listed.Name)
		}
		slices.Sort(names)
		if !slices.Equal(names, expected[:min(query.MaxKeys, len(expected))]) || page.IsTruncated != (len(expected) > query.MaxKeys) {
			return fmt.Errorf("query=%#v: names=%q is_truncated=%t, expected a page of %q", query, names, page.IsTruncated, expected)
		}
		expected, query.Marker, isTruncated = expected[len(names):], page.NextMarker, page.IsTruncated
	}
	return nil
}

func TestListObjectsMatchesReference(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 10)
	drawName := func(minLength, maxLength int) (name string) {
		alphabet := []string{"a", "b", "/", "\x00", "\U0010ffff"}
		for range minLength + c.world.Random.IntN(maxLength-minLength+1) {
			name += alphabet[c.world.Random.IntN(len(alphabet))]
		}
		return name
	}
	c.runTask(func() error {
		for range 300 {
			c.writeSummary(drawName(1, 5), makeObjectSummary(1))
			c.writeSummary(drawName(1, 5), object.Summary{})
			query := Query{
				Bucket: testBucket, Prefix: drawName(0, 1), Delimiter: drawName(0, 2), Marker: drawName(0, 3), MaxKeys: 1 + c.world.Random.IntN(30),
			}
			if err := c.checkPages(query); err != nil {
				return err
			}
		}
		return nil
	})
}

// fixedVersionLister gives every key but b the versions v3, v2 and v1. The only version of b is in the index.
type fixedVersionLister struct{}

func (fixedVersionLister) ListBareVersions(target object.Target, marker object.VersionID, maxCount int) (list object.VersionList, _ error) {
	ids := []object.VersionID{"v3", "v2", "v1"}
	if target.Name == "b" && marker == makeObjectSummary(1).Current.FormatMarker() {
		return list, nil
	}
	if target.Name == "b" || marker != "" && !slices.Contains(ids, marker) {
		return list, fmt.Errorf("name=%q: unexpected marker=%q", target.Name, marker)
	}
	ids = ids[slices.Index(ids, marker)+1:]
	list.IsTruncated, list.Versions = len(ids) > maxCount, slices.Grow(list.Versions, len(ids))[:min(len(ids), maxCount)]
	for index := range list.Versions {
		list.Versions[index].VersionID = ids[index]
	}
	return list, nil
}

func (fixedVersionLister) ListUploads(object.Target) ([]object.UploadInfo, error) {
	return []object.UploadInfo{{UploadID: "u1"}, {UploadID: "u2"}}, nil
}

func TestVersionAndUploadPagesResumeWithinKey(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 2)
	c.client.versions = fixedVersionLister{}
	complexKey := object.Summary{HasOtherVersions: true, Uploads: []object.UploadInfo{{UploadID: "u1"}, {UploadID: "u2"}}}
	c.runTask(func() error {
		c.writeSummary("b", makeObjectSummary(1))
		for _, name := range []string{"a", "c/1", "c/2", "d"} {
			c.writeSummary(name, complexKey)
		}
		return nil
	})
	c.checkIndex()
	c.runTask(func() error {
		// The same uploads are now in a page of the key's record.
		c.writeSummary("d", object.Summary{HasOtherVersions: true, Hidden: object.HiddenUsage{UploadCount: 2}})
		return nil
	})
	for pageSize := 1; pageSize <= 9; pageSize++ {
		var rows, prefixes []string
		query := Query{Bucket: testBucket, Delimiter: "/", MaxKeys: pageSize}
		c.runTask(func() (err error) {
			for page := (VersionPage{Page: Page{IsTruncated: true}}); page.IsTruncated; query.Marker = page.NextMarker {
				page, err = c.client.ListVersions(query, page.NextVersionMarker)
				for _, row := range page.Versions {
					rows = append(rows, row.Name+":"+string(row.VersionID))
				}
				prefixes = append(prefixes, page.CommonPrefixes...)
			}
			for page := (UploadPage{Page: Page{IsTruncated: err == nil}}); page.IsTruncated; query.Marker = page.NextMarker {
				page, err = c.client.ListUploads(query, page.NextUploadMarker)
				for _, row := range page.Uploads {
					rows = append(rows, row.Name+":"+row.UploadID)
				}
				prefixes = append(prefixes, page.CommonPrefixes...)
			}
			return err
		})
		const expected = "a:v3 a:v2 a:v1 b:null d:v3 d:v2 d:v1 a:u1 a:u2 d:u1 d:u2 c/ c/"
		if actual := strings.Join(slices.Concat(rows, prefixes), " "); actual != expected {
			t.Errorf("page_size=%d: rows=%q, expected %q", pageSize, actual, expected)
		}
	}
}

func TestPageVisitsFewRecords(t *testing.T) {
	t.Parallel()
	const objectCount, survivorInterval = 10000, 200
	c := newTestCluster(t, 1, 0)
	getName := func(index int) string { return fmt.Sprintf("%d/%s", index/1000, formatName(index)) }
	checkVisitCount := func(query Query, expectedCount, visitLimit int) {
		t.Helper()
		c.world.RunFor(2 * time.Second)
		c.visitCount, query.Bucket, query.MaxKeys = 0, testBucket, MaxPageSize
		c.runTask(func() error {
			page, err := c.client.ListObjects(query)
			if count := len(page.Objects) + len(page.CommonPrefixes); err == nil && (count != expectedCount || c.visitCount > visitLimit) {
				err = fmt.Errorf("count=%d visit_count=%d, expected %d and at most %d", count, c.visitCount, expectedCount, visitLimit)
			}
			return err
		})
	}
	c.writeConcurrently(objectCount, func(index int) { c.writeSummary(getName(index), makeObjectSummary(1)) })
	checkVisitCount(Query{Marker: getName(8000)}, MaxPageSize, 8)
	checkVisitCount(Query{Delimiter: "/"}, 10, 11)
	order := c.world.Random.Perm(objectCount)
	c.writeConcurrently(objectCount, func(index int) {
		if order[index]%survivorInterval != 0 {
			c.writeSummary(getName(order[index]), object.Summary{HasOtherVersions: index%2 == 0})
		}
	})
	checkVisitCount(Query{}, objectCount/survivorInterval, 20)
}

func TestKeyWithManyUploads(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	var summary object.Summary
	for index := range MaxPageSize {
		summary.Uploads = append(summary.Uploads, object.UploadInfo{UploadID: formatName(index)})
	}
	c.runTask(func() error {
		c.writeSummary("key", summary)
		page, err := c.client.ListUploads(Query{Bucket: testBucket, MaxKeys: MaxPageSize}, "")
		if len(page.Uploads) != MaxPageSize {
			t.Errorf("upload_count=%d, expected %d", len(page.Uploads), MaxPageSize)
		}
		return err
	})
}

func TestPrefixesFromDirectoryMatchReference(t *testing.T) {
	t.Parallel()
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		c := newTestCluster(t, seed, 20<<(seed%3))
		drawName := func() string {
			return fmt.Sprintf("%d/%d/%d%s", c.world.Random.IntN(12), c.world.Random.IntN(4), c.world.Random.IntN(4),
				[]string{"", "/", "/a"}[c.world.Random.IntN(3)])
		}
		c.writeConcurrently(500, func(int) { c.writeSummary(drawName(), makeObjectSummary(1)) })
		c.runTask(func() (err error) {
			for index := 0; index < 300 && err == nil; index++ {
				c.writeSummary(drawName(), object.Summary{HasOtherVersions: index%2 == 0})
				err = c.checkPages(Query{
					Bucket: testBucket, Prefix: drawName()[:c.world.Random.IntN(5)], Delimiter: "/", Marker: drawName()[:c.world.Random.IntN(6)],
					MaxKeys: 1 + c.world.Random.IntN(8),
				})
			}
			return err
		})
	})
}

func TestLargePrefixesNeedFewBlocks(t *testing.T) {
	t.Parallel()
	const objectCount = 12000
	c := newTestCluster(t, 1, 4000)
	c.writeConcurrently(objectCount, func(index int) {
		c.writeSummary(fmt.Sprintf("%03d/%d/%d", index/97, index/3, index), makeObjectSummary(1))
	})
	c.world.RunFor(5 * time.Second)
	c.visitCount = 0
	c.runTask(func() error { return c.checkPages(Query{Bucket: testBucket, Delimiter: "/", MaxKeys: MaxPageSize}) })
	if blockCount := c.countLiveRecords(blockTag); c.visitCount > blockCount/4 {
		t.Errorf("visit_count=%d, expected at most a quarter of block_count=%d", c.visitCount, blockCount)
	}
}

func TestDelimiterOmitsShardsWithinOnePrefix(t *testing.T) {
	t.Parallel()
	const prefixCount, prefixLength = 4, 200
	c := newTestCluster(t, 1, 16)
	getName := func(index int) string { return fmt.Sprintf("%d/%s", index/prefixLength, formatName(index)) }
	for first := 0; first < prefixCount*prefixLength; first += 10 {
		c.writeConcurrently(10, func(index int) { c.writeSummary(getName(first+index), makeObjectSummary(1)) })
		c.world.RunFor(time.Second)
	}
	c.checkIndex()
	checkPages := func() error { return c.checkPages(Query{Bucket: testBucket, Delimiter: "/", MaxKeys: MaxPageSize}) }
	clear(c.network.RequestCounts)
	c.runTask(checkPages)
	if c.network.RequestCounts[&scanMethod.Descriptor] > prefixCount+1 {
		t.Errorf("scan_count=%d, expected at most %d", c.network.RequestCounts[&scanMethod.Descriptor], prefixCount+1)
	}
	// Only an omitted shard still shows the second prefix, and none shows the third.
	c.writeConcurrently(2*prefixLength, func(index int) {
		if index != prefixLength/2 {
			c.writeSummary(getName(prefixLength+index), object.Summary{HasOtherVersions: true})
		}
	})
	c.runTask(checkPages)
}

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
	t.Parallel()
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
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	for _, query := range []Query{{}, {MaxKeys: 1, Prefix: "a", Marker: "b"}, {MaxKeys: 1, Prefix: table.EndOfNames}} {
		query.Bucket, query.Authorizer = testBucket, refusingAuthorizer{}
		c.runTask(func() error {
			if _, err := c.client.ListObjects(query); object.GetCode(err) != object.CodeAccessDenied {
				t.Errorf("prefix=%q: error=%v, expected AccessDenied", query.Prefix, err)
			}
			return nil
		})
	}
}

func TestMarkerOfClosedUploadWithRandomID(t *testing.T) {
	t.Parallel()
	now := time.UnixMilli(1_800_000_000_000)
	uploads := []object.UploadInfo{
		{UploadID: strings.Repeat("f", 32), InitiatedAt: now.Add(-time.Hour)},
		{UploadID: strings.Repeat("3", 32), InitiatedAt: now.Add(-time.Second)},
		{UploadID: strings.Repeat("8", 32), InitiatedAt: now.Add(-time.Second)},
		{UploadID: object.FormatUploadTime(now) + strings.Repeat("0", 18), InitiatedAt: now},
	}
	for index, closed := range uploads {
		open := slices.Delete(slices.Clone(uploads), index, index+1)
		if actual := selectUploadsAfter(open, closed.FormatMarker(), 9, now); !slices.Equal(actual, uploads[index+1:]) {
			t.Errorf("uploads after the marker of closed index=%d are %v, expected %v", index, actual, uploads[index+1:])
		}
		if actual := selectUploadsAfter(uploads, closed.UploadID, 9, now); !slices.Equal(actual, uploads[index+1:]) {
			t.Errorf("uploads after the ID of open index=%d are %v, expected %v", index, actual, uploads[index+1:])
		}
	}
	if actual := selectUploadsAfter(uploads[1:], uploads[0].UploadID, 9, now); !slices.Equal(actual, uploads[1:]) {
		t.Errorf("uploads after an ID without a position are %v, expected all", actual)
	}
}
