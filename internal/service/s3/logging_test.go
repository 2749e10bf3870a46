package s3

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/accesslog"
	"ringstore/internal/testing/testutil"
)

const (
	logDeliveryTimeout = 3 * time.Minute
	disabledLogging    = "<BucketLoggingStatus/>"
	allowLogService    = `"Effect":"Allow","Principal":{"Service":"logging.s3.amazonaws.com"},"Action":"s3:PutObject","Resource":"BUCKET/logs/*"`
)

func formatLoggingStatus(targetBucket, otherElements string) string {
	return "<BucketLoggingStatus><LoggingEnabled><TargetBucket>" + targetBucket + "</TargetBucket><TargetPrefix>logs/</TargetPrefix>" +
		otherElements + "</LoggingEnabled></BucketLoggingStatus>"
}

func formatPartitioning(dateSource string) string {
	return "<TargetObjectKeyFormat><PartitionedPrefix><PartitionDateSource>" + dateSource +
		"</PartitionDateSource></PartitionedPrefix></TargetObjectKeyFormat>"
}

// sendStatements is putPolicy for statements that have their own principal.
func (f *fixture) sendStatements(statements ...string) *reply {
	policy := `{"Statement":[{` + strings.Join(statements, `},{`) + `}]}`
	return f.send("PUT", "?policy", strings.ReplaceAll(policy, "BUCKET", "arn:aws:s3:::"+f.bucket))
}

func (f *fixture) createLogTarget(suffix string) *fixture {
	target := f.withBucket(f.bucket + "-" + suffix)
	target.send("PUT", "", "").expect("200")
	target.sendStatements(allowLogService).expect("204")
	return target
}

// waitForLog returns the log objects in the bucket of f once they have a line for each of responses.
func (f *fixture) waitForLog(responses ...*reply) (log string) {
	testutil.WaitUntil(f, logDeliveryTimeout, "the delivery of the log", func() bool {
		log = ""
		for key := range strings.FieldsSeq(f.send("GET", "?prefix=logs/", "").expect("200").joinElements("Key")) {
			log += f.send("GET", "/"+key, "").expect("200").expectHeader("Content-Type", "text/plain").body
		}
		for _, response := range responses {
			if !strings.Contains(log, response.header.Get("x-amz-request-id")) {
				time.Sleep(time.Second)
				return false
			}
		}
		return true
	})
	return log
}

func testLoggingConfiguration(f *fixture) {
	target, other := f.createLogTarget("logs"), f.withNewTenant("other")
	valid := formatLoggingStatus(target.bucket, "")
	f.send("PUT", "?logging", valid).expect("200")
	f.send("GET", "?logging", "").expect("200", "<TargetBucket>"+target.bucket+"<", "<TargetPrefix>logs/<", "<SimplePrefix>")
	partitioned := formatLoggingStatus(target.bucket, formatPartitioning("DeliveryTime"))
	f.send("PUT", "?logging", partitioned).expect("200")

	locked := f.withBucket(f.bucket + "-locked")
	locked.send("PUT", "", "", "x-amz-bucket-object-lock-enabled: true").expect("200")
	locked.send("PUT", "?object-lock", "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"+
		"<Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>").expect("200")
	for _, name := range []string{"absent-log-target", other.createLogTarget("foreign").bucket, locked.bucket} {
		f.send("PUT", "?logging", formatLoggingStatus(name, "")).expect("400 InvalidTargetBucketForLogging")
	}
	grant := fmt.Sprintf("<TargetGrants><Grant><Grantee><ID>%d</ID></Grantee><Permission>READ</Permission></Grant></TargetGrants>", other.key.Tenant)
	f.send("PUT", "?logging", formatLoggingStatus(target.bucket, grant)).expect("501 NotImplemented")
	f.send("PUT", "?logging", formatLoggingStatus(target.bucket, formatPartitioning("Other"))).expect("400 MalformedXML")
	f.send("PUT", "?logging", strings.Replace(valid, "logs/", strings.Repeat("a", maxLogPrefixLength+1), 1)).expect("400 InvalidArgument")
	f.putPolicy(`"Effect":"Allow","Action":"s3:*","Resource":"BUCKET"`)
	other.send("PUT", "?logging", disabledLogging).expect(denied)
	f.send("GET", "?logging", "").expect("200", formatPartitioning("DeliveryTime"))

	f.send("PUT", "?logging", disabledLogging).expect("200")
	checkEqual(f, "TargetBucket", f.send("GET", "?logging", "").expect("200").joinElements("TargetBucket"), "")
}

