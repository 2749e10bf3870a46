package notification

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/cluster/catalog/catalogtest"
	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/event"
	"ringstore/internal/domain/stream"
	"ringstore/internal/testing/testutil"
)

var testMap, testBucket = catalogtest.AddBucket(catalogtest.NewMap(catalogtest.Options{NodeCount: 5, PartitionCount: 1}), catalogtest.Tenant,
	"footage", ring.Hot)

func makeEvent(sequencer byte) event.Event {
	return event.Event{
		Bucket: testBucket, Name: "day 1/ü+.mov", Sequencer: []byte{0, sequencer}, Type: event.CreatedByCopy, Time: 1_800_000_000_120,
		Request: event.Request{Tenant: 7, SourceIP: "192.0.2.1", ID: "REQUEST"}, Version: event.Version{ID: "v1", ETag: "abc"}, RuleID: "rule",
	}
}

func openConsumer(address Address) (stream.Consumer, error) {
	return NewOpener(nil)(&catalog.Target{Tenants: []catalog.TenantID{catalogtest.Tenant}, Credential: address.MakeCredential(), BatchSize: 10})
}

func TestMessageHasAmazonsStructure(t *testing.T) {
	const expectedText = `{"Records": [{
		"eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": "us-east-1", "eventTime": "2027-01-15T08:00:00.120Z",
		"eventName": "ObjectCreated:Copy", "userIdentity": {"principalId": "7"}, "requestParameters": {"sourceIPAddress": "192.0.2.1"},
		"responseElements": {"x-amz-request-id": "REQUEST", "x-amz-id-2": ""},
		"s3": {"s3SchemaVersion": "1.0", "configurationId": "rule",
			"bucket": {"name": "footage", "ownerIdentity": {"principalId": "1"}, "arn": "arn:aws:s3:::footage"},
			"object": {"key": "day+1/%C3%BC%2B.mov", "size": 0, "eTag": "abc", "versionId": "v1", "sequencer": "00AB"}}}]}`
	var actual, expected any
	testutil.RequireNoError(t, json.Unmarshal([]byte(expectedText), &expected))
	testutil.RequireNoError(t, json.Unmarshal(encodeEvents(testMap, []event.Event{makeEvent(0xab)}), &actual))
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("message=%v, expected %v", actual, expected)
	}
}

func TestGapNamesOnlyBucketsOfPermittedTenants(t *testing.T) {
	gap := stream.Gap{EventCount: 3, Buckets: []catalog.BucketID{testBucket}}
	for tenant, expected := range map[catalog.TenantID]string{catalogtest.Tenant: `"buckets":["footage"]`, 99: `"buckets":[]`} {
		if text := string(encodeGap(testMap, &catalog.Target{Tenants: []catalog.TenantID{tenant}}, gap)); !strings.Contains(text, expected) {
			t.Errorf("tenant_id=%d: message=%s lacks %s", tenant, text, expected)
		}
	}
}

func TestSignatureMatchesStandardWebhooksVector(t *testing.T) {
	const expected = "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="
	var address Address
	testutil.RequireNoError(t, address.SetSigningKey("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"))
	if actual := signMessage(address.SigningKey, "msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)); actual != expected {
		t.Errorf("signature=%s, expected %s", actual, expected)
	}
}

func TestAddressValidationOmitsCredentials(t *testing.T) {
	for _, testCase := range []struct {
		address          Address
		expectedEndpoint string
	}{
		{Address{WebhookURL: "https://user:hidden@receiver.test:8443/hidden?hidden"}, "https://receiver.test:8443"},
		{Address{NATSURLs: "nats://hidden@a.test,tls://b.test", Subject: "s3.events"}, "nats://a.test,tls://b.test s3.events"},
		{Address{WebhookURL: "ftp://receiver.test/hidden"}, ""},
		{Address{WebhookURL: "http:///hidden"}, ""},
		{Address{WebhookURL: "https://receiver.test", AuthorityPEM: "hidden"}, ""},
		{Address{NATSURLs: "nats://a.test", Subject: "s3.*"}, ""},
		{Address{NATSURLs: "nats://a.test,", Subject: "s3"}, ""},
	} {
		endpoint, err := testCase.address.DescribeEndpoint()
		if endpoint != testCase.expectedEndpoint || (err == nil) == (endpoint == "") || strings.Contains(fmt.Sprint(err), "hidden") {
			t.Errorf("address=%+v: endpoint=%q error=%v, expected %q", testCase.address, endpoint, err, testCase.expectedEndpoint)
		}
	}
}

