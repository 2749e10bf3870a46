package listing

import (
	"cmp"
	"iter"
	"slices"

	"ringstore/internal/base/sched"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing/table"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/replication/version"
)

// MaxPageSize is the limit of entries and common prefixes in one page.
const MaxPageSize = 1000

// expansionCount is the number of keys whose versions one request reads from their records at a time.
const expansionCount = 64

// Query selects a page. Names are compared as bytes.
type Query struct {
	Bucket catalog.BucketID
	// Authorizer is nil for internal work.
	Authorizer        register.Authorizer
	Prefix, Delimiter string
	// Marker is S3's marker, start-after or key-marker. The page starts after that name, and omits
	// a common prefix that is not above it.
	Marker string
	// MaxKeys is the limit of entries plus common prefixes, capped at MaxPageSize. With 0 the page
	// is empty and not truncated.
	MaxKeys int
}

// Page is what all listings share. A truncated page is full.
type Page struct {
	CommonPrefixes []string
	IsTruncated    bool
	// NextMarker is the last name or common prefix of a truncated page, and otherwise "". It is the
	// Marker of the following page, and so all that a continuation token needs to hold.
	NextMarker string
}

// Object is the current version of a key.
type Object struct {
	Name string
	object.CurrentVersion
}

// ObjectPage is the result of ListObjects.
type ObjectPage struct {
	Page
	Objects []Object
}

// ObjectVersion is one version or delete marker.
type ObjectVersion struct {
	Name                     string
	IsLatest, IsDeleteMarker bool
	// IsExpiry is object.Info.IsExpiry.
	IsExpiry bool
	object.CurrentVersion
	// marker is empty for a version from the index.
	marker object.VersionID
}

// VersionPage is the result of ListVersions.
type VersionPage struct {
	Page
	// Versions is ordered by name, then newest first.
	Versions []ObjectVersion
	// NextVersionMarker is set if the page is truncated and does not end with a common prefix.
	NextVersionMarker object.VersionID
}

// Upload is an open multipart upload.
type Upload struct {
	Name string
	object.UploadInfo
}

// UploadPage is the result of ListUploads.
type UploadPage struct {
	Page
	// Uploads is ordered by name, then oldest first.
	Uploads []Upload
	// NextUploadMarker is set if the page is truncated and does not end with a common prefix.
	NextUploadMarker string
}

// ListObjects returns one page of the keys whose current version is not a delete marker.
func (c *Client) ListObjects(query Query) (ObjectPage, error) {
	page, objects, err := listPage(c, query, table.ObjectView, false, 0,
		func(rows []Object, name string, _ version.Version, summary object.Summary, _ int) ([]Object, error) {
			if summary.Current == nil {
				return rows, nil
			}
			return append(rows, Object{name, *summary.Current}), nil
		})
	return ObjectPage{page.Page, objects}, err
}

// ListVersions returns one page of versions and delete markers. With a versionMarker, the page
// starts with the older versions of the key query.Marker.
func (c *Client) ListVersions(query Query, versionMarker object.VersionID) (VersionPage, error) {
	page, versions, err := listPage(c, query, table.VersionView, versionMarker != "", expansionCount,
		func(rows []ObjectVersion, name string, source version.Version, summary object.Summary, limit int) ([]ObjectVersion, error) {
			var marker object.VersionID
			if name == query.Marker {
				marker = versionMarker
			}
			if !summary.HasOtherVersions && summary.Current != nil && marker == "" {
				return append(rows, ObjectVersion{Name: name, IsLatest: true, CurrentVersion: *summary.Current}), nil
			}
			return c.appendVersions(rows, object.Target{Bucket: query.Bucket, Name: name, Authorizer: query.Authorizer}, source, marker, limit)
		})
	result := VersionPage{Page: page.Page, Versions: versions}
	if page.isTruncatedAtRow {
		last := &versions[len(versions)-1]
		result.NextVersionMarker = cmp.Or(last.marker, last.FormatMarker())
	}
	return result, err
}

