package s3

import (
	"fmt"
	"slices"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
)

const (
	revoked      = "403 InvalidAccessKeyId"
	publicPolicy = `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"*"}}`
)

// withNewKey returns f with a new key of its tenant that has the restrictions of scope.
func (f *fixture) withNewKey(scope catalog.AccessKey) *fixture {
	generated := controlapi.GenerateAccessKey(f.key.Tenant)
	scope.ID, scope.Secret, scope.Tenant = generated.ID, generated.Secret, generated.Tenant
	f.administer(controlapi.AdminChange{CreateAccessKey: &scope})
	return f.withKey(scope)
}

// hookedController calls beforeChange after the gateway has authorized a change, and before it commits.
type hookedController struct {
	Controller
	beforeChange func(change controlapi.BucketChange)
}

func (h hookedController) ChangeBucket(change controlapi.BucketChange) (*controlapi.ChangeReply, error) {
	h.beforeChange(change)
	return h.Controller.ChangeBucket(change)
}

// withRevocation returns a client whose key is revoked just before the first change that isSelected accepts commits.
func (f *fixture) withRevocation(isSelected func(controlapi.BucketChange) bool) *fixture {
	client := f.withNewKey(catalog.AccessKey{})
	client.dependencies.Controller = hookedController{Controller: f.dependencies.Controller,
		beforeChange: func(change controlapi.BucketChange) {
			if isSelected(change) && f.dependencies.Catalog.Current().FindAccessKey(client.key.ID) != nil {
				f.administer(controlapi.AdminChange{RevokeAccessKey: client.key.ID})
			}
		}}
	client.startServer(ServerOptions{})
	return client
}

func testRevocationDuringConfiguration(f *fixture) {
	for target, document := range map[string]string{
		"?policy": publicPolicy,
		"?lifecycle": "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule>" +
			"</LifecycleConfiguration>",
		"-new": "<CreateBucketConfiguration/>",
	} {
		client := f.withNewKey(catalog.AccessKey{})
		request := client.startUpload(target, len(document))
		request.write(document[:len(document)-1])
		f.administer(controlapi.AdminChange{RevokeAccessKey: client.key.ID})
		request.write(document[len(document)-1:])
		request.readReply().expect(revoked)

		f.withRevocation(func(controlapi.BucketChange) bool { return true }).send("PUT", target, document).expect(revoked)
		checkEqual(f, "status of GET "+target, f.send("GET", target, "").status, 404)
	}

	// The revocation of another key only delays the change.
	other, request := f.withNewKey(catalog.AccessKey{}), f.startUpload("?policy", len(publicPolicy))
	f.administer(controlapi.AdminChange{RevokeAccessKey: other.key.ID})
	request.write(publicPolicy)
	request.readReply().expect("204")
}

func testRevocationDuringBucketDeletion(f *fixture) {
	for _, state := range []catalog.BucketState{catalog.BucketDeleting, catalog.BucketDeleted} {
		f.withRevocation(func(change controlapi.BucketChange) bool { return change.SetState.State == state }).send("DELETE",
			"", "").expect(revoked)
		checkEqual(f, "state", f.dependencies.Catalog.Current().FindBucket(f.findBucketID()).State, catalog.BucketActive)
	}
}

func testOnlyRootKeyIsExempt(f *fixture) {
	restricted, other := f.withNewKey(catalog.AccessKey{}), f.withNewKey(catalog.AccessKey{})
	for _, action := range []string{"s3:*", "s3:DeleteObject"} {
		other.send("PUT", "?policy", fmt.Sprintf(`{"Statement":{"Effect":"Deny","Principal":{"AWS":"arn:aws:iam::%d:user/%s"},`+
			`"Action":%q,"Resource":"*"}}`,
			f.key.Tenant, restricted.key.ID, action)).expect("204")
		restricted.send("DELETE", "?policy", "").expect(denied)
		restricted.send("PUT", "?policy", publicPolicy).expect(denied)
	}
	for _, root := range []*fixture{f, f.withNewKey(catalog.AccessKey{IsRoot: true})} {
		f.putPolicy(`"Effect":"Deny","Action":"s3:*","Resource":"*"`)
		other.send("GET", "?policy", "").expect(denied)
		root.send("GET", "", "").expect(denied)
		root.send("GET", "?policy", "").expect("200")
		root.send("DELETE", "?policy", "").expect("204")
	}
}

