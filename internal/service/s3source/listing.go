package s3source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ringstore/internal/domain/importer"
	"ringstore/internal/domain/object"
)

const pageSize = 1000

// ListVersions implements importer.Source.
func (s *Source) ListVersions(prefix string, marker importer.Marker) (importer.Page, error) {
	page, err := s.listPage(context.Background(), prefix, marker)
	if err == nil && s.identity != "" {
		// A bucket never regains its name, so an earlier page was of that bucket too.
		err = s.checkIdentity()
	}
	// Amazon answers an expired session token with 400.
	if failure, found := errors.AsType[smithy.APIError](err); isRefusal(getStatusCode(err)) || found && failure.ErrorCode() == "ExpiredToken" {
		err = fmt.Errorf("%w: %w", importer.ErrSourceRefused, err)
	}
	return page, err
}

// isRefusal takes the status of a request for the bucket itself.
func isRefusal(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden || status == http.StatusNotFound
}

func (s *Source) listPage(ctx context.Context, prefix string, marker importer.Marker) (page importer.Page, err error) {
	var isTruncated *bool
	if s.isUnversioned {
		page, isTruncated, err = s.listObjects(ctx, prefix, marker)
	} else {
		page, isTruncated, err = s.listVersions(ctx, prefix, marker)
	}
	switch {
	case err != nil:
		return importer.Page{}, err
	case isTruncated == nil:
		return importer.Page{}, errors.New("the listing lacks IsTruncated")
	case !*isTruncated:
		page.Next = importer.Marker{}
	case page.Next == importer.Marker{} || page.Next == marker:
		return importer.Page{}, errors.New("the listing is truncated, and has no new marker")
	}
	return page, nil
}

func omitEmpty(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}

// decodeName accepts the plain names of a store that ignores the requested encoding.
func decodeName(name *string, encoding types.EncodingType) (string, error) {
	if encoding != types.EncodingTypeUrl {
		return aws.ToString(name), nil
	}
	return url.QueryUnescape(aws.ToString(name))
}

func makeVersion(id *string, modifiedAt *time.Time, size *int64, etag *string) object.SourceVersion {
	return object.SourceVersion{
		ID: cmp.Or(object.VersionID(aws.ToString(id)), object.NullVersion), ModifiedAt: aws.ToTime(modifiedAt).UnixMilli(),
		Size: aws.ToInt64(size), ETag: strings.Trim(aws.ToString(etag), `"`),
	}
}

func (s *Source) listObjects(ctx context.Context, prefix string, marker importer.Marker) (page importer.Page, isTruncated *bool, _ error) {
	output, err := s.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{
		Bucket: s.bucket, Prefix: omitEmpty(prefix), StartAfter: omitEmpty(marker.Name), ContinuationToken: omitEmpty(marker.Token),
		EncodingType: types.EncodingTypeUrl, MaxKeys: aws.Int32(pageSize),
	}, expectDocument("ListBucketResult"))
	if err != nil {
		return page, nil, err
	}
	for _, listed := range output.Contents {
		name, err := decodeName(listed.Key, output.EncodingType)
		if err != nil {
			return page, nil, err
		}
		page.Entries = append(page.Entries, importer.Entry{Name: name, Version: makeVersion(nil, listed.LastModified, listed.Size, listed.ETag)})
	}
	page.Next.Token = aws.ToString(output.NextContinuationToken)
	return page, output.IsTruncated, nil
}

// listedEntry is a version or a delete marker of a page.
type listedEntry struct {
	importer.Entry
	isLatest bool
	// position is the index of its XML element.
	position int
}

