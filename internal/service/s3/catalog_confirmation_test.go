package s3

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/replication/register"
	"ringstore/internal/transport/rpc"
)

// staleCatalog is the catalog of a gateway without controllers, and its empty records. It advances when a node refuses a read.
type staleCatalog struct {
	catalog.Source
	object.Records
	cached atomic.Pointer[catalog.Map]
	latest Catalog
	// replacement, if set, is the catalog of the nodes in place of latest.
	replacement      atomic.Pointer[catalog.Map]
	hasStoppedClocks atomic.Bool
}

func (c *staleCatalog) Current() *catalog.Map { return c.cached.Load() }

// HoldsCatalogLease is true after a pause in which the host's clocks have stopped.
func (c *staleCatalog) HoldsCatalogLease() bool { return c.hasStoppedClocks.Load() }

func (c *staleCatalog) MeasureBucketAge(id catalog.BucketID) time.Duration {
	return c.latest.MeasureBucketAge(id)
}

func (c *staleCatalog) Sync() error { return errors.New("no controller is reachable") }

func (c *staleCatalog) Read(key catalog.Key, options register.ReadOptions) (result register.ReadResult, _ error) {
	latest := cmp.Or(c.replacement.Load(), c.latest.Current())
	access, accessErr := options.Authorizer.Authorize(c.Current())
	placement, placementErr := latest.Locate(key)
	if rpc.GetCode(latest.CheckKey(catalog.Route{Partition: placement.Partition}, key, access)) == rpc.CodeStaleMap {
		c.cached.Store(latest)
	}
	return result, errors.Join(accessErr, placementErr)
}

// withStaleGateway returns a client of a gateway that misses all later changes.
func (f *fixture) withStaleGateway() *fixture {
	client, stale := *f, &staleCatalog{Source: f.dependencies.Catalog.(catalog.Source), latest: f.dependencies.Catalog}
	stale.cached.Store(f.dependencies.Catalog.Current())
	client.dependencies.Catalog, client.dependencies.Objects = stale, object.NewService(catalog.Environment{Maps: stale}, stale, nil)
	client.startServer(ServerOptions{})
	return &client
}

func testRevocationAtStaleGateway(f *fixture) {
	user := f.withNewKey(catalog.AccessKey{})
	clients := map[string]*fixture{}
	for _, target := range []string{"", "?usage", f.bucket + "?acl", f.bucket + "?usage", f.bucket + "?location", f.bucket + "?versioning"} {
		clients[target] = user.withStaleGateway().withBucket("")
		clients[target].send("GET", target, "").expect("200")
	}
	f.administer(controlapi.AdminChange{RevokeAccessKey: user.key.ID})
	for target, client := range clients {
		client.send("GET", target, "").expect(revoked)
	}
}

func testPurgeCancelAtStaleGateway(f *fixture) {
	selector := &controlapi.PurgeSelector{Bucket: f.findBucketID()}
	f.administer(controlapi.AdminChange{OrderPurge: selector})
	f.send("GET", "/key", "").expect("404 NoSuchBucket")
	client := f.withStaleGateway()
	client.send("GET", "/key", "").expect("503 ServiceUnavailable")
	f.administer(controlapi.AdminChange{CancelPurge: selector})
	client.send("GET", "/key", "").expect("404 NoSuchKey")
}

func TestRequestOutlivesDroppedBucket(t *testing.T) {
	restored, dropped := catalogtest.NewMap(catalogtest.Options{}), &catalog.Bucket{ID: 1000, Tenant: 1000, Name: "dropped"}
	a := authorizer{requester: &requester{credential: anonymousCredential}, bucket: dropped}
	checkEqual(t, "code", object.GetCode(a.checkCatalog(restored)), object.CodeNoSuchBucket)
	checkEqual(t, "quotas", quotaChecker{target: &target{bucket: dropped}}.listQuotas(restored), [2]catalog.Quota{})
}

func testBucketListAtStaleGateway(f *fixture) {
	added := f.withBucket(f.bucket + "-added")
	checkChange := func(change func(), expected string) {
		f.Helper()
		clients := map[string]*fixture{"": f.withStaleGateway(), "?usage": f.withStaleGateway()}
		change()
		for target, client := range clients {
			checkEqual(f, "bucket names", client.withBucket("").send("GET", target, "").expect("200").joinElements("Name"), expected)
		}
	}
	checkChange(func() { added.send("PUT", "", "").expect("200") }, f.bucket+" "+added.bucket)
	selector := &controlapi.PurgeSelector{Bucket: added.findBucketID()}
	checkChange(func() { f.administer(controlapi.AdminChange{OrderPurge: selector}) }, f.bucket)
	checkChange(func() { f.administer(controlapi.AdminChange{CancelPurge: selector}) }, f.bucket+" "+added.bucket)
	checkChange(func() { added.send("DELETE", "", "").expect("204") }, f.bucket)
}

func testTenantQuotaAtStaleGateway(f *fixture) {
	f.administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Tenant: f.key.Tenant, Quota: catalog.Quota{MaxObjectCount: 1}}})
	client, added := f.withStaleGateway(), f.withBucket(f.bucket+"-added")
	added.send("PUT", "", "").expect("200")
	added.send("PUT", "/key", "content").expect("200")
	// Only a request that has passed the quota gets 100.
	client.sendHeaders("PUT", "/key", "Content-Length: 1", "expect: 100-continue").readReply().expect(quotaExceeded)
}

