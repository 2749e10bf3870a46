package bench

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

var allOperations = strings.Join(operationNames[:operationUploadPart], ",")

func startServer(t *testing.T, handler http.Handler) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

// startStore returns a correct store and options for a short run against it.
func startStore(t *testing.T) (*fakeStore, Options) {
	store := &fakeStore{buckets: map[string]*fakeBucket{}}
	options := DefaultOptions()
	options.Endpoints, options.Tenants = []string{startServer(t, store).URL}, []Credentials{{"a", "secret-a"}}
	options.Duration, options.OperationCount, options.ConnectionCount, options.KeyCount = 0, 400, 8, 12
	options.ProbeTimeout, options.PartBytes = 30*time.Second, 5000
	return store, options
}

func preloadGenerator(t *testing.T, options Options) *Generator {
	t.Helper()
	g, err := New(options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, g.Prepare(t.Context()))
	_, err = g.Preload(t.Context())
	testutil.RequireNoError(t, err)
	return g
}

// runAndVerify fails the test on a wrong answer.
func runAndVerify(t *testing.T, g *Generator) *Report {
	t.Helper()
	report, err := g.Run(t.Context())
	testutil.RequireNoError(t, err)
	report.Verification, err = g.Verify(t.Context())
	testutil.RequireNoError(t, err)
	return report
}

func TestCorrectStorePassesEveryOperation(t *testing.T) {
	for _, payload := range payloadModes {
		t.Run(payload, func(t *testing.T) {
			store, options := startStore(t)
			options.Workload, options.Payload, options.Versioning, options.StrictList = allOperations, payload, true, true
			options.Sizes, options.PartBytes, options.KeyCount, options.ColdShare = "0=2,1-8KiB=20,64KiB,130KiB-150KiB", 70000, 220, 0.5
			options.Tenants = append(options.Tenants, Credentials{"b", "secret-b"})
			options.OperationCount = 800
			report := runAndVerify(t, preloadGenerator(t, options))
			if report.Total.SuccessCount != options.OperationCount || len(report.Operations) != int(operationTypeCount)*policyCount {
				t.Errorf("expected only successes, of every operation on both policies:\n%v", report)
			}
			if len(store.buckets) != 4 {
				t.Errorf("bucket_count=%d, expected 4", len(store.buckets))
			}
			for name, bucket := range store.buckets {
				if strings.HasPrefix(name, "cold-") != strings.Contains(bucket.configuration, ">cold<") || len(bucket.versions) == 0 {
					t.Errorf("bucket=%s has configuration=%q and key_count=%d", name, bucket.configuration, len(bucket.versions))
				}
			}
		})
	}
}

// newUnreliableWrites fails writes in each way that a correct store may.
func newUnreliableWrites() faults {
	writeCount := 0
	isWrite := func(request *http.Request) bool {
		return request.Method != http.MethodGet && request.Method != http.MethodHead
	}
	return faults{
		interceptRequest: func(writer http.ResponseWriter, request *http.Request) bool {
			if !isWrite(request) {
				return false
			}
			writeCount++
			switch writeCount % 10 {
			case 5:
				writeError(writer, http.StatusServiceUnavailable, "SlowDown", "")
			case 7:
				writeError(writer, http.StatusConflict, "OperationAborted", "")
			default:
				return false
			}
			return true
		},
		editResponse: func(response *httptest.ResponseRecorder, request *http.Request) {
			if isWrite(request) && writeCount%10 == 2 {
				response.Code = http.StatusInternalServerError
			} else if isWrite(request) && writeCount%10 == 9 {
				panic(http.ErrAbortHandler)
			}
		},
	}
}

