package s3

import (
	"mime/multipart"
	"strings"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/testing/testutil"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

func (f *fixture) postForm(fields map[string]string, filename string) *reply {
	var body strings.Builder
	writer := multipart.NewWriter(&body)
	for name, value := range fields {
		testutil.RequireNoError(f, writer.WriteField(name, value))
	}
	testutil.MustSucceed(writer.CreateFormFile("file", filename))
	testutil.RequireNoError(f, writer.Close())
	return f.withKey(catalog.AccessKey{}).send("POST", "", body.String(), "content-type: "+writer.FormDataContentType())
}

func (f *fixture) startIdleForm() *rawExchange {
	exchange := f.withKey(catalog.AccessKey{}).sendHeaders("POST", "", "Content-Length: 1000", "expect: 100-continue",
		"content-type: multipart/form-data; boundary=b")
	exchange.readReply().expect("100")
	return exchange
}

func testIdleFormsHoldNoPermit(f *fixture) {
	f.dependencies.Limits = admission.Limits{MaxRequests: 4}
	f.startServer(ServerOptions{})
	for range 3 {
		f.startIdleForm()
	}
	presigned := testutil.MustSucceed(sdk.NewPresignClient(f.newSDKClient()).PresignPostObject(f.Context(),
		&sdk.PutObjectInput{Bucket: &f.bucket, Key: new("key")}))
	f.postForm(presigned.Values, "name").expect("204")
}

func testConnectionLimit(f *fixture) {
	f.startServer(ServerOptions{MaxConnections: 3})
	upload, oldest := f.startUpload("/key", 1), f.startIdleForm()
	f.startIdleForm()
	f.send("HEAD", "", "").expect("200")
	checkEqual(f, "is the oldest idle connection closed without a response", discardResult(oldest.reader.Peek(1)) != nil, true)
	upload.write("x")
	upload.readReply().expect("200")
}

func testFormFilename(f *fixture) {
	f.send("PUT", "?acl", "", "x-amz-acl: public-read-write").expect("200")
	f.postForm(map[string]string{"key": "in/${filename}", "x-amz-meta-name": "${filename}"}, `C:\renders\clip.mov`).expect("204")
	f.send("HEAD", "/in/clip.mov", "").expect("200").expectHeader("x-amz-meta-name", "clip.mov")
	f.postForm(map[string]string{"key": strings.Repeat("${filename}", 1000)}, strings.Repeat("a", 15000)).expect("400 InvalidArgument")
}
