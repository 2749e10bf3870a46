package http1

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"ringstore/internal/testing/testutil"
)

func TestDrainingServerEndsOutputWithoutResponseAndServesLaterUploads(t *testing.T) {
	sizes := make(chan int64, 3)
	server := &Server{Handle: func(e *Exchange) {
		e.IsResponseOptional = true
		size, _ := io.Copy(io.Discard, e) // A failure shows in the size.
		sendText(e, 200, "")
		sizes <- size
	}}
	server.DisableKeepAlives()
	client := startServer(t, server)()
	testutil.RequireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	for size := 1; size <= cap(sizes); size++ {
		testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(size)))
		if input, err := io.ReadAll(client); len(input) > 0 || err != nil {
			t.Fatalf("input=%q error=%v, expected only the end of the input", input, err)
		}
		select {
		case actual := <-sizes:
			if actual != int64(size) {
				t.Fatalf("size=%d, expected %d", actual, size)
			}
		case <-time.After(testTimeout):
			t.Fatalf("the upload with size=%d was not served", size)
		}
	}
}

func TestDrainingServerKeepsConnectionWithBacklog(t *testing.T) {
	started, resumed, requestCount := make(chan struct{}), make(chan struct{}), 0
	defer close(resumed)
	server := &Server{Handle: func(e *Exchange) {
		requestCount++
		if requestCount == 2 {
			close(started)
			<-resumed
		}
		handleOptionalUpload(e)
	}}
	server.DisableKeepAlives()
	client := startServer(t, server)()
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(1)+formatPersistentUpload(2)))
	select {
	case <-started:
	case <-time.After(testTimeout):
		t.Fatal("the second upload has not started")
	}
	testutil.RequireNoError(t, client.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error=%v, expected an open connection without input", err)
	}
}

// ffmpeg ignores a failure of its last DASH upload, and its write shows none.
func TestUploadAfterShutdownOfIdleConnection(t *testing.T) {
	served := make(chan struct{}, 2)
	server := &Server{Handle: func(e *Exchange) {
		handleOptionalUpload(e)
		served <- struct{}{}
	}}
	client := startServer(t, server)()
	testutil.MustSucceed(io.WriteString(client, formatPersistentUpload(1)))
	<-served
	testutil.RequireNoError(t, server.Shutdown(t.Context()))
	_, err := io.WriteString(client, formatPersistentUpload(2))
	testutil.ExpectFailure(t, "an upload after the stop is lost without an error of its write", err == nil && len(served) == 0)
}
