package s3

import (
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"net/url"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/s3xml"
	"ringstore/internal/testing/testutil"
)

// storeRawDocument bypasses the gateway's validation, as a release with fewer checks did.
func (f *fixture) storeRawDocument(name, document string) {
	f.Helper()
	bucket := f.fetchBucket()
	configuration := &controlapi.BucketConfiguration{Bucket: bucket.ID, IfRevision: bucket.Revision, Name: name, Document: []byte(document)}
	testutil.RequireNoError(f, discardResult(f.cluster.Admin.ChangeBucket(controlapi.BucketChange{Configure: configuration})))
	testutil.RequireNoError(f, f.dependencies.Catalog.Sync())
}

// damageDocument returns, for each element of document, copies in which it has stray content, is empty,
// is repeated or is missing. Each key is the kind of damage followed by the element's name.
func damageDocument(document string) map[string]string {
	damaged := map[string]string{}
	for _, match := range regexp.MustCompile(`<(\w+)>`).FindAllStringSubmatchIndex(document, -1) {
		name, start, contentStart := document[match[2]:match[3]], match[0], match[1]
		contentEnd := contentStart + strings.Index(document[contentStart:], "</"+name+">")
		end := contentEnd + len("</"+name+">")
		if document[contentStart] == '<' {
			damaged["text in "+name] = document[:contentStart] + "logs/" + document[contentStart:]
			damaged["text instead of the members of "+name] = document[:contentStart] + "logs/" + document[contentEnd:]
		}
		damaged["text after "+name] = document[:end] + "logs/" + document[end:]
		damaged["element in "+name] = document[:contentStart] + "<Unknown/>" + document[contentStart:]
		damaged["attribute in "+name] = document[:contentStart-1] + ` Prefix="logs/"` + document[contentStart-1:]
		damaged["empty "+name] = document[:contentStart] + document[contentEnd:]
		damaged["repeated "+name] = document[:end] + document[start:]
		if start > 0 {
			damaged["missing "+name] = document[:start] + document[end:]
		}
	}
	return damaged
}

func testMalformedDocuments(f *fixture) {
	f = f.withLockedBucket()
	versionID := f.send("PUT", "/key", "content").expect("200").header.Get(versionIDHeader)
	upload := f.createUpload("/parts")
	etag := f.send("PUT", upload+"&partNumber=1", "abc", "x-amz-checksum-crc32: NSRBwg==").expect("200").header.Get("etag")
	const tagging = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	const validTagEdits = "empty TagSet, missing Tag, empty Value"
	for _, testCase := range []struct{ method, target, document, validEdits string }{
		{"PUT", "-new", "<CreateBucketConfiguration><LocationConstraint>hot</LocationConstraint></CreateBucketConfiguration>",
			"empty CreateBucketConfiguration, empty LocationConstraint, missing LocationConstraint"},
		{"PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status><MfaDelete>Disabled</MfaDelete></VersioningConfiguration>",
			"missing MfaDelete"},
		{"PUT", "?tagging", tagging, validTagEdits},
		{"PUT", "/key?tagging", tagging, validTagEdits},
		{"PUT", "?cors", corsConfiguration, "repeated CORSRule, repeated AllowedOrigin, repeated AllowedMethod, repeated AllowedHeader, " +
			"repeated ExposeHeader, missing AllowedHeader, missing ExposeHeader, missing MaxAgeSeconds"},
		{"PUT", "?lifecycle", "<LifecycleConfiguration><Rule><ID>a</ID><Status>Enabled</Status><Filter><And><Prefix>logs/</Prefix>" +
			"<ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter><Expiration><Days>9</Days></Expiration><NoncurrentVersionExpiration>" +
			"<NoncurrentDays>9</NoncurrentDays></NoncurrentVersionExpiration><AbortIncompleteMultipartUpload><DaysAfterInitiation>9" +
			"</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>",
			"empty ID, missing ID, empty Filter, missing And, empty Prefix, missing Prefix, missing ObjectSizeLessThan, missing Expiration, " +
				"missing NoncurrentVersionExpiration, missing AbortIncompleteMultipartUpload"},
		{"PUT", "?acl", "<AccessControlPolicy><Owner><ID>" + f.key.Tenant.String() + "</ID></Owner><AccessControlList><Grant><Grantee><URI>" +
			groupURIPrefix + "AllUsers</URI></Grantee><Permission>READ_ACP</Permission></Grant></AccessControlList></AccessControlPolicy>",
			"missing Owner, empty AccessControlList, missing Grant, repeated Grant"},
		{"PUT", "?publicAccessBlock",
			"<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>", ""},
		{"PUT", "/key?legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>", ""},
		{"POST", upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag +
			"</ETag><ChecksumCRC32>NSRBwg==</ChecksumCRC32></Part></CompleteMultipartUpload>", "missing ChecksumCRC32"},
		{"PUT", "/parts?retention", "<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2999-01-01T00:00:00Z</RetainUntilDate></Retention>",
			"empty Retention"},
		{"POST", "?delete", "<Delete><Quiet>true</Quiet><Object><Key>key</Key><VersionId>" + versionID + "</VersionId></Object></Delete>",
			"missing Quiet, repeated Object, missing VersionId"},
		{"PUT", "?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
			"<Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>", "missing Rule"},
		{"PUT", "-new?ownershipControls",
			"<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>", ""},
	} {
		// A size filter excludes AbortIncompleteMultipartUpload, so the lifecycle document is tried without each.
		for _, document := range removeEither(testCase.document, "ObjectSizeLessThan", "AbortIncompleteMultipartUpload") {
			for edit, damaged := range damageDocument(document) {
				if strings.Contains(", "+testCase.validEdits+",", ", "+edit+",") {
					continue
				}
				checkEqual(f, testCase.target+": status with "+edit, f.send(testCase.method, testCase.target, damaged).status, 400)
			}
			indented := "\ufeff<?xml version=\"1.0\"?>\n" + strings.ReplaceAll(document, "><", ">\r\n\t<!-- comment --> <") + "\n"
			checkEqual(f, testCase.target+": status class", f.send(testCase.method, testCase.target, indented).status/100, 2)
		}
	}
}

