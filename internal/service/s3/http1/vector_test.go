package http1

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"strconv"
	"testing"

	"ringstore/internal/service/s3/sigv4"
	"ringstore/internal/testing/testutil"
)

// The body exceeds the buffers of the socket, so system calls end inside elements.
func TestWriteVectorSendsConcatenation(t *testing.T) {
	body := make([]byte, 6<<20)
	testutil.MustSucceed(rand.NewChaCha8([32]byte{}).Read(body))
	sizes := []int{0, 1, 64 << 10, 0, 0, 300_001, 17, maxTLSBatchSize}
	handle := func(e *Exchange) {
		testutil.RequireNoError(t, e.connection.socket.SetWriteBuffer(128<<10))
		var vector [][]byte
		for rest := body; len(rest) > 0; rest = rest[len(vector[len(vector)-1]):] {
			vector = append(vector, rest[:min(len(rest), sizes[len(vector)%len(sizes)])])
		}
		e.StartResponse(200, sigv4.Fields{{Name: "Content-Length", Value: strconv.Itoa(len(body))}})
		if byteCount, err := e.WriteVector(append(vector, nil)); byteCount != len(body) || err != nil {
			t.Errorf("byte_count=%d error=%v, expected %d bytes", byteCount, err, len(body))
		}
		if _, err := e.WriteVector([][]byte{nil, {1}}); !errors.Is(err, errBodyTooLong) {
			t.Errorf("error=%v after the end of the body, expected %v", err, errBodyTooLong)
		}
	}
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	for name, config := range map[string]*tls.Config{"plain": nil, "tls": {Certificates: certificateSource.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			var client net.Conn = startServer(t, &Server{Handle: handle, TLSConfig: config})()
			if config != nil {
				client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
			}
			testutil.MustSucceed(io.WriteString(client, nextRequest))
			response, err := io.ReadAll(client)
			if _, actual, _ := bytes.Cut(response, []byte("\r\n\r\n")); !bytes.Equal(actual, body) {
				t.Errorf("the body of size=%d differs from the %d bytes written; error=%v", len(actual), len(body), err)
			}
		})
	}
}
