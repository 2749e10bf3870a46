package s3

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"ringstore/internal/cluster/ring"
	"ringstore/internal/domain/object"
	"ringstore/internal/service/s3/admission"
	"ringstore/internal/testing/testutil"
)

// testDownloadReservation leaves its responses unread, in a memory that has no room for read-ahead.
func testDownloadReservation(f *fixture) {
	const size = 24 << 20
	f.send("PUT", "/key", string(make([]byte, size))).expect("200")
	f.dependencies.Limits = admission.Limits{MaxBufferedBytes: 4 * object.EstimateGetMemory(ring.Hot, size), MaxWait: time.Millisecond}
	f.startServer(ServerOptions{})
	for index, expected := range []string{"HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 503"} {
		statusLine := testutil.MustSucceed(f.sendHeaders("GET", "/key", "Connection: close").reader.Peek(len(expected)))
		checkEqual(f, fmt.Sprint("status of download ", index), string(statusLine), expected)
	}
}

// testPausedDownloads allows 1 MiB for each paused download, as the default limit does for 2,000.
func testPausedDownloads(f *fixture) {
	const playerCount = 32
	contents := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	tenants := []*fixture{f, f.withNewTenant("other").withBucket("paused-downloads-other")}
	tenants[1].send("PUT", "", "").expect("200")
	for _, tenant := range tenants {
		tenant.send("PUT", "/key", string(contents)).expect("200")
	}
	f.dependencies.Limits = admission.Limits{MaxBufferedBytes: playerCount << 20}
	f.startServer(ServerOptions{})
	var players []*http.Response
	for index := range playerCount {
		exchange := f.sendHeaders("GET", "/key", "Connection: close", fmt.Sprintf("range: bytes=%d-", index*1001))
		players = append(players, testutil.MustSucceed(http.ReadResponse(exchange.reader, nil))) //nolint:bodyclose // The fixture closes the socket.
		checkEqual(f, "status of a player", players[index].StatusCode, 206)
	}
	for _, tenant := range tenants {
		reader := f.withKey(tenant.key).withBucket(tenant.bucket)
		checkEqual(f, "has the range", reader.send("GET", "/key", "", "range: bytes=0-299999").body == string(contents[:300_000]), true)
		checkEqual(f, "has the object", reader.send("GET", "/key", "").body == string(contents), true)
	}
	for index, player := range players {
		checkEqual(f, "has a player its range", bytes.Equal(testutil.MustSucceed(io.ReadAll(player.Body)), contents[index*1001:]), true)
	}
}
