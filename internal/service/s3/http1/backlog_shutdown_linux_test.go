package http1

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

// backlogServer passes each request that it has read completely to the test, and answers it once the test has taken the next step.
type backlogServer struct {
	*Server
	t        *testing.T
	requests chan *Exchange
	resumed  chan struct{}
	// isHolding means that a handler waits for resumed.
	isHolding bool
}

func newBacklogServer(t *testing.T) *backlogServer {
	s := &backlogServer{Server: &Server{finalInputTimeout: testTimeout}, t: t, requests: make(chan *Exchange), resumed: make(chan struct{})}
	s.Handle = func(e *Exchange) {
		e.IsResponseOptional = true
		if _, err := io.Copy(io.Discard, e); err != nil {
			return
		}
		select {
		case s.requests <- e:
			<-s.resumed
		case <-t.Context().Done():
		}
		sendText(e, 200, "")
	}
	t.Cleanup(func() { close(s.resumed) })
	return s
}

func (s *backlogServer) finishRequest() {
	if s.isHolding {
		s.resumed <- struct{}{}
	}
	s.isHolding = false
}

// receiveRequest finishes the previous request. Its result is valid until the next call.
func (s *backlogServer) receiveRequest(expectedSize int64) *Exchange {
	s.t.Helper()
	s.finishRequest()
	select {
	case e := <-s.requests:
		s.isHolding = true
		if e.ReceivedBytes != expectedSize {
			s.t.Fatalf("size=%d, expected %d", e.ReceivedBytes, expectedSize)
		}
		return e
	case <-time.After(testTimeout):
		s.t.Fatalf("the request with size=%d was not served", expectedSize)
		return nil
	}
}

// startShutdown returns once Shutdown has begun.
func (s *backlogServer) startShutdown() (waitForShutdown func() error) {
	result := make(chan error, 1)
	go func() { result <- s.Shutdown(s.t.Context()) }()
	testutil.WaitUntil(s.t, testTimeout, "the shutdown has begun", s.isClosing.Load)
	return func() error {
		s.finishRequest()
		return <-result
	}
}

// expireShutdown runs a Shutdown that times out.
func (s *backlogServer) expireShutdown() (expiredContext context.Context) {
	ctx, cancel := context.WithCancel(s.t.Context())
	cancel()
	if err := s.Shutdown(ctx); !errors.Is(err, context.Canceled) {
		s.t.Fatalf("Shutdown returned error=%v, expected a remaining connection", err)
	}
	return ctx
}

func waitUntilReset(t *testing.T, client *net.TCPConn) {
	testutil.WaitUntil(t, testTimeout, "the connection is reset", func() bool {
		_, err := client.Write(nil)
		return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	})
}

func TestShutdownServesUploadThatCrossesTheEndOfOutput(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	client := startServer(t, server.Server)()
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(1)+formatPersistentUpload(2)))
	server.receiveRequest(1)
	server.receiveRequest(2)
	startedAt := time.Now()
	waitForShutdown := server.startShutdown()
	server.finishRequest()
	if input, err := io.ReadAll(client); len(input) > 0 || err != nil {
		t.Fatalf("input=%q error=%v, expected only the end of the input", input, err)
	}
	// The client now repeats its upload at another server, where it must be later than all of this connection.
	reconnectedAt := time.Now()
	if delay := reconnectedAt.Sub(startedAt); delay < 2*reconnectDelay {
		t.Errorf("the output has ended after delay=%v, expected at least %v", delay, 2*reconnectDelay)
	}
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(3)))
	testutil.RequireNoError(t, client.Close())
	e := server.receiveRequest(3)
	minAge := time.Since(reconnectedAt) + 2*reconnectDelay
	sinceFirstByte, sinceLastByte := e.MeasureAge()
	_, sinceLastReceipt := e.MeasureReceipts()
	if sinceFirstByte < minAge || sinceLastByte < minAge || sinceLastReceipt != 0 && sinceLastReceipt < minAge {
		t.Errorf("ages=%v, expected at least %v", []time.Duration{sinceFirstByte, sinceLastByte, sinceLastReceipt}, minAge)
	}
	testutil.RequireNoError(t, waitForShutdown())
}

