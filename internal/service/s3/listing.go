package s3

import (
	"cmp"
	"encoding/base64"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/listing"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
)

// Listings reads the listing index. listing.Client implements it.
type Listings interface {
	ListObjects(query listing.Query) (listing.ObjectPage, error)
	ListVersions(query listing.Query, versionMarker object.VersionID) (listing.VersionPage, error)
	ListUploads(query listing.Query, uploadMarker string) (listing.UploadPage, error)
	GetUsage(bucket catalog.BucketID) (listing.Usage, error)
}

// listWriter builds the response to one query.
type listWriter struct {
	*s3xml.Writer
	query        listing.Query
	isURLEncoded bool
}

// listingHandler lists the objects, versions and uploads of a bucket.
type listingHandler struct {
	request  *request
	target   *target
	response *response
	listings Listings
}

func bindListing(method func(listingHandler) error) func(*call) error {
	return func(c *call) error {
		return method(listingHandler{
			request: &c.request, target: &c.target, response: &c.response, listings: c.handler.listings,
		})
	}
}

func (t *target) makeListQuery() listing.Query {
	return listing.Query{
		Bucket: t.bucket.ID, Authorizer: &t.authorizer, Prefix: t.request.parameter("prefix"), Delimiter: t.request.parameter("delimiter"),
	}
}

// startListing parses the parameters that all listings share.
func (h listingHandler) startListing(root, limitParameter, markerParameter string) (*listWriter, error) {
	encoding := h.request.parameter("encoding-type")
	if encoding != "" && encoding != "url" {
		return nil, newArgumentError("encoding-type", encoding, "url")
	}
	limit, err := parseCount(h.request.Query, limitParameter, listing.MaxPageSize)
	writer := &listWriter{s3xml.NewResultWriter(root), h.target.makeListQuery(), encoding != ""}
	writer.query.Marker, writer.query.MaxKeys = h.request.parameter(markerParameter), min(limit, listing.MaxPageSize)
	writer.AddOptionalText("EncodingType", encoding)
	writer.addOptionalKey("Delimiter", writer.query.Delimiter)
	return writer, err
}

func (w *listWriter) addKey(name, key string) {
	if !w.isURLEncoded {
		w.AddText(name, key)
		return
	}
	w.OpenElement(name)
	w.WriteEscapedPath(key)
	w.CloseElement()
}

// encodeVersion1Prefix escapes only what URL decoding would change or XML cannot carry, because some clients decode the
// Prefix of ListObjects, and botocore does not.
func (w *listWriter) encodeVersion1Prefix() string {
	if !w.isURLEncoded {
		return w.query.Prefix
	}
	var encoded []byte
	for text := range strings.SplitSeq(w.query.Prefix, "") {
		if !s3xml.IsValidText(text) || text == "%" || text == "+" {
			encoded = sigv4.AppendEscapedPath(encoded, text)
		} else {
			encoded = append(encoded, text...)
		}
	}
	return string(encoded)
}

func (w *listWriter) addOptionalKey(name, key string) {
	if key != "" {
		w.addKey(name, key)
	}
}

func (w *listWriter) finishPage(page *listing.Page) *s3xml.Writer {
	w.AddBoolean("IsTruncated", page.IsTruncated)
	for _, prefix := range page.CommonPrefixes {
		w.OpenElement("CommonPrefixes")
		w.addKey("Prefix", prefix)
		w.CloseElement()
	}
	return w.Writer
}

func (w *listWriter) addVersionContents(version *object.CurrentVersion) {
	w.AddETag(version.ETag)
	w.AddOptionalText("ChecksumAlgorithm", version.ChecksumAlgorithm.String())
	w.AddOptionalText("ChecksumType", version.ChecksumType.String())
	w.AddInteger("Size", version.Size)
	w.AddText("StorageClass", version.StorageClass.String())
}

// sendObjects completes both versions of ListObjects.
func (h listingHandler) sendObjects(writer *listWriter, page *listing.ObjectPage, includesOwner bool) error {
	writer.AddText("Name", h.request.bucketName)
	writer.AddInteger("MaxKeys", int64(writer.query.MaxKeys))
	owner := h.target.owner()
	for index := range page.Objects {
		entry := &page.Objects[index]
		writer.OpenElement("Contents")
		writer.addKey("Key", entry.Name)
		// Without the milliseconds, sync tools miss an overwrite within one second.
		writer.AddTime("LastModified", entry.LastModified)
		writer.addVersionContents(&entry.CurrentVersion)
		if includesOwner {
			addTenant(writer.Writer, "Owner", owner)
		}
		writer.CloseElement()
	}
	return h.response.sendXML(200, writer.finishPage(&page.Page))
}

