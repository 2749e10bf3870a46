package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

var (
	testName        = objectName{"bucket", "key"}
	testCredentials = aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}
)

func buildOperation(kind operationKind, digest string, result outcome) operation {
	built := operation{Kind: kind, objectName: testName, Digest: digest, ETag: digest, Outcome: result}
	if kind == kindListing && digest != absentDigest {
		built.ListedETags = map[string]string{testName.Key: digest}
	}
	return built
}

func buildSuccess(kind operationKind, digest string) operation {
	return buildOperation(kind, digest, outcomeSuccess)
}

func buildConditionalPut(requiredDigest, digest string, result outcome) operation {
	built := buildOperation(kindPut, digest, result)
	built.RequiredDigest = &requiredDigest
	return built
}

// buildHistory starts with a PUT of "a", and makes the operations sequential. An EndTime in the input is a duration.
func buildHistory(operations ...operation) *history {
	built := &history{}
	for index, current := range slices.Insert(operations, 0, buildSuccess(kindPut, "a")) {
		current.StartTime = int64(2 * index)
		current.EndTime += current.StartTime + 1
		built.addOperation(current)
	}
	return built
}

func buildConvergedHistory(finalDigest string, operations ...operation) *history {
	return buildHistory(append(operations, buildSuccess(kindFinalGet, finalDigest), buildSuccess(kindListing, finalDigest))...)
}

func TestEachCheckReportsItsViolation(t *testing.T) {
	putB, unknownPutB := buildSuccess(kindPut, "b"), buildOperation(kindPut, "b", outcomeUnknown)
	getA, getB, finalGetA := buildSuccess(kindGet, "a"), buildSuccess(kindGet, "b"), buildSuccess(kindFinalGet, "a")
	deletion, listingA := buildSuccess(kindDelete, absentDigest), buildSuccess(kindListing, "a")
	slowPutB, internalError, lateListing, extraKeyListing := putB, unknownPutB, listingA, buildSuccess(kindListing, "a")
	slowPutB.EndTime = 10
	internalError.ErrorCode = "500 InternalError"
	lateListing.EndTime = int64(61 * time.Second)
	extraKeyListing.ListedETags["other"] = "a"
	unversionedPut, failedRevocation := putB, buildOperation(kindChange, absentDigest, outcomeUnknown)
	unversionedPut.Variant, failedRevocation.Variant = variantVersioning, variantRevocation
	versionedPut := unversionedPut
	versionedPut.VersionID = "1"

	for name, test := range map[string]struct {
		expectedCheck string
		history       *history
	}{
		"concurrent write":           {"", buildConvergedHistory("b", slowPutB, getA, getB)},
		"unknown write applies late": {"", buildConvergedHistory("b", unknownPutB, getA)},
		"unknown write is dropped":   {"", buildConvergedHistory("a", unknownPutB)},
		"conditions are honored": {
			"", buildConvergedHistory("b", buildConditionalPut("a", "b", outcomeSuccess), buildConditionalPut("a", "c", outcomeConditionFailed)),
		},
		"lost object":           {checkDurability, buildConvergedHistory(absentDigest)},
		"lost multipart upload": {checkDurability, buildConvergedHistory("a", buildSuccess(kindMultipart, "b"))},
		"unreadable object": {
			checkDurability, buildHistory(buildOperation(kindFinalGet, "", outcomeUnknown), buildSuccess(kindListing, absentDigest)),
		},
		"stale read":              {checkLinearizability, buildConvergedHistory("b", putB, getA)},
		"revived object":          {checkLinearizability, buildConvergedHistory("a", deletion, getA)},
		"unknown write is undone": {checkLinearizability, buildConvergedHistory("a", unknownPutB, getB, getA)},
		"ignored If-Match":        {checkLinearizability, buildConvergedHistory("c", putB, buildConditionalPut("a", "c", outcomeSuccess))},
		"ignored If-None-Match": {
			checkLinearizability, buildConvergedHistory("b", buildConditionalPut(absentDigest, "b", outcomeUnknown), getB),
		},
		"wrong 412":                  {checkLinearizability, buildConvergedHistory("a", buildConditionalPut("a", "b", outcomeConditionFailed))},
		"mixed bytes":                {checkWholeBytes, buildConvergedHistory("b", putB, buildSuccess(kindGet, "ab"))},
		"malformed write succeeds":   {checkMalformed, buildConvergedHistory("a", buildSuccess(kindMalformed, "b"))},
		"malformed write is visible": {checkMalformed, buildConvergedHistory("b", buildOperation(kindMalformed, "b", outcomeUnknown))},
		"stale listing":              {checkListing, buildHistory(putB, buildSuccess(kindFinalGet, "b"), listingA)},
		"unlisted key":               {checkListing, buildHistory(finalGetA, buildSuccess(kindListing, absentDigest))},
		"listed key was not written": {checkListing, buildHistory(finalGetA, extraKeyListing)},
		"late listing":               {checkListing, buildHistory(finalGetA, lateListing)},
		"refused write is visible":   {checkRefusedWrite, buildConvergedHistory("b", buildOperation(kindPut, "b", outcomeRefused))},
		"internal error":             {checkErrorStatus, buildConvergedHistory("a", internalError)},
		"revoked key is refused":     {"", buildConvergedHistory("a", buildOperation(kindRevoked, "b", outcomeRefused))},
		"revoked key succeeds":       {checkRevocation, buildConvergedHistory("a", buildSuccess(kindRevoked, absentDigest))},
		"revoked write is visible":   {checkRevocation, buildConvergedHistory("b", buildOperation(kindRevoked, "b", outcomeUnknown))},
		"versioning is followed":     {"", buildConvergedHistory("b", versionedPut)},
		"versioning is ignored":      {checkVersioning, buildConvergedHistory("b", unversionedPut)},
		"no revocation succeeded":    {checkInconclusive, buildConvergedHistory("a", failedRevocation)},
		"no listing":                 {checkInconclusive, buildHistory(finalGetA)},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "history.jsonl")
			if err := test.history.writeFile(path); err != nil {
				t.Fatal(err)
			}
			loaded, err := readHistory(path)
			if err != nil {
				t.Fatal(err)
			}
			result := checkHistory(loaded, time.Minute)
			if actual := fmt.Sprint(slices.Sorted(maps.Keys(result.violations))); actual != "["+test.expectedCheck+"]" {
				t.Errorf("expected failed check %q, got %s", test.expectedCheck, result)
			}
		})
	}
}