func testConfigurationAtStaleGateway(f *fixture) {
	const origin = "origin: http://example.test"
	// checkAnswer expects 503 in place of outcome after change.
	checkAnswer := func(outcome string, change func(), method, target, body string, headers ...string) {
		f.Helper()
		client := f.withStaleGateway()
		client.send(method, target, body, headers...).expect(outcome)
		change()
		client.send(method, target, body, headers...).expect("503 ServiceUnavailable")
	}
	makeDeletion := func(target string) func() { return func() { f.send("DELETE", target, "").expect("204") } }
	putCORS := func() {
		f.send("PUT", "?cors",
			"<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin></CORSRule></CORSConfiguration>").expect("200")
	}
	checkAnswer("200", putCORS, "GET", "?location", "", origin)
	checkAnswer("200", makeDeletion("?cors"), "OPTIONS", "/key", "", origin, "access-control-request-method: GET")
	f.send("PUT", "?publicAccessBlock",
		"<PublicAccessBlockConfiguration><BlockPublicPolicy>true</BlockPublicPolicy></PublicAccessBlockConfiguration>").expect("200")
	checkAnswer(denied, makeDeletion("?publicAccessBlock"), "PUT", "?policy",
		`{"Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::`+f.bucket+`/*"}]}`)
	checkAnswer("409 InvalidBucketState", func() {
		f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	}, "PUT", "?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
	successor := f.withNewTenant("successor")
	client := successor.withStaleGateway()
	expectedOwner := expectedOwnerHeader + ": " + successor.key.Tenant.String()
	client.send("GET", "/key", "", expectedOwner).expect(denied)
	f.send("DELETE", "", "").expect("204")
	successor.send("PUT", "", "").expect("200")
	client.send("GET", "/key", "", expectedOwner).expect("503 ServiceUnavailable")
}

func testDenialAfterStoppedClocks(f *fixture) {
	f.putPolicy(`"Effect":"Deny","Action":"s3:GetObject","Resource":"BUCKET/key"`)
	client := f.withStaleGateway()
	client.dependencies.Catalog.(*staleCatalog).hasStoppedClocks.Store(true)
	client.send("GET", "/key", "").expect(denied)
	f.send("DELETE", "?policy", "").expect("204")
	client.send("GET", "/key", "").expect("503 ServiceUnavailable")
	client.send("GET", "/key", "").expect("404 NoSuchKey")
}

func testDenialAtStaleGateway(f *fixture) {
	for _, request := range [][3]string{{"GET", "/key", ""}, {"POST", "?delete", formatDeletion("key")}} {
		f.putPolicy(`"Effect":"Deny","Action":["s3:GetObject","s3:DeleteObject"],"Resource":"BUCKET/key"`)
		client := f.withStaleGateway()
		client.send("GET", "/key", "").expect(denied)
		f.send("DELETE", "?policy", "").expect("204")
		client.send(request[0], request[1], request[2]).expect("503 ServiceUnavailable")
		client.send("GET", "/key", "").expect("404 NoSuchKey")
	}
}

func testAbsenceAtStaleGateway(f *fixture) {
	const allowAll = `"Effect":"Allow","Action":"s3:*","Resource":"*"`
	for _, client := range []fixture{*f, *f.withNewTenant("guest")} {
		for _, request := range [][]string{{"DELETE", "/absent", "if-match: *"}, {"GET", "/absent"}, {"DELETE", "/absent?tagging"}} {
			for deniedAction, expected := range map[string]string{"ListBucket": "503 ServiceUnavailable", "PutObject": "404 NoSuchKey"} {
				f.putPolicy(allowAll)
				delayed := &laggingCatalog{Catalog: f.dependencies.Catalog}
				delayed.first.Store(f.dependencies.Catalog.Current())
				client.dependencies.Catalog = delayed
				client.startServer(ServerOptions{})
				f.putPolicy(allowAll, `"Effect":"Deny","Resource":"*","Action":"s3:`+deniedAction+`"`)
				client.send(request[0], request[1], "", request[2:]...).expect(expected)
			}
		}
	}
}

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

func testEncryptionAtStaleGateway(f *fixture) {
	f.send("PUT", "?encryption", fmt.Sprintf(encryptionDocumentFormat, aesAlgorithm)).expect("200")
	// These gateways have no keys, so the default refuses their writes.
	clients := map[string]*fixture{"PUT /key": f.withStaleGateway(), "POST /key?uploads": f.withStaleGateway()}
	checkOutcomes := func(expected string) {
		for request, client := range clients {
			method, target, _ := strings.Cut(request, " ")
			client.send(method, target, "").expect(expected)
		}
	}
	checkOutcomes("501 NotImplemented")
	f.send("DELETE", "?encryption", "").expect("204")
	checkOutcomes("503 ServiceUnavailable")
}

func testImportAtStaleGateway(f *fixture) {
	const importedID = "3HL4kqtJvjVBH40Nrjfkd"
	source := f.withBucket(f.bucket + "-source")
	source.send("PUT", "", "").expect("200")
	checkRequest := func(send func(client *fixture) *reply) {
		client := f.withStaleGateway()
		checkEqual(f, "code without an import", send(client).joinElements("Code"), "InvalidArgument")
		stale := client.dependencies.Catalog.(*staleCatalog)
		stale.replacement.Store(catalogtest.UpdateBucket(stale.Current(), source.findBucketID(), func(bucket *catalog.Bucket) {
			bucket.Import = &catalog.Import{}
		}))
		checkEqual(f, "code after an import", send(client).joinElements("Code"), "NoSuchVersion")
	}
	checkRequest(func(client *fixture) *reply {
		return client.withBucket(source.bucket).send("GET", "/key?versionId="+importedID, "")
	})
	checkRequest(func(client *fixture) *reply {
		return client.send("PUT", "/copy", "", copySourceHeader+": "+source.bucket+"/key?versionId="+importedID)
	})
}