func (h listingHandler) listObjects() error {
	writer, err := h.startListing("ListBucketResult", "max-keys", "marker")
	if err != nil {
		return err
	}
	page, err := h.listings.ListObjects(writer.query)
	if err != nil {
		return err
	}
	writer.AddText("Prefix", writer.encodeVersion1Prefix())
	writer.addKey("Marker", writer.query.Marker)
	writer.addOptionalKey("NextMarker", page.NextMarker)
	return h.sendObjects(writer, &page, true)
}

func (h listingHandler) listObjectsV2() error {
	if listType := h.request.parameter("list-type"); listType != "2" {
		return newArgumentError("list-type", listType, "2")
	}
	writer, queryErr := h.startListing("ListBucketResult", "max-keys", "start-after")
	includesOwner, ownerErr := parseBoolean(h.request.Query, "fetch-owner")
	if err := cmp.Or(queryErr, ownerErr); err != nil {
		return err
	}
	writer.addOptionalKey("StartAfter", writer.query.Marker)
	if token, found := h.request.Query.Find("continuation-token"); found {
		marker, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return newArgumentError("continuation-token", token, "the NextContinuationToken of a listing")
		}
		writer.query.Marker = cmp.Or(string(marker), writer.query.Marker)
		writer.AddText("ContinuationToken", token)
	}
	page, err := h.listings.ListObjects(writer.query)
	if err != nil {
		return err
	}
	writer.addKey("Prefix", writer.query.Prefix)
	writer.AddInteger("KeyCount", int64(len(page.Objects)+len(page.CommonPrefixes)))
	writer.AddOptionalText("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(page.NextMarker)))
	return h.sendObjects(writer, &page, includesOwner)
}

func (h listingHandler) listVersions() error {
	writer, err := h.startListing("ListVersionsResult", "max-keys", "key-marker")
	if err != nil {
		return err
	}
	versionMarker := h.request.parameter("version-id-marker")
	if versionMarker != "" && writer.query.Marker == "" {
		return newError(object.CodeInvalidArgument, "version-id-marker requires key-marker.")
	}
	page, err := h.listings.ListVersions(writer.query, object.VersionID(versionMarker))
	if err != nil {
		return err
	}
	writer.AddText("Name", h.request.bucketName)
	writer.AddInteger("MaxKeys", int64(writer.query.MaxKeys))
	writer.addMarkers(&page.Page, "VersionIdMarker", versionMarker, string(page.NextVersionMarker))
	owner := h.target.owner()
	for index := range page.Versions {
		version := &page.Versions[index]
		if version.IsDeleteMarker {
			writer.OpenElement("DeleteMarker")
			// Only the importer of another cluster asks for this element, which S3 lacks.
			if h.request.header("x-ringstore-marker-origins") != "" {
				writer.AddBoolean("IsExpiry", version.IsExpiry)
			}
		} else {
			writer.OpenElement("Version")
			writer.addVersionContents(&version.CurrentVersion)
		}
		writer.addKey("Key", version.Name)
		writer.AddText("VersionId", string(version.VersionID))
		writer.AddBoolean("IsLatest", version.IsLatest)
		writer.AddTime("LastModified", version.LastModified)
		addTenant(writer.Writer, "Owner", owner)
		writer.CloseElement()
	}
	return h.response.sendXML(200, writer.finishPage(&page.Page))
}

func (h listingHandler) listUploads() error {
	writer, err := h.startListing("ListMultipartUploadsResult", "max-uploads", "key-marker")
	if err != nil {
		return err
	}
	uploadMarker := h.request.parameter("upload-id-marker")
	page, err := h.listings.ListUploads(writer.query, uploadMarker)
	if err != nil {
		return err
	}
	writer.AddText("Bucket", h.request.bucketName)
	writer.AddInteger("MaxUploads", int64(writer.query.MaxKeys))
	writer.addMarkers(&page.Page, "UploadIdMarker", uploadMarker, page.NextUploadMarker)
	for index := range page.Uploads {
		upload := &page.Uploads[index]
		writer.OpenElement("Upload")
		writer.addKey("Key", upload.Name)
		addUpload(writer.Writer, &upload.UploadInfo, h.target)
		writer.AddTime("Initiated", upload.InitiatedAt)
		writer.CloseElement()
	}
	return h.response.sendXML(200, writer.finishPage(&page.Page))
}

// addMarkers writes the position of a listing whose entries have a key and the ID called name.
func (w *listWriter) addMarkers(page *listing.Page, name, marker, nextMarker string) {
	w.addKey("Prefix", w.query.Prefix)
	w.addKey("KeyMarker", w.query.Marker)
	w.AddText(name, marker)
	w.addOptionalKey("NextKeyMarker", page.NextMarker)
	w.AddOptionalText("Next"+name, nextMarker)
}
