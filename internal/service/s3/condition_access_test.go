package s3

import (
	"net/url"
	"strings"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
)

func testConditionValues(f *fixture) {
	f.putPolicy(
		`"Effect":"Deny","Action":"s3:PutObject","Resource":"*","Condition":{"StringEquals":{"s3:x-amz-content-sha256":"UNSIGNED-PAYLOAD"}}`,
		`"Effect":"Deny","Action":"s3:ListBucket","Resource":"*","Condition":{"NumericGreaterThanIfExists":{"s3:max-keys":2}}`,
		`"Effect":"Deny","Action":"s3:ListBucket","Resource":"*","Condition":{"StringEquals":{"s3:max-keys":1}}`)
	presigned := testutil.MustSucceed(sdk.NewPresignClient(f.newSDKClient()).PresignPutObject(f.Context(),
		&sdk.PutObjectInput{Bucket: &f.bucket, Key: new("key")}))
	f.withKey(catalog.AccessKey{}).send("PUT", "/key?"+testutil.MustSucceed(url.Parse(presigned.URL)).RawQuery, "content").expect(denied)
	f.send("PUT", "/key", "", "x-amz-content-sha256: "+sigv4.EmptyPayloadHash).expect("200")
	for query, expected := range map[string]string{"": denied, "max-keys=": denied, "max-keys=01": denied, "max-keys=2": "200"} {
		f.send("GET", "?"+query, "").expect(expected)
	}
}

func testAbsenceIsHiddenFromOwner(f *fixture) {
	client := f.withNewKey(catalog.AccessKey{})
	f.send("PUT", "/present", "").expect("200")
	f.putPolicy(`"Effect":"Deny","Action":"s3:ListBucket","Resource":"*","Condition":{"StringNotLike":{"s3:prefix":"listed/*"}}`)
	client.send("GET", "/present", "").expect("200")
	client.send("DELETE", "/present?tagging", "").expect("204")
	client.send("GET", "/absent", "").expect(denied)
	client.send("DELETE", "/absent?tagging", "").expect(denied)
	client.send("GET", "/listed/absent", "").expect("404 NoSuchKey")
}

func formatConditionalDeletion(key, etag string) string {
	return strings.Replace(formatDeletion(key), "</Key>", "</Key><ETag>"+etag+"</ETag>", 1)
}

func testComparisonNeedsRead(f *fixture) {
	const allowsWrites = `"Effect":"Allow","Action":["s3:PutObject","s3:DeleteObject"],"Resource":"*"`
	guest, etag := f.withNewTenant("guest"), f.send("PUT", "/present", "content").expect("200").header.Get("ETag")
	for _, allowsReads := range []string{
		`"Resource":"BUCKET/readable"`, `"Resource":"*","Condition":{"StringEquals":{"s3:ExistingObjectTag/state":"released"}}`,
	} {
		f.putPolicy(allowsWrites, `"Effect":"Allow","Action":"s3:GetObject",`+allowsReads)
		for _, key := range []string{"present", "absent"} {
			guest.send("PUT", "/"+key, "", "if-match: "+etag).expect(denied)
			guest.send("DELETE", "/"+key, "", "if-match: "+etag).expect(denied)
			guest.send("DELETE", "/"+key, "", "x-amz-if-match-size: 1").expect(denied)
			guest.send("POST", "?delete", formatConditionalDeletion(key, etag)).expect("200", "<Code>AccessDenied<")
		}
		guest.send("DELETE", "/absent", "", "if-match: *").expect(denied)
		guest.send("POST", "?delete", formatConditionalDeletion("absent", "*")).expect("200", "<Code>AccessDenied<")
		f.send("PUT", "/readable", "content", "x-amz-tagging: state=released").expect("200")
		guest.send("PUT", "/readable", "", "if-match: "+etag).expect("200")
		guest.send("DELETE", "/readable", "", "if-match: *").expect("204")
	}
}

func testEntryETagIsConditionValue(f *fixture) {
	etag := f.send("PUT", "/key", "content").expect("200").header.Get("ETag")
	f.putPolicy(`"Effect":"Deny","Action":"s3:DeleteObject","Resource":"*","Condition":{"Null":{"s3:if-match":true}}`)
	f.send("POST", "?delete", formatDeletion("key")).expect("200", "<Code>AccessDenied<")
	f.send("POST", "?delete", formatConditionalDeletion("key", etag)).expect("200", "<Deleted>")
}

