package s3

import (
	"maps"
	"mime/multipart"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/s3/access"
	"ringstore/internal/testing/testutil"
)

const (
	denied            = "403 AccessDenied"
	corsConfiguration = "<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.test</AllowedOrigin><AllowedMethod>PUT</AllowedMethod>" +
		"<AllowedHeader>x-amz-*</AllowedHeader><ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>"
)

// putPolicy takes the members of statements that apply to everyone. BUCKET stands for the bucket's ARN.
func (f *fixture) putPolicy(statements ...string) {
	f.Helper()
	policy := `{"Statement":[{"Principal":"*",` + strings.Join(statements, `},{"Principal":"*",`) + `}]}`
	f.send("PUT", "?policy", strings.ReplaceAll(policy, "BUCKET", "arn:aws:s3:::"+f.bucket)).expect("204")
}

func (f *fixture) findBucketID() catalog.BucketID {
	return f.dependencies.Catalog.Current().FindBucketByName(f.bucket).ID
}

// fetchBucket returns the entry that reflects every committed change, which the gateway's cache may still lack.
func (f *fixture) fetchBucket() *catalog.Bucket {
	f.Helper()
	testutil.RequireNoError(f, f.dependencies.Catalog.Sync())
	return f.dependencies.Catalog.Current().FindBucketByName(f.bucket)
}

// checkOperationsDenied sends every operation on a bucket or object, or only those that write.
func (f *fixture) checkOperationsDenied(includesReads bool) {
	for _, o := range operations {
		target, found := map[resourceKind]string{bucketResource: "?", objectResource: "/key?"}[o.resource]
		if !found || o.action == access.CreateBucket || !includesReads && (o.method == "GET" || o.method == "HEAD") {
			continue
		}
		var headers []string
		if o.isCopy {
			headers = append(headers, copySourceHeader+": "+f.bucket+"/key")
		}
		checkEqual(f, "status of "+o.name, f.send(o.method, target+o.subresource, "", headers...).status, 403)
	}
}

func testTenantIsolation(f *fixture) {
	f.send("PUT", "/key", "content").expect("200")
	other := f.withNewTenant("other")
	other.checkOperationsDenied(true)
	f.withKey(catalog.AccessKey{}).checkOperationsDenied(true)
	checkEqual(f, "buckets", other.withBucket("").send("GET", "", "").expect("200").joinElements("Name"), "")
	other = other.withBucket("isolation-other")
	other.send("PUT", "", "").expect("200")
	other.send("PUT", "/copy", "", copySourceHeader+": isolation/key").expect(denied)
	other.send("PUT", other.createUpload("/copy")+"&partNumber=1", "", copySourceHeader+": isolation/key").expect(denied)
	other.send("GET", "/../isolation/key", "").expect("404 NoSuchKey")
}

func testKeyScopes(f *fixture) {
	f.send("PUT", "/key", "content").expect("200")
	second := f.withBucket("key-scopes-2")
	second.send("PUT", "", "").expect("200")
	readOnly, scoped := controlapi.GenerateAccessKey(f.key.Tenant), controlapi.GenerateAccessKey(f.key.Tenant)
	readOnly.IsReadOnly, scoped.Buckets = true, []catalog.BucketID{f.findBucketID()}
	for _, key := range []catalog.AccessKey{readOnly, scoped} {
		f.administer(controlapi.AdminChange{CreateAccessKey: &key})
		f.withKey(key).send("GET", "/key", "").expect("200")
		f.withKey(key).withBucket("key-scopes-3").send("PUT", "", "").expect(denied)
	}
	f.withKey(readOnly).checkOperationsDenied(false)
	second.withKey(scoped).checkOperationsDenied(true)
	f.withKey(scoped).send("PUT", "/key", "new").expect("200")
	checkEqual(f, "buckets", f.withKey(scoped).withBucket("").send("GET", "", "").joinElements("Name"), f.bucket)
}

