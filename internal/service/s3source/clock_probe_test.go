package s3source

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

func TestDateOfProxyIsBoundedByClockOfStore(t *testing.T) {
	storeTime := time.Unix(1_800_000_000, 5e8)
	for name, testCase := range map[string]struct {
		dateLead, expectedLead time.Duration
		expiredStatus          int
		maxRequestCount        int64
		isFailure              bool
	}{
		"no proxy":        {expiredStatus: http.StatusForbidden, maxRequestCount: 2},
		"1 s ahead":       {dateLead: time.Second, expiredStatus: http.StatusForbidden, maxRequestCount: 14},
		"5 minutes ahead": {dateLead: 5 * time.Minute, expiredStatus: http.StatusBadRequest, maxRequestCount: 14},
		"behind":          {dateLead: -time.Minute, expectedLead: -time.Minute, expiredStatus: http.StatusForbidden, maxRequestCount: 2},
		"ignored expiry":  {expiredStatus: http.StatusOK, maxRequestCount: 3},
		"outage":          {expiredStatus: http.StatusBadGateway, maxRequestCount: 2, isFailure: true},
	} {
		var requestCount atomic.Int64
		source := startSource(t, func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("date", storeTime.Add(testCase.dateLead).UTC().Format(http.TimeFormat))
			signedAt, err := time.Parse("20060102T150405Z", request.URL.Query().Get("X-Amz-Date"))
			seconds, _ := strconv.Atoi(request.URL.Query().Get("X-Amz-Expires"))
			if err == nil && storeTime.After(signedAt.Add(time.Duration(seconds)*time.Second)) {
				writer.WriteHeader(testCase.expiredStatus)
			}
		})
		reading, err := source.ReadClock()
		expected := makeTruncatedReading(storeTime.Add(testCase.expectedLead).Truncate(time.Second)).VersionTime
		if (err != nil) != testCase.isFailure || err == nil && reading.VersionTime != expected || requestCount.Load() > testCase.maxRequestCount {
			t.Errorf("case=%s reading=%+v error=%v request_count=%d, expected version_time=%d", name, reading, err, requestCount.Load(), expected)
		}
	}
}