func TestShutdownEndsOutputOfConnectionWithBacklog(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	client := startServer(t, server.Server)()
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(1)+formatPersistentUpload(2)+formatPersistentUpload(3)))
	server.receiveRequest(1)
	waitForShutdown := server.startShutdown()
	time.Sleep(2 * reconnectDelay)
	server.receiveRequest(2)
	if input, err := io.ReadAll(client); len(input) > 0 || err != nil {
		t.Fatalf("input=%q error=%v, expected only the end of the input", input, err)
	}
	testutil.RequireNoError(t, client.Close())
	server.receiveRequest(3)
	testutil.RequireNoError(t, waitForShutdown())
}

func TestShutdownResetsConnectionOfDeletionsAndServesItsBacklog(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	client := startServer(t, server.Server)()
	formatDeletion := func(size int) string { return strings.Replace(formatPersistentUpload(size), "PUT", "DELETE", 1) }
	testutil.MustSucceed(io.WriteString(client, formatDeletion(1)+formatDeletion(2*readBufferSize)))
	server.receiveRequest(1)
	waitForShutdown := server.startShutdown()
	time.Sleep(reconnectDelay)
	server.receiveRequest(2 * readBufferSize)
	waitUntilReset(t, client)
	testutil.RequireNoError(t, waitForShutdown())
}

func TestEndOfShutdownServesUploadsThatTheClientHasSent(t *testing.T) {
	t.Parallel()
	const uploadSize = 8 << 10
	server := newBacklogServer(t)
	server.finalInputTimeout = 0
	client := startServer(t, server.Server)()
	testutil.MustSucceed(io.WriteString(client, strings.Repeat(formatPersistentUpload(uploadSize), 4)))
	connection := server.receiveRequest(uploadSize).connection
	server.expireShutdown()
	result := make(chan error, 1)
	go func() { result <- server.FinishBacklogs(t.Context()) }()
	testutil.WaitUntil(t, testTimeout, "FinishBacklogs has begun", connection.shouldEndInput.Load)
	server.receiveRequest(uploadSize)
	// This client ignores the end of the output, as the DASH muxer does.
	waitUntilReset(t, client)
	server.receiveRequest(uploadSize)
	server.receiveRequest(uploadSize)
	server.finishRequest()
	testutil.RequireNoError(t, <-result)
}

// Other requests could prolong a stop forever.
func TestStoredBacklogCountsOnlySuccessesAfterTheReset(t *testing.T) {
	for _, testCase := range []struct {
		hasEndedInput bool
		status        int
		expectedCount uint64
	}{{true, 200, 1}, {true, 204, 1}, {true, 503, 0}, {false, 200, 0}} {
		server := &Server{}
		e := &Exchange{connection: &connection{server: server, socket: &socket{hasEndedInput: testCase.hasEndedInput}}}
		e.StartResponse(testCase.status, nil)
		if count := server.CountStoredBacklog(); count != testCase.expectedCount {
			t.Errorf("test_case=%+v: count=%d", testCase, count)
		}
	}
}

func TestBacklogThatOutlastsTheStopIsReported(t *testing.T) {
	server := newBacklogServer(t)
	testutil.MustSucceed(io.WriteString(startServer(t, server.Server)(), formatPersistentUpload(1)))
	server.receiveRequest(1)
	if err := server.FinishBacklogs(server.expireShutdown()); !errors.Is(err, context.Canceled) {
		t.Errorf("error=%v, expected %v", err, context.Canceled)
	}
}

// The kernel of a client that has exited answers a TLS alert with a reset, and discards its send buffer.
func TestEndOfOutputIsNoTLSRecord(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	server := &Server{TLSConfig: issuer.TLS, Handle: handleOptionalUpload}
	server.DisableKeepAlives()
	config := issuer.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	socket := startServer(t, server)()
	testutil.MustSucceed(io.WriteString(tls.Client(socket, config), formatPersistentUpload(1)))
	if input, err := io.ReadAll(socket); len(input) > 0 || err != nil {
		t.Errorf("input=%q error=%v, expected only the end of the input", input, err)
	}
}

