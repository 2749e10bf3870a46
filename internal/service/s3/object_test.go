package s3

import (
	"fmt"
	"slices"
	"strings"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
)

// trailerBody is "abc" as boto3 sends it over HTTPS, with trailerHeaders.
const trailerBody = "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n"

var trailerHeaders = []string{
	"x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "content-encoding: gzip,aws-chunked",
	"x-amz-trailer: x-amz-checksum-crc32", "x-amz-decoded-content-length: 3", "x-amz-sdk-checksum-algorithm: CRC32",
}

func testSDKOverHTTPS(f *fixture) {
	f.startTLSServer()
	f.send("PUT", "/key", trailerBody, trailerHeaders...).expect("200")
	checkEqual(f, "body", f.send("GET", "/key", "").expectHeader("content-encoding", "gzip").body, "abc")

	client := f.newSDKClient()
	for index, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256", ""} {
		content := strings.Repeat("0123456", index*index*30000)
		_, err := client.PutObject(f.Context(), &sdk.PutObjectInput{
			Bucket: &f.bucket, Key: new("key"), Body: strings.NewReader(content), ChecksumAlgorithm: algorithm,
		})
		testutil.RequireNoError(f, err)
		checkEqual(f, "body", f.send("GET", "/key", "").expectHeader("content-encoding", "").body, content)
	}
	// The SDK sends a CRC32 and no Content-MD5.
	_, err := client.DeleteObjects(f.Context(), &sdk.DeleteObjectsInput{
		Bucket: &f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key")}}},
	})
	testutil.RequireNoError(f, err)
	f.checkBucketEmpty()
}

func testRangedChecksum(f *fixture) {
	const mode, name = "x-amz-checksum-mode: enabled", "x-amz-checksum-crc32"
	f.send("PUT", "/key", "abc", name+": NSRBwg==").expect("200")
	f.send("GET", "/key", "", mode).expect("200").expectHeader(name, "NSRBwg==")
	for byteRange, expected := range map[string]string{"0-1": "ab", "1-": "bc", "-1": "c", "2-99": "c"} {
		checkEqual(f, "body", f.send("GET", "/key", "", mode, "range: bytes="+byteRange).expect("206").expectHeader(name, "").body, expected)
	}
	f.send("GET", "/key", "", "range: bytes=3-").expect("416 InvalidRange").expectHeader("content-range", "bytes */3")
	f.send("GET", "/key", "", "range: bytes=0-0", `if-range: "other"`).expect("200", "abc")
}

func testPresigned(f *fixture) {
	f.send("PUT", "/private", "private content").expect("200")
	presigned, err := sdk.NewPresignClient(f.newSDKClient()).PresignPutObject(f.Context(),
		&sdk.PutObjectInput{Bucket: &f.bucket, Key: new("key")})
	testutil.RequireNoError(f, err)
	holder, target := f.withKey(catalog.AccessKey{}), strings.TrimPrefix(presigned.URL, f.endpoint+"/"+f.bucket)
	holder.send("PUT", target, "upload", "content-type: text/plain").expect("200")
	holder.send("PUT", target, "", "x-amz-copy-source: "+f.bucket+"/private").expect("403 AccessDenied")
	holder.send("GET", target, "").expect("403 SignatureDoesNotMatch")
	f.send("GET", "/key", "").expect("200", "upload").expectHeader("content-type", "text/plain")
	f.send("GET", "/key?response-content-type=a%2Fb", "").expectHeader("content-type", "a/b")
}

func testOpaqueKeys(f *fixture) {
	keys := []string{
		"a//b", "/a", "a/", ".", "a/../b", "dir1", "dir1/entry", "a", "b", "a/b", "+ %2F&;?#<é\x01", strings.Repeat("k", maxKeyLength),
	}
	for _, key := range keys {
		_, err := f.newSDKClient().PutObject(f.Context(), &sdk.PutObjectInput{Bucket: &f.bucket, Key: &key, Body: strings.NewReader(key)})
		testutil.RequireNoError(f, err)
	}
	slices.Sort(keys)
	for index, key := range keys {
		keys[index] = string(sigv4.AppendEscapedPath(nil, key))
		checkEqual(f, "body", f.send("GET", "/"+keys[index], "").body, key)
	}
	for _, query := range []string{"", "&list-type=2", "&versions"} {
		checkEqual(f, "keys", f.send("GET", "?encoding-type=url"+query, "").joinElements("Key"), strings.Join(keys, " "))
	}
	checkEqual(f, "prefixes", f.send("GET", "?delimiter=/", "").joinElements("Prefix"), "/ a/ dir1/")
	token := ""
	for expected := range slices.Chunk(keys, 5) {
		page := f.send("GET", "?list-type=2&encoding-type=url&max-keys=5&continuation-token="+token, "")
		checkEqual(f, "page", page.joinElements("Key"), strings.Join(expected, " "))
		token = page.joinElements("NextContinuationToken")
	}
	checkEqual(f, "last token", token, "")
}

func testConditions(f *fixture) {
	f.send("PUT", "/key", "first", "if-match: *").expect("404 NoSuchKey")
	etag := f.send("PUT", "/key", "first", "if-none-match: *", "x-amz-meta-a: b", "x-amz-tagging: k=v").expect("200").header.Get("etag")
	source := "x-amz-copy-source: /" + f.bucket + "/key"
	f.send("PUT", "/key", "second", "if-none-match: *").expect("412 PreconditionFailed")
	f.send("PUT", "/copy", "", source, "x-amz-copy-source-if-none-match: "+etag).expect("412 PreconditionFailed")
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		f.send(method, "/key", "", `if-match: "other"`).expect("412 PreconditionFailed")
	}
	f.send("GET", "/key", "", "if-none-match: "+etag).expect("304")
	f.send("PUT", "/copy", "", source, "x-amz-copy-source-if-match: "+etag, annotationHeader+": EXCLUDE").expect("200")
	f.send("GET", "/copy", "").expect("200", "first").expectHeader("x-amz-meta-a", "b").expectHeader("x-amz-tagging-count", "1")
	f.send("PUT", "/key", "second", "if-match: "+etag).expect("200")
}