// checkWritesDenied sends every operation that changes a resource of kind, except those in permitted.
func (f *fixture) checkWritesDenied(kind resourceKind, permitted ...string) {
	for _, o := range operations {
		if o.resource == kind && o.action.IsWrite() && !o.isCopy && !slices.Contains(permitted, o.name) {
			target := map[resourceKind]string{bucketResource: "?", objectResource: "/key?"}[kind]
			checkEqual(f, "status of "+o.name, f.send(o.method, target+o.subresource, "").status, 403)
		}
	}
}

func testBucketKeys(f *fixture) {
	const bypass = bypassHeader + ": true"
	f = f.withLockedBucket()
	buckets := []catalog.BucketID{f.findBucketID()}
	plain := f.withNewKey(catalog.AccessKey{Buckets: buckets})
	configuring := f.withNewKey(catalog.AccessKey{Buckets: buckets, MayConfigure: true})
	bypassing := f.withNewKey(catalog.AccessKey{Buckets: buckets, MayBypassLocks: true})
	versionID := plain.send("PUT", "/key", "content", lockModeHeader+": GOVERNANCE", retainUntilHeader+": "+formatDateAfter(1)).
		expect("200").header.Get(versionIDHeader)
	plain.checkWritesDenied(bucketResource, "DeleteObjects")
	bypassing.checkWritesDenied(bucketResource, "DeleteObjects")
	configuring.send("PUT", "?policy", publicPolicy).expect("204")
	for _, client := range []*fixture{plain, configuring} {
		client.send("DELETE", "/key?versionId="+versionID, "", bypass).expect(denied)
		client.send("POST", "?delete", "<Delete><Object><Key>key</Key><VersionId>"+versionID+"</VersionId></Object></Delete>", bypass).
			expect("200", "AccessDenied")
		client.send("PUT", "/key?retention", "<Retention/>", bypass).expect(denied)
		client.send("PUT", "/key?retention", formatRetention("GOVERNANCE", formatDateAfter(2))).expect("200")
	}
	plain.send("PUT", "/key?legal-hold", formatLegalHold("ON")).expect("200")
	plain.send("PUT", "/key?legal-hold", formatLegalHold("OFF")).expect(denied)
	bypassing.send("PUT", "/key?legal-hold", formatLegalHold("OFF")).expect("200")
	bypassing.send("DELETE", "/key?versionId="+versionID, "", bypass).expect("204")
}

func testAppendOnlyKey(f *fixture) {
	client, source := f.withNewKey(catalog.AccessKey{IsAppendOnly: true}), copySourceHeader+": "+f.bucket+"/source"
	client.send("PUT", "/key", "original", "x-amz-tagging: a=b").expect("200")
	client.send("PUT", "/source", "other", "x-amz-tagging: a=b").expect("200")
	client.send("PUT", "/copy", "", source).expect("200")
	for key, partWriter := range map[string]*fixture{"/key": f, "/parts": client} {
		upload := client.createUpload(key)
		parts := formatPartList(partWriter.send("PUT", upload+"&partNumber=1", "other").expect("200").header.Get("etag"))
		client.send("POST", upload, parts).expect(map[string]string{"/key": denied, "/parts": "200"}[key])
	}
	client.send("DELETE", client.createUpload("/key"), "").expect("204")
	client.send("PUT", "/key", "other").expect(denied)
	client.send("PUT", "/key", "", source).expect(denied)
	client.send("PUT", "/key", "other", "if-match: *").expect(denied)
	client.send("PUT", "/key", "other", "if-none-match: *").expect("412 PreconditionFailed")
	client.checkWritesDenied(objectResource, "UploadPart", "CreateMultipartUpload", completeUploadName, "AbortMultipartUpload")
	client.checkWritesDenied(bucketResource)
	client.send("GET", "/key", "").expect("200", "original")

	// The null version is now behind a delete marker, and a write would replace it.
	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	client.send("PUT", "/key", "other").expect(denied)
	f.send("DELETE", "/key", "").expect("204")
	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>").expect("200")
	client.send("PUT", "/key", "other").expect(denied)
	client.send("GET", "/key?versionId=null", "").expect("200", "original")
}