func testRevocationDuringUpload(f *fixture) {
	key := controlapi.GenerateAccessKey(f.key.Tenant)
	f.administer(controlapi.AdminChange{CreateAccessKey: &key})
	upload := f.withKey(key).startUpload("/key", 1)
	f.administer(controlapi.AdminChange{RevokeAccessKey: key.ID})
	upload.write("x")
	upload.readReply().expect("403 InvalidAccessKeyId")

	upload = f.startUpload("/key", 1)
	f.putPolicy(`"Effect":"Deny","Action":"s3:PutObject","Resource":"*"`)
	upload.write("x")
	upload.readReply().expect(denied)
	f.checkBucketEmpty()
}

func testPolicy(f *fixture) {
	const tagging = "<Tagging><TagSet><Tag><Key>state</Key><Value>released</Value></Tag></TagSet></Tagging>"
	anonymous := f.withKey(catalog.AccessKey{})
	f.send("PUT", "/released", "content", "x-amz-tagging: state=released").expect("200")
	f.send("PUT", "/draft", "content").expect("200")
	f.putPolicy(
		`"Effect":"Allow","Action":["s3:GetObject","s3:DeleteObjectTagging"],"Resource":"*","Condition":{"StringEquals":{"s3:ExistingObjectTag/state":"released"}}`,
		`"Effect":"Allow","Action":["s3:PutObject","s3:DeleteObject"],"Resource":"BUCKET/inbox/*","Condition":{"IpAddress":{"aws:SourceIp":"127.0.0.0/8"}}`,
		`"Effect":"Allow","Action":"s3:ListBucket","Resource":"BUCKET","Condition":{"StringLike":{"s3:prefix":"inbox/*"}}`,
		`"Effect":"Deny","Action":"s3:PutObjectTagging","Resource":"*","Condition":{"StringEquals":{"s3:RequestObjectTag/state":"released"}}`)
	anonymous.send("GET", "/released", "").expect("200")
	anonymous.send("GET", "/draft", "", "if-none-match: *").expect(denied)
	anonymous.send("GET", "/absent", "").expect(denied)
	anonymous.send("GET", "/inbox/absent", "").expect("404 NoSuchKey")
	anonymous.send("PUT", "/inbox/a", "", copySourceHeader+": policy/draft").expect(denied)
	anonymous.send("PUT", "/inbox/a", "", copySourceHeader+": policy/released", taggingDirectiveHeader+": REPLACE").expect("200")
	anonymous.send("PUT", "/inbox/a", "content", "x-amz-acl: public-read").expect(denied)
	anonymous.send("PUT", "/inbox/a", "content").expect("200")
	anonymous.send("GET", "/inbox/a", "").expect(denied)
	anonymous.send("GET", "", "").expect(denied)
	anonymous.send("GET", "?prefix=inbox/", "").expect("200", "inbox/a")
	anonymous.send("POST", "?delete", "<Delete><Object><Key>inbox/a</Key></Object><Object><Key>draft</Key></Object></Delete>").
		expect("200", "<Deleted><Key>inbox/a<", "<Error><Key>draft</Key><Code>AccessDenied<")
	anonymous.send("PUT", "/draft?tagging", "<Tagging><TagSet/></Tagging>").expect(denied)
	anonymous.send("DELETE", "/draft?tagging", "").expect(denied)
	anonymous.send("DELETE", "/released?tagging", "").expect("204")
	anonymous.send("GET", "/released", "").expect(denied)
	f.send("PUT", "/draft?tagging", tagging).expect(denied)
	f.send("PUT", "/draft", "", "x-amz-tagging: state=released").expect(denied)

	f.putPolicy(`"Effect":"Deny","Action":"s3:*","Resource":"*","Condition":{"Bool":{"aws:SecureTransport":false}}`)
	f.send("GET", "/draft", "").expect(denied)
	f.startTLSServer()
	f.send("PUT", "/draft?tagging", tagging).expect("200")
	f.send("GET", "/draft?tagging", "").expect("200", "released")
}

