package s3

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/controlapi"
	"ringstore/internal/service/notification"
	"ringstore/internal/testing/testutil"
)

// addWebhook adds a target of the tenant of f. listRecords returns its events in order of sequencer.
func (f *fixture) addWebhook(name string) (arn string, listRecords func() []notification.Record) {
	var mutex sync.Mutex
	records := map[string]notification.Record{}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var message notification.Message
		checkEqual(f, "error of the message", json.NewDecoder(request.Body).Decode(&message), nil)
		mutex.Lock()
		defer mutex.Unlock()
		for _, record := range message.Records {
			records[record.S3.Object.Sequencer] = record
		}
	}))
	f.Cleanup(receiver.Close)
	address := notification.Address{WebhookURL: receiver.URL}
	f.administer(controlapi.AdminChange{PutTarget: &catalog.Target{
		Name: name, Tenants: []catalog.TenantID{f.key.Tenant}, Credential: address.MakeCredential(), MaxBacklog: 100, BatchSize: 2,
	}})
	return "arn:aws:sqs:us-east-1:ringstore:" + name, func() (sorted []notification.Record) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, sequencer := range slices.Sorted(maps.Keys(records)) {
			sorted = append(sorted, records[sequencer])
		}
		return sorted
	}
}

func formatQueueRule(arn, contents string) string {
	return "<QueueConfiguration><Queue>" + arn + "</Queue>" + contents + "</QueueConfiguration>"
}

// formatKeyFilter takes rules of the form NAME=VALUE.
func formatKeyFilter(rules ...string) string {
	for index, rule := range rules {
		rules[index] = "<FilterRule><Name>" + strings.Replace(rule, "=", "</Name><Value>", 1) + "</Value></FilterRule>"
	}
	return "<Filter><S3Key>" + strings.Join(rules, "") + "</S3Key></Filter>"
}

func (f *fixture) putNotificationRules(rules ...string) *reply {
	return f.send("PUT", "?notification", "<NotificationConfiguration>"+strings.Join(rules, "")+"</NotificationConfiguration>")
}

func testNotificationRules(f *fixture) {
	const created, invalid = "<Event>s3:ObjectCreated:*</Event>", "400 InvalidArgument"
	other := f.withNewTenant("other")
	arn, _ := f.addWebhook("own")
	foreignARN, _ := other.addWebhook("foreign")
	other.putNotificationRules(formatQueueRule(foreignARN, created)).expect(denied)
	for _, refused := range []string{foreignARN, arn + "-absent", "own", f.endpoint} {
		f.putNotificationRules(formatQueueRule(refused, created)).expect(invalid, "names no target")
	}
	for _, contents := range []string{
		"<Event>s3:ObjectRestore:*</Event>", "<Event>s3:*</Event>", "<Event>ObjectCreated:Put</Event>", created + formatKeyFilter("infix=a"),
		created + formatKeyFilter("prefix=a", "Prefix=b"), created + "<Id>" + strings.Repeat("a", 256) + "</Id>",
	} {
		f.putNotificationRules(formatQueueRule(arn, contents)).expect(invalid)
	}
	f.putNotificationRules(formatQueueRule(arn, "")).expect("400 MalformedXML")
	f.putNotificationRules("<EventBridgeConfiguration/>").expect("501 NotImplemented")
	movies := created + formatKeyFilter("prefix=in/", "suffix=.mov")
	f.putNotificationRules(formatQueueRule(arn, movies), formatQueueRule(arn, "<Event>s3:ObjectCreated:Put</Event>")).expect(invalid, "overlap")

	topic := "<TopicConfiguration><Id>sound</Id><Topic>" + arn + "</Topic>" + created + formatKeyFilter("suffix=.wav") + "</TopicConfiguration>"
	f.putNotificationRules(formatQueueRule(arn, movies), topic).expect("200")
	f.send("GET", "?notification", "").expect("200", "</Id><Queue>"+arn+"</Queue>"+movies, topic)
	f.putNotificationRules().expect("200")
	checkEqual(f, "events without rules", f.send("GET", "?notification", "").expect("200").joinElements("Event"), "")
	f.putNotificationRules(topic).expect("200")
	setTenant := func(tenant catalog.TenantID) {
		id := f.dependencies.Catalog.Current().FindTargetByName("own").ID
		f.administer(controlapi.AdminChange{PutTarget: &catalog.Target{
			ID: id, Name: "own", Tenants: []catalog.TenantID{tenant}, MaxBacklog: 100, BatchSize: 2,
		}})
	}
	setTenant(other.key.Tenant)
	checkEqual(f, "events of a former tenant", f.send("GET", "?notification", "").expect("200").joinElements("Event"), "")
	setTenant(f.key.Tenant)
	f.send("GET", "?notification", "").expect("200", topic)
	f.administer(controlapi.AdminChange{RemoveTarget: "own"})
	checkEqual(f, "events without a target", f.send("GET", "?notification", "").expect("200").joinElements("Event"), "")
}