func testInvalidCopyConditions(f *fixture) {
	f.send("PUT", "/source", "").expect("200")
	for condition, expected := range map[string]string{
		"if-match: ": "400 InvalidArgument", "if-none-match: ": "400 InvalidArgument",
		"if-unmodified-since: 2020-01-01T00:00:00Z": "400 InvalidArgument", "if-modified-since: ": "400 InvalidArgument",
		"if-unmodified-since: Wed, 1 Jan 2020 00:00:00 GMT": "412 PreconditionFailed",
	} {
		f.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/source", copySourceHeader+"-"+condition).expect(expected)
	}
}

func testEscapedPolicyVariable(f *fixture) {
	f.send("PUT", "?policy", `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::`+f.bucket+
		`/\u0024{aws:userid}/*"}}`).expect("400 MalformedPolicy", "variables")
}

func testComparisonIsAuthorizedAtCommit(f *fixture) {
	const (
		allowsWrites = `"Effect":"Allow","Action":"s3:PutObject","Resource":"*"`
		reads        = `"Action":"s3:GetObject","Resource":"*"`
		taggedReads  = reads + `,"Condition":{"StringEquals":{"s3:ExistingObjectTag/state":"released"}}`
	)
	guest := f.withNewTenant("guest")
	for _, testCase := range []struct {
		allowedReads, acl, expected string
		change                      func()
	}{
		{taggedReads, "private", "200", func() {}},
		{taggedReads, "private", "503 SlowDown", func() { f.send("DELETE", "/key?tagging", "").expect("204") }},
		{taggedReads, "private", denied, func() { f.putPolicy(allowsWrites) }},
		{reads, "private", "503 ServiceUnavailable", func() { f.putPolicy(allowsWrites, `"Effect":"Allow",`+reads, `"Effect":"Deny",`+taggedReads) }},
		{`"Action":"s3:GetObject","Resource":"BUCKET/other"`, "public-read", "503 SlowDown", func() {
			f.send("PUT", "/key?acl", "", "x-amz-acl: private").expect("200")
		}},
	} {
		f.putPolicy(allowsWrites, `"Effect":"Allow",`+testCase.allowedReads)
		stored := f.send("PUT", "/key", "content", "x-amz-tagging: state=released", "x-amz-acl: "+testCase.acl).expect("200")
		upload := guest.sendHeaders("PUT", "/key", "Content-Length: 1", "expect: 100-continue", "if-match: "+stored.header.Get("ETag"))
		upload.readReply().expect("100")
		testCase.change()
		upload.write("x")
		if upload.readReply().expect(testCase.expected).status != 200 {
			f.send("DELETE", "?policy", "").expect("204")
			f.send("GET", "/key", "").expect("200", "content")
		}
	}
}

func testComparisonWithReplacedVersion(f *fixture) {
	f.putPolicy(`"Effect":"Allow","Action":"s3:PutObject","Resource":"*"`,
		`"Effect":"Allow","Action":"s3:GetObject","Resource":"*","Condition":{"StringEquals":{"s3:ExistingObjectTag/state":"released"}}`)
	var condition string
	for expected, client := range map[string]*fixture{"412 PreconditionFailed": f, "503 SlowDown": f.withNewTenant("guest")} {
		condition = "if-match: " + f.send("PUT", "/key", "content", "x-amz-tagging: state=released").expect("200").header.Get("ETag")
		upload := client.sendHeaders("PUT", "/key", "Content-Length: 1", "expect: 100-continue", condition)
		upload.readReply().expect("100")
		f.send("PUT", "/key", "replacement").expect("200")
		upload.write("x")
		upload.readReply().expect(expected)
		f.send("GET", "/key", "").expect("200", "replacement")
	}
	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	f.send("DELETE", "/key", "").expect("204")
	f.send("DELETE", "/key", "", condition).expect("412 PreconditionFailed")
	f.send("DELETE", "/absent", "", condition).expect("404 NoSuchKey")
}
