package telemetry

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

func fetchPath(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	AddHealthEndpoints(promhttp.Handler()).ServeHTTP(response, httptest.NewRequest("GET", path, nil))
	return response
}

func expectResponse(t *testing.T, path string, expectedStatus int, expectedText string) {
	t.Helper()
	if response := fetchPath(path); response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
		t.Errorf("GET %s = %d %.200q, expected %d with %q", path, response.Code, response.Body, expectedStatus, expectedText)
	}
}

func TestReadinessFollowsTheProcessLifecycle(t *testing.T) {
	readinessCheck.Store(nil)
	expectResponse(t, "/-/live", 200, "live")
	expectResponse(t, "/-/ready", 503, "starting")
	ctx, cancel := context.WithCancel(t.Context())
	err := errors.New("recovering")
	SetReadinessCheck(ctx, func() error { return err })
	expectResponse(t, "/-/ready", 503, "recovering")
	err = nil
	expectResponse(t, "/-/ready", 200, "ready")
	cancel()
	expectResponse(t, "/-/ready", 503, "stopping")
	expectResponse(t, "/-/live", 200, "live")
}

func TestSourceIsScrapedUntilUnregistered(t *testing.T) {
	unregister := RegisterSource(func(samples Samples) {
		node := samples.WithLabel("node", "a")
		first, second := node.WithLabel("device", "0"), node.WithLabel("device", "1")
		first.AddFlag("test_offline", "A flag.", true)
		second.AddFlag("test_offline", "A flag.", false)
		samples.AddCounter("test_total", "A counter.", 7)
	})
	expectResponse(t, "/metrics", 200, `ringstore_test_offline{device="0",node="a"} 1`)
	expectResponse(t, "/metrics", 200, `ringstore_test_offline{device="1",node="a"} 0`)
	expectResponse(t, "/metrics", 200, "# TYPE ringstore_test_total counter\nringstore_test_total 7")
	unregister()
	if strings.Contains(fetchPath("/metrics").Body.String(), "ringstore_test") {
		t.Error("the source is scraped after unregister")
	}
}
