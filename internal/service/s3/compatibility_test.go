package s3

import (
	"fmt"
	"strings"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/base/checksum"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/testing/testutil"
)

const (
	checksumModeHeader = "x-amz-checksum-mode: ENABLED"
	enabledVersioning  = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
)

func computeChecksum(algorithm checksum.Algorithm, content string) string {
	hasher := algorithm.NewHash()
	hasher.Write([]byte(content))
	return checksum.Value{Algorithm: algorithm, Digest: hasher.Sum(nil)}.String()
}

func testIgnoredFields(f *fixture) {
	f.send("PUT", "/f.woff?job=7", "content", "x-amz-security-token: ", "x-amz-foo: bar").expect("200")
	for _, query := range []string{"v=4.0.3", "v=1&v=2", "1699999999", "session=a", "prefix=a", "X-Amz-Security-Token="} {
		f.send("GET", "/f.woff?"+query, "", "x-amz-acl: private", "x-amz-meta-a: b").expect("200", "content")
	}
	f.send("GET", "?unknown", "", "if-none-match: *", "range: bytes=0-0").expect("200", "f.woff")
	f.send("GET", "/f.woff", "", "x-amz-security-token: a").expect("400 InvalidToken")
	f.send("GET", "/f.woff?partNumber=1&partNumber=2", "").expect("400 InvalidArgument")

	upload := f.createUpload("/key")
	attributes := []string{"x-amz-acl: public-read", "x-amz-meta-a: b", "x-amz-tagging: a=b", "x-amz-storage-class: STANDARD"}
	etag := f.send("PUT", upload+"&partNumber=1", "part", attributes...).expect("200").header.Get("etag")
	f.send("POST", upload, formatPartList(etag), attributes...).expect("200")
	f.send("GET", "/key", "").expect("200").expectHeader("x-amz-meta-a", "").expectHeader("x-amz-tagging-count", "")
	f.withKey(catalog.AccessKey{}).send("GET", "/key", "").expect(denied)
}

func testIgnoredFieldsSatisfyNoCondition(f *fixture) {
	const allowAll = `"Effect":"Allow","Action":"s3:*","Resource":["BUCKET","BUCKET/*"],"Condition":`
	partner := f.withNewTenant("partner")
	f.send("PUT", "/private", "content").expect("200")
	f.putPolicy(allowAll+`{"StringEquals":{"s3:prefix":"public/"}}`, allowAll+`{"StringEquals":{"s3:x-amz-acl":"private"}}`)
	partner.send("GET", "?prefix=public/", "").expect("200")
	partner.send("GET", "/private?prefix=public/", "").expect(denied)
	partner.send("DELETE", "/private", "", "x-amz-acl: private").expect(denied)
}

func testAbsentFeatures(f *fixture) {
	other := f.withNewTenant("other")
	for subresource, expected := range map[string][2]string{
		"encryption":  {"404 ServerSideEncryptionConfigurationNotFoundError"},
		"replication": {"404 ReplicationConfigurationNotFoundError"}, "website": {"404 NoSuchWebsiteConfiguration"},
		"logging": {"200", "<BucketLoggingStatus"}, "notification": {"200", "<NotificationConfiguration"},
		"accelerate": {"200", "<AccelerateConfiguration"}, "requestPayment": {"200", "<Payer>BucketOwner<"},
	} {
		f.send("GET", "?"+subresource, "").expect(expected[0], expected[1])
		other.send("GET", "?"+subresource, "").expect(denied)
	}
}

func testTransitionSize(f *fixture) {
	const rules = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>" +
		"</LifecycleConfiguration>"
	for _, value := range []string{"all_storage_classes_128K", "varies_by_storage_class"} {
		f.send("PUT", "?lifecycle", rules, transitionSizeHeader+": "+value).expect("200").expectHeader(transitionSizeHeader, value)
		f.send("GET", "?lifecycle", "").expect("200").expectHeader(transitionSizeHeader, value)
	}
	f.send("PUT", "?lifecycle", rules, transitionSizeHeader+": other").expect("400 InvalidArgument")
	f.send("PUT", "?lifecycle", rules).expect("200")
	f.send("GET", "?lifecycle", "").expectHeader(transitionSizeHeader, "all_storage_classes_128K")
}

