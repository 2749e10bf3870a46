package s3

import (
	"fmt"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
)

func testPartNumberGaps(f *fixture) {
	upload := "/key?uploadId=" + f.send("POST", "/key?uploads", "").expect("200").joinElements("UploadId")
	contents := []string{strings.Repeat("a", object.MinPartSize), "last"}
	var parts strings.Builder
	for index, number := range []int{2, 7} {
		etag := f.send("PUT", fmt.Sprint(upload, "&partNumber=", number), contents[index]).expect("200").header.Get("ETag")
		fmt.Fprintf(&parts, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, etag)
	}
	f.send("POST", upload, "<CompleteMultipartUpload>"+parts.String()+"</CompleteMultipartUpload>").expect("200")
	marker := "0"
	for _, content := range contents {
		page := f.send("GET", "/key?attributes", "", "x-amz-object-attributes: ObjectParts", "x-amz-max-parts: 1",
			"x-amz-part-number-marker: "+marker).expect("200")
		number := page.joinElements("PartNumber")
		checkEqual(f, "bytes of part_number="+number, f.send("GET", "/key?partNumber="+number, "").expect("206").body, content)
		marker = page.joinElements("NextPartNumberMarker")
	}
}

func testAppendOnlyParts(f *fixture) {
	client := f.withNewKey(catalog.AccessKey{IsAppendOnly: true})
	f.send("PUT", "/source", "copied").expect("200")
	upload := "/key?uploadId=" + f.send("POST", "/key?uploads", "").expect("200").joinElements("UploadId")
	etag := f.send("PUT", upload+"&partNumber=1", "original").expect("200").header.Get("ETag")
	client.send("PUT", upload+"&partNumber=1", "replaced").expect(denied)
	client.send("PUT", upload+"&partNumber=1", "", copySourceHeader+": "+f.bucket+"/source").expect(denied)
	client.send("PUT", upload+"&partNumber=1", "original").expect("200")
	client.send("PUT", upload+"&partNumber=2", "added").expect("200")
	f.send("PUT", "/key", "current").expect("200")
	client.send("PUT", upload+"&partNumber=3", "added").expect(denied)
	f.send("POST", upload, formatPartList(etag)).expect("200")
	checkEqual(f, "body", f.send("GET", "/key", "").body, "original")
}