func TestWebhookAcceptsOnlySuccessFromTrustedReceiver(t *testing.T) {
	var address Address
	var status atomic.Int64
	address.GenerateSigningKey()
	receiver := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, headers := testutil.MustSucceed(io.ReadAll(request.Body)), request.Header
		expected := signMessage(address.SigningKey, headers.Get("webhook-id"), headers.Get("webhook-timestamp"), body)
		if headers.Get("webhook-signature") != expected || request.URL.Path != "/hidden" {
			t.Errorf("path=%s headers=%v, expected the registered path and signature=%s", request.URL.Path, headers, expected)
		}
		writer.Header().Set("Location", "/redirected")
		writer.WriteHeader(int(status.Load()))
	}))
	defer receiver.Close()
	address.WebhookURL = receiver.URL + "/hidden"
	events := []event.Event{makeEvent(1)}
	err := testutil.MustSucceed(openConsumer(address)).DeliverEvents(testMap, events)
	if text := fmt.Sprint(err); !strings.Contains(text, "certificate") || strings.Contains(text, "hidden") {
		t.Errorf("error=%v, expected an untrusted certificate and no path", err)
	}
	address.AuthorityPEM = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: receiver.Certificate().Raw}))
	consumer := testutil.MustSucceed(openConsumer(address))
	defer consumer.Close()
	for code, isAccepted := range map[int64]bool{200: true, 204: true, 302: false, 307: false, 400: false, 503: false} {
		status.Store(code)
		if err := consumer.DeliverEvents(testMap, events); (err == nil) != isAccepted {
			t.Errorf("status=%d: error=%v, expected is_accepted=%v", code, err, isAccepted)
		}
	}
}

func startNATSServer(t *testing.T, port int, directory string) *server.Server {
	started := testutil.MustSucceed(server.NewServer(&server.Options{
		Host: "127.0.0.1", Port: port, JetStream: true, StoreDir: directory, Username: "user", Password: "hidden", NoSigs: true,
	}))
	started.Start()
	t.Cleanup(started.Shutdown)
	if !started.ReadyForConnections(time.Minute) {
		t.Fatal("the NATS server did not start")
	}
	return started
}

func TestJetStreamStoresEachEventOnceAcrossRestart(t *testing.T) {
	directory := t.TempDir()
	first := startNATSServer(t, server.RANDOM_PORT, directory)
	port := first.Addr().(*net.TCPAddr).Port
	address := Address{NATSURLs: fmt.Sprint("nats://user:hidden@127.0.0.1:", port), Subject: "s3.events"}
	connect := func() jetstream.JetStream {
		connection := testutil.MustSucceed(nats.Connect(address.NATSURLs, nats.NoReconnect()))
		t.Cleanup(connection.Close)
		return testutil.MustSucceed(jetstream.New(connection))
	}
	consumer, events := testutil.MustSucceed(openConsumer(address)), []event.Event{makeEvent(1), makeEvent(2), makeEvent(3)}
	if err := consumer.DeliverEvents(testMap, events); err == nil {
		t.Error("the delivery succeeded without a stream")
	}
	// The delivery ends at its first refusal. Its other messages must reach the server before the stream exists.
	testutil.RequireNoError(t, consumer.(*jetStream).publisher.Conn().FlushTimeout(time.Minute))
	testutil.MustSucceed(connect().CreateStream(t.Context(), jetstream.StreamConfig{Name: "S3", Subjects: []string{"s3.>"}}))
	testutil.RequireNoError(t, consumer.DeliverEvents(testMap, events[:2]))
	first.Shutdown()
	testutil.WaitUntil(t, time.Minute, "the connection is closed", consumer.(*jetStream).publisher.Conn().IsClosed)
	if err := consumer.DeliverEvents(testMap, events); err == nil {
		t.Error("the delivery succeeded without a server")
	}
	consumer.Close()

	startNATSServer(t, port, directory)
	consumer = testutil.MustSucceed(openConsumer(address))
	defer consumer.Close()
	testutil.RequireNoError(t, consumer.DeliverEvents(testMap, events))
	testutil.RequireNoError(t, consumer.DeliverGap(testMap, stream.Gap{ID: 1}))
	stored := testutil.MustSucceed(connect().Stream(t.Context(), "S3"))
	if count := stored.CachedInfo().State.Msgs; count != 4 {
		t.Fatalf("message_count=%d, expected 4", count)
	}
	for index, expected := range []string{`"0001"`, `"0002"`, `"0003"`, GapEventName} {
		if data := testutil.MustSucceed(stored.GetMsg(t.Context(), uint64(index+1))).Data; !strings.Contains(string(data), expected) {
			t.Errorf("message=%s lacks %s", data, expected)
		}
	}
}