func testLifecycleSyntax(f *fixture) {
	const days, tag = "<Days>1</Days>", "<Tag><Key>k</Key><Value>v</Value></Tag>"
	const falseFlag = "<ExpiredObjectDeleteMarker>false</ExpiredObjectDeleteMarker>"
	formatRule := func(filter, expiration string) string {
		return "<Rule><ID>a</ID><Filter>" + filter + "</Filter><Status>Enabled</Status><Expiration>" + expiration + "</Expiration></Rule>"
	}
	putRule := func(rule string) *reply {
		return f.send("PUT", "?lifecycle", "<LifecycleConfiguration>"+rule+"</LifecycleConfiguration>")
	}
	for _, rule := range []string{
		formatRule("", days), formatRule("<Prefix></Prefix>", days), formatRule("", days+falseFlag),
		formatRule("<And>"+tag+"</And>", days), formatRule("<And><Prefix></Prefix>"+tag+"</And>", days),
	} {
		putRule(rule).expect("200")
		f.send("GET", "?lifecycle", "").expect("200", rule)
	}
	putRule(formatRule("<Prefix>a</Prefix>"+tag, days)).expect("200")
	f.send("GET", "?lifecycle", "").expect("200", formatRule("<And><Prefix>a</Prefix>"+tag+"</And>", days))
	putRule(formatRule("<Prefix>a</Prefix><And>"+tag+"</And>", days)).expect("400 MalformedXML")
}

func testStorageClasses(f *fixture) {
	for _, class := range []string{"STANDARD_IA", "REDUCED_REDUNDANCY"} {
		f.send("PUT", "/key", class, storageClassHeader+": "+class).expect("200")
		f.send("PUT", "/key", "", storageClassHeader+": "+class, copySourceHeader+": "+f.bucket+"/key").expect("200")
		f.send("POST", "/key?uploads", "", storageClassHeader+": "+class).expect("200")
		f.send("GET", "/key", "").expect("200", class).expectHeader(storageClassHeader, "")
	}
}

func testDefaultChecksum(f *fixture) {
	name := checksum.CRC64NVME.HeaderName()
	for _, content := range []string{"", "abc", strings.Repeat("abc", 1<<20)} {
		expected := computeChecksum(checksum.CRC64NVME, content)
		f.send("PUT", "/key", content).expect("200").expectHeader(name, expected)
		f.send("HEAD", "/key", "", checksumModeHeader).expectHeader(name, expected).expectHeader("x-amz-checksum-type", "FULL_OBJECT")
		f.send("HEAD", "/key", "").expectHeader(name, "")
	}
}

func testUndeclaredChecksum(f *fixture) {
	first, second := strings.Repeat("a", object.MinPartSize), "last"
	for _, stated := range []checksum.Algorithm{checksum.None, checksum.CRC32, checksum.CRC32C, checksum.CRC64NVME} {
		upload, secondChecksum := f.createUpload("/key"), "x-amz-checksum-sha1: "+computeChecksum(checksum.SHA1, second)
		parts := formatPartList(f.send("PUT", upload+"&partNumber=1", first).expect("200").header.Get("etag"),
			f.send("PUT", upload+"&partNumber=2", second, secondChecksum).expect("200").header.Get("etag"))
		stored, headers := checksum.CRC64NVME, []string(nil)
		if stated != checksum.None {
			f.send("POST", upload, parts, stated.HeaderName()+": "+computeChecksum(stated, first)).expect("400 BadDigest")
			stored, headers = stated, []string{stated.HeaderName() + ": " + computeChecksum(stated, first+second)}
		}
		f.send("POST", upload, parts, headers...).expect("200")
		f.send("HEAD", "/key", "", checksumModeHeader).expectHeader(stored.HeaderName(), computeChecksum(stored, first+second))
	}
}

func testManyOpenUploads(f *fixture) {
	maximal := []string{"x-amz-meta-a: " + strings.Repeat("a", 2000), "cache-control: " + strings.Repeat("a", 6000)}
	for range 5 {
		f.send("POST", "/key?uploads", "", maximal...).expect("200")
	}
	f.send("PUT", "/key", "content", maximal...).expect("200")
	oldest := f.createUpload("/key")
	for range 257 {
		f.createUpload("/key")
	}
	f.send("POST", oldest, formatPartList(f.send("PUT", oldest+"&partNumber=1", "part").expect("200").header.Get("etag"))).expect("200")
}

func testCreationTags(f *fixture) {
	f = f.withBucket(f.bucket + "-tagged")
	const tag = "<Tag><Key>team</Key><Value>render</Value></Tag>"
	f.send("PUT", "", "<CreateBucketConfiguration><Tags>"+tag+tag+"</Tags></CreateBucketConfiguration>").expect("400 InvalidTag")
	configuration := &types.CreateBucketConfiguration{Tags: []types.Tag{{Key: new("team"), Value: new("render")}}}
	input := &sdk.CreateBucketInput{Bucket: &f.bucket, CreateBucketConfiguration: configuration}
	_, err := f.newSDKClient().CreateBucket(f.Context(), input)
	testutil.RequireNoError(f, err)
	f.send("GET", "?tagging", "").expect("200", tag)
}