func testPrefixKey(f *fixture) {
	client := f.withNewKey(catalog.AccessKey{Buckets: []catalog.BucketID{f.findBucketID()}, Prefixes: []string{"in/", "out/"}})
	for _, key := range []string{"/key", "/in", "/z"} {
		f.send("PUT", key, "content").expect("200")
	}
	client.send("HEAD", "", "").expect("200")
	client.send("PUT", "/in/a", "content").expect("200")
	client.send("PUT", "/out/a", "", copySourceHeader+": "+f.bucket+"/in/a").expect("200")
	client.send("PUT", "/out/a", "", copySourceHeader+": "+f.bucket+"/key").expect(denied)
	client.send("PUT", client.createUpload("/out/a")+"&partNumber=1", "", copySourceHeader+": "+f.bucket+"/key").expect(denied)
	for _, o := range operations {
		if o.resource == objectResource && !o.isCopy {
			checkEqual(f, "status of "+o.name, client.send(o.method, "/key?"+o.subresource, "").status, 403)
		}
	}
	client.checkWritesDenied(bucketResource, "DeleteObjects")
	for _, query := range []string{"?x-id=a", "?list-type=2", "?versions", "?uploads"} {
		client.send("GET", query, "").expect(denied)
		client.send("GET", query+"&prefix=in", "").expect(denied)
		checkEqual(f, "keys", client.send("GET", query+"&prefix=out/", "").expect("200").joinElements("Key"), "out/a")
	}
	checkEqual(f, "keys", client.send("GET", "?prefix=out/&marker=a", "").expect("200").joinElements("Key"), "out/a")
	client.send("POST", "?delete", "<Delete><Object><Key>in/a</Key></Object><Object><Key>key</Key></Object></Delete>").
		expect("200", "<Deleted><Key>in/a<", "<Error><Key>key</Key><Code>AccessDenied<")
}

func formatGrant(principal string) string {
	return `{"Statement":{"Effect":"Allow","Principal":{"AWS":"` + principal + `"},"Action":"s3:GetObject","Resource":"*"}}`
}

func testAbsentPrincipals(f *fixture) {
	partner := f.withNewTenant("partner").key
	for principal, expected := range map[string]string{
		"999999": "400 MalformedPolicy", partner.Tenant.String(): "204",
		fmt.Sprintf("arn:aws:iam::%d:user/%s", partner.Tenant, f.key.ID):   "400 MalformedPolicy",
		fmt.Sprintf("arn:aws:iam::%d:user/%s", partner.Tenant, partner.ID): "204",
	} {
		f.send("PUT", "?policy", formatGrant(principal)).expect(expected)
	}
}

func testUnvalidatedPolicies(f *fixture) {
	f.send("PUT", "/key", "content").expect("200")
	policy := `{"Statement":{"Effect":"Deny","Principal":"*","Action":"s3:DeleteObject","Resource":"arn:aws:s3:::` + f.bucket + `"}}`
	f.send("PUT", "?policy", policy).expect("400 MalformedPolicy")
	f.storeRawDocument(policyDocument, policy)
	checkEqual(f, "policy", f.send("GET", "?policy", "").body, policy)
	f.send("DELETE", "/key", "").expect(denied)
	f.send("GET", "/key", "").expect("200")

	partner := f.withNewTenant("partner")
	policy = formatGrant(partner.key.Tenant.String())
	f.storeRawDocument(policyDocument, policy)
	partner.send("GET", "/key", "").expect(denied)
	f.send("PUT", "?policy", policy).expect("204")
	checkEqual(f, "policy", f.send("GET", "?policy", "").body, policy)
	partner.send("GET", "/key", "").expect("200")
}
