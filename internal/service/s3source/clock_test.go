package s3source

import (
	"net/http"
	"reflect"
	"testing"

	"ringstore/internal/cluster/catalog"
	"ringstore/internal/domain/object"
	gateway "ringstore/internal/service/s3"
)

func TestClockOfSourceIsRead(t *testing.T) {
	const date, stated = "Thu, 01 Jan 1970 00:00:05 GMT", `{"version_time":1,"cluster_time":2,"reference_time":3,"gaps":[{"Start":4,"End":5}]}`
	dated := object.ClockReading{VersionTime: 5000, ClusterTime: 5000, ReferenceTime: 5000, IsTruncated: true}
	for name, testCase := range map[string]struct {
		status      int
		date, clock string
		expected    object.ClockReading
		isFailure   bool
	}{
		"date":    {status: http.StatusOK, date: date, expected: dated},
		"refusal": {status: http.StatusForbidden, date: date, expected: dated},
		"no date": {status: http.StatusOK, expected: object.ClockReading{IsTruncated: true}},
		"outage":  {status: http.StatusBadGateway, date: date, isFailure: true},
		"ringstore": {status: http.StatusOK, date: date, clock: stated,
			expected: object.ClockReading{VersionTime: 1, ClusterTime: 2, ReferenceTime: 3, Gaps: catalog.TimeGaps{{Start: 4, End: 5}}}},
	} {
		source := startSource(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("date", testCase.date)
			if request.Header.Get(gateway.ClockHeader) != "" {
				writer.Header().Set(gateway.ClockHeader, testCase.clock)
			}
			writer.WriteHeader(testCase.status)
		})
		if reading, err := source.ReadClock(); (err != nil) != testCase.isFailure || !reflect.DeepEqual(reading, testCase.expected) {
			t.Errorf("case=%s reading=%+v error=%v, expected %+v", name, reading, err, testCase.expected)
		}
	}
}