func testEventTypes(f *fixture) {
	const key = "/in/a%20b.mov"
	arn, listRecords := f.addWebhook("event-types")
	f.send("PUT", "?acl", "", "x-amz-acl: public-read-write").expect("200")
	f.send("PUT", key, "before the rule").expect("200")
	f.putNotificationRules(formatQueueRule(arn, "<Id>all</Id><Event>s3:ObjectCreated:*</Event><Event>s3:ObjectRemoved:*</Event>"+
		"<Event>s3:ObjectTagging:*</Event><Event>s3:ObjectAcl:Put</Event>"+formatKeyFilter("prefix=in/a+", "suffix=.mov"))).expect("200")
	f.send("PUT", "/out/a%20b.mov", "other").expect("200")
	f.send("PUT", "/in/a%20b.wav", "other").expect("200")
	put := f.send("PUT", key, "abc").expect("200")
	f.send("PUT", key, "refused", "if-none-match: *").expect("412 PreconditionFailed")
	f.send("PUT", key, "", "x-amz-copy-source: "+f.bucket+"/in/a%20b.wav").expect("200")
	f.send("PUT", key+"?tagging", "<Tagging><TagSet><Tag><Key>k</Key><Value>v</Value></Tag></TagSet></Tagging>").expect("200")
	f.send("DELETE", key+"?tagging", "").expect("204")
	f.send("PUT", key+"?acl", "", "x-amz-acl: public-read").expect("200")
	f.postForm(map[string]string{"key": "in/a b.mov"}, "name").expect("204")
	f.send("DELETE", key, "").expect("204")
	f.send("DELETE", key, "").expect("204")
	f.setVersioning("Enabled")
	f.send("DELETE", key, "").expect("204")
	expected := "ObjectCreated:Put ObjectCreated:Copy ObjectTagging:Put ObjectTagging:Delete ObjectAcl:Put ObjectCreated:Post " +
		"ObjectRemoved:Delete ObjectRemoved:DeleteMarkerCreated"

	// One command of DeleteObjects removes all versions of a page.
	const versionCount = 20
	for range versionCount {
		f.send("PUT", key, "").expect("200")
	}
	var deletions strings.Builder
	for _, version := range testutil.MustSucceed(f.newSDKClient().ListObjectVersions(f.Context(),
		&sdk.ListObjectVersionsInput{Bucket: &f.bucket, Prefix: new("in/a b.mov")})).Versions {
		fmt.Fprintf(&deletions, "<Object><Key>in/a b.mov</Key><VersionId>%s</VersionId></Object>", *version.VersionId)
	}
	f.send("POST", "?delete", "<Delete>"+deletions.String()+"</Delete>").expect("200")
	expected += strings.Repeat(" ObjectCreated:Put", versionCount) + strings.Repeat(" ObjectRemoved:Delete", versionCount)

	testutil.WaitUntil(f, time.Minute, "all events have arrived", func() bool { return len(listRecords()) >= len(strings.Fields(expected)) })
	var names []string
	for _, record := range listRecords() {
		names = append(names, record.EventName)
		checkEqual(f, "key, rule and address", record.S3.Object.Key+" "+record.S3.ConfigurationID+" "+record.RequestParameters.SourceIPAddress,
			"in/a+b.mov all 127.0.0.1")
	}
	checkEqual(f, "events", strings.Join(names, " "), expected)
	first := listRecords()[0]
	put.expectHeader("x-amz-request-id", first.ResponseElements.RequestID).expectHeader("etag", `"`+first.S3.Object.ETag+`"`)
	checkEqual(f, "size and principal", fmt.Sprint(*first.S3.Object.Size, " ", first.UserIdentity.PrincipalID), "3 "+f.key.Tenant.String())
}