func testDenyingLogTarget(f *fixture) {
	const denyWrites = `"Effect":"Deny","Principal":"*","Action":"s3:PutObject",`
	const denyOthers = denyWrites + `"Resource":"BUCKET/*","Condition":`
	target := f.createLogTarget("logs")
	partitioned := formatLoggingStatus(target.bucket, formatPartitioning("EventTime"))
	for statement, expected := range map[string]string{
		denyOthers + `{"NotIpAddress":{"aws:SourceIp":"10.0.0.0/8"}}`:              "400 InvalidTargetBucketForLogging",
		denyWrites + `"NotResource":"BUCKET/other/*"`:                              "400 InvalidTargetBucketForLogging",
		denyOthers + `{"Bool":{"aws:PrincipalIsAWSService":false}}`:                "200",
		denyWrites + `"NotResource":"BUCKET/logs/` + f.key.Tenant.String() + `/*"`: "200",
	} {
		target.sendStatements(statement).expect("204")
		f.send("PUT", "?logging", partitioned).expect(expected)
	}
	f.send("PUT", "?logging", disabledLogging).expect("200")
}

func testLoggedLines(f *fixture) {
	f.startTLSServer()
	target, vendor := f.createLogTarget("logs"), f.withNewTenant("vendor")
	vendorBucket := vendor.withBucket(f.bucket + "-vendor")
	vendorBucket.send("PUT", "", "").expect("200")
	forgedKey := f.key
	forgedKey.Secret = "wrong"
	type expectedLine struct {
		response *reply
		// pattern matches from the requester, with ID for the request ID.
		pattern string
	}
	enabling := f.send("PUT", "?logging", formatLoggingStatus(target.bucket, ""))
	upload := f.send("PUT", "/a%20b", "content", "x-amz-acl: authenticated-read")
	deletion := f.send("POST", "?delete", "<Delete><Object><Key>absent</Key></Object></Delete>")
	expectedLines := []expectedLine{
		{enabling, `OWNER ID REST.PUT.LOGGING_STATUS - "PUT /BUCKET\?logging=? HTTP/1.1" 200`},
		{upload, `OWNER ID REST.PUT.OBJECT a%20b "PUT /BUCKET/a%20b HTTP/1.1" 200 - - 7 \d+ - "-" "Go-\S+" - - SigV4 TLS_\S+ AuthHeader ` +
			`127.0.0.1:\d+ TLSv1.3 - Yes`},
		{deletion, `OWNER ID REST.POST.MULTI_OBJECT_DELETE - `}, {deletion, `OWNER ID BATCH.DELETE.OBJECT absent "-" 204 - `},
		{f.send("GET", "/a%20b", "", "range: bytes=0-1"), `OWNER ID REST.GET.OBJECT a%20b "[^"]+" 206 - 2 7 .* - -\n`},
		{f.withKey(forgedKey).send("GET", "/a%20b", ""), `- ID REST.GET.OBJECT a%20b "[^"]+" 403 SignatureDoesNotMatch `},
		{f.withKey(catalog.AccessKey{}).send("GET", "?list-type=2", ""), `- ID REST.GET.BUCKET - "[^"]+" 403 AccessDenied `},
		{vendorBucket.send("PUT", "/copy", "", copySourceHeader+": "+f.bucket+"/a%20b"), `VENDOR ID REST.COPY.OBJECT_GET a%20b "-" 200 - - 7 .* Yes`},
		{f.send("PUT", "?logging", disabledLogging), `OWNER ID REST.PUT.LOGGING_STATUS - "[^"]+" 200`},
	}
	after := f.send("PUT", "/after", "").expect("200")
	var responses []*reply
	for _, expected := range expectedLines {
		responses = append(responses, expected.response)
	}
	log := target.waitForLog(responses...)
	for _, expected := range expectedLines {
		pattern := strings.NewReplacer("OWNER", f.key.Tenant.String(), "VENDOR", vendor.key.Tenant.String(), "/BUCKET", "/"+f.bucket,
			"ID", expected.response.header.Get("x-amz-request-id")).Replace(`(?m)^OWNER ` + f.bucket + ` \[[^]]+\] 127.0.0.1 ` + expected.pattern)
		testutil.WaitUntil(f, logDeliveryTimeout, "a line that matches "+pattern, func() bool {
			// The lines of one request can be in two objects.
			return regexp.MustCompile(pattern).MatchString(log) || regexp.MustCompile(pattern).MatchString(target.waitForLog())
		})
	}
	for _, text := range []string{after.header.Get("x-amz-request-id"), vendorBucket.bucket} {
		checkEqual(f, "presence of "+text+" in the log", strings.Contains(log, text), false)
	}
}

