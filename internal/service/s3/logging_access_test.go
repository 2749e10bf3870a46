package s3

import (
	"cmp"
	"strings"
	"sync/atomic"

	"ringstore/internal/cluster/catalog"
)

func testLogTargetScope(f *fixture) {
	target := f.createLogTarget("logs")
	outside := f.withNewKey(catalog.AccessKey{Buckets: []catalog.BucketID{f.findBucketID()}, MayConfigure: true})
	const allowLogging = `"Effect":"Allow","Action":"s3:PutBucketLogging","Resource":"*"`
	for _, requester := range []*fixture{outside, f.withSessionPolicy(allowLogging)} {
		requester.send("PUT", "?logging", formatLoggingStatus(target.bucket, "")).expect(denied)
		requester.send("PUT", "?logging", formatLoggingStatus("absent-log-target", "")).expect(denied)
	}
	inside := f.withNewKey(catalog.AccessKey{Buckets: []catalog.BucketID{f.findBucketID(), target.findBucketID()}, MayConfigure: true})
	inside.send("PUT", "?logging", formatLoggingStatus(target.bucket, "")).expect("200")
	session := f.withSessionPolicy(allowLogging, `"Effect":"Allow","Action":"s3:PutObject","Resource":"arn:aws:s3:::`+target.bucket+`/logs/*"`)
	session.send("PUT", "?logging", formatLoggingStatus(target.bucket, "")).expect("200")
}

func testLogHoldsNoSecret(f *fixture) {
	target, destination := f.createLogTarget("logs"), f.createLogTarget("destination")
	f.send("PUT", "?logging", formatLoggingStatus(target.bucket, "")).expect("200")
	anonymous, forged := f.withKey(catalog.AccessKey{}), destination.withKey(catalog.AccessKey{ID: f.key.ID, Secret: "wrong"})
	log := target.waitForLog(
		anonymous.send("GET", "/key%3FX-Amz-Signature=SECRET", ""),
		anonymous.send("GET", "/key?versionId=null%26X-Amz-Signature=SECRET", ""),
		f.send("GET", "/key?x-amz-server-side-encryption-customer-key=SECRET", "", "referer: https://host/key?Signature=SECRET"),
		destination.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/key%3FSignature=SECRET").expect("404 NoSuchKey"),
		forged.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/source").expect("403 SignatureDoesNotMatch"),
	)
	if strings.Contains(log, "SECRET") || !strings.Contains(log, "REST.COPY.OBJECT_GET source") {
		f.Errorf("expected the refused copy and no secret in:\n%s", log)
	}
}

func testConditionalWriteHidesAbsence(f *fixture) {
	f.send("PUT", "/source", "content").expect("200")
	session := f.withSessionPolicy(`"Effect":"Allow","Action":["s3:GetObject","s3:PutObject"],"Resource":"*"`)
	for requester, expected := range map[*fixture]string{f: "404 NoSuchKey", session: denied} {
		requester.send("PUT", "/absent", "content", `if-match: "0"`).expect(expected)
		requester.send("PUT", "/absent", "", `if-match: "0"`, copySourceHeader+": "+f.bucket+"/source").expect(expected)
	}
}

func testLoggedPartCopy(f *fixture) {
	target, destination := f.createLogTarget("logs"), f.createLogTarget("destination")
	f.send("PUT", "/source", "0123456789").expect("200")
	f.send("PUT", "?logging", formatLoggingStatus(target.bucket, "")).expect("200")
	log := target.waitForLog(destination.send("PUT", destination.createUpload("/copy")+"&partNumber=1", "",
		copySourceHeader+": "+f.bucket+"/source", "x-amz-copy-source-range: bytes=0-2").expect("200"))
	if !strings.Contains(log, `REST.COPY.PART_GET source "-" 200 - - - `) {
		f.Errorf("expected no object size in:\n%s", log)
	}
}

// frozenCatalog has frozen as its current Map, unless that is nil.
type frozenCatalog struct {
	Catalog
	frozen atomic.Pointer[catalog.Map]
}

func (c *frozenCatalog) Current() *catalog.Map { return cmp.Or(c.frozen.Load(), c.Catalog.Current()) }
func (c *frozenCatalog) HoldsCatalogLease() bool {
	return c.frozen.Load() == nil && c.Catalog.HoldsCatalogLease()
}

func (c *frozenCatalog) Sync() error {
	err := c.Catalog.Sync()
	c.frozen.Store(nil)
	return err
}

func testLoggingAtStaleGateway(f *fixture) {
	target, destination := f.createLogTarget("logs"), f.createLogTarget("destination")
	var forged [2]*fixture
	for index := range forged {
		maps := &frozenCatalog{Catalog: f.dependencies.Catalog}
		maps.frozen.Store(maps.Current())
		forged[index] = f.withKey(catalog.AccessKey{ID: f.key.ID, Secret: "wrong"})
		forged[index].dependencies.Catalog = maps
		forged[index].startServer(ServerOptions{})
	}
	f.send("PUT", "?logging", formatLoggingStatus(target.bucket, "")).expect("200")
	log := target.waitForLog(
		forged[0].send("GET", "/key", "").expect("403 SignatureDoesNotMatch"),
		forged[1].withBucket(destination.bucket).send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/key").expect("403 SignatureDoesNotMatch"),
	)
	for line := range strings.Lines(log) {
		if !strings.HasPrefix(line, f.key.Tenant.String()+" "+f.bucket+" [") {
			f.Errorf("line=%q, expected the owner and the name of the bucket first", line)
		}
	}
}