// appendVersions appends at most limit versions that are older than marker. source is the version of the entry of target.
func (c *Client) appendVersions(
	rows []ObjectVersion, target object.Target, source version.Version, marker object.VersionID, limit int,
) ([]ObjectVersion, error) {
	for end := len(rows) + limit; len(rows) < end; {
		list, err := c.versions.ListBareVersions(target, marker, min(end-len(rows), object.MaxPageSize))
		if err == nil && source.Less(list.RecordVersion) {
			err = c.refreshEntry(target)
		}
		if err != nil {
			return nil, err
		}
		for index, info := range list.Versions {
			marker = list.FormatMarker(index)
			rows = append(rows,
				ObjectVersion{Name: target.Name, IsLatest: info.IsLatest, IsDeleteMarker: info.IsDeleteMarker, CurrentVersion: object.CurrentVersion{
					VersionID: info.VersionID, Size: info.Size, ETag: info.ETag, LastModified: info.LastModified,
					ChecksumAlgorithm: info.Checksum.Algorithm, ChecksumType: info.Checksum.Type(), StorageClass: info.StorageClass,
				}, IsExpiry: info.IsExpiry, marker: marker})
		}
		if !list.IsTruncated {
			break
		}
	}
	return rows, nil
}

// ListUploads returns one page of open uploads. With an uploadMarker, the page starts with the
// later uploads of the key query.Marker.
func (c *Client) ListUploads(query Query, uploadMarker string) (UploadPage, error) {
	page, uploads, err := listPage(c, query, table.UploadView, uploadMarker != "", 0,
		func(rows []Upload, name string, _ version.Version, summary object.Summary, limit int) ([]Upload, error) {
			open := summary.Uploads
			if summary.Hidden.UploadCount > int64(len(open)) {
				var err error
				target := object.Target{Bucket: query.Bucket, Name: name, Authorizer: query.Authorizer}
				open, err = c.versions.ListUploads(target)
				if err == nil {
					err = c.refreshEntry(target)
				}
				if err != nil {
					return nil, err
				}
			}
			var marker string
			if name == query.Marker {
				marker = uploadMarker
			}
			for _, upload := range selectUploadsAfter(open, marker, limit, c.Runtime.Now()) {
				rows = append(rows, Upload{name, upload})
			}
			return rows, nil
		})
	result := UploadPage{Page: page.Page, Uploads: uploads}
	if page.isTruncatedAtRow {
		result.NextUploadMarker = uploads[len(uploads)-1].FormatMarker()
	}
	return result, err
}

// rowAppender appends the rows of one key. It may stop after limit of them.
type rowAppender[Row any] func(rows []Row, name string, source version.Version, summary object.Summary, limit int) ([]Row, error)

// pageBuilder fills a page, and marks it truncated when it is offered one element too many.
type pageBuilder struct {
	Page
	freeCount        int
	lastName         string
	isLastRow        bool
	isTruncatedAtRow bool
}

// admit returns how many of count elements of name fit.
func (b *pageBuilder) admit(name string, count int, isRow bool) int {
	admitted := min(count, b.freeCount)
	if admitted > 0 {
		b.freeCount, b.lastName, b.isLastRow = b.freeCount-admitted, name, isRow
	}
	if admitted < count {
		b.IsTruncated, b.NextMarker, b.isTruncatedAtRow = true, b.lastName, b.isLastRow
	}
	return admitted
}

