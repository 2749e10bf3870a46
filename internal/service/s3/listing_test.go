package s3

import (
	"encoding/xml"
	"fmt"
	"net/url"
	"strings"
	"time"

	"ringstore/internal/service/s3/http1"
	"ringstore/internal/testing/testutil"
)

func (f *fixture) setVersioning(status string) {
	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>").expect("200")
}

func testDeletedNullMarker(f *fixture) {
	putVersion := func(key, status string) string {
		f.setVersioning(status)
		return f.send("PUT", "/"+key, "content").expect("200").header.Get(versionIDHeader)
	}
	listAfter := func(key, marker string) *reply {
		return f.send("GET", "?versions&prefix="+key+"&key-marker="+key+"&version-id-marker="+marker, "")
	}
	older := putVersion("key", "Enabled")
	putVersion("key", "Suspended")
	newer := putVersion("key", "Enabled")
	page := f.send("GET", "?versions&max-keys=2", "").expect("200")
	checkEqual(f, "first page", page.joinElements("VersionId"), newer+" null")
	marker := page.joinElements("NextVersionIdMarker")
	checkEqual(f, "page after the existing null version", listAfter("key", "null").expect("200").joinElements("VersionId"), older)
	f.send("DELETE", "/key?versionId=null", "").expect("204")
	checkEqual(f, "page after the deleted null version", listAfter("key", marker).expect("200").joinElements("VersionId"), older)
	listAfter("key", "null").expect("400 InvalidArgument")
	putVersion("key", "Suspended")
	checkEqual(f, "page after the replaced null version", listAfter("key", marker).expect("200").joinElements("VersionId"), older)

	// The only version of a key is listed from the index.
	putVersion("first", "Suspended")
	marker = f.send("GET", "?versions&max-keys=1", "").expect("200").joinElements("NextVersionIdMarker")
	putVersion("first", "Enabled")
	f.send("DELETE", "/first?versionId=null", "").expect("204")
	checkEqual(f, "page after the only version", listAfter("first", marker).expect("200").joinElements("VersionId"), "")
}

func testClosedUploadMarker(f *fixture) {
	var ids []string
	for range 6 {
		ids = append(ids, f.send("POST", "/key?uploads", "").expect("200").joinElements("UploadId"))
		if len(ids) == 2 {
			// The ID of a closed upload has only the gateway's time, and a coordinator's can be a few milliseconds ahead.
			dates := strings.Fields(f.send("GET", "?uploads", "").expect("200").joinElements("Initiated"))
			time.Sleep(time.Until(testutil.MustSucceed(time.Parse(time.RFC3339, dates[1])).Add(time.Millisecond)))
		}
	}
	page := f.send("GET", "?uploads&max-uploads=3", "").expect("200")
	checkEqual(f, "first page", page.joinElements("UploadId"), strings.Join(ids[:3], " "))
	f.send("DELETE", "/key?uploadId="+ids[2], "").expect("204")
	for _, marker := range []string{page.joinElements("NextUploadIdMarker"), ids[2]} {
		page = f.send("GET", "?uploads&key-marker=key&upload-id-marker="+marker, "").expect("200")
		checkEqual(f, "page after marker="+marker, page.joinElements("UploadId"), strings.Join(ids[3:], " "))
	}
}

func testInvalidPrefix(f *fixture) {
	f.send("PUT", "/key", "").expect("200")
	for _, selector := range []string{"", "list-type=2&", "versions&", "uploads&"} {
		for _, query := range []string{"prefix=%FF", "prefix=%FF%FFa&delimiter=%FF", "prefix=k%FF"} {
			checkEqual(f, "keys of "+selector+query, f.send("GET", "?"+selector+query, "").expect("200").joinElements("Key"), "")
		}
	}
}

func testPrefixEncoding(f *fixture) {
	for prefix, expected := range map[string]string{
		"a b/é&\n": "a b/é&\n", "c++/": "c%2B%2B/", "10%3A00": "10%253A00", "a\x01\xff\uffff": "a%01%FF%EF%BF%BF",
	} {
		var result struct{ Prefix string }
		body := f.send("GET", "?encoding-type=url&prefix="+url.QueryEscape(prefix), "").expect("200").body
		testutil.RequireNoError(f, xml.Unmarshal([]byte(body), &result))
		checkEqual(f, fmt.Sprintf("Prefix for prefix=%q", prefix), result.Prefix, expected)
		checkEqual(f, "decoded Prefix", testutil.MustSucceed(url.QueryUnescape(result.Prefix)), prefix)
	}
}

func testListedTime(f *fixture) {
	// One write in a thousand falls on a whole second.
	var differs bool
	for range 5 {
		f.send("PUT", "/key", "").expect("200")
		modifiedAt := http1.ParseTime(f.send("HEAD", "/key", "").header.Get("Last-Modified"))
		listedAt := testutil.MustSucceed(time.Parse(time.RFC3339, f.send("GET", "?list-type=2", "").joinElements("LastModified")))
		checkEqual(f, "listed second", listedAt.Unix(), modifiedAt.Unix())
		differs = differs || !listedAt.Equal(modifiedAt)
		time.Sleep(time.Millisecond)
	}
	if !differs {
		f.Error("LastModified of each listing equals Last-Modified of HEAD, expected it to have milliseconds")
	}
}