func testLoggingToSourceBucket(f *fixture) {
	f.send("PUT", "?acl", "", "x-amz-acl: log-delivery-write").expect("200")
	f.send("GET", "?acl", "").expect("200", "groups/s3/LogDelivery")
	f.send("GET", "?policyStatus", "").expect("200", "<IsPublic>false<")
	refused := f.withKey(catalog.AccessKey{}).send("PUT", "/logs/key", "").expect(denied)
	f.waitForLog(f.send("PUT", "?logging", formatLoggingStatus(f.bucket, "")).expect("200"))
	log := f.waitForLog(f.send("HEAD", "", "").expect("200"))
	// The gateway selects the log after the response, so the refused write may have a line.
	checkEqual(f, "number of logged writes", strings.Count(log, "REST.PUT.OBJECT"), strings.Count(log, refused.header.Get("x-amz-request-id")))
}

func testLogPermissions(f *fixture) {
	const denyOthers = `"Effect":"Deny","Principal":"*","Action":"s3:PutObject","Resource":"BUCKET/*","Condition":`
	attemptCount := 0
	storeObject := func(logObject *accesslog.Object) (err error) {
		testutil.WaitUntil(f, logDeliveryTimeout, "a final result of the write", func() (isFinal bool) {
			isRetryable, storeErr := f.handler.storeLogObject(logObject)
			err = storeErr
			return !isRetryable
		})
		return err
	}
	checkDelivery := func(owner catalog.TenantID, expected object.Code) *accesslog.Object {
		f.Helper()
		attemptCount++
		logObject := &accesslog.Object{
			Destination: accesslog.Destination{Target: accesslog.Target{Bucket: f.bucket}, Tenant: owner, SourceName: "source"},
			Key:         fmt.Sprint("logs/", attemptCount), Content: []byte("line\n"), LostLineCount: 3,
		}
		checkEqual(f, "error code", object.GetCode(storeObject(logObject)), expected)
		f.send("HEAD", "/"+logObject.Key, "").expect(cmp.Or(map[object.Code]string{"": "200"}[expected], "404"))
		return logObject
	}
	formatCondition := func(arn, account string) string {
		return allowLogService + `,"Condition":{"ArnLike":{"aws:SourceArn":"` + arn + `"},"StringEquals":{"aws:SourceAccount":"` + account + `"}}`
	}
	owner, other := f.key.Tenant, f.withNewTenant("other")
	checkDelivery(owner, object.CodeAccessDenied)
	for _, testCase := range []struct {
		statements []string
		expected   object.Code
	}{
		{[]string{formatCondition("arn:aws:s3:::sour*", owner.String())}, ""},
		{[]string{formatCondition("arn:aws:s3:::other", owner.String())}, object.CodeAccessDenied},
		{[]string{formatCondition("arn:aws:s3:::source", other.key.Tenant.String())}, object.CodeAccessDenied},
		{[]string{strings.Replace(allowLogService, "logs/", "other/", 1)}, object.CodeAccessDenied},
		{[]string{allowLogService, denyOthers + `{"NotIpAddress":{"aws:SourceIp":"10.0.0.0/8"}}`}, object.CodeAccessDenied},
		{[]string{allowLogService, denyOthers + `{"Bool":{"aws:SecureTransport":false}}`}, ""},
		{[]string{allowLogService, denyOthers + `{"Bool":{"aws:PrincipalIsAWSService":false}}`}, ""},
		{[]string{allowLogService}, ""},
	} {
		f.sendStatements(testCase.statements...).expect("204")
		checkDelivery(owner, testCase.expected)
	}
	other.send("PUT", "/logs/key", "").expect(denied)
	f.withKey(catalog.AccessKey{}).send("PUT", "/logs/key", "").expect(denied)
	checkDelivery(other.key.Tenant, codeInvalidLogTarget)

	f.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").expect("200")
	repeated := checkDelivery(owner, "")
	versionID := f.send("GET", "/"+repeated.Key, "").expect("200", "line\n").expectHeader(lostLinesHeader, "3").header.Get(versionIDHeader)
	testutil.RequireNoError(f, storeObject(repeated))
	f.send("HEAD", "/"+repeated.Key, "").expectHeader(versionIDHeader, versionID)

	f.administer(controlapi.AdminChange{SetQuota: &controlapi.QuotaChange{Bucket: f.findBucketID(), Quota: catalog.Quota{MaxByteCount: 1}}})
	checkDelivery(owner, "QuotaExceeded")
}