func TestUnknownOutcomesOnOneKeyAreNotWrongAnswers(t *testing.T) {
	store, options := startStore(t)
	options.Workload, options.KeyDistribution, options.StrictList = "get=8,put=3,delete=2,range,list,copy,multipart,put-tagging,get-tagging",
		"single", true
	options.OperationCount, options.ConnectionCount, options.Sizes = 3000, 32, "0-6000"
	store.setFaults(newUnreliableWrites())
	g := preloadGenerator(t, options)
	report := runAndVerify(t, g)
	for _, kind := range []string{"503 SlowDown", "409 OperationAborted", "500", "connection"} {
		if report.LiveErrors[kind].Count == 0 || len(report.DeadEndpointErrors) > 0 {
			t.Errorf("expected live errors of kind=%q and no dead endpoint:\n%v", kind, report)
		}
	}

	path := filepath.Join(t.TempDir(), "state")
	testutil.RequireNoError(t, g.SaveState(path))
	options.OperationCount = 200
	resumed, err := LoadState(options, path)
	testutil.RequireNoError(t, err)
	runAndVerify(t, resumed)
}

func TestSavedStateRetainsPendingWrites(t *testing.T) {
	store, options := startStore(t)
	options.Workload = "put"
	g := preloadGenerator(t, options)
	store.setFaults(faults{editResponse: func(response *httptest.ResponseRecorder, _ *http.Request) { response.Code = 503 }})
	_, err := g.Run(t.Context())
	testutil.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "state")
	testutil.RequireNoError(t, g.SaveState(path))

	g, err = LoadState(options, path)
	testutil.RequireNoError(t, err)
	oldest, newest := faults{selectVersion: selectOldest}, faults{}
	for index, step := range []struct {
		injected    faults
		expectedErr error
	}{{oldest, nil}, {newest, nil}, {oldest, ErrWrongAnswer}} {
		store.setFaults(step.injected)
		if _, err := g.Verify(t.Context()); !errors.Is(err, step.expectedErr) {
			t.Errorf("step=%d: err=%v, expected %v", index, err, step.expectedErr)
		}
	}
}

func TestVerifyFailsForUnreadableKeys(t *testing.T) {
	store, options := startStore(t)
	options.RetryTimeout = 0
	g := preloadGenerator(t, options)
	// The body ends before its Content-Length, which a client can detect, so it is an error and not an answer.
	store.setFaults(editBody(func(body []byte) []byte { return body[:len(body)/2] }))
	if report, err := g.Verify(t.Context()); !hasErrorKind(err, "connection") || report.Total.SuccessCount > 0 {
		t.Errorf("err=%v, expected a connection error and no success:\n%v", err, report)
	}
}

func TestRunContinuesWithoutKilledAndPausedEndpoints(t *testing.T) {
	store, options := startStore(t)
	var isFailing atomic.Bool
	var killed *httptest.Server
	killed = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isFailing.Load() && request.URL.Path != "/" {
			killed.Listener.Close()
			panic(http.ErrAbortHandler)
		}
		store.ServeHTTP(writer, request)
	}))
	killed.Start()
	defer killed.Close()
	pauseContext, resumeServer := context.WithCancel(t.Context())
	usageContext, reportUsage := context.WithTimeout(t.Context(), time.Minute)
	defer reportUsage()
	paused := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if pauseContext.Err() != nil && request.URL.Path != "/" {
			reportUsage()
		} else if isFailing.Load() {
			<-pauseContext.Done()
		}
		store.ServeHTTP(writer, request)
	}))
	options.Endpoints, options.ProbeTimeout = append(options.Endpoints, killed.URL, paused.URL), 2*time.Second
	options.Rate = 1000
	g := preloadGenerator(t, options)

	isFailing.Store(true)
	report := runAndVerify(t, g)
	if total := report.Total; total.LiveErrorCount > 0 || total.DeadEndpointErrorCount < 2 ||
		total.DeadEndpointErrorCount > 2*int64(options.ConnectionCount) {
		t.Errorf("expected no live error, and at most one error per connection and dead endpoint:\n%v", report)
	}

	resumeServer()
	g.options.OperationCount = 0
	_, err := g.Run(usageContext)
	testutil.RequireNoError(t, err)
	if !errors.Is(usageContext.Err(), context.Canceled) {
		t.Error("the resumed endpoint received no request")
	}
}

