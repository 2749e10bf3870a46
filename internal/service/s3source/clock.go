package s3source

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ringstore/internal/domain/object"
	gateway "ringstore/internal/service/s3"
)

// ReadClock implements importer.Source. A refusal of the request has a Date too.
func (s *Source) ReadClock() (object.ClockReading, error) {
	output, err := s.client.HeadBucket(context.Background(), &s3.HeadBucketInput{Bucket: s.bucket},
		s3.WithAPIOptions(smithyhttp.SetHeaderValue(gateway.ClockHeader, "true")))
	if err == nil {
		reading, err := parseClock(awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header)
		if err != nil || !reading.IsTruncated || reading.VersionTime == 0 {
			return reading, err
		}
		date, err := s.boundClock(time.UnixMilli(reading.VersionTime))
		return makeTruncatedReading(date), err
	}
	status := getStatusCode(err)
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found && (status/100 == 4 || status == http.StatusNotImplemented) {
		return parseClock(failure.Response.Header)
	}
	return object.ClockReading{}, err
}

// parseClock prefers the header of ringstore, whose dates follow the clocks of its controllers.
func parseClock(headers http.Header) (reading object.ClockReading, _ error) {
	if text := headers.Get(gateway.ClockHeader); text != "" {
		err := json.Unmarshal([]byte(text), &reading)
		return reading, err
	}
	// Without a valid Date, the reading precedes every version.
	date, _ := http.ParseTime(headers.Get("date"))
	return makeTruncatedReading(date), nil
}

func makeTruncatedReading(date time.Time) object.ClockReading {
	now := max(date.UnixMilli(), 0)
	return object.ClockReading{VersionTime: now, ClusterTime: now, ReferenceTime: now, IsTruncated: true}
}
