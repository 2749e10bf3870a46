package s3

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

func testACLSettingsAtCommit(f *fixture) {
	const publicACL = "x-amz-acl: public-read"
	for _, change := range []struct{ target, document, expected string }{
		{"?publicAccessBlock", "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>", denied},
		{"?ownershipControls", "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>",
			"400 AccessControlListNotSupported"},
	} {
		put := f.sendHeaders("PUT", "/key", "Content-Length: 1", "expect: 100-continue", publicACL)
		put.readReply().expect("100")
		upload := "/key?uploadId=" + f.send("POST", "/key?uploads", "", publicACL).expect("200").joinElements("UploadId")
		f.send("PUT", change.target, change.document).expect("200")
		put.write("x")
		put.readReply().expect(change.expected)
		etag := f.send("PUT", upload+"&partNumber=1", "x").expect("200").header.Get("ETag")
		f.send("POST", upload, formatPartList(etag)).expect(change.expected)
		f.send("GET", "/key", "").expect("404 NoSuchKey")
		f.send("DELETE", change.target, "").expect("204")
	}
}

func testQuotasAtCommit(f *fixture) {
	for _, change := range []controlapi.QuotaChange{{Bucket: f.findBucketID()}, {Tenant: f.key.Tenant}} {
		exceeding, fitting := f.startUpload("/exceeding", 6), f.startUpload("/fitting", 1)
		change.Quota = catalog.Quota{MaxByteCount: 5}
		f.administer(controlapi.AdminChange{SetQuota: &change})
		exceeding.write("123456")
		exceeding.readReply().expect(quotaExceeded)
		fitting.write("1")
		fitting.readReply().expect("200")
		f.send("GET", "/exceeding", "").expect("404 NoSuchKey")
		change.Quota = catalog.Quota{}
		f.administer(controlapi.AdminChange{SetQuota: &change})
	}
}
