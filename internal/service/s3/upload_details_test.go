package s3

import (
	"fmt"
	"strings"

	"ringstore/internal/base/encryption/encryptiontest"
	"ringstore/internal/domain/object/machine"
	"ringstore/internal/testing/testutil"
)

func testRepeatedEncryptionHeader(f *fixture) {
	f.startServerWithKeyring(&encryptiontest.Keyring{Secret: "secret"})
	target, partList := f.prepareCompletion(requestedEncryption)
	f.send("POST", target, partList, encryptionHeader+": "+kmsAlgorithm).expect("400 InvalidArgument")
	f.send("POST", target, partList, requestedEncryption).expect("200")
}

func testUploadDetails(f *fixture) {
	vendor := f.withNewTenant("vendor")
	f.putPolicy(`"Effect":"Allow","Action":"s3:PutObject","Resource":"BUCKET/*"`)
	f.send("PUT", "?lifecycle", "<LifecycleConfiguration><Rule><ID>abort</ID><Filter/><Status>Enabled</Status><AbortIncompleteMultipartUpload>"+
		"<DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>").expect("200")
	created := vendor.send("POST", "/upload?uploads", "").expect("200")
	testutil.ExpectFailure(f, "CreateMultipartUpload omits the headers of an abort rule", created.header.Get("x-amz-abort-rule-id") == "")
	testutil.ExpectFailure(f, "an upload names the bucket's owner as its initiator",
		strings.Contains(f.send("GET", "?uploads", "").expect("200").body, fmt.Sprintf("<Initiator><ID>%d<", f.key.Tenant)))

	const headerName = "content-disposition"
	header := headerName + ": " + strings.Repeat("a", machine.MaxHeadersSize-len(headerName))
	f.send("PUT", "/large", "", header).expect("200")
	testutil.ExpectFailure(f, "CreateMultipartUpload refuses headers that PutObject accepts",
		strings.Contains(f.send("POST", "/large?uploads", "", header).body, "MetadataTooLarge"))

	f.uploadOnePart("/parts", nil, nil)
	part := f.send("GET", "/parts?partNumber=1", "", "x-amz-checksum-mode: ENABLED").expect("206")
	testutil.ExpectFailure(f, "a part that was sent without a checksum returns none", part.header.Get("x-amz-checksum-crc64nvme") == "")
}