func formatPartList(etags ...string) string {
	var parts strings.Builder
	for index, etag := range etags {
		fmt.Fprintf(&parts, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, etag)
	}
	return "<CompleteMultipartUpload>" + parts.String() + "</CompleteMultipartUpload>"
}

// createUpload returns the target of a new multipart upload.
func (f *fixture) createUpload(target string) string {
	return target + "?uploadId=" + f.send("POST", target+"?uploads", "").expect("200").joinElements("UploadId")
}

func testMultipart(f *fixture) {
	f.send("PUT", "/source", "0123456789").expect("200")
	upload, content := f.createUpload("/key"), strings.Repeat("a", object.MinPartSize)
	first := f.send("PUT", upload+"&partNumber=1", content).expect("200").header.Get("etag")
	second := f.send("PUT", upload+"&partNumber=2", "", "x-amz-copy-source: "+f.bucket+"/source",
		"x-amz-copy-source-range: bytes=2-4").expect("200").joinElements("ETag")
	checkEqual(f, "parts", f.send("GET", upload, "").joinElements("PartNumber"), "1 2")
	checkEqual(f, "uploads", f.send("GET", "?uploads", "").joinElements("Key"), "key")
	f.send("POST", upload, formatPartList(second, first)).expect("400 InvalidPart")
	f.send("GET", "/key", "").expect("404 NoSuchKey")
	for range 2 {
		f.send("POST", upload, formatPartList(first, second)).expect("200", "-2&quot;")
	}
	checkEqual(f, "body", f.send("GET", "/key", "").body, content+"234")
	f.send("GET", "/key?partNumber=2", "").expect("206", "234").expectHeader("x-amz-mp-parts-count", "2")
	f.send("GET", "/key?attributes", "", "x-amz-object-attributes: ObjectParts,ObjectSize").expect("200", "<PartsCount>2<",
		"<ObjectSize>5242883<")
	aborted := f.createUpload("/key")
	f.send("DELETE", aborted, "").expect("204")
	f.send("PUT", aborted+"&partNumber=1", "late").expect("404 NoSuchUpload")
}

func testVersions(f *fixture) {
	f.send("PUT", "/key", "unversioned").expect("200").expectHeader(versionIDHeader, "")
	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	f.send("GET", "?versioning", "").expect("200", "Enabled")
	version := f.send("PUT", "/key", "versioned").header.Get(versionIDHeader)
	marker := f.send("DELETE", "/key", "").expect("204").header.Get(versionIDHeader)
	f.send("GET", "/key", "").expect("404 NoSuchKey").expectHeader("x-amz-delete-marker", "true")
	f.send("GET", "/key?versionId=null", "").expect("200", "unversioned")
	checkEqual(f, "versions", f.send("GET", "?versions", "").joinElements("VersionId"), marker+" "+version+" null")
	checkEqual(f, "marker origins", f.send("GET", "?versions", "").joinElements("IsExpiry"), "")
	checkEqual(f, "requested marker origins", f.send("GET", "?versions", "", "x-ringstore-marker-origins: true").joinElements("IsExpiry"), "false")
	checkEqual(f, "older versions", f.send("GET", "?versions&key-marker=key&version-id-marker="+version, "").joinElements("VersionId"), "null")
	f.send("DELETE", "/key?versionId="+marker, "").expect("204")
	f.send("GET", "/key", "").expect("200").expectHeader(versionIDHeader, version)
}

func testObjectLock(f *fixture) {
	const bypass = bypassHeader + ": true"
	retention := []string{lockModeHeader + ": GOVERNANCE", retainUntilHeader + ": " + formatXMLTime(time.Now().Add(time.Hour))}
	f.send("PUT", "/key", "content", retention...).expect("400 InvalidRequest")
	f = f.withBucket("object-lock-enabled")
	f.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("200")
	version := "/key?versionId=" + f.send("PUT", "/key", "content", retention...).expect("200").header.Get(versionIDHeader)
	f.send("DELETE", version, "").expect("403 AccessDenied")
	f.send("PUT", version+"&retention", "<Retention/>").expect("403 AccessDenied")
	f.putPolicy(`"Effect":"Deny","Action":"s3:BypassGovernanceRetention","Resource":"*"`)
	f.send("DELETE", version, "", bypass).expect("403 AccessDenied")
	f.send("DELETE", "?policy", "").expect("204")
	f.send("PUT", "/key?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>").expect("200")
	f.send("GET", "/key?legal-hold", "").expect("200", ">ON<")
	f.send("DELETE", version, "", bypass).expect("403 AccessDenied")
	f.send("PUT", "/key?legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>").expect("200")
	f.send("DELETE", version, "", bypass).expect("204")

	const rule = "<ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule>"
	f.send("PUT", "?object-lock", "<ObjectLockConfiguration>"+rule+"</ObjectLockConfiguration>").expect("200")
	f.send("GET", "?object-lock", "").expect("200", rule)
	version = "/key?versionId=" + f.send("PUT", "/key", "content").header.Get(versionIDHeader)
	f.send("GET", "/key?retention", "").expect("200", "COMPLIANCE")
	f.send("DELETE", version, "", bypass).expect("403 AccessDenied")
}