func TestClientClassifiesEachResponseWithoutRetrying(t *testing.T) {
	for _, test := range []struct {
		status   int
		code     string
		expected outcome
	}{
		{http.StatusOK, "", outcomeSuccess},
		{http.StatusBadRequest, "BadDigest", outcomeRefused},
		{http.StatusNotFound, "NoSuchKey", outcomeConditionFailed},
		{http.StatusPreconditionFailed, "PreconditionFailed", outcomeConditionFailed},
		{http.StatusServiceUnavailable, "SlowDown", outcomeRefused},
		{http.StatusServiceUnavailable, "ServiceUnavailable", outcomeUnknown},
	} {
		requestCount := 0
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount++
			if actual := request.Header.Get("If-Match"); actual != "etag" {
				t.Errorf("expected If-Match=etag, got %q", actual)
			}
			writer.WriteHeader(test.status)
			if test.code != "" {
				_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", test.code)
			}
		}))
		result := newClient(server.URL, testCredentials).putObject(t.Context(), testName, []byte("body"), &condition{"digest", "etag"})
		server.Close()
		if result.Outcome != test.expected || requestCount != 1 {
			t.Errorf("code=%s: expected outcome=%s from 1 request, got %s from %d", test.code, test.expected, result.Outcome, requestCount)
		}
	}
}

func TestFinalReadsAvoidAnUnreachableEndpoint(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	server.Close()
	unreachable, other := newClient(server.URL, testCredentials), newClient(server.URL, testCredentials)
	if result := unreachable.getObject(t.Context(), kindGet, testName); result.Outcome != outcomeRefused {
		t.Fatalf("expected outcome=%s, got %+v", outcomeRefused, result)
	}
	reader := finalStateReader{clients: []*client{unreachable, other}}
	for range 100 {
		if reader.pickClient() == unreachable {
			t.Fatal("pickClient returned the unreachable endpoint")
		}
	}
}

func TestRecordingDetectsAServerThatDiscardsWrites(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", testCredentials.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", testCredentials.SecretAccessKey)
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	putSlots := make(chan struct{}, 600)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch {
		case request.URL.Query().Has("list-type"):
			_, _ = io.WriteString(writer, "<ListBucketResult><Contents><Key>deleted</Key><ETag>a</ETag></Contents></ListBucketResult>")
		case request.Method == http.MethodGet:
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case request.Method == http.MethodPut:
			select {
			case putSlots <- struct{}{}:
			default:
				stopLoad()
			}
		}
	}))
	defer server.Close()
	recorded, err := recordHistory(ctx, options{
		endpoints: []string{server.URL}, bucketSpecifications: []string{"bucket"}, workerCount: 4, maxObjectSize: 64,
	})
	if err != nil {
		t.Fatal(err)
	}
	result := checkHistory(recorded, time.Hour)
	for _, check := range []string{checkDurability, checkLinearizability, checkMalformed, checkListing} {
		if len(result.violations[check]) == 0 {
			t.Errorf("expected a violation of %q, got %s", check, result)
		}
	}
}

func TestProbesDetectAServerThatIgnoresConfigurationChanges(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
	}))
	defer server.Close()
	load := workload{
		options: options{maxObjectSize: 64, createKeyCommand: `echo {"access_key":"a","secret_key":"s"}`, revokeKeyCommand: "true"},
		clients: []*client{newClient(server.URL, testCredentials)}, buckets: []string{"bucket"}, history: &history{},
	}
	for expectedCheck, prepareChange := range map[string]func(context.Context) (configurationChange, error){
		checkVersioning: load.prepareVersioning, checkRevocation: load.prepareRevocation,
	} {
		ctx, stopChanges := context.WithCancel(t.Context())
		load.changeConfiguration(ctx, expectedCheck, func(ctx context.Context) (configurationChange, error) {
			change, err := prepareChange(ctx)
			return configurationChange{change.apply, func(ctx context.Context, target *client) {
				change.probe(ctx, target)
				stopChanges()
			}}, err
		})
		if result := checkHistory(load.history, time.Hour); len(result.violations[expectedCheck]) == 0 {
			t.Errorf("expected a violation of %q, got %s", expectedCheck, result)
		}
	}
}
