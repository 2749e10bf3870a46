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

const playlistUploadFormat = "PUT /live/live.m3u8 HTTP/1.1\r\nHost: h\r\nUser-Agent: Lavf/62.3.100\r\nConnection: close\r\n" +
	"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"

// uploadPlaylist behaves as ffmpeg without -http_persistent. The caller closes the connection.
func uploadPlaylist(address, playlist string) net.Conn {
	socket := testutil.MustSucceed(net.Dial("tcp", address))
	testutil.MustSucceed(fmt.Fprintf(socket, playlistUploadFormat, len(playlist), playlist))
	return socket
}

// A proxy forwards the connections of ffmpeg concurrently, so either can reach the gateway first.
// A relay between nginx and the gateway selects the order: it delays the earlier playlist until the final one is stored.
func TestPlaylistsOnSeparateConnectionsKeepTheirOrderBehindNginx(t *testing.T) {
	t.Parallel()
	description := devclustertest.Start(t, devcluster.Options{NodeCount: 5, PartitionCount: 16}).Describe()
	client := devclustertest.NewS3Client(description.Endpoints[0], description.AccessKey, description.SecretKey)
	testutil.MustSucceed(client.CreateBucket(t.Context(), &s3.CreateBucketInput{
		Bucket: aws.String("live"), ACL: types.BucketCannedACLPublicReadWrite,
	}))
	var receivedCount, storedCount atomic.Int64
	finalStored := make(chan struct{})
	resumeEarlierUpload := sync.OnceFunc(func() { close(finalStored) })
	relay := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		playlist, err := io.ReadAll(request.Body)
		if err != nil || request.Method != http.MethodPut {
			return
		}
		if receivedCount.Add(1) == 1 {
			<-finalStored
		}
		// A saturated gateway can answer 503, which is not the subject of this test.
		for response := []byte(nil); !bytes.HasPrefix(response, []byte("HTTP/1.1 200")); time.Sleep(10 * time.Millisecond) {
			if t.Context().Err() != nil {
				return
			}
			socket := uploadPlaylist(description.Endpoints[0], string(playlist))
			response, _ = io.ReadAll(socket) // A failure shows in the response.
			_ = socket.Close()               // All input has been read.
		}
		storedCount.Add(1)
	}))
	t.Cleanup(relay.Close)
	defer resumeEarlierUpload()
	address := startLoadBalancer(t, "nginx", readExample("nginx.conf"), slices.Repeat([]string{relay.Listener.Addr().String()}, 3))

	testutil.RequireNoError(t, uploadPlaylist(address, "earlier").Close())
	testutil.WaitUntil(t, time.Minute, "nginx has forwarded the earlier playlist", func() bool { return receivedCount.Load() == 1 })
	testutil.RequireNoError(t, uploadPlaylist(address, "final").Close())
	testutil.WaitUntil(t, 3*time.Minute, "the final playlist is stored", func() bool { return storedCount.Load() == 1 })
	resumeEarlierUpload()
	testutil.WaitUntil(t, 3*time.Minute, "the earlier playlist is stored", func() bool { return storedCount.Load() == 2 })

	output := testutil.MustSucceed(client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String("live"), Key: aws.String("live.m3u8")}))
	defer output.Body.Close()
	playlist := string(testutil.MustSucceed(io.ReadAll(output.Body)))
	testutil.ExpectFailure(t, "without -http_persistent, an earlier playlist can replace the final one behind a proxy", playlist == "earlier")
}