func TestOpenLoopMeasuresFromTheScheduledTime(t *testing.T) {
	const stallDuration = 400 * time.Millisecond
	store, options := startStore(t)
	options.Rate, options.OperationCount, options.ConnectionCount = 1000, 100, 1
	g := preloadGenerator(t, options)
	stallOnce := sync.OnceFunc(func() { time.Sleep(stallDuration) })
	store.setFaults(faults{editResponse: func(*httptest.ResponseRecorder, *http.Request) { stallOnce() }})
	// All operations are due within 100 ms, so the one stall delays each by at least 300 ms.
	if report := runAndVerify(t, g); report.Total.P50Milliseconds < 300 || report.StartDelay.P50Milliseconds < 300 || report.UnsentCount != 0 {
		t.Errorf("expected a median of at least 300 ms:\n%v", report)
	}
	if report := runAndVerify(t, g); report.DurationSeconds < 0.09 {
		t.Errorf("100 operations at rate=1000 took %v s", report.DurationSeconds)
	}
}

func TestOpenLoopCountsUnsentOperations(t *testing.T) {
	_, options := startStore(t)
	options.Rate, options.Duration, options.OperationCount, options.ServerPIDs = 1e9, 125*time.Millisecond, 0, []int{os.Getpid(), 0}
	report := runAndVerify(t, preloadGenerator(t, options))
	if report.UnsentCount+report.Total.SuccessCount != 125e6 || report.UnsentCount == 0 {
		t.Errorf("expected 125,000,000 sent and unsent operations:\n%v", report)
	}
	if report.ServerCPU.MicrosecondsPerOperation <= 0 || report.GeneratorCPU.MicrosecondsPerOperation <= 0 {
		t.Errorf("server_cpu=%v generator_cpu=%v, expected positive values", report.ServerCPU, report.GeneratorCPU)
	}
}

func TestSmallOperationsOmitLargeObjects(t *testing.T) {
	_, options := startStore(t)
	options.Workload, options.Sizes, options.OperationCount = "get,put", "1KiB,65KiB", 200
	report := runAndVerify(t, preloadGenerator(t, options))
	merged, err := MergeReports([]*Report{report, report})
	testutil.RequireNoError(t, err)
	if len(merged.SmallOperations) != len(merged.Operations) {
		t.Fatalf("expected a small row for each operation:\n%v", merged)
	}
	for index, small := range merged.SmallOperations {
		all := merged.Operations[index]
		if small.ByteCount != small.SuccessCount<<10 || all.ByteCount-small.ByteCount != (all.SuccessCount-small.SuccessCount)*65<<10 ||
			small.P99Milliseconds == 0 {
			t.Errorf("row=%d of the small operations does not cover exactly the objects of 1 KiB:\n%v", index, merged)
		}
	}
}

func TestWarmupIsVerifiedButNotMeasured(t *testing.T) {
	store, options := startStore(t)
	options.Warmup = time.Hour
	g := preloadGenerator(t, options)
	store.setFaults(faults{selectVersion: selectOldest})
	if report, err := g.Run(t.Context()); !errors.Is(err, ErrWrongAnswer) || report.Total.SuccessCount != 0 {
		t.Errorf("err=%v, expected wrong answers and no measured success:\n%v", err, report)
	}
}

func TestTimeoutOfALiveEndpointIsALiveError(t *testing.T) {
	store, options := startStore(t)
	options.OperationCount, options.ConnectionCount = 1, 1
	g := preloadGenerator(t, options)
	g.options.RequestTimeout = 50 * time.Millisecond
	store.setFaults(faults{editResponse: func(*httptest.ResponseRecorder, *http.Request) { <-t.Context().Done() }})
	if report, err := g.Run(t.Context()); err != nil || report.LiveErrors["timeout"].Count != 1 {
		t.Errorf("err=%v, expected one timeout:\n%v", err, report)
	}
}
