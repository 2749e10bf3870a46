package s3

import (
	"fmt"
	"strings"

	"ringstore/internal/base/encryption/encryptiontest"
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object/machine"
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
	created := f.send("POST", "/ruled?uploads", "").expect("200")
	if created.header.Get("x-amz-abort-rule-id") != "abort" || created.header.Get("x-amz-abort-date") == "" {
		f.Errorf("headers=%v, expected those of the abort rule", created.header)
	}

	for name, creator := range map[string]*fixture{"owner": f, "vendor": vendor, "anonymous": f.withKey(catalog.AccessKey{})} {
		expected := fmt.Sprintf("</UploadId><Initiator><ID>%d<", creator.key.Tenant)
		if name == "anonymous" {
			expected = "</UploadId><Owner>"
		}
		for _, target := range []string{creator.createUpload("/" + name), "?uploads&prefix=" + name} {
			if body := f.send("GET", target, "").expect("200").body; !strings.Contains(body, expected) {
				f.Errorf("target=%q returns %s, expected %s", target, body, expected)
			}
		}
	}

	const headerName = "content-disposition"
	header := headerName + ": " + strings.Repeat("a", machine.MaxHeadersSize-len(headerName))
	f.send("PUT", "/large", "", header).expect("200")
	vendor.send("POST", "/large?uploads", "", header, storageClassHeader+": STANDARD").expect("200")
	f.send("POST", "/large?uploads", "", header+"a").expect("400 MetadataTooLarge")

	const checksumHeader, checksumMode = "x-amz-checksum-crc64nvme", "x-amz-checksum-mode: ENABLED"
	f.uploadOnePart("/parts", nil, nil)
	expected := f.send("GET", "/parts", "", checksumMode).expect("200").header.Get(checksumHeader)
	if actual := f.send("GET", "/parts?partNumber=1", "", checksumMode).expect("206").header.Get(checksumHeader); actual == "" || actual != expected {
		f.Errorf("the only part has checksum=%q, expected %q", actual, expected)
	}
}
