package s3

import "net/url"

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
	for range 4 {
		listed := f.send("GET", "?max-keys=1", "").expect("200").joinElements("Key")
		f.send("POST", "?delete", formatDeletion(listed)).expect("200", "<Deleted><Key>"+listed+"<")
	}
	f.checkBucketEmpty()
	f.send("POST", "?delete", formatDeletion("&#38;lt;\r\n<![CDATA[&#xD800;é]]><!-- &#xD800; -->&#x1F600;")).
		expect("200", "<Key>&amp;lt;&#xa;&amp;#xD800;é\U0001F600<")
}

func testControlCharactersOutsideKeys(f *fixture) {
	f.send("PUT", "/key", "", "x-amz-tagging: name=a%1B").expect("400 InvalidTag")
	f.send("PUT", "?tagging", "<Tagging><TagSet><Tag><Key>&#x1;</Key><Value/></Tag></TagSet></Tagging>").expect("400 MalformedXML")
}
