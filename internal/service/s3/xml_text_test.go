package s3

import (
	"encoding/xml"
	"net/url"
)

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
