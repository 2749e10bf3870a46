package monitoring_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ringstore/internal/cluster/activity"
	"ringstore/internal/cluster/config"
	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

const (
	objectKey  = "a\"}\n{\"key\":\"b"
	encodedKey = "a%22}%0A{%22key%22:%22b"
	objectSize = 5_000_000
)

type accessLine struct {
	RequestID              string `json:"request_id"`
	AccessKey              string `json:"access_key"`
	Operation, Key, Result string
	Status                 int
	ReceivedBytes          int `json:"received_bytes"`
	SentBytes              int `json:"sent_bytes"`
}

// sendRequests writes, reads and deletes one object, and returns the expected lines of the access log.
func sendRequests(t *testing.T, description devcluster.Description, address string) []accessLine {
	client := devclustertest.NewS3Client(address, description.AccessKey, description.SecretKey, func(options *s3.Options) {
		options.RetryMaxAttempts = 1
	})
	bucket, key := new(devcluster.HotBucket), new(objectKey)
	written, err := client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: bucket, Key: key, Body: bytes.NewReader(make([]byte, objectSize)),
	})
	testutil.RequireNoError(t, err)
	read, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key})
	testutil.RequireNoError(t, err)
	defer read.Body.Close()
	_, err = io.Copy(io.Discard, read.Body)
	testutil.RequireNoError(t, err)
	deleted, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	testutil.RequireNoError(t, err)
	writeID, _ := middleware.GetRequestIDMetadata(written.ResultMetadata)
	readID, _ := middleware.GetRequestIDMetadata(read.ResultMetadata)
	deleteID, _ := middleware.GetRequestIDMetadata(deleted.ResultMetadata)
	return []accessLine{
		{writeID, description.AccessKey, "PutObject", encodedKey, "OK", 200, objectSize, 0},
		{readID, description.AccessKey, "GetObject", encodedKey, "OK", 200, 0, objectSize},
		{deleteID, description.AccessKey, "DeleteObject", encodedKey, "OK", 204, 0, 0},
	}
}

// checkRequestAccounting compares the access log, the metrics and the console's counts with the requests that it sends.
func checkRequestAccounting(t *testing.T, cluster *devcluster.Cluster, gateway config.Gateway) {
	expectedLines := sendRequests(t, cluster.Describe(), gateway.S3Address)
	refusal, err := fetchText(gateway.S3Address, "/hot/anonymous", 403)
	testutil.RequireNoError(t, err)
	_, requestID, _ := strings.Cut(refusal, "<RequestId>")
	requestID, _, _ = strings.Cut(requestID, "<")
	expectedLines = append(expectedLines, accessLine{requestID, "", "GetObject", "anonymous", "AccessDenied", 403, 0, len(refusal)})

	waitUntil(t, func() error {
		missingLines := slices.Clone(expectedLines)
		for text := range strings.Lines(readFile(t, gateway.AccessLogPath)) {
			var line accessLine
			if json.Unmarshal([]byte(text), &line) != nil || !slices.Contains(missingLines, line) {
				return fmt.Errorf("access log has line=%s, expected one of %+v", text, missingLines)
			}
			missingLines = slices.DeleteFunc(missingLines, func(missing accessLine) bool { return missing == line })
		}
		if len(missingLines) > 0 {
			return fmt.Errorf("access log lacks %+v", missingLines)
		}
		return nil
	})

	metrics, err := fetchText(gateway.MetricsAddress, "/metrics", 200)
	testutil.RequireNoError(t, err)
	for _, series := range []string{
		`requests_total{operation="GetObject",result="AccessDenied"} 1`, `request_duration_seconds_count{operation="GetObject"} 2`,
		"received_bytes_total 5e+06", "server_errors_total 0",
	} {
		if !strings.Contains(metrics, "\nringstore_s3_"+series+"\n") {
			t.Errorf("the gateway does not export ringstore_s3_%s", series)
		}
	}

	connection, err := cluster.Admin.Connect(t.Context())
	testutil.RequireNoError(t, err)
	waitUntil(t, func() error {
		var counts [activity.ClassCount]uint64
		reports, _ := activity.FetchReports(connection.Environment)
		for _, report := range reports {
			for class, latencies := range report.Traffic.Latencies {
				counts[class] += latencies.CountRequests()
			}
		}
		if expected := [activity.ClassCount]uint64{activity.ClassRead: 2, activity.ClassWrite: 1, activity.ClassDelete: 1}; counts != expected {
			return fmt.Errorf("the nodes report request_counts=%v, expected %v", counts, expected)
		}
		return nil
	})
}
