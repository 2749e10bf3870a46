package telemetry

import (
	"net/http"
	"strconv"
	"testing"
)

// Each source is replaced during the scrape, as that of a controller is after a quarantine.
func TestScrapeOmitsReplacementOfCollectedSource(t *testing.T) {
	for index := range 200 {
		collect := func(samples Samples) {
			samples.WithLabel("index", strconv.Itoa(index)).AddGauge("replaced", "Test gauge.", 1)
		}
		var unregister func()
		unregister = RegisterSource(func(samples Samples) {
			collect(samples)
			unregister()
			unregister = RegisterSource(collect)
		})
		t.Cleanup(func() { unregister() })
	}
	for range 2 {
		expectResponse(t, "/metrics", http.StatusOK, `ringstore_replaced{index="199"} 1`)
	}
}
