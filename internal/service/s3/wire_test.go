package s3

import (
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
)

// The cases in this file cover the spellings in which real clients differ.

func testQueryEncodings(f *fixture) {
	for _, key := range []string{"a%3Bb", "a/b", "a%20b%2Bc"} {
		f.send("PUT", "/"+key, "").expect("200")
	}
	for signed, expected := range map[string]string{"a%3B": "a;b", "a%2F": "a/b"} {
		// s3fs does not escape these characters, and s3cmd omits the spaces in Authorization.
		request := f.newRequest("GET", "/?prefix="+signed, "")
		request.URL.RawQuery = "prefix=" + expected[:2]
		request.Header.Set("Authorization", strings.ReplaceAll(request.Header.Get("Authorization"), ", ", ","))
		checkEqual(f, "keys", f.readReply(f.transport.RoundTrip(request)).expect("200").joinElements("Key"), expected) //nolint:bodyclose // readReply closes it.
	}
	checkEqual(f, "keys", f.send("GET", "?delimiter=&encoding-type=url&x-id=ListObjects", "").joinElements("Key"), "a%20b%2Bc a/b a%3Bb")
	f.send("GET", "?list-type=2&delimiter=/", "").expect("200", "<KeyCount>3<")
	f.send("GET", "?list-type=2&max-keys=0", "").expect("200", "<KeyCount>0<", "<IsTruncated>false<")
	f.send("HEAD", "//", "").expect("404")
	f.withBucket("$extremelyunlikelytoexist$").send("HEAD", "", "").expect("400")
}

func testCopySources(f *fixture) {
	const target = "/a%3Db%26c"
	f.send("PUT", target, "content").expect("200")
	for _, source := range []string{f.bucket + target, "/" + f.bucket + target, f.bucket + "/a=b&c", f.bucket + "%2Fa=b&c"} {
		f.send("PUT", "/copy", "", copySourceHeader+": "+source).expect("200")
		f.send("PUT", target, "", copySourceHeader+": "+source).expect("400 InvalidRequest")
		f.send("PUT", target, "", copySourceHeader+": "+source, "x-amz-metadata-directive: REPLACE").expect("200")
	}
	f.send("GET", "/copy", "").expect("200", "content")
}

func testPartListForms(f *fixture) {
	for _, quote := range []string{"", `"`, "&quot;", "&#34;"} {
		for _, namespace := range []string{"", s3xml.Namespace} {
			// Neither the creation nor the completion names the checksum of the part.
			upload := f.createUpload("/key")
			etag := f.send("PUT", upload+"&partNumber=1", "abc", "x-amz-checksum-crc32: NSRBwg==").expect("200").header.Get("etag")
			f.send("PUT", upload+"&partNumber=2", "abc").expect("200")
			f.send("POST", upload, formatPartList(etag, etag)).expect("400 EntityTooSmall")
			f.send("POST", upload, strings.Replace(formatPartList(strings.ReplaceAll(etag, `"`, quote)), ">", namespace+">", 1)).expect("200",
				"-1&quot;")
		}
	}
}

func testConditionPrecedence(f *fixture) {
	const past = "Sat, 01 Jan 2000 00:00:00 GMT"
	etag := f.send("PUT", "/key", "").expect("200").header.Get("etag")
	modified := f.send("HEAD", "/key", "").header.Get("last-modified")
	f.send("GET", "/key", "", "if-unmodified-since: "+past).expect("412 PreconditionFailed")
	f.send("GET", "/key", "", "if-unmodified-since: "+past, "if-match: "+etag).expect("200")
	f.send("GET", "/key", "", "if-modified-since: "+past, "if-none-match: "+etag).expect("304")
	f.send("GET", "/key", "", "if-modified-since: "+modified).expect("304")
	f.send("GET", "/key", "", "if-modified-since: "+modified, `if-none-match: "other"`).expect("200")
	f.send("GET", "/key", "", "range: bytes=0-").expect("416 InvalidRange")
}

func testStoredHeaders(f *fixture) {
	f.send("PUT", "/key", "<html></html>", "X-Amz-Meta-Reel-Name: One").expect("200")
	response, err := io.ReadAll(f.sendHeaders("GET", "/key", "Connection: close", "range: bytes=0-1,3-4").reader)
	testutil.RequireNoError(f, err)
	for _, expected := range []string{"HTTP/1.1 200 ", "\r\nx-amz-meta-reel-name: One\r\n", "/octet-stream\r\n", "\r\n\r\n<html></html>"} {
		if !strings.Contains(string(response), expected) {
			f.Errorf("response=%q, expected it to contain %q", response, expected)
		}
	}
	f.send("PUT", "/key", "", "x-amz-checksum-sha512: AAAA").expect("501 NotImplemented")
	f.withKey(catalog.AccessKey{}).sendHeaders("PUT", "/key", "Content-Length: 1",
		"expect: 100-continue").readReply().expect("403 AccessDenied")
}

// The JavaScript SDK presigns every upload with the checksum of an empty body.
func testPresignedChecksum(f *fixture) {
	holder := f.withKey(catalog.AccessKey{})
	sendPresigned := func(parameters, digest string) *reply {
		request := holder.newRequest(http.MethodPut, "/key?X-Amz-Expires=900"+parameters+"&x-amz-checksum-crc32="+digest+"%3D%3D", "")
		signedURL, _, err := v4.NewSigner().PresignHTTP(f.Context(), aws.Credentials{AccessKeyID: f.key.ID, SecretAccessKey: f.key.Secret},
			request, sigv4.UnsignedPayload, "s3", devcluster.Region, time.Now())
		testutil.RequireNoError(f, err)
		return holder.send(http.MethodPut, strings.TrimPrefix(signedURL, f.endpoint+"/"+f.bucket), "abc")
	}
	const sdkParameters, emptyDigest = "&x-id=PutObject&x-amz-sdk-checksum-algorithm=CRC32", "AAAAAA"
	sendPresigned(sdkParameters, "NSRBwg").expect("200")
	sendPresigned(sdkParameters, "NSRBxg").expect("400 BadDigest")
	sendPresigned("", emptyDigest).expect("400 BadDigest")
	stored := sendPresigned(sdkParameters, emptyDigest).header.Get("x-amz-checksum-crc32")
	if stored != "NSRBwg==" {
		f.Errorf("stored_checksum=%q, expected that of the body in place of the SDK's default", stored)
	}
}

func testSignedTab(f *fixture) {
	f.send("PUT", "/key", "", "x-amz-meta-title: a\tb").expect("200")
	for value, expected := range map[string]string{"a \t\tb": "200", "a\tc": "403 SignatureDoesNotMatch"} {
		request := f.newRequest("PUT", "/key", "", "x-amz-meta-title: a b")
		request.Header.Set("x-amz-meta-title", value)
		f.readReply(f.transport.RoundTrip(request)).expect(expected) //nolint:bodyclose // readReply closes it.
	}
	f.send("HEAD", "/key", "").expectHeader("x-amz-meta-title", "a \t\tb")
}
