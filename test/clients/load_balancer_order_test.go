//go:build clients

package clients_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"ringstore/internal/testing/testutil"
	"ringstore/internal/tools/devcluster"
	"ringstore/internal/tools/devcluster/devclustertest"
)

func formatFFmpegWrite(method, path, connectionHeader, body string) string {
	if body != "" {
		body = fmt.Sprintf("%x\r\n%s\r\n", len(body), body)
	}
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: h\r\nUser-Agent: Lavf/62.3.100\r\nConnection: %s\r\n"+
		"Transfer-Encoding: chunked\r\n\r\n%s0\r\n\r\n", method, path, connectionHeader, body)
}

func sendOnNewConnection(address, requests string) net.Conn {
	socket := testutil.MustSucceed(net.Dial("tcp", address))
	testutil.MustSucceed(io.WriteString(socket, requests))
	return socket
}

// A proxy forwards the connections of ffmpeg concurrently, so either can reach the gateway first.
func TestWritesOnSeparateConnectionsKeepTheirOrderBehindNginx(t *testing.T) {
	t.Parallel()
	description := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16}).Describe()
	client := devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
	testutil.MustSucceed(client.CreateBucket(t.Context(), &s3.CreateBucketInput{
		Bucket: aws.String("live"), ACL: types.BucketCannedACLPublicReadWrite,
	}))
	for _, testCase := range []struct {
		key, knownIssue string
		earlierRequests []string
		laterRequest    string
	}{
		{
			"playlist", "without -http_persistent, an earlier playlist can replace the final one behind a proxy",
			[]string{formatFFmpegWrite("PUT", "/live/playlist", "close", "earlier")},
			formatFFmpegWrite("PUT", "/live/playlist", "close", "final"),
		},
		{
			"segment", "a DELETE overtakes the pipelined upload of its segment behind a proxy in HTTP mode",
			[]string{
				formatFFmpegWrite("PUT", "/live/other", "keep-alive", "x"), formatFFmpegWrite("PUT", "/live/segment", "keep-alive", "earlier"),
			},
			formatFFmpegWrite("DELETE", "/live/segment", "keep-alive", ""),
		},
	} {
		t.Run(testCase.key, func(t *testing.T) {
			sendWithDelayedConnection(t, description.Endpoints[0], testCase.earlierRequests, testCase.laterRequest)
			output := testutil.MustSucceed(client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String("live"), Key: &testCase.key}))
			defer output.Body.Close()
			testutil.ExpectFailure(t, testCase.knownIssue, string(testutil.MustSucceed(io.ReadAll(output.Body))) == "earlier")
		})
	}
}

// sendWithDelayedConnection sends earlierRequests on one connection to nginx, and then laterRequest on another.
// A relay between nginx and endpoint delays the first request until laterRequest has succeeded.
func sendWithDelayedConnection(t *testing.T, endpoint string, earlierRequests []string, laterRequest string) {
	var receivedCount, succeededCount atomic.Int64
	resumed := make(chan struct{})
	resumeFirstRequest := sync.OnceFunc(func() { close(resumed) })
	relay := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || request.Method == http.MethodGet {
			return
		}
		if receivedCount.Add(1) == 1 {
			<-resumed
		}
		// A saturated gateway can answer 503, which is not the subject of this test.
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			socket := sendOnNewConnection(endpoint, formatFFmpegWrite(request.Method, request.URL.Path, "close", string(body)))
			response, _ := io.ReadAll(socket) // A failure shows in the response.
			_ = socket.Close()                // All input has been read.
			if bytes.HasPrefix(response, []byte("HTTP/1.1 20")) {
				succeededCount.Add(1)
				return
			}
		}
	}))
	t.Cleanup(relay.Close)
	defer resumeFirstRequest()
	address := startLoadBalancer(t, "nginx", readExample("nginx.conf"), slices.Repeat([]string{relay.Listener.Addr().String()}, 3))

	testutil.RequireNoError(t, sendOnNewConnection(address, strings.Join(earlierRequests, "")).Close())
	testutil.WaitUntil(t, time.Minute, "nginx has forwarded the first request", func() bool { return receivedCount.Load() == 1 })
	testutil.RequireNoError(t, sendOnNewConnection(address, laterRequest).Close())
	testutil.WaitUntil(t, 3*time.Minute, "the later request has succeeded", func() bool { return succeededCount.Load() == 1 })
	resumeFirstRequest()
	testutil.WaitUntil(t, 3*time.Minute, "all requests have succeeded", func() bool {
		return int(succeededCount.Load()) > len(earlierRequests)
	})
}