// listVersions also reads the XML itself, because the SDK separates versions from delete markers, and dates do not always order them.
func (s *Source) listVersions(ctx context.Context, prefix string, marker importer.Marker) (page importer.Page, isTruncated *bool, _ error) {
	recorder := documentClient{rootSuffix: "VersionsResult"}
	input := s3.ListObjectVersionsInput{
		Bucket: s.bucket, Prefix: omitEmpty(prefix), KeyMarker: omitEmpty(marker.Name), VersionIdMarker: omitEmpty(marker.Token),
		EncodingType: types.EncodingTypeUrl, MaxKeys: aws.Int32(pageSize),
	}
	output, err := s.client.ListObjectVersions(ctx, &input, recorder.install,
		s3.WithAPIOptions(smithyhttp.SetHeaderValue("x-ringstore-marker-origins", "true")))
	if err != nil {
		return page, nil, err
	}
	var versions, markers []listedEntry
	for position, element := range recorder.document.Elements {
		var name *string
		entry := listedEntry{position: position}
		switch kind := element.XMLName.Local; {
		case kind == "Version" && len(versions) < len(output.Versions):
			listed := &output.Versions[len(versions)]
			name, entry.isLatest = listed.Key, aws.ToBool(listed.IsLatest)
			entry.Version = makeVersion(listed.VersionId, listed.LastModified, listed.Size, listed.ETag)
		case kind == "DeleteMarker" && len(markers) < len(output.DeleteMarkers):
			listed := &output.DeleteMarkers[len(markers)]
			name, entry.isLatest = listed.Key, aws.ToBool(listed.IsLatest)
			entry.Version = makeVersion(listed.VersionId, listed.LastModified, nil, nil)
			entry.Version.IsDeleteMarker, entry.Version.IsExpiry = true, element.IsExpiry
		default:
			continue
		}
		if entry.Name, err = decodeName(name, output.EncodingType); err != nil {
			return page, nil, err
		}
		if entry.Version.IsDeleteMarker {
			markers = append(markers, entry)
		} else {
			versions = append(versions, entry)
		}
	}
	page.Entries, page.Next.Token = mergeEntries(versions, markers), aws.ToString(output.NextVersionIdMarker)
	if aws.ToBool(output.IsTruncated) {
		var isDecoded bool
		page.Next.Name, isDecoded = decodeKeyMarker(aws.ToString(output.NextKeyMarker), output.EncodingType, page.Entries)
		if !isDecoded {
			page.Next.Name, err = s.fetchPlainKeyMarker(ctx, input, aws.ToString(output.NextKeyMarker))
		}
	}
	return page, output.IsTruncated, err
}

// decodeKeyMarker takes the spelling that continues the last of entries, because some stores encode the keys but not the marker.
func decodeKeyMarker(marker string, encoding types.EncodingType, entries []importer.Entry) (_ string, isDecoded bool) {
	decoded, err := decodeName(&marker, encoding)
	// MinIO appends a suffix to the key.
	continuesLastKey := func(name string) bool {
		return len(entries) > 0 && strings.HasPrefix(name, entries[len(entries)-1].Name)
	}
	switch {
	case err == nil && (decoded == marker || continuesLastKey(decoded)):
		return decoded, true
	case continuesLastKey(marker):
		return marker, true
	}
	return "", false
}

// fetchPlainKeyMarker repeats input without an encoding, for a marker that follows the last key of its page.
// It returns only a spelling of marker, because the page may have changed.
func (s *Source) fetchPlainKeyMarker(ctx context.Context, input s3.ListObjectVersionsInput, marker string) (string, error) {
	input.EncodingType = ""
	output, err := s.client.ListObjectVersions(ctx, &input, expectDocument("VersionsResult"))
	if err != nil {
		return "", fmt.Errorf("determine the encoding of next_key_marker=%.128q: %w", marker, err)
	}
	plain := aws.ToString(output.NextKeyMarker)
	if decoded, err := url.QueryUnescape(marker); output.EncodingType == "" && (plain == marker || err == nil && plain == decoded) {
		return plain, nil
	}
	return "", fmt.Errorf("next_key_marker=%.128q is not the last key of its page, and its encoding is unknown", marker)
}

// mergeEntries follows the order of the document. If that has all entries of one kind first, it uses names and dates.
func mergeEntries(versions, markers []listedEntry) (merged []importer.Entry) {
	isGrouped := len(versions) == 0 || len(markers) == 0 ||
		versions[len(versions)-1].position < markers[0].position || markers[len(markers)-1].position < versions[0].position
	precedes := func(a, b listedEntry) bool {
		switch {
		case isGrouped && a.Name != b.Name:
			return a.Name < b.Name
		case isGrouped && a.isLatest != b.isLatest:
			return a.isLatest
		case isGrouped && a.Version.ModifiedAt != b.Version.ModifiedAt:
			return a.Version.ModifiedAt > b.Version.ModifiedAt
		}
		return a.position < b.position
	}
	for len(versions) > 0 && len(markers) > 0 {
		if precedes(versions[0], markers[0]) {
			merged, versions = append(merged, versions[0].Entry), versions[1:]
		} else {
			merged, markers = append(merged, markers[0].Entry), markers[1:]
		}
	}
	for _, entry := range slices.Concat(versions, markers) {
		merged = append(merged, entry.Entry)
	}
	return merged
}