func testACLs(f *fixture) {
	anonymous, partner := f.withKey(catalog.AccessKey{}), f.withNewTenant("partner")
	f.send("PUT", "/public", "content", "x-amz-acl: public-read").expect("200")
	f.send("PUT", "/copy", "", copySourceHeader+": acls/public").expect("200")
	anonymous.send("GET", "/public", "").expect("200", "content")
	for _, target := range []string{"", "/copy", "/absent", "/public?acl"} {
		anonymous.send("GET", target, "").expect(denied)
	}
	partner.send("PUT", "/copy?acl", "", "x-amz-acl: public-read").expect(denied)
	f.send("PUT", "/copy?acl", "", "x-amz-grant-write-acp: id="+partner.key.Tenant.String()).expect("200")
	partner.send("GET", "/copy", "").expect(denied)
	partner.send("PUT", "/copy?acl", f.send("GET", "/public?acl", "").body).expect("200")
	anonymous.send("GET", "/copy", "").expect("200")
	f.send("PUT", "/copy", "private again").expect("200")
	anonymous.send("GET", "/copy", "").expect(denied)

	f.send("PUT", "?acl", "", "x-amz-acl: public-read").expect("200")
	f.send("GET", "?policyStatus", "").expect("200", "true")
	anonymous.send("GET", "", "").expect("200")
	f.send("PUT", "?publicAccessBlock", "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls>"+
		"<IgnorePublicAcls>true</IgnorePublicAcls></PublicAccessBlockConfiguration>").expect("200")
	anonymous.send("GET", "", "").expect(denied)
	anonymous.send("GET", "/public", "").expect(denied)
	f.send("PUT", "/public", "", "x-amz-acl: public-read").expect(denied)
}

func testEffectiveACLs(f *fixture) {
	grants := []string{
		"x-amz-grant-read: uri=" + groupURIs[access.AllUsers], "x-amz-grant-read-acp: id=" + f.withNewTenant("partner").key.Tenant.String(),
	}
	getPermissions := func(target string) string { return f.send("GET", target, "").expect("200").joinElements("Permission") }
	f.send("PUT", "/key", "content").expect("200")
	privateACL := f.send("GET", "/key?acl", "").expect("200").body
	for _, target := range []string{"?acl", "/key?acl"} {
		f.send("PUT", target, "", grants...).expect("200")
		f.send("PUT", "?publicAccessBlock",
			"<PublicAccessBlockConfiguration><IgnorePublicAcls>true</IgnorePublicAcls></PublicAccessBlockConfiguration>").expect("200")
		checkEqual(f, "permissions of "+target+" under IgnorePublicAcls", getPermissions(target), "READ_ACP")
		f.send("DELETE", "?publicAccessBlock", "").expect("204")
		f.send("GET", target, "").expect("200", "AllUsers", "READ_ACP")
	}
	f.send("PUT", "?acl", "", "x-amz-grant-read: id="+f.key.Tenant.String()).expect("200")
	f.send("PUT", "?ownershipControls",
		"<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>").expect("200")
	for _, target := range []string{"?acl", "/key?acl"} {
		checkEqual(f, target+" under BucketOwnerEnforced", f.send("GET", target, "").expect("200").body, privateACL)
	}
	f.send("DELETE", "?ownershipControls", "").expect("204")
	f.send("GET", "/key?acl", "").expect("200", "AllUsers", "READ_ACP")
}

