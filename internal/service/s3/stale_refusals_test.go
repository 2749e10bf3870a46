package s3

import (
	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

func testRefusalsAtStaleGateway(f *fixture) {
	checkRefusal := func(user *fixture, refusal string, removeRestriction func(), method, target string, headers ...string) {
		client := user.withStaleGateway()
		client.send(method, target, "", headers...).expect(refusal)
		removeRestriction()
		client.send(method, target, "", headers...).expect("503 ServiceUnavailable")
	}
	putDocument := func(target, document string) func() {
		return func() { f.send("PUT", target, document).expect("200") }
	}
	checkRefusal(f, "403 AccessForbidden", putDocument("?cors",
		"<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin></CORSRule></CORSConfiguration>"),
		"OPTIONS", "/key", "origin: http://example.test", "access-control-request-method: GET")
	for _, setting := range [][3]string{
		{"?publicAccessBlock", denied, "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>"},
		{
			"?ownershipControls", "400 AccessControlListNotSupported",
			"<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>",
		},
	} {
		for _, target := range []string{"/key", "?acl"} {
			putDocument(setting[0], setting[2])()
			checkRefusal(f, setting[1], func() { f.send("DELETE", setting[0], "").expect("204") }, "PUT", target, "x-amz-acl: public-read")
		}
	}
	putDocument("?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")()
	checkRefusal(f.withNewKey(catalog.AccessKey{IsAppendOnly: true}), denied,
		putDocument("?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"), "PUT", "/key")
	for _, removal := range []controlapi.QuotaChange{{Bucket: f.findBucketID()}, {Tenant: f.key.Tenant}} {
		restriction := removal
		restriction.Quota.MaxByteCount = 1
		f.administer(controlapi.AdminChange{SetQuota: &restriction})
		client := f.withStaleGateway()
		client.send("PUT", "/key", "content").expect("403 QuotaExceeded")
		f.administer(controlapi.AdminChange{SetQuota: &removal})
		client.send("PUT", "/key", "content").expect("503 ServiceUnavailable")
	}
}

func testComparisonWithReplacedVersion(f *fixture) {
	f.putPolicy(`"Effect":"Allow","Action":"s3:PutObject","Resource":"*"`,
		`"Effect":"Allow","Action":"s3:GetObject","Resource":"*","Condition":{"StringEquals":{"s3:ExistingObjectTag/state":"released"}}`)
	var condition string
	for expected, client := range map[string]*fixture{"412 PreconditionFailed": f, "503 SlowDown": f.withNewTenant("guest")} {
		condition = "if-match: " + f.send("PUT", "/key", "content", "x-amz-tagging: state=released").expect("200").header.Get("ETag")
		upload := client.sendHeaders("PUT", "/key", "Content-Length: 1", "expect: 100-continue", condition)
		upload.readReply().expect("100")
		f.send("PUT", "/key", "replacement").expect("200")
		upload.write("x")
		upload.readReply().expect(expected)
		f.send("GET", "/key", "").expect("200", "replacement")
	}
	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	f.send("DELETE", "/key", "").expect("204")
	f.send("DELETE", "/key", "", condition).expect("412 PreconditionFailed")
	f.send("DELETE", "/absent", "", condition).expect("404 NoSuchKey")
}