func testAbsentTargets(f *fixture) {
	for _, isVersioned := range []bool{false, true} {
		if isVersioned {
			f.send("PUT", "?versioning", enabledVersioning).expect("200")
		}
		f.send("DELETE", "/key", "", "if-match: *").expect("404 NoSuchKey")
		f.send("DELETE", "/key", "", `if-match: "a"`).expect("404 NoSuchKey")
		f.send("DELETE", "/key", "", "x-amz-if-match-size: 1").expect("204")
		f.send("POST", "?delete", "<Delete><Object><Key>key</Key><ETag>a</ETag></Object></Delete>").expect("200", "<Code>NoSuchKey<")
		f.checkBucketEmpty()
	}
	f.send("PUT", "/key", "content").expect("200")
	f.send("GET", "/key?partNumber=1", "").expect("206", "content")
	f.send("GET", "/key?partNumber=2", "").expect("416 InvalidPartNumber")

	marker := f.send("DELETE", "/key", "").expect("204").header.Get(versionIDHeader)
	f.send("DELETE", "/key", "", "if-match: *").expect("412 PreconditionFailed")
	createdAt, err := time.Parse(s3xml.TimeFormat, f.send("GET", "?versions&max-keys=1", "").joinElements("LastModified"))
	testutil.RequireNoError(f, err)
	f.send("HEAD", "/key?versionId="+marker, "").expect("405").
		expectHeader("last-modified", formatHTTPTime(createdAt)).expectHeader("x-amz-delete-marker", "true")
	f.send("HEAD", "/key", "").expect("404").expectHeader("last-modified", "")
}

func testRanges(f *fixture) {
	f.send("PUT", "/empty", "").expect("200")
	etag := f.send("PUT", "/key", "abc").expect("200").header.Get("etag")
	const unsatisfiable = "416 InvalidRange"
	for _, testCase := range []struct{ key, byteRange, condition, outcome, contentRange string }{
		{"empty", "-1", "", "200", ""},
		{"empty", "-0", "", unsatisfiable, "bytes */0"},
		{"empty", "0-", "", unsatisfiable, "bytes */0"},
		{"key", "-0", "", unsatisfiable, "bytes */3"},
		{"key", "-9", "", "206", "bytes 0-2/3"},
		{"key", "0-99999999999999999999", "", "206", "bytes 0-2/3"},
		{"key", "2-1", "", "200", ""},
		{"key", "0-0,2-2", "", "200", ""},
		{"key", "9-", "if-none-match: W/" + etag, "304", ""},
		{"key", "9-", "if-match: W/" + etag, "412 PreconditionFailed", ""},
		{"key", "1-1", `if-match: "a", ` + etag, "206", "bytes 1-1/3"},
		{"key", "1-1", "if-range: " + etag, "206", "bytes 1-1/3"},
		{"key", "9-", `if-range: "a"`, "200", ""},
		{"key", "1-1", "if-unmodified-since: malformed", "206", "bytes 1-1/3"},
	} {
		headers := []string{"range: bytes=" + testCase.byteRange}
		if testCase.condition != "" {
			headers = append(headers, testCase.condition)
		}
		f.send("GET", "/"+testCase.key, "", headers...).expect(testCase.outcome).expectHeader("content-range", testCase.contentRange)
	}
	f.send("GET", "/absent", "", "if-match: *").expect("404 NoSuchKey")
	f.send("GET", "/key?partNumber=1", "", "range: bytes=0-0").expect("400 InvalidRequest")
}

func testCopyKeepAlive(f *fixture) {
	f.send("PUT", "?versioning", enabledVersioning).expect("200")
	etag := f.send("PUT", "/source", strings.Repeat("a", 4<<20)).expect("200").header.Get("etag")
	f.dependencies.MaxSilence = time.Nanosecond
	f.startServer(ServerOptions{})
	source := f.bucket + "/source"
	copied := f.send("PUT", "/copy", "", copySourceHeader+": "+source).expect("200", s3xml.Declaration+" ", " <CopyObjectResult")
	f.send("HEAD", "/copy", "").expectHeader("etag", etag).expectHeader(versionIDHeader, copied.joinElements("VersionId"))
	f.send("PUT", f.createUpload("/copy")+"&partNumber=1", "", copySourceHeader+": "+source).expect("200", " <CopyPartResult")

	input := &sdk.CopyObjectInput{Bucket: &f.bucket, Key: new("copy"), CopySource: &source}
	checkEqual(f, "etag", *testutil.MustSucceed(f.newSDKClient().CopyObject(f.Context(), input)).CopyObjectResult.ETag, etag)
	input.IfNoneMatch = new("*")
	_, err := f.newSDKClient().CopyObject(f.Context(), input)
	if !strings.Contains(fmt.Sprint(err), "PreconditionFailed") {
		f.Errorf("error=%v, expected PreconditionFailed", err)
	}
}
