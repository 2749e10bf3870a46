package bench

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestReportIncludesTheNoOpProbe(t *testing.T) {
	const serverDelay = 30 * time.Millisecond
	store, options := startStore(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var probeCount atomic.Int64
	server := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/-/live" {
			store.ServeHTTP(writer, request)
			return
		}
		time.Sleep(serverDelay)
		if probeCount.Add(1) == 3 {
			cancel()
		}
	}))
	options.Endpoints, options.OperationCount, options.Rate, options.Warmup = []string{server.URL}, 0, 50, 0
	report, err := preloadGenerator(t, options).Run(ctx)
	testutil.RequireNoError(t, err)
	merged, err := MergeReports([]*Report{report})
	testutil.RequireNoError(t, err)
	if latency := merged.NoOpProbe; latency.P50Milliseconds < float64(serverDelay.Milliseconds()) ||
		!strings.Contains(merged.String(), "no-op") {
		t.Errorf("no_op_probe=%+v, expected a median of at least %v in:\n%v", latency, serverDelay, merged)
	}
}