// removeEither returns document without the element first and without the element second, or alone if it has neither.
func removeEither(document, first, second string) []string {
	damaged := damageDocument(document)
	if damaged["missing "+first] == "" {
		return []string{document}
	}
	return []string{damaged["missing "+first], damaged["missing "+second]}
}

func testStoredCORS(f *fixture) {
	f.storeRawDocument(corsDocument, strings.Replace(corsConfiguration, "<CORSRule>", `<CORSRule a="b">text<AllowedHeader/>`, 1))
	f.send("OPTIONS", "/key", "", "origin: https://app.example.test", corsMethodHeader+": PUT").expect("200")
	f.send("PUT", "/key", "content").expect("200")
}

func testUndeclaredChunks(f *fixture) {
	const encoding = "content-encoding: gzip, AWS-chunked"
	formatHashHeader := func(body string) string { return fmt.Sprintf("x-amz-content-sha256: %x", sha256.Sum256([]byte(body))) }
	for _, body := range []string{trailerBody, "0\r\n\r\n", "3;chunk-signature=00\r\nabc\r\n0;chunk-signature=00\r\n\r\n"} {
		f.send("PUT", "/key", body, encoding).expect("400 InvalidRequest")
		f.send("PUT", "/key", body, "content-encoding: gzip", "content-encoding: aws-chunked").expect("400 InvalidRequest")
		f.send("PUT", "/key", body, encoding, formatHashHeader(body)).expect("400 InvalidRequest")
	}
	f.send("PUT", f.createUpload("/key")+"&partNumber=1", trailerBody, encoding).expect("400 InvalidRequest")
	f.checkBucketEmpty()
	for _, body := range []string{"", "abc", strings.Repeat("abc", 1000)} {
		f.send("PUT", "/key", body, encoding, formatHashHeader(body)).expect("200")
		checkEqual(f, "body", f.send("GET", "/key", "").expectHeader("content-encoding", "gzip").body, body)
	}
}

func TestHostileDocumentsAllocateLittle(t *testing.T) {
	for name, parts := range map[string][3]string{
		"attributes":     {"<Delete", ` a=""`, "/>"},
		"namespaces":     {"<Delete", ` xmlns:a="b"`, "/>"},
		"empty elements": {"<Delete>", "<Object/>", "</Delete>"},
		"long name":      {"<Delete><", "a", "/></Delete>"},
		"long key":       {"<Delete><Object><Key>", "a", "</Key></Object></Delete>"},
		"split key":      {"<Delete><Object><Key>", "aaaaaaaa<!---->", "</Key></Object></Delete>"},
		"long comment":   {"<Delete><!--", "a", "--></Delete>"},
		"long directive": {"<!", "a", "><Delete/>"},
	} {
		document := []byte(parts[0] + strings.Repeat(parts[1], largeDocumentSize/len(parts[1])) + parts[2])
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := parseDeletions(document)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; object.GetCode(err) != object.CodeMalformedXML || allocated > 1<<20 {
			t.Errorf("%s: err=%.200v allocated_bytes=%d, expected MalformedXML within 1 MiB", name, err, allocated)
		}
	}
}