// listPage reads one element more than fits, so that IsTruncated is exact. appendRows runs for
// concurrency keys at a time, or on the calling task if concurrency is 0.
func listPage[Row any](
	c *Client, query Query, v table.View, includesMarker bool, concurrency int, appendRows rowAppender[Row],
) (pageBuilder, []Row, error) {
	page := pageBuilder{freeCount: min(query.MaxKeys, MaxPageSize)}
	t, from := c.startTraversal(query.Bucket), table.FindStart(query.Prefix, query.Delimiter, query.Marker, includesMarker)
	if page.freeCount <= 0 || from >= table.GetScanEnd(query.Prefix) {
		// The page is empty, but a shard must still refuse a request that a stale catalog has authorized.
		_, err := t.scanItems(Query{Bucket: query.Bucket, Authorizer: query.Authorizer, Prefix: table.GetSuccessor("")}, v, "", 1)
		return page, nil, err
	}
	var rows []Row
	for {
		limit := page.freeCount + 1
		items, err := t.scanItems(query, v, from, limit)
		if err != nil {
			return pageBuilder{}, nil, err
		}
		rows = slices.Grow(rows, len(items))
		for chunk := range chunkItems(items, concurrency, &page) {
			if rows, err = appendChunk(c.Runtime, &page, rows, chunk, appendRows); err != nil {
				return pageBuilder{}, nil, err
			}
			if page.IsTruncated {
				return page, rows, nil
			}
		}
		if len(items) < limit {
			return page, rows, nil
		}
		from = table.FindStart(query.Prefix, query.Delimiter, items[len(items)-1].Name, false)
	}
}

// appendChunk adds the elements of items to page and rows until page is truncated.
func appendChunk[Row any](runtime sched.Runtime, page *pageBuilder, rows []Row, items []item, appendRows rowAppender[Row]) ([]Row, error) {
	if len(items) == 1 {
		expanded, err := expandItem(rows, items[0], page.freeCount+1, appendRows)
		if err != nil {
			return nil, err
		}
		return expanded[:len(rows)+page.admitItem(items[0], len(expanded)-len(rows))], nil
	}
	expansions, errs := make([][]Row, len(items)), make([]error, len(items))
	sched.ForEach(runtime, len(items), len(items), func(index int) {
		expansions[index], errs[index] = expandItem(nil, items[index], page.freeCount+1, appendRows)
	})
	for index := 0; index < len(items) && !page.IsTruncated; index++ {
		if errs[index] != nil {
			return nil, errs[index]
		}
		rows = append(rows, expansions[index][:page.admitItem(items[index], len(expansions[index]))]...)
	}
	return rows, nil
}

func expandItem[Row any](rows []Row, source item, limit int, appendRows rowAppender[Row]) ([]Row, error) {
	if len(source.Value) == 0 {
		return rows, nil
	}
	summary, err := table.DecodeSummary(source.Value)
	if err != nil {
		return nil, table.WrapCorruption(source.Name, err)
	}
	return appendRows(rows, source.Name, table.Entry(source.Value).Source(), summary, limit)
}

// admitItem adds source if it is a common prefix, and returns how many of its rowCount rows fit.
func (b *pageBuilder) admitItem(source item, rowCount int) int {
	if len(source.Value) > 0 {
		return b.admit(source.Name, rowCount, true)
	}
	if b.admit(source.Name, 1, false) == 1 {
		b.CommonPrefixes = append(b.CommonPrefixes, source.Name)
	}
	return 0
}

// refreshEntry returns once the index durably holds the latest record of target. A page that shows more of a record than its entry does
// must call it first. Otherwise a failure could hide that change from later pages.
func (c *Client) refreshEntry(target object.Target) error {
	t := c.startTraversal(target.Bucket)
	t.refreshedName = target.Name
	_, err := t.scanItems(Query{Bucket: target.Bucket, Authorizer: target.Authorizer, Prefix: target.Name}, table.VersionView, target.Name, 1)
	return err
}

// chunkItems is slices.Chunk that also ends a chunk once its keys have as many versions as page has room for. So the versions
// that one request reads are at most twice its limit.
func chunkItems(items []item, maxLength int, page *pageBuilder) iter.Seq[[]item] {
	return func(yield func([]item) bool) {
		for len(items) > 0 {
			length := 1
			for rowCount := int64(0); length < min(maxLength, len(items)); length++ {
				// A common prefix has no entry, and expandItem reports a corrupt one.
				if value := items[length-1].Value; len(value) > 0 {
					if parsed, err := table.ParseEntry(value); err == nil {
						rowCount += parsed.DecodeHiddenUsage().NoncurrentCount
					}
				}
				if rowCount > int64(page.freeCount) {
					break
				}
			}
			if !yield(items[:length]) {
				return
			}
			items = items[length:]
		}
	}
}