func testCORS(f *fixture) {
	const origin, allowOrigin, method = "https://app.example.test", "access-control-allow-origin", corsMethodHeader + ": PUT"
	browser := f.withKey(catalog.AccessKey{})
	browser.send("OPTIONS", "/key", "", "origin: "+origin, method).expect("403 AccessForbidden")
	f.send("PUT", "?cors", corsConfiguration).expect("200")
	browser.send("OPTIONS", "/key", "", "origin: "+origin, method, corsHeadersHeader+": X-Amz-Date, x-amz-acl").
		expect("200").expectHeader(allowOrigin, origin).expectHeader("access-control-max-age", "60")
	for _, headers := range [][]string{
		{"origin: " + origin + ".other.test", method}, {"origin: " + origin, corsMethodHeader + ": DELETE"},
		{"origin: " + origin, method, corsHeadersHeader + ": range"},
	} {
		browser.send("OPTIONS", "/key", "", headers...).expect("403 AccessForbidden").expectHeader(allowOrigin, "")
	}
	browser.send("PUT", "/key", "", "origin: "+origin).expect(denied).expectHeader(allowOrigin, origin)
	f.send("PUT", "/key", "", "origin: "+origin).expect("200").expectHeader("access-control-expose-headers", "ETag")
}

func testForms(f *fixture) {
	presigned, err := sdk.NewPresignClient(f.newSDKClient()).PresignPostObject(f.Context(),
		&sdk.PutObjectInput{Bucket: &f.bucket, Key: new("key")},
		func(options *sdk.PresignPostOptions) {
			options.Conditions = []any{[]any{"content-length-range", 2, 100000}, []any{"starts-with", "$Content-Type", "image/"}}
		})
	testutil.RequireNoError(f, err)
	postForm := func(content string, omittedCount int, changes map[string]string, headers ...string) *reply {
		fields := map[string]string{"Content-Type": "image/png"}
		maps.Copy(fields, presigned.Values)
		maps.Copy(fields, changes)
		var body strings.Builder
		writer := multipart.NewWriter(&body)
		for name, value := range fields {
			testutil.RequireNoError(f, writer.WriteField(name, value))
		}
		testutil.RequireNoError(f, writer.WriteField("file", content))
		testutil.RequireNoError(f, writer.Close())
		return f.withKey(catalog.AccessKey{}).send("POST", "", body.String()[:body.Len()-omittedCount],
			append(headers, "content-type: "+writer.FormDataContentType())...)
	}
	content := strings.Repeat("a", 100000)
	postForm("a", 0, nil).expect("400 EntityTooSmall")
	postForm(content+"a", 0, nil).expect("400 EntityTooLarge")
	postForm(content, 1000, nil).expect("400 IncompleteBody")
	postForm(content, 0, nil, "x-amz-acl: public-read").expect("501 NotImplemented")
	postForm(content, 0, map[string]string{"policy": "e30="}).expect("403 SignatureDoesNotMatch")
	for name, value := range map[string]string{"key": "other", "acl": "public-read", "Content-Type": "image/png,text/html"} {
		postForm(content, 0, map[string]string{name: value}).expect(denied)
	}
	f.checkBucketEmpty()
	postForm(content, 0, nil).expect("204")
	checkEqual(f, "body", f.send("GET", "/key", "").expectHeader("content-type", "image/png").body, content)
}

func TestBucketsInOneCacheSlotKeepTheirOwnRules(t *testing.T) {
	handler := NewHandler(Dependencies{})
	first := &catalog.Bucket{ID: 1, Tenant: 1, Revision: 5}
	sameSlot := &catalog.Bucket{ID: 1 + recentSharingCount, Tenant: 2, Revision: 5}
	changed := &catalog.Bucket{ID: 1, Tenant: 3, Revision: 6}
	for _, bucket := range []*catalog.Bucket{first, sameSlot, first, changed} {
		if found, err := handler.getSharing(bucket); err != nil || found.Owner != bucket.Tenant {
			t.Errorf("bucket_id=%d revision=%d: sharing=%+v error=%v, expected owner=%d", bucket.ID, bucket.Revision, found, err, bucket.Tenant)
		}
	}
}