func TestLargestDocumentsAreAccepted(t *testing.T) {
	entry := "<Object><Key>" + strings.Repeat("&quot;", maxKeyLength) + "</Key></Object>"
	deletions, _, err := parseDeletions([]byte("<Delete" + s3xml.Namespace + ">" + strings.Repeat(entry, s3xml.MaxDeleteCount) + "</Delete>"))
	testutil.RequireNoError(t, err)
	checkEqual(t, "key", deletions[s3xml.MaxDeleteCount-1].Input.Name, strings.Repeat(`"`, maxKeyLength))

	// The shortest parts give the most elements for each byte.
	document := []byte(formatPartList(strings.Split(strings.Repeat("a", object.MaxPartNumber), "")...))
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	root, err := s3xml.Parse(document, s3xml.CompletionShape, completeUploadName)
	runtime.GC()
	runtime.ReadMemStats(&after)
	testutil.RequireNoError(t, err)
	checkEqual(t, "part_count", root.ChildCount(), object.MaxPartNumber)
	if retained := int64(after.HeapAlloc) - int64(before.HeapAlloc); retained > 5*int64(len(document)) {
		t.Errorf("retained_bytes=%d for document_size=%d, expected at most 5 times that", retained, len(document))
	}
	runtime.KeepAlive(document)
}

func formatDeletion(keyText string) string {
	return "<Delete><Object><Key>" + keyText + "</Key></Object></Delete>"
}

func testCharacterReferences(f *fixture) {
	f.send("PUT", "/"+url.PathEscape("a\ufffd"), "").expect("200")
	for _, text := range []string{"a&#xD800;", "a&#57343;", "a&#x110000;", "a&#;", "a&#x;", "a&#-1;", "a&#65", "a&#X41;", "a\xff", "a\x01", "a&b;"} {
		f.send("POST", "?delete", formatDeletion(text)).expect("400 MalformedXML")
	}
	for _, key := range []string{"b\x00\x01\r\n", "c&#x1;<", "d\uffffé"} {
		f.send("PUT", "/"+url.PathEscape(key), "").expect("200")
	}
	for _, expected := range []string{"a\ufffd", "", "c&amp;#x1;&lt;", ""} {
		listed := f.send("GET", "?max-keys=1", "").expect("200").joinElements("Key")
		f.send("POST", "?delete", formatDeletion(listed)).expect("200", "<Deleted><Key>"+expected+"<")
	}
	f.checkBucketEmpty()
	f.send("POST", "?delete", formatDeletion("&#38;lt;\r\n<![CDATA[&#xD800;é]]><!-- &#xD800; -->&#x1F600;")).
		expect("200", "<Key>&amp;lt;&#xa;&amp;#xD800;é\U0001F600<")
}

func testResultsAreWellFormedForEveryKey(f *fixture) {
	checkWellFormed := func(document string) {
		f.Helper()
		if err := xml.Unmarshal([]byte(document), &struct{}{}); err != nil {
			f.Errorf("document=%q: %v", document, err)
		}
	}
	for key, keyText := range map[string]string{"a\x01": "a&#x1;", "a\ufffe": "a\ufffe", "a\uffff": "a&#xFFFF;"} {
		target := "/" + url.PathEscape(key)
		created := f.send("POST", target+"?uploads", "").expect("200")
		checkWellFormed(created.body)
		upload := target + "?uploadId=" + created.joinElements("UploadId")
		etag := f.send("PUT", upload+"&partNumber=1", "part").expect("200").header.Get("etag")
		checkWellFormed(f.send("GET", upload, "").expect("200").body)
		part := "<Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part>"
		checkWellFormed(f.send("POST", upload, "<CompleteMultipartUpload>"+part+"</CompleteMultipartUpload>").expect("200").body)
		conditional := "<Delete><Object><Key>" + keyText + "</Key><Size>1</Size></Object></Delete>"
		checkWellFormed(f.send("POST", "?delete", conditional).expect("200", "<Code>PreconditionFailed<").body)
		checkWellFormed(f.send("POST", "?delete", formatDeletion(keyText)).expect("200", "<Deleted>").body)
		checkWellFormed(f.send("GET", target, "").expect("404 NoSuchKey").body)
	}
}

func testControlCharactersOutsideKeys(f *fixture) {
	f.send("PUT", "/key", "", "x-amz-tagging: name=a%1B").expect("400 InvalidTag")
	f.send("PUT", "?tagging", "<Tagging><TagSet><Tag><Key>&#x1;</Key><Value/></Tag></TagSet></Tagging>").expect("400 MalformedXML")
}