func TestWaitBehindPipelinedUploadsExpiresNoUpload(t *testing.T) {
	const maxRequestAge = 100 * time.Millisecond
	server, runtime := newBacklogServer(t), &pausedRuntime{stoppedAt: time.Now()}
	server.MaxRequestAge, server.pauses.runtime = maxRequestAge, runtime
	dial, startServing := prepareServer(t, server.Server)
	testutil.MustSucceed(io.WriteString(dial(), strings.Repeat(formatPersistentUpload(1), 3)))
	startServing()
	server.receiveRequest(1)
	time.Sleep(2 * maxRequestAge)
	testutil.RequireNoError(t, server.receiveRequest(1).CheckAbandoned(true))

	runtime.pausedDuration.Add(int64(2 * maxRequestAge))
	if err := server.receiveRequest(1).CheckAbandoned(true); !errors.Is(err, ErrRequestExpired) {
		t.Errorf("error=%v after a pause, expected %v", err, ErrRequestExpired)
	}
}

// dashClient has the connections of the DASH muxer, which sends the head of each segment at its start, and the body at its end.
type dashClient struct {
	segments, manifests *net.TCPConn
	// manifestConnection is the server's end of manifests.
	manifestConnection *connection
}

func splitPersistentUpload(size int) (head, body string) {
	head, body, _ = strings.Cut(formatPersistentUpload(size), "\r\n\r\n")
	return head + "\r\n\r\n", body
}

// startDASHStream returns once the server has stored a manifest of size 1, and waits for the body of a segment.
func (s *backlogServer) startDASHStream() dashClient {
	s.finalInputTimeout = shortTimeout
	dial := startServer(s.t, s.Server)
	client := dashClient{segments: dial(), manifests: dial()}
	head, _ := splitPersistentUpload(0)
	testutil.MustSucceed(io.WriteString(client.segments, head))
	testutil.WaitUntil(s.t, testTimeout, "the segment has begun", s.hasActivePersistentConnection)
	testutil.MustSucceed(io.WriteString(client.manifests, formatPersistentUpload(1)))
	client.manifestConnection = s.receiveRequest(1).connection
	s.finishRequest()
	return client
}

func TestShutdownKeepsIdleConnectionDuringUploadOnAnother(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	client := server.startDASHStream()
	waitForShutdown := server.startShutdown()
	testutil.WaitUntil(t, testTimeout, "the wait for a manifest has timed out", client.manifestConnection.isInactive.Load)
	time.Sleep(2 * shortTimeout)
	testutil.MustSucceed(io.WriteString(client.manifests, formatPersistentUpload(2)))
	server.receiveRequest(2)
	_, body := splitPersistentUpload(3)
	testutil.MustSucceed(io.WriteString(client.segments, body))
	server.receiveRequest(3)
	// The connections stay open, and must not keep each other.
	testutil.RequireNoError(t, waitForShutdown())
}

// The HLS muxer reconnects only if the head of its next upload has met no reset.
func TestEndOfShutdownResetsNoInactiveConnection(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	client := server.startDASHStream()
	server.expireShutdown()
	testutil.WaitUntil(t, testTimeout, "the wait for a manifest has timed out", client.manifestConnection.isInactive.Load)
	result := make(chan error, 1)
	go func() { result <- server.FinishBacklogs(t.Context()) }()
	testutil.WaitUntil(t, testTimeout, "FinishBacklogs has begun", client.manifestConnection.shouldEndInput.Load)
	time.Sleep(2 * shortTimeout)
	testutil.RequireNoError(t, client.segments.Close())
	testutil.RequireNoError(t, <-result)
	testutil.MustSucceed(io.WriteString(client.manifests, putHead))
}

// The DASH muxer notices only a failure to write the head of a segment, or that of a manifest before the final one.
func TestLastSegmentThatOutlastsTheStop(t *testing.T) {
	t.Parallel()
	server := newBacklogServer(t)
	client := server.startDASHStream()
	head, body := splitPersistentUpload(2)
	testutil.MustSucceed(io.WriteString(client.segments, body+head))
	connection := server.receiveRequest(2).connection
	server.expireShutdown()
	result := make(chan error, 1)
	go func() { result <- server.FinishBacklogs(t.Context()) }()
	testutil.WaitUntil(t, testTimeout, "FinishBacklogs has begun", connection.shouldEndInput.Load)
	server.finishRequest()
	testutil.RequireNoError(t, <-result)
	waitUntilReset(t, client.segments)
	_, err := io.WriteString(client.segments, body)
	testutil.ExpectFailure(t, "a stop loses a last segment whose head the client has written without an error", err != nil)
}
